package io.epochlog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.testkit.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetLookupTest {
    private static final long LATEST = -1;

    private final TestCluster cluster = new TestCluster();
    private final Topic topic = cluster.createTopic("events", 1);
    private final TestClient client = cluster.connectClient(1);

    @ParameterizedTest
    @CsvSource({
        "-2, 0, 1",
        "-1, 10, 2",
        "-3, 9, 2",
        "0, 0, 1",
        "1004, 4, 1",
        "1005, 5, 2",
        "2000, -1, -1",
        "-4, 0, 1",
        "-5, -1, -1"
    })
    void listsOffsetsInEveryVersion(long timestamp, long expectedOffset, int expectedEpoch) {
        client.produceRecords(topic, 0, 0, 5, 10);
        cluster.moveLeader(topic, 0, 1);
        client.produceRecords(topic, 0, 5, 10, 10);
        for (short version : ApiKeys.LIST_OFFSETS.allVersions()) {
            client.sendRequest(Requests.createListOffsets(topic, timestamp), version);
            ListOffsetsPartitionResponse result = receiveOffset(client);
            assertThat(result.errorCode()).isZero();
            assertThat(result.offset()).isEqualTo(expectedOffset);
            assertThat(result.leaderEpoch()).isEqualTo(version >= 4 ? expectedEpoch : -1);
        }
    }

    @ParameterizedTest(name = "laterBytes={0}")
    @CsvSource({"10", "50000"})
    void skipsStoredTimestampsThatAreTooFarAhead(int laterBytes) {
        long invalidMs = SimulatedNode.WALL_CLOCK_ORIGIN_MS * 1_000;
        setTopicSettings(Map.of("message.timestamp.after.max.ms", String.valueOf(Long.MAX_VALUE)));
        produceTimestamps(1, 1, invalidMs);
        produceTimestamps(2, 1, 10, invalidMs, 20);
        client.produceRecords(topic, 0, 0, 10, laterBytes);
        assertThat(findOffset(15)).isZero();
        setTopicSettings(Map.of());
        assertThat(LongStream.of(5, 15, 1_003, 2_000, invalidMs, -3).map(this::findOffset))
                .containsExactly(1L, 3L, 7L, -1L, 0L, 0L);
    }

    @Test
    void boundsSearchThroughInvalidTimestamps() {
        setTopicSettings(Map.of("message.timestamp.after.max.ms", String.valueOf(Long.MAX_VALUE)));
        for (int producerId = 100; producerId < 120; producerId++) {
            produceTimestamps(producerId, 16 << 20, Long.MAX_VALUE);
        }
        setTopicSettings(Map.of());
        assertThat(findOffset(5)).isEqualTo(15);
    }

    private void produceTimestamps(long producerId, int valueBytes, long... timestampsMs) {
        SimpleRecord[] records = LongStream.of(timestampsMs)
                .mapToObj(timestampMs -> new SimpleRecord(timestampMs, new byte[valueBytes]))
                .toArray(SimpleRecord[]::new);
        assertThat(client.produceBatch(
                                topic,
                                0,
                                MemoryRecords.withIdempotentRecords(
                                        Compression.zstd().build(), producerId, (short) 0, 0, records))
                        .errorCode())
                .isZero();
    }

    private void setTopicSettings(Map<String, String> settings) {
        cluster.controller.commitRecords(
                List.of(new MetadataRecord.PutTopic(topic.id(), topic.name(), new TopicConfig(settings))));
        cluster.simulation.runForMs(50);
    }

    private long findOffset(long timestampMs) {
        client.sendRequest(Requests.createListOffsets(topic, timestampMs));
        ListOffsetsPartitionResponse result = receiveOffset(client);
        assertThat(result.errorCode()).isZero();
        return result.offset();
    }

    @Test
    void h23NeverExposesStaleHighWatermark() {
        client.produceRecords(topic, 0, 0, 6, 10);
        cluster.simulation.runForMs(400);
        // Broker 2 receives offsets 6 to 9 but never learns that they are committed.
        client.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(6, 4, 10)));
        cluster.simulation.runUntil(() -> cluster.findLog(topic, 0, 2).getLogEndOffset() == 10, 100);
        cluster.simulation.getNetwork().blockLink(1, 2);
        assertThat(client.receiveProduceResponse().baseOffset()).isEqualTo(6);
        cluster.partitionBroker(2);
        cluster.controller.electLeader(topic, 0, 2);
        cluster.simulation.runForMs(20);
        TestClient consumer = cluster.connectClient(2);
        FetchResponseData.PartitionData fetched = consumer.fetchPartition(topic, Requests.createPosition(0, 9));
        assertThat(fetched.errorCode()).isEqualTo(Errors.OFFSET_NOT_AVAILABLE.code());
        assertThat(fetched.highWatermark()).isEqualTo(-1);
        assertThat(Requests.listOffsets(fetched)).isEmpty();
        consumer.sendRequest(Requests.createListOffsets(topic, LATEST));
        assertThat(receiveOffset(consumer).errorCode()).isEqualTo(Errors.OFFSET_NOT_AVAILABLE.code());
        cluster.simulation.getNetwork().unblockAllLinks();
        cluster.simulation.runUntil(() -> cluster.findLog(topic, 0, 2).getHighWatermark() == 10, 2_000);
        consumer.sendRequest(Requests.createListOffsets(topic, LATEST));
        assertThat(receiveOffset(consumer).offset()).isEqualTo(10);
    }

    @Test
    void deposedLeaderWithholdsLatestOffset() {
        cluster.getBroker(1).channel().disconnect();
        cluster.partitionBroker(1);
        client.sendRequest(Requests.createListOffsets(topic, LATEST));
        assertThat(receiveOffset(client).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }

    @Test
    void h24FollowsLineageOfEpochThatLeaderLacks() {
        client.produceRecords(topic, 0, 0, 10, 10);
        cluster.controller.electLeader(topic, 0, 2);
        cluster.moveLeader(topic, 0, 1);
        cluster.controller.lineageByEpoch.put(2, new LineageEntry(2, 5, 1));
        assertThat(findEpochEnd(client, 2, 3))
                .isEqualTo(new EpochEndOffset().setLeaderEpoch(1).setEndOffset(5));
        assertThat(findEpochEnd(client, 1, 3))
                .isEqualTo(new EpochEndOffset().setLeaderEpoch(1).setEndOffset(10));
    }

    @Test
    void neverAnswersUndefinedEpochWithoutError() {
        cluster.moveLeader(topic, 0, 1);
        assertThat(findEpochEnd(client, 0, 2))
                .isEqualTo(new EpochEndOffset().setLeaderEpoch(0).setEndOffset(0));
        assertThat(findEpochEnd(client, 1, 1).errorCode()).isEqualTo(Errors.FENCED_LEADER_EPOCH.code());
        assertThat(findEpochEnd(client, 1, 3).errorCode()).isEqualTo(Errors.UNKNOWN_LEADER_EPOCH.code());
        assertThat(findEpochEnd(client, 3, -1))
                .as("an epoch above the leader's shares no record with its log")
                .isEqualTo(new EpochEndOffset().setLeaderEpoch(2).setEndOffset(0));
        assertThat(findEpochEnd(client, -1, 2).errorCode()).isEqualTo(Errors.INVALID_REQUEST.code());
    }

    @Test
    void validatesPositionWithoutErrorWhileEpochStarts() {
        client.produceRecords(topic, 0, 0, 3, 10);
        cluster.controller.electLeader(topic, 0, 2);
        assertThat(findEpochEnd(cluster.connectClient(2), 1, 2))
                .isEqualTo(new EpochEndOffset().setLeaderEpoch(1).setEndOffset(3));
    }

    @Test
    void listsLatestOffsetWithoutErrorWhileEpochStarts() {
        client.produceRecords(topic, 0, 0, 3, 10);
        cluster.controller.electLeader(topic, 0, 2);
        cluster.simulation.runUntil(() -> cluster.findLeader(topic, 0, 2) != null, 100);
        TestClient consumer = cluster.connectClient(2);
        consumer.sendRequest(Requests.createListOffsets(topic, LATEST));
        assertThat(receiveOffset(consumer).offset()).isEqualTo(3);
    }

    private EpochEndOffset findEpochEnd(TestClient consumer, int consumerEpoch, int currentEpoch) {
        return consumer.callApi(
                        Requests.createEpochLookup(topic, consumerEpoch, currentEpoch),
                        OffsetForLeaderEpochResponseData.class)
                .topics()
                .iterator()
                .next()
                .partitions()
                .getFirst();
    }

    private static ListOffsetsPartitionResponse receiveOffset(TestClient consumer) {
        return consumer.receiveResponse(ListOffsetsResponseData.class)
                .topics()
                .getFirst()
                .partitions()
                .getFirst();
    }
}
