package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.ShardedScenario.createFetch;
import static io.epochlog.simulator.scenario.ShardedScenario.readOffsets;
import static io.epochlog.simulator.scenario.ShardedScenario.receiveOffsets;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.api.PartitionLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

/** Requests whose partitions are on other shards than their connection, and the moves of connections. */
final class ShardRoutingTest {
    private static final String FORWARDED_BATCHES = "kafka_forwarded_batches_total";
    private static final String FORWARDED_FETCHES = "kafka_forwarded_fetches_total";
    private static final long RETRY = -Errors.NOT_ENOUGH_REPLICAS.code();

    private final ShardedScenario sharded = new ShardedScenario(1);
    private final ClusterScenario scenario = sharded.scenario;
    private final int first = sharded.findPartition(0);
    private final int second = sharded.findPartition(1);
    private final int third = sharded.findPartition(2);
    private final KafkaTestClient client = sharded.connectClient();

    @Test
    void responsesKeepTheirOrderWhileOneShardIsStalled() {
        sharded.commitRecords(8, third);
        sharded.stallShard(1, 100);
        client.sendRequest(sharded.createProduce(8, third, second, first), 12);
        client.sendInPlace(sharded.createProduce(8, first, third), 12);
        scenario.runForMs(80);

        assertThat(client.hasResponse()).isFalse();
        assertThat(receiveOffsets(client)).containsExactly(1L, 0L, 0L);
        assertThat(receiveOffsets(client)).containsExactly(1L, 2L);
    }

    @Test
    void fullMailboxPausesReadingAndKeepsEveryBatchInOrder() {
        int[] partitionIndexes = IntStream.generate(() -> second).limit(1_000).toArray();
        sharded.stallShard(1, 200);
        for (int count = 0; count < 7; count++) {
            assertThat(client.readingPaused).isEqualTo(count > 5);
            client.sendInPlace(sharded.createProduce(8, partitionIndexes), 12);
            scenario.runForMs(1);
        }

        List<Long> offsets = IntStream.range(0, 7)
                .boxed()
                .flatMap(_ -> receiveOffsets(client).stream())
                .toList();
        assertThat(offsets).isEqualTo(LongStream.range(0, 7_000).boxed().toList());
        assertThat(client.readingPaused).isFalse();
    }

    @Test
    void copyOnAnotherShardsConnectionIsNoRetry() {
        KafkaTestClient other = sharded.connectToShard(2);
        KafkaTestClient abandoned = sharded.connectToShard(1);
        ProduceRequestData afterGap = createBatchAfterGap();

        abandoned.sendInPlace(afterGap, 12);
        assertThat(receiveOffsets(abandoned)).containsExactly(RETRY);
        other.sendInPlace(afterGap, 12);
        assertThat(receiveOffsets(other)).containsExactly(RETRY);
    }

    @Test
    void retryAfterAMoveIsRecognized() {
        ProduceRequestData afterGap = createBatchAfterGap();
        client.sendInPlace(afterGap, 12);
        assertThat(receiveOffsets(client)).containsExactly(RETRY);

        client.callApi(createFetch(Map.of(second, 0L)).setMaxWaitMs(0), 17);
        scenario.waitUntil(() -> sharded.findShardIndex(client) == 1);
        client.sendInPlace(afterGap, 12);

        assertThat(receiveOffsets(client)).containsExactly(1L);
    }

    @Test
    void retriableErrorExtendsToTheBatchAfterAMove() {
        ProduceRequestData refused = createBatchAfterGap();
        client.sendInPlace(refused, 12);
        assertThat(receiveOffsets(client)).containsExactly(RETRY);
        client.callApi(createFetch(Map.of(second, 0L)).setMaxWaitMs(0), 17);
        scenario.waitUntil(() -> sharded.findShardIndex(client) == 1);
        sharded.nextSequences[first] = 1;
        sharded.commitRecords(8, first, first);

        client.sendInPlace(sharded.createProduce(8, first), 12);

        assertThat(receiveOffsets(client)).containsExactly((long) -Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND.code());
    }

    @Test
    void commitOnAnyShardEndsTheLongPoll() {
        Map<Integer, Long> offsets = new HashMap<>(Map.of(first, 0L, second, 0L, third, 0L));
        for (int partitionIndex : List.of(second, first, third)) {
            client.sendInPlace(createFetch(offsets), 17);
            scenario.runForMs(200);
            assertThat(client.hasResponse()).isFalse();

            sharded.commitRecords(8, partitionIndex);
            scenario.simulation.runUntil(client::hasResponse, 100);
            Map<Integer, List<Long>> results = readOffsets(client.receiveResponse(FetchResponseData.class));
            assertThat(List.copyOf(results.keySet())).isSorted().hasSize(3);
            results.forEach((index, received) ->
                    assertThat(received).isEqualTo(index == partitionIndex ? List.of(0L) : List.of()));
            offsets.put(partitionIndex, 1L);
        }
    }

    @Test
    void fetchSessionEndsWhenItsPartitionMovesToAnotherShard() {
        KafkaTestClient pinned = connectPinnedClient();
        FetchRequestData full = createFetch(Map.of(second, 0L)).setMaxWaitMs(0).setSessionEpoch(0);
        int sessionId = ((FetchResponseData) pinned.callApi(full, 17)).sessionId();
        assertThat(sessionId).isPositive();

        sharded.moveReplica(second, 2);
        FetchResponseData refusal = (FetchResponseData)
                pinned.callApi(createFetch(Map.of()).setSessionId(sessionId).setSessionEpoch(1), 17);
        sharded.commitRecords(8, second);

        assertThat(refusal.sessionId()).isZero();
        assertThat(refusal.responses().getFirst().partitions().getFirst().errorCode())
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        assertThat(readOffsets((FetchResponseData) pinned.callApi(full, 17))).containsEntry(second, List.of(0L));
    }

    @Test
    void minBytesCountsAllShards() {
        client.sendInPlace(createFetch(Map.of(first, 0L, second, 0L, third, 0L)).setMinBytes(2_500), 17);
        sharded.commitRecords(1_000, first, second);
        scenario.runForMs(500);
        assertThat(client.hasResponse()).isFalse();

        sharded.commitRecords(1_000, third);
        scenario.simulation.runUntil(client::hasResponse, 100);

        assertThat(readOffsets(client.receiveResponse(FetchResponseData.class)).values())
                .containsOnly(List.of(0L));
    }

    @Test
    void onlyOneBatchExceedsMaxBytesAndNoShardStarves() {
        KafkaTestClient pinned = connectPinnedClient();
        sharded.commitRecords(1_000, first, second, third);
        Set<Integer> servedIndexes = new HashSet<>();
        for (int count = 0; count < 3; count++) {
            pinned.sendInPlace(
                    createFetch(Map.of(first, 0L, second, 0L, third, 0L)).setMaxBytes(500), 17);
            Map<Integer, List<Long>> results = readOffsets(pinned.receiveResponse(FetchResponseData.class));
            results.values().removeIf(List::isEmpty);
            assertThat(results).hasSize(1);
            servedIndexes.addAll(results.keySet());
        }
        assertThat(servedIndexes).hasSize(3);
    }

    @Test
    void recordsForAStalledShardSurviveTheirEvictionFromTheCache() {
        KafkaTestClient consumer = sharded.connectToShard(2);
        sharded.commitRecords(1_000, second);
        consumer.sendInPlace(createFetch(Map.of(second, 0L, first, 0L)), 17);
        // Shard 1 passes its records while the response still waits for shard 0.
        sharded.stallShard(0, 20);
        scenario.runForMs(15);
        sharded.stallShard(2, 400);
        PartitionLog log = scenario.findLog(Scenario.A, new PartitionId(Scenario.TOPIC_ID, second));
        while (log.measureCached(0, 1, 1) >= 0) {
            sharded.commitRecords(8_000, second, second, second, second);
        }

        assertThat(consumer.hasResponse()).isFalse();
        assertThat(readOffsets(consumer.receiveResponse(FetchResponseData.class))
                        .get(second))
                .containsExactly(0L);
    }

    @Test
    void consumerMovesToItsPartitionsAndOpensItsSessionThere() {
        sharded.commitRecords(8, third);
        FetchRequestData request = createFetch(Map.of(third, 0L)).setSessionEpoch(0);
        assertThat(((FetchResponseData) client.callApi(request, 17)).sessionId())
                .isZero();

        FetchResponseData response = (FetchResponseData) client.callApi(request, 17);

        assertThat(response.sessionId()).isPositive();
        assertThat(readOffsets(response)).containsEntry(third, List.of(0L));
        assertThat(sharded.findShardIndex(client)).isEqualTo(2);
        assertThat(sharded.getCount(FORWARDED_FETCHES)).isOne();
    }

    @Test
    void consumerReturnsSoonAfterItHasLookedUpItsCoordinator() {
        KafkaTestClient moved = sharded.connectToShard(1);
        moved.findCoordinatorId();
        assertThat(sharded.findShardIndex(moved)).isZero();

        scenario.runForMs(1_000);
        moved.callApi(createFetch(Map.of(second, 0L)).setMaxWaitMs(0), 17);

        scenario.simulation.runUntil(() -> sharded.findShardIndex(moved) == 1, 100);
    }

    @Test
    void largeResponseFromOtherShardsWaitsForMemoryWithoutHoldingRecords() {
        List<KafkaTestClient> slowReaders =
                Stream.generate(this::connectPinnedClient).limit(48).toList();
        slowReaders.forEach(reader -> reader.setUnsentBytes(2 << 20));
        KafkaTestClient consumer = connectPinnedClient();
        // While responses are unsent, only a first batch can exceed 128 KiB.
        sharded.commitRecords(200_000, second);

        consumer.sendInPlace(createFetch(Map.of(second, 0L, third, 0L)), 17);
        scenario.runForMs(1_000);
        assertThat(consumer.hasResponse()).isFalse();
        assertThat(scenario.getNode(Scenario.A).getMetrics().readGauge("kafka_copied_record_bytes"))
                .isZero();
        slowReaders.forEach(KafkaTestClient::close);

        assertThat(readOffsets(consumer.receiveResponse(FetchResponseData.class)))
                .isEqualTo(Map.of(second, List.of(0L), third, List.of()));
    }

    @Test
    void describesProducersAndRefusesMarkersOnEveryShard() {
        List<Integer> indexes = List.of(first, second, third, ShardedScenario.PARTITION_COUNT);
        var description = (DescribeProducersResponseData) client.callApi(
                new DescribeProducersRequestData()
                        .setTopics(new DescribeProducersRequestData.TopicRequestCollection(
                                List.of(new DescribeProducersRequestData.TopicRequest()
                                        .setName(Scenario.TOPIC_NAME)
                                        .setPartitionIndexes(indexes)))),
                0);
        var markers = (WriteTxnMarkersResponseData) client.callApi(
                new WriteTxnMarkersRequestData()
                        .setMarkers(List.of(new WriteTxnMarkersRequestData.WritableTxnMarker()
                                .setTransactionResult(true)
                                .setTopics(List.of(new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                                        .setName(Scenario.TOPIC_NAME)
                                        .setPartitionIndexes(indexes))))),
                1);

        assertThat(description.topics().getFirst().partitions())
                .extracting(result -> Errors.forCode(result.errorCode()))
                .containsExactly(Errors.NONE, Errors.NONE, Errors.NONE, Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(markers.markers().getFirst().topics().getFirst().partitions())
                .extracting(result -> Errors.forCode(result.errorCode()))
                .containsExactly(
                        Errors.INVALID_REQUEST,
                        Errors.INVALID_REQUEST,
                        Errors.INVALID_REQUEST,
                        Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }

    @Test
    void producerOfOneShardMovesThereAndOthersSpread() {
        List<KafkaTestClient> keyedClients =
                Stream.generate(sharded::connectClient).limit(3).toList();
        for (int count = 0; count < 20; count++) {
            client.sendInPlace(sharded.createProduce(8, third), 12);
            assertThat(receiveOffsets(client)).containsExactly((long) count);
            for (KafkaTestClient keyed : keyedClients) {
                keyed.sendInPlace(sharded.createProduce(8, first, second), 12);
                assertThat(receiveOffsets(keyed)).allMatch(offset -> offset >= 0);
            }
        }
        long forwardedCount = sharded.getCount(FORWARDED_BATCHES);
        client.sendInPlace(sharded.createProduce(8, third), 12);

        assertThat(receiveOffsets(client)).containsExactly(20L);
        assertThat(sharded.getCount(FORWARDED_BATCHES)).isEqualTo(forwardedCount);
        assertThat(keyedClients).extracting(sharded::findShardIndex).containsExactlyInAnyOrder(0, 1, 2);
    }

    @Test
    void administrativeRequestEndsTheLongPollAndKeepsTheConnectionOnTheFirstShard() {
        KafkaTestClient moved = sharded.connectToShard(1);
        moved.sendInPlace(createFetch(Map.of(second, 0L)), 17);
        scenario.runForMs(50);
        long startMs = scenario.simulation.getNowMs();
        moved.sendInPlace(new DescribeLogDirsRequestData().setTopics(null), 4);
        moved.sendInPlace(sharded.createProduce(8, second), 12);

        assertThat(readOffsets(moved.receiveResponse(FetchResponseData.class))).containsEntry(second, List.of());
        assertThat(moved.receiveResponse(DescribeLogDirsResponseData.class).results())
                .extracting(
                        directory -> directory.topics().getFirst().partitions().size())
                .containsExactly(ShardedScenario.PARTITION_COUNT);
        assertThat(receiveOffsets(moved)).containsExactly(0L);
        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(200);

        moved.callApi(createFetch(Map.of(second, 0L)), 17);
        scenario.runForMs(10_000);
        assertThat(sharded.findShardIndex(moved)).isZero();
        moved.callApi(createFetch(Map.of(second, 0L)), 17);
        scenario.waitUntil(() -> sharded.findShardIndex(moved) == 1);
    }

    @Test
    void deletionIsDroppedIfItsClientDisconnectsDuringTheMove() {
        KafkaTestClient moved = sharded.connectToShard(1);
        sharded.stallShard(0, 100);
        moved.sendInPlace(new DeleteTopicsRequestData().setTopicNames(List.of(Scenario.TOPIC_NAME)), 4);
        scenario.waitUntil(() -> sharded.findShardIndex(moved) == 0);
        moved.close();
        scenario.runForMs(5_000);

        assertThat(scenario.getImage().findTopic(Scenario.TOPIC_NAME)).isNotNull();
        assertThat(sharded.connectToShard(1).deleteTopic()).isEqualTo("deleted");
    }

    @Test
    void deletionAndLookupsReachEveryShard() {
        sharded.commitRecords(8, first, first, second, second, third, third);
        List<Integer> indexes = List.of(first, second, third);
        indexes.forEach(index -> scenario.checker
                .getDeletionChecker()
                .recordDeletionRequest(new PartitionId(Scenario.TOPIC_ID, index), index == third ? 2 : 1));
        var deleted = new DeleteRecordsRequestData.DeleteRecordsTopic()
                .setName(Scenario.TOPIC_NAME)
                .setPartitions(indexes.stream()
                        .map(index -> new DeleteRecordsRequestData.DeleteRecordsPartition()
                                .setPartitionIndex(index)
                                .setOffset(index == third ? -1 : 1))
                        .toList());
        var deletion = (DeleteRecordsResponseData) client.callApi(
                new DeleteRecordsRequestData().setTimeoutMs(5_000).setTopics(List.of(deleted)), 2);
        assertThat(deletion.topics().find(Scenario.TOPIC_NAME).partitions())
                .extracting(result -> result.lowWatermark())
                .containsExactly(1L, 1L, 2L);

        KafkaTestClient moved = sharded.connectToShard(1);
        assertThat(listOffsets(moved, indexes, ListOffsetsRequest.EARLIEST_TIMESTAMP))
                .containsExactly(1L, 1L, 2L);
        assertThat(listOffsets(moved, indexes, 0)).containsExactly(1L, 1L, -1L);
        assertThat(sharded.findShardIndex(moved)).isOne();
    }

    @Test
    void operatorSeesTheReplicasOfAllShards() {
        sharded.commitRecords(8, second, third, third);
        List<PartitionId> partitionIds = Stream.of(first, second, third)
                .map(index -> new PartitionId(Scenario.TOPIC_ID, index))
                .toList();

        assertThat(client.callOperator(new OperatorRequest.DescribeReplicas(partitionIds)))
                .isInstanceOfSatisfying(
                        OperatorResponse.Replicas.class,
                        response -> assertThat(response.replicas())
                                .extracting(ReplicaState::highWatermark)
                                .containsExactly(0L, 1L, 2L));
        assertThat(client.callOperator(new OperatorRequest.ListWritablePartitions()))
                .isInstanceOfSatisfying(
                        OperatorResponse.WritablePartitions.class,
                        response -> assertThat(response.partitionIds()).hasSize(ShardedScenario.PARTITION_COUNT));
        assertThat(client.callOperator(new OperatorRequest.ChecksumRange(partitionIds.getLast(), 0, 2, 1 << 20)))
                .isInstanceOf(OperatorResponse.Checksum.class);
        assertThat(client.callOperator(new OperatorRequest.ReadQuarantineFile("shard-7.name", 0)))
                .isInstanceOf(OperatorResponse.Failure.class);
    }

    @Test
    void connectionsOnDifferentShardsShareOneQuota() {
        var entry = new AlterClientQuotasRequestData.EntryData()
                .setEntity(List.of(new AlterClientQuotasRequestData.EntityData()
                        .setEntityType("client-id")
                        .setEntityName("scenario")))
                .setOps(List.of(new AlterClientQuotasRequestData.OpData()
                        .setKey("producer_byte_rate")
                        .setValue(10_000)));
        client.callApi(new AlterClientQuotasRequestData().setEntries(List.of(entry)), 1);
        KafkaTestClient earlier = sharded.connectToShard(1);
        KafkaTestClient later = sharded.connectToShard(2);

        assertThat(((ProduceResponseData) earlier.callApi(sharded.createProduce(8_000, second), 12)).throttleTimeMs())
                .isZero();
        assertThat(((ProduceResponseData) later.callApi(sharded.createProduce(8_000, third), 12)).throttleTimeMs())
                .isGreaterThan(500);

        later.callApi(new DescribeLogDirsRequestData(), 4);
        assertThat(sharded.findShardIndex(later)).isZero();
        assertThat(later.readingPaused).isTrue();
        scenario.waitUntil(() -> !later.readingPaused);
    }

    /** Commits sequence 0 of the first partition, and returns a request with sequence 2. */
    private ProduceRequestData createBatchAfterGap() {
        sharded.commitRecords(8, first);
        sharded.nextSequences[first]++;
        return sharded.createProduce(8, first);
    }

    private KafkaTestClient connectPinnedClient() {
        KafkaTestClient pinned = sharded.connectClient();
        pinned.callApi(new DescribeLogDirsRequestData(), 4);
        return pinned;
    }

    private static List<Long> listOffsets(KafkaTestClient sender, List<Integer> partitionIndexes, long timestamp) {
        var topic = new ListOffsetsRequestData.ListOffsetsTopic()
                .setName(Scenario.TOPIC_NAME)
                .setPartitions(partitionIndexes.stream()
                        .map(index -> new ListOffsetsRequestData.ListOffsetsPartition()
                                .setPartitionIndex(index)
                                .setTimestamp(timestamp))
                        .toList());
        var response = (ListOffsetsResponseData)
                sender.callApi(new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(topic)), 7);
        assertThat(response.topics().getFirst().partitions()).allMatch(result -> result.errorCode() == 0);
        return response.topics().getFirst().partitions().stream()
                .map(result -> result.offset())
                .toList();
    }
}
