package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers of many partitions with random sessions, limits and assignments, while shards stall and connections move. */
final class ShardedFetchFuzzTest {
    private static final int STEP_COUNT = 1_500;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyConsumerReadsEachRecordOnceAndAllMemoryIsReleased(long seed) {
        ShardedScenario sharded = new ShardedScenario(seed);
        ClusterScenario scenario = sharded.scenario;
        RandomGenerator random = new SplittableRandom(seed);
        List<Reader> readers =
                Stream.generate(() -> new Reader(sharded, random)).limit(5).toList();
        KafkaTestClient producer = sharded.connectClient();
        int produceCount = 0;
        for (int step = 0; step < STEP_COUNT; step++) {
            if (random.nextInt(4) == 0) {
                producer.sendInPlace(
                        sharded.createProduce(
                                random.nextInt(8, 3_000),
                                random.ints(0, ShardedScenario.PARTITION_COUNT)
                                        .distinct()
                                        .limit(random.nextInt(1, 4))
                                        .toArray()),
                        12);
                produceCount++;
            }
            if (random.nextInt(20) == 0) {
                sharded.stallShard(random.nextInt(ShardedScenario.SHARD_COUNT), random.nextInt(40));
            }
            readers.forEach(reader -> reader.runStep(/* varied= */ true));
            scenario.runForMs(random.nextInt(30));
        }
        for (int count = 0; count < produceCount; count++) {
            assertThat(ShardedScenario.receiveOffsets(producer)).allMatch(offset -> offset >= 0);
        }
        for (int step = 0; step < STEP_COUNT && !readers.stream().allMatch(Reader::hasReadAll); step++) {
            readers.forEach(reader -> reader.runStep(/* varied= */ false));
            scenario.runForMs(10);
        }

        assertThat(readers).allMatch(Reader::hasReadAll);
        assertThat(sharded.getCount("kafka_connection_moves_total")).isGreaterThan(5);
        assertThat(sharded.getCount("kafka_forwarded_fetches_total")).isGreaterThan(500);
        readers.forEach(reader -> reader.client.close());
        scenario.runForMs(1_000);
        assertThat(List.of(
                        "kafka_fetch_session_bytes",
                        "kafka_disk_read_bytes_in_progress",
                        "kafka_produce_bytes_in_progress",
                        "kafka_copied_record_bytes"))
                .allMatch(name -> scenario.getNode(Scenario.A).getMetrics().readGauge(name) == 0);
    }

    /** Like the Java client, it names only the changes of its fetch session. */
    private static final class Reader {
        private final ShardedScenario sharded;
        private final RandomGenerator random;
        private final long[] positions = new long[ShardedScenario.PARTITION_COUNT];
        private final Map<Integer, Long> sessionPositions = new TreeMap<>();
        private KafkaTestClient client;
        private Set<Integer> assignedIndexes = Set.of();
        private @Nullable FetchRequestData request;
        private boolean descriptionPending;
        private int sessionId;
        private int nextEpoch;

        Reader(ShardedScenario sharded, RandomGenerator random) {
            this.sharded = sharded;
            this.random = random;
            client = sharded.connectClient();
        }

        boolean hasReadAll() {
            return IntStream.range(0, positions.length)
                    .allMatch(index -> positions[index] == sharded.nextSequences[index]);
        }

        void runStep(boolean varied) {
            assertThat(client.isClosed()).isFalse();
            if (request != null && client.hasResponse()) {
                handleResponse(request, client.receiveResponse(FetchResponseData.class));
                request = null;
            }
            if (request == null && descriptionPending && client.hasResponse()) {
                client.receiveResponse(DescribeLogDirsResponseData.class);
                descriptionPending = false;
            }
            if (varied && random.nextInt(150) == 0) {
                client.close();
                client = sharded.connectClient();
                request = null;
                descriptionPending = false;
            } else if (varied && !descriptionPending && random.nextInt(400) == 0) {
                client.sendInPlace(new DescribeLogDirsRequestData(), 4);
                descriptionPending = true;
            }
            if (request == null && !descriptionPending) {
                sendFetch(varied);
            }
        }

        private void sendFetch(boolean varied) {
            if (!varied || assignedIndexes.isEmpty() || random.nextInt(30) == 0) {
                assignedIndexes = random.ints(0, positions.length)
                        .distinct()
                        .limit(varied ? random.nextInt(1, positions.length) : positions.length)
                        .boxed()
                        .collect(Collectors.toSet());
            }
            if (sessionId == 0) {
                sessionPositions.clear();
                nextEpoch = random.nextInt(3) == 0 ? -1 : 0;
            }
            Map<Integer, Long> changes = new TreeMap<>();
            assignedIndexes.stream()
                    .filter(index -> sessionPositions.getOrDefault(index, -1L) != positions[index])
                    .forEach(index -> changes.put(index, positions[index]));
            List<Integer> forgottenIndexes = sessionPositions.keySet().stream()
                    .filter(index -> !assignedIndexes.contains(index))
                    .toList();
            sessionPositions.keySet().retainAll(assignedIndexes);
            sessionPositions.putAll(changes);
            request = ShardedScenario.createFetch(changes)
                    .setSessionId(sessionId)
                    .setSessionEpoch(nextEpoch++)
                    .setForgottenTopicsData(List.of(ShardedScenario.createForgottenTopic(forgottenIndexes)))
                    .setMaxWaitMs(random.nextInt(200))
                    .setMinBytes(random.nextBoolean() ? 1 : random.nextInt(5_000))
                    .setMaxBytes(random.nextInt(1, 30_000));
            client.sendInPlace(request, 17);
        }

        private void handleResponse(FetchRequestData answered, FetchResponseData response) {
            sessionId = response.sessionId();
            if (response.errorCode() == Errors.FETCH_SESSION_ID_NOT_FOUND.code() && answered.sessionEpoch() > 0) {
                return;
            }
            Map<Integer, List<Long>> results = ShardedScenario.readOffsets(response);
            assertThat(assignedIndexes).containsAll(results.keySet());
            if (answered.sessionEpoch() <= 0) {
                assertThat(List.copyOf(results.keySet())).isEqualTo(List.copyOf(sessionPositions.keySet()));
            }
            results.forEach((index, offsets) ->
                    offsets.forEach(offset -> assertThat(offset).isEqualTo(positions[index]++)));
            int recordBytes = response.responses().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .mapToInt(partition -> partition.records().sizeInBytes())
                    .sum();
            if (results.values().stream().mapToInt(List::size).sum() > 1) {
                assertThat(recordBytes).isLessThanOrEqualTo(answered.maxBytes());
            }
        }
    }
}
