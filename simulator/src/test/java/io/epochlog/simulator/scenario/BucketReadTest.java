package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static io.epochlog.simulator.scenario.Scenario.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** S13, S14: when reads need the bucket, and how they share it. */
final class BucketReadTest {
    /** Each partition has one block, and the cache of 64 KiB holds eight. */
    private static final int PARTITION_COUNT = 20;

    private static final int BLOCK_VALUE_BYTES = 8_000;

    @Test
    void timeLookupOfLocalRecordNeedsNoBucket() {
        String result = runSetUp(() -> {
            TieredScenario tiered = new TieredScenario(TieredScenario.DROPS);
            tiered.produceBatches(3);
            tiered.awaitDrops(A, B, C);
            tiered.alterSettings(Map.of("local.retention.bytes", "1000000"));
            tiered.produceBatches(3);
            tiered.awaitCompleteBucket();
            tiered.bucket.setStopped(true);
            tiered.scenario.getNode(A).kill();
            tiered.scenario.awaitLeader(2, B);
            tiered.scenario.runForMs(3_000);
            assertThat(tiered.connectLeader().fetchRecords(55, -1)).startsWith("offsets=[50,");
            return tiered.connectLeader().listOffset(55);
        });

        assertThat(result).isEqualTo("offset=55");
    }

    @Test
    void timeLookupsDuringOutageGiveExactResultOrRetriableError() {
        long[] timestamps = new SplittableRandom(1).longs(1_000, 0, 100).toArray();
        IntToLongFunction timestampAt = offset -> offset + timestamps[offset];
        TieredScenario tiered =
                new TieredScenario(Map.of("remote.storage.enable", "true", "local.retention.bytes", "12000"));
        tiered.produceBatches(100, timestampAt);
        tiered.awaitCompleteBucket();
        tiered.bucket.setStopped(true);
        tiered.scenario.getNode(A).kill();
        tiered.scenario.awaitLeader(2, B);
        tiered.scenario.runForMs(3_000);
        long localStartOffset = tiered.scenario.getLog(B).getLogStartOffset();
        assertThat(localStartOffset).isBetween(200L, 800L);

        KafkaTestClient client = tiered.connectLeader();
        IntStream.iterate(0, timestampMs -> timestampMs < 1_000, timestampMs -> timestampMs + 20)
                .forEach(timestampMs -> {
                    int expectedOffset = IntStream.range(0, 1_000)
                            .filter(offset -> timestampAt.applyAsLong(offset) >= timestampMs)
                            .findFirst()
                            .orElseThrow();
                    assertThat(client.listOffset(timestampMs))
                            .as("timestampMs=%d", timestampMs)
                            .isIn("offset=" + expectedOffset, "OFFSET_NOT_AVAILABLE");
                });
        assertThat(client.listOffset(0)).isEqualTo("OFFSET_NOT_AVAILABLE");
        assertThat(client.listOffset(ListOffsetsRequest.MAX_TIMESTAMP)).startsWith("offset=9");
    }

    @Test
    void timeLookupWaitsWhileBucketAnswers() {
        TieredScenario tiered = new TieredScenario(TieredScenario.DROPS);
        tiered.produceBatches(3);
        tiered.awaitDrops(A, B, C);
        tiered.bucket.setResponseDelayMs(2_000);
        tiered.scenario.getNode(A).kill();
        tiered.scenario.awaitLeader(2, B);
        long startMs = tiered.scenario.simulation.getNowMs();

        assertThat(tiered.connectLeader().listOffset(15)).isEqualTo("offset=15");
        assertThat(tiered.scenario.simulation.getNowMs() - startMs).isGreaterThan(4_000);
    }

    /** After the {@code request.timeout.ms} of config/clients, Java disconnects. It would repeat a request after a retriable error. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void timeLookupIsAnsweredWithinRecommendedRequestTimeout() {
        long durationMs = runSetUp(() -> {
            ClusterScenario scenario = createDroppedPartitions();
            Objects.requireNonNull(scenario.cluster.findObjectStore()).setResponseDelayMs(500);
            long startMs = scenario.simulation.getNowMs();
            scenario.connectClient(A).callApi(createTimeLookup(0), 7);
            return scenario.simulation.getNowMs() - startMs;
        });

        assertThat(durationMs).isLessThan(1_200);
    }

    @Test
    void repeatedTimeLookupDownloadsNothing() {
        ClusterScenario scenario = createDroppedPartitions();
        ListOffsetsRequestData request = createTimeLookup(0);
        var response = (ListOffsetsResponseData) scenario.connectClient(A).callApi(request, 7);
        assertThat(response.topics().getFirst().partitions()).allMatch(partition -> partition.offset() == 0);
        long initialBytes = scenario.cluster.getCount("tiering_read_bytes_total");

        assertThat(scenario.connectClient(A).callApi(request, 7)).isEqualTo(response);
        assertThat(scenario.cluster.getCount("tiering_read_bytes_total")).isEqualTo(initialBytes);
    }

    @Test
    void timeLookupKeepsResultOfLookupForOtherTime() {
        ClusterScenario scenario = createDroppedPartitions();
        KafkaTestClient client = scenario.connectClient(A);
        var response = (ListOffsetsResponseData) client.callApi(createTimeLookup(0), 7);
        assertThat(response.topics().getFirst().partitions()).allMatch(partition -> partition.offset() == 0);
        client.callApi(createTimeLookup(ListOffsetsRequest.MAX_TIMESTAMP), 7);
        long initialBytes = scenario.cluster.getCount("tiering_read_bytes_total");

        assertThat(client.callApi(createTimeLookup(0), 7)).isEqualTo(response);
        assertThat(scenario.cluster.getCount("tiering_read_bytes_total")).isEqualTo(initialBytes);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void timeLookupOfNewestRecordNeedsNoBucketAfterLocalRetentionIsAdded() {
        String result = runSetUp(() -> {
            TieredScenario tiered = new TieredScenario(TieredScenario.UPLOADS);
            tiered.produceBatches(100);
            tiered.awaitCompleteBucket();
            tiered.alterSettings(Map.of("local.retention.bytes", "12000"));
            tiered.scenario.runForMs(10_000);
            tiered.bucket.setStopped(true);
            tiered.scenario.getNode(A).kill();
            tiered.scenario.awaitLeader(2, B);
            tiered.scenario.runForMs(3_000);
            assertThat(tiered.scenario.getLog(B).getLogStartOffset()).isBetween(1L, 900L);
            return tiered.connectLeader().listOffset(999);
        });

        assertThat(result).isEqualTo("offset=999");
    }

    @Test
    void partitionsThatConsumerNeverAdvancesDoNotStarveOthers() {
        ClusterScenario scenario = createDroppedPartitions();
        KafkaTestClient client = scenario.connectClient(A);
        List<Integer> partitionIndexes = IntStream.range(0, 6).boxed().toList();
        Set<Integer> readIndexes = new HashSet<>();
        for (int fetchCount = 0; fetchCount < 1_000; fetchCount++) {
            readIndexes.addAll(fetchPartitions(scenario, client, partitionIndexes));
            scenario.runForMs(1);
        }

        assertThat(readIndexes).containsAll(partitionIndexes);
    }

    @Test
    void intactUploadReplacesBatchThatIsDamagedOnAllReplicas() {
        String result = runSetUp(() -> {
            TieredScenario tiered = createDamagedUploadedBatch();
            return tiered.connectLeader().fetchRecords(0, -1);
        });

        assertThat(result).startsWith("offsets=[0,");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void timeLookupFindsUploadOfBatchThatIsDamagedOnAllReplicas() {
        String result =
                runSetUp(() -> createDamagedUploadedBatch().connectLeader().listOffset(5));

        assertThat(result).isEqualTo("offset=5");
    }

    @Test
    void exitedConsumerDoesNotDelayOtherReads() {
        long delayMs = runSetUp(() -> {
            ClusterScenario scenario = createDroppedPartitions();
            KafkaTestClient exitingClient = scenario.connectClient(A);
            fetchPartitions(
                    scenario,
                    exitingClient,
                    IntStream.range(1, PARTITION_COUNT).boxed().toList());
            exitingClient.close();

            long startMs = scenario.simulation.getNowMs();
            KafkaTestClient client = scenario.connectClient(A);
            while (fetchPartitions(scenario, client, List.of(0)).isEmpty()) {
                assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(Scenario.TIMEOUT_MS);
            }
            return scenario.simulation.getNowMs() - startMs;
        });

        assertThat(delayMs).isLessThan(3_000);
    }

    @Test
    void slowReplayDownloadsEachBlockLessThanTwice() {
        long downloadedBytes = runSetUp(() -> {
            ClusterScenario scenario = createDroppedPartitions();
            long initialBytes = scenario.cluster.getCount("tiering_read_bytes_total");
            KafkaTestClient client = scenario.connectClient(A);
            List<Integer> unreadIndexes =
                    new ArrayList<>(IntStream.range(0, PARTITION_COUNT).boxed().toList());
            for (int fetchCount = 0; !unreadIndexes.isEmpty(); fetchCount++) {
                assertThat(fetchCount).isLessThan(10 * PARTITION_COUNT);
                unreadIndexes.removeAll(fetchPartitions(scenario, client, unreadIndexes));
                scenario.runForMs(1_000);
            }
            return scenario.cluster.getCount("tiering_read_bytes_total") - initialBytes;
        });

        assertThat(downloadedBytes).isLessThan(2L * PARTITION_COUNT * BLOCK_VALUE_BYTES);
    }

    @Test
    void concurrentReplaysDownloadEachBlockOnce() {
        assertThat(measureConcurrentDownloadBytes(1_000)).isLessThan((PARTITION_COUNT + 1L) * BLOCK_VALUE_BYTES);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void concurrentReplaysWithLongFetchIntervalsDownloadEachBlockOnce() {
        assertThat(runSetUp(() -> measureConcurrentDownloadBytes(5_000)))
                .isLessThan((PARTITION_COUNT + 1L) * BLOCK_VALUE_BYTES);
    }

    @Test
    void pausedConsumersDoNotSlowOtherReplay() {
        assertThat(measureReplayMs(10)).isLessThan(measureReplayMs(0) * 5 / 4);
    }

    /** Ten consumers replay two partitions each, and take turns. Each waits at least {@code fetchIntervalMs} between its requests. */
    private static long measureConcurrentDownloadBytes(long fetchIntervalMs) {
        ClusterScenario scenario = createDroppedPartitions();
        long initialBytes = scenario.cluster.getCount("tiering_read_bytes_total");
        List<KafkaTestClient> clients =
                Stream.generate(() -> scenario.connectClient(A)).limit(10).toList();
        List<Integer> unreadIndexes =
                new ArrayList<>(IntStream.range(0, PARTITION_COUNT).boxed().toList());
        for (int fetchCount = 0; !unreadIndexes.isEmpty(); fetchCount++) {
            assertThat(fetchCount).isLessThan(1_000);
            int clientIndex = fetchCount % clients.size();
            List<Integer> partitionIndexes = unreadIndexes.stream()
                    .filter(index -> index % clients.size() == clientIndex)
                    .toList();
            if (!partitionIndexes.isEmpty()) {
                unreadIndexes.removeAll(fetchPartitions(scenario, clients.get(clientIndex), partitionIndexes));
            }
            scenario.runForMs(fetchIntervalMs / clients.size());
        }
        return scenario.cluster.getCount("tiering_read_bytes_total") - initialBytes;
    }

    /** Returns the duration of a replay that starts 5 s after the last Fetch of {@code pausedConsumerCount} other connections. */
    private static long measureReplayMs(int pausedConsumerCount) {
        ClusterScenario scenario = createDroppedPartitions();
        for (int index = 0; index < pausedConsumerCount; index++) {
            KafkaTestClient pausedClient = scenario.connectClient(A);
            fetchPartitions(scenario, pausedClient, List.of(0));
            assertThat(fetchPartitions(scenario, pausedClient, List.of(0))).containsExactly(0);
        }
        scenario.runForMs(5_000);
        Objects.requireNonNull(scenario.cluster.findObjectStore()).setResponseDelayMs(500);
        KafkaTestClient client = scenario.connectClient(A);
        List<Integer> unreadIndexes =
                new ArrayList<>(IntStream.range(1, PARTITION_COUNT).boxed().toList());
        long startMs = scenario.simulation.getNowMs();
        for (int fetchCount = 0; !unreadIndexes.isEmpty(); fetchCount++) {
            assertThat(fetchCount).isLessThan(1_000);
            unreadIndexes.removeAll(fetchPartitions(scenario, client, unreadIndexes));
        }
        return scenario.simulation.getNowMs() - startMs;
    }

    /** Returns a scenario in which the first batch is intact only in the bucket, and a Fetch has found the damage. */
    private static TieredScenario createDamagedUploadedBatch() {
        TieredScenario tiered = new TieredScenario(TieredScenario.UPLOADS);
        ClusterScenario scenario = tiered.scenario;
        tiered.produceBatches(6);
        tiered.awaitCompleteBucket();
        // The first start checkpoints what it has replayed, and the second empties the cache.
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
            scenario.recoverBrokers(A, B, C);
            scenario.runForMs(800);
        }
        List.of(A, B, C)
                .forEach(brokerId ->
                        DamageTest.flipBits(scenario.getNode(brokerId).getDisk(), PARTITION_ID, 0, 2));
        tiered.connectLeader().fetchRecords(0, -1);
        scenario.runForMs(30_000);
        tiered.connectLeader().fetchRecords(0, -1);
        return tiered;
    }

    private static ListOffsetsRequestData createTimeLookup(long timestampMs) {
        return new ListOffsetsRequestData()
                .setReplicaId(-1)
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(Scenario.TOPIC_NAME)
                        .setPartitions(IntStream.range(0, PARTITION_COUNT)
                                .mapToObj(index -> new ListOffsetsRequestData.ListOffsetsPartition()
                                        .setPartitionIndex(index)
                                        .setTimestamp(timestampMs))
                                .toList())));
    }

    /** Returns a scenario in which broker A leads all partitions, and only the bucket has their one batch. */
    private static ClusterScenario createDroppedPartitions() {
        ClusterScenario scenario = new ClusterScenario(
                3,
                Collections.nCopies(PARTITION_COUNT, List.of(A, B, C)),
                NodeSettings.FIXED_LEADERS,
                TieredScenario.DROPS);
        Topic topic = scenario.getImage().findTopic(Scenario.TOPIC_ID);
        KafkaTestClient client = scenario.connectClient(A);
        IntStream.range(0, PARTITION_COUNT)
                .forEach(index -> client.produceRecords(topic, index, 0, 1, BLOCK_VALUE_BYTES));
        scenario.waitUntil(() -> IntStream.range(0, PARTITION_COUNT)
                .allMatch(index ->
                        scenario.findLog(A, new PartitionId(topic.id(), index)).getLogStartOffset() == 1));
        scenario.runForMs(3_000);
        return scenario;
    }

    /** Fetches at most one batch from offset 0, and returns the indexes of the partitions that had records. */
    private static List<Integer> fetchPartitions(
            ClusterScenario scenario, KafkaTestClient client, List<Integer> partitionIndexes) {
        FetchRequestData.FetchPartition[] positions = partitionIndexes.stream()
                .map(index -> Requests.createPosition(index, 0))
                .toArray(FetchRequestData.FetchPartition[]::new);
        client.sendRequest(Requests.createFetch(scenario.getImage().findTopic(Scenario.TOPIC_ID), positions)
                .setMinBytes(1)
                .setMaxWaitMs(100)
                .setMaxBytes(BLOCK_VALUE_BYTES));
        return client.receiveFetchResults().stream()
                .filter(result -> !Requests.listOffsets(result).isEmpty())
                .map(FetchResponseData.PartitionData::partitionIndex)
                .toList();
    }
}
