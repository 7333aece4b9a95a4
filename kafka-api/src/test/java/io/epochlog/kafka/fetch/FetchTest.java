package io.epochlog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class FetchTest {
    private final TestCluster cluster = new TestCluster();
    private final Topic topic = cluster.createTopic("events", 4);
    private final TestClient producer = cluster.connectClient(1);
    private final TestClient consumer = cluster.connectClient(1);

    @Test
    void returnsRecordsAndErrorsInEveryVersion() {
        producer.produceRecords(topic, 0, 0, 3, 10);
        cluster.moveLeader(topic, 1, 2);
        for (short version : ApiKeys.FETCH.allVersions()) {
            consumer.sendRequest(
                    Requests.createFetch(
                                    topic,
                                    Requests.createPosition(0, 1),
                                    Requests.createPosition(1, 0),
                                    Requests.createPosition(9, 0))
                            .setIsolationLevel((byte) 1),
                    version);
            List<PartitionData> results = consumer.receiveFetchResults();
            assertThat(Requests.listOffsets(results.get(0))).containsExactly(1L, 2L);
            assertThat(List.of(results.get(0).highWatermark(), results.get(0).lastStableOffset()))
                    .containsOnly(3L);
            assertThat(results.get(0).abortedTransactions()).isEmpty();
            assertThat(results)
                    .extracting(result -> Errors.forCode(result.errorCode()))
                    .containsExactly(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER, Errors.UNKNOWN_TOPIC_OR_PARTITION);
            assertThat(results.get(1).currentLeader().leaderId()).isEqualTo(version >= 16 ? 2 : -1);
        }
    }

    @Test
    void alternatesErrorAndEmptyResultForRetriesWithoutEpochAtFollower() {
        producer.produceRecords(topic, 0, 0, 3, 10);
        cluster.moveLeader(topic, 0, 2);
        List<Errors> errors = new ArrayList<>();
        for (int epoch : List.of(1, 1, -1, -1, -1)) {
            consumer.sendRequest(
                    Requests.createFetch(topic, Requests.createPosition(0, 0).setCurrentLeaderEpoch(epoch)),
                    (short) 17);
            PartitionData result = consumer.receiveFetchResults().getFirst();
            assertThat(Requests.listOffsets(result)).isEmpty();
            errors.add(Errors.forCode(result.errorCode()));
        }
        assertThat(errors)
                .containsExactly(
                        Errors.FENCED_LEADER_EPOCH,
                        Errors.FENCED_LEADER_EPOCH,
                        Errors.NONE,
                        Errors.NOT_LEADER_OR_FOLLOWER,
                        Errors.NONE);
    }

    @Test
    void refusesOffsetsTopic() {
        Topic offsetsTopic = cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 1);
        assertThat(consumer.fetchPartition(offsetsTopic, Requests.createPosition(0, 0))
                        .errorCode())
                .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }

    @Test
    void waitsForCommitAndHidesUncommittedRecords() {
        cluster.partitionBroker(1);
        producer.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 10)));
        long startMs = cluster.simulation.getNowMs();
        assertThat(Requests.listOffsets(consumer.fetchPartition(topic, Requests.createPosition(0, 0))))
                .isEmpty();
        assertThat(cluster.simulation.getNowMs() - startMs).isBetween(480L, 501L);
        assertThat(cluster.findLog(topic, 0, 1).getLogEndOffset()).isEqualTo(1);
        consumer.sendRequest(Requests.createFetch(topic, Requests.createPosition(0, 0)));
        cluster.simulation.runForMs(50);
        cluster.simulation.getNetwork().unblockAllLinks();
        producer.receiveProduceResponse();
        long commitMs = cluster.simulation.getNowMs();
        assertThat(Requests.listOffsets(consumer.receiveFetchResults().getFirst()))
                .containsExactly(0L);
        assertThat(cluster.simulation.getNowMs() - commitMs).isLessThanOrEqualTo(1);
    }

    @Test
    void comparesMinBytesWithSizeOfUnreadBatches() {
        for (int sequence = 0; sequence < 2_000; sequence += 100) {
            assertThat(producer.produceBatch(topic, 0, Requests.createBatch(sequence, 100, 1))
                            .errorCode())
                    .isZero();
        }
        producer.produceRecords(topic, 0, 2_000, 2_002, 1_500);
        int unreadBytes = 2 * Requests.createBatch(0, 1, 1_500).sizeInBytes();

        consumer.sendRequest(
                Requests.createFetch(topic, Requests.createPosition(0, 2_000)).setMinBytes(unreadBytes));
        consumer.sendRequest(
                Requests.createFetch(topic, Requests.createPosition(0, 2_000)).setMinBytes(unreadBytes + 1));
        cluster.simulation.runForMs(100);

        assertThat(consumer.getResponseCount()).isOne();
    }

    @Test
    void waitsForMinBytes() {
        consumer.sendRequest(Requests.createFetch(topic, Requests.createPosition(0, 0))
                .setMinBytes(2_500)
                .setMaxWaitMs(10_000));
        producer.produceRecords(topic, 0, 0, 2, 1_000);
        cluster.simulation.runForMs(100);
        assertThat(consumer.getResponseCount()).isZero();
        producer.produceRecords(topic, 0, 2, 3, 1_000);
        cluster.simulation.runForMs(5);
        assertThat(consumer.getResponseCount()).isOne();
    }

    @Test
    void endsLongPollWithHintWhenLeadershipMoves() {
        consumer.sendRequest(
                Requests.createFetch(topic, Requests.createPosition(0, 0).setCurrentLeaderEpoch(1)));
        cluster.simulation.runForMs(20);
        cluster.moveLeader(topic, 0, 3);
        assertThat(consumer.getResponseCount()).isOne();
        FetchResponseData response = consumer.receiveResponse(FetchResponseData.class);
        PartitionData result = response.responses().getFirst().partitions().getFirst();
        assertThat(result.errorCode()).isEqualTo(Errors.FENCED_LEADER_EPOCH.code());
        assertThat(result.currentLeader().leaderEpoch()).isEqualTo(2);
        assertThat(response.nodeEndpoints().find(3).host()).isEqualTo("broker3");
    }

    @Test
    void endsLongPollForFollowingLookupAndShortensNextOne() {
        long startMs = cluster.simulation.getNowMs();
        consumer.sendRequest(Requests.createFetch(topic, Requests.createPosition(1, 0)));
        consumer.sendRequest(Requests.createEpochLookup(topic, 1, 1));
        consumer.receiveFetchResults();
        consumer.receiveResponse(OffsetForLeaderEpochResponseData.class);
        consumer.fetchPartition(topic, Requests.createPosition(1, 0));
        assertThat(cluster.simulation.getNowMs() - startMs).isLessThan(30);
    }

    @Test
    void shortensOnlyTheFirstLatePollAfterMetadata() {
        consumer.sendRequest(Requests.createFetch(topic, Requests.createPosition(1, 0)));
        consumer.sendRequest(Requests.createMetadata());
        consumer.receiveFetchResults();
        consumer.receiveResponse(MetadataResponseData.class);
        cluster.simulation.runForMs(1_000);

        long startMs = cluster.simulation.getNowMs();
        consumer.fetchPartition(topic, Requests.createPosition(1, 0));
        assertThat(cluster.simulation.getNowMs() - startMs).isLessThan(30);
        consumer.fetchPartition(topic, Requests.createPosition(1, 0));
        assertThat(cluster.simulation.getNowMs() - startMs).isGreaterThan(400);
    }

    @Test
    void refreshesImageForConsumerWithLaterEpoch() {
        producer.produceRecords(topic, 0, 0, 2, 10);
        cluster.simulation.runForMs(400);
        cluster.getBroker(2).channel().setUpdateDelayMs(5_000);
        cluster.controller.electLeader(topic, 0, 2);
        PartitionData result = cluster.connectClient(2)
                .fetchPartition(topic, Requests.createPosition(0, 0).setCurrentLeaderEpoch(2));
        assertThat(Requests.listOffsets(result)).containsExactly(0L, 1L);
    }

    @Test
    void reportsOutOfRangeOnlyAfterConfirmingLeadership() {
        producer.produceRecords(topic, 0, 0, 5, 10);
        cluster.findLeader(topic, 0, 1).advanceLogStart(2);
        for (long offset : new long[] {-1, 1, 6}) {
            assertThat(consumer.fetchPartition(topic, Requests.createPosition(0, offset))
                            .errorCode())
                    .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
        }
        cluster.getBroker(1).channel().disconnect();
        cluster.partitionBroker(1);
        cluster.controller.electLeader(topic, 0, 2);
        assertThat(consumer.fetchPartition(topic, Requests.createPosition(0, 6)).errorCode())
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }

    @Test
    void reportsDivergingEpochInsteadOfRecords() {
        producer.produceRecords(topic, 0, 0, 10, 10);
        cluster.moveLeader(topic, 0, 1);
        producer.produceRecords(topic, 0, 10, 15, 10);
        PartitionData diverged =
                consumer.fetchPartition(topic, Requests.createPosition(0, 12).setLastFetchedEpoch(1));
        assertThat(diverged.divergingEpoch())
                .isEqualTo(new FetchResponseData.EpochEndOffset().setEpoch(1).setEndOffset(10));
        assertThat(Requests.listOffsets(diverged)).isEmpty();
        assertThat(Requests.listOffsets(consumer.fetchPartition(
                        topic, Requests.createPosition(0, 10).setLastFetchedEpoch(1))))
                .hasSize(5);
        assertThat(consumer.fetchPartition(topic, Requests.createPosition(0, 99).setLastFetchedEpoch(3))
                        .divergingEpoch())
                .as("an epoch above the leader's shares no record with its log")
                .isEqualTo(new FetchResponseData.EpochEndOffset().setEpoch(2).setEndOffset(0));
    }

    @Test
    void rotatesPartitionsUnderMaxBytesAndAlwaysReturnsOneBatch() {
        IntStream.range(0, 4).forEach(index -> producer.produceRecords(topic, index, 0, 3, 100));
        long[] offsets = new long[4];
        for (int round = 0; round < 8; round++) {
            consumer.sendRequest(
                    Requests.createFetch(topic, createPositions(offsets)).setMaxBytes(1));
            consumer.receiveFetchResults()
                    .forEach(result -> offsets[result.partitionIndex()] +=
                            Requests.listOffsets(result).size());
        }
        assertThat(offsets).containsExactly(2, 2, 2, 2);
    }

    @Test
    void replaysColdRecordsWithinMaxBytes() {
        IntStream.range(0, 4).forEach(index -> producer.produceRecords(topic, index, 0, 100, 1_000));
        assertThat(cluster.findLog(topic, 0, 1).readCached(0, 100, 1)).isNull();
        long[] offsets = new long[4];
        for (int round = 0; round < 40 && LongStream.of(offsets).sum() < 400; round++) {
            FetchPartition[] positions = createPositions(offsets);
            Arrays.stream(positions).forEach(position -> position.setPartitionMaxBytes(8_000));
            consumer.sendRequest(Requests.createFetch(topic, positions).setMaxBytes(20_000));
            List<PartitionData> results = consumer.receiveFetchResults();
            assertThat(results.stream()
                            .mapToInt(result -> result.records().sizeInBytes())
                            .sum())
                    .isBetween(1, 20_000);
            for (PartitionData result : results) {
                Requests.listOffsets(result)
                        .forEach(offset -> assertThat(offset).isEqualTo(offsets[result.partitionIndex()]++));
            }
        }
        assertThat(offsets).containsOnly(100);
    }

    @Test
    void pacesCaughtUpConsumerOnlyWhileBusy() {
        long maxDelayMs = KafkaApiSettings.DEFAULTS.maxFetchPacingMs();

        assertThat(measureResponseIntervalMs(0)).isLessThan(15);
        cluster.setSaturated(1, true);
        assertThat(measureResponseIntervalMs(2)).isBetween(maxDelayMs - 4, maxDelayMs + 1);
        cluster.setSaturated(1, false);
        assertThat(measureResponseIntervalMs(4)).isLessThan(15);
    }

    @Test
    void refusesIncrementalSessionRequest() {
        FetchResponseData response = consumer.callApi(
                Requests.createFetch(topic).setSessionId(4).setSessionEpoch(1), FetchResponseData.class);
        assertThat(response.errorCode()).isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    }

    private long measureResponseIntervalMs(int offset) {
        producer.produceRecords(topic, 0, offset, offset + 1, 10);
        consumer.fetchPartition(topic, Requests.createPosition(0, offset));
        long startMs = cluster.simulation.getNowMs();
        consumer.sendRequest(Requests.createFetch(topic, Requests.createPosition(0, offset + 1)));
        producer.produceRecords(topic, 0, offset + 1, offset + 2, 10);
        assertThat(Requests.listOffsets(consumer.receiveFetchResults().getFirst()))
                .containsExactly(offset + 1L);
        return cluster.simulation.getNowMs() - startMs;
    }

    private static FetchPartition[] createPositions(long[] offsets) {
        return IntStream.range(0, offsets.length)
                .mapToObj(index -> Requests.createPosition(index, offsets[index]))
                .toArray(FetchPartition[]::new);
    }
}
