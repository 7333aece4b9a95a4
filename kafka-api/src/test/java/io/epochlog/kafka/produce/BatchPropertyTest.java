package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.produce.RandomBatches.Content;
import io.epochlog.kafka.produce.RandomBatches.Framing;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.api.LogCompaction;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.testkit.SimulatedNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Passes batches that the validator accepts through each path that decodes or rewrites records, and compares what Kafka's decoder
 * reads with a model. {@code -Dbatch.seeds=N} runs more seeds.
 */
final class BatchPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("batch.seeds", 3);
    private static final int BATCH_COUNT = 4;
    private static final List<Integer> BROKER_IDS = List.of(1, 2, 3);

    private final TestCluster cluster = new TestCluster();
    private final Topic topic =
            cluster.createTopic("table", 1, Map.of("cleanup.policy", "compact", "max.message.bytes", "4000000"));
    private final TestClient client = cluster.connectClient(1);
    private final PartitionLog log = cluster.findLog(topic, 0, 1);
    private final NavigableMap<Long, Content> expected = new TreeMap<>();
    private final NavigableMap<Long, MemoryRecords> sentBatches = new TreeMap<>();
    private RandomGenerator random;
    private RandomBatches generator;
    private Framing framing;

    static Stream<Arguments> streamCases() {
        return Stream.of(Framing.values())
                .flatMap(framing -> IntStream.rangeClosed(1, SEED_COUNT).mapToObj(seed -> Arguments.of(framing, seed)));
    }

    @ParameterizedTest
    @MethodSource("streamCases")
    void everyPathKeepsTheRecords(Framing selectedFraming, int seed) {
        framing = selectedFraming;
        random = new SplittableRandom(seed * 100L + framing.ordinal());
        generator = new RandomBatches(random, SimulatedNode.WALL_CLOCK_ORIGIN_MS);
        BROKER_IDS.forEach(brokerId -> cluster.getBroker(brokerId).store().raiseFeatureVersion(FeatureVersion.LATEST));
        for (int round = 0; round < 2; round++) {
            produceBatches();
            checkSuffixOfExtendedRetry();
            checkReads();
            compactLog();
            checkReads();
        }
        checkExpiry();
    }

    private void produceBatches() {
        for (int index = 0; index < BATCH_COUNT; index++) {
            long offset = log.getLogEndOffset();
            List<Content> records = generator.drawRecords(random.nextInt(1, 12));
            sentBatches.put(offset, generator.encodeBatch(framing, (int) offset, records));
            assertAcknowledgedAt(offset);
            IntStream.range(0, records.size()).forEach(delta -> expected.put(offset + delta, records.get(delta)));
        }
    }

    private void assertAcknowledgedAt(long offset) {
        var result = client.produceBatch(topic, 0, sentBatches.get(offset));
        assertThat(result.baseOffset()).as("%s", result).isEqualTo(offset);
    }

    private void checkSuffixOfExtendedRetry() {
        long offset = sentBatches.lastKey();
        List<Content> added = generator.drawRecords(3);
        List<Content> records = Stream.concat(expected.tailMap(offset).values().stream(), added.stream())
                .toList();
        ByteBuffer retry = generator.encodeBatch(framing, (int) offset, records).buffer();

        BatchMatch match =
                awaitResult(callback -> log.matchBatch(retry, RetryBehavior.UNKNOWN, GapEvidence.FLAGGED, callback));

        assertThat(match)
                .isInstanceOfSatisfying(
                        BatchMatch.StoredPrefix.class,
                        prefix -> assertThat(decodeRecords(prefix.remainder()).values())
                                .containsExactlyElementsOf(added));
    }

    private void compactLog() {
        LogCompaction compaction = log.getCompaction();
        compaction.setState(compaction.getState().raisePoint(log.getLogEndOffset()));
        cluster.simulation.runUntil(
                () -> BROKER_IDS.stream()
                        .allMatch(brokerId -> cluster.findLog(topic, 0, brokerId)
                                        .getCompaction()
                                        .getState()
                                        .cleanedOffset()
                                == log.getLogEndOffset()),
                30_000);
        Map<ByteBuffer, Long> latestOffsets = new HashMap<>();
        expected.forEach((offset, record) -> latestOffsets.put(record.key(), offset));
        expected.keySet().retainAll(latestOffsets.values());
    }

    private void checkReads() {
        assertThat(fetchRecords()).isEqualTo(expected);
        sentBatches.keySet().forEach(this::assertAcknowledgedAt);
        checkRemainder(random.nextLong(log.getLogEndOffset()));
        checkTimestampLookup(random.nextLong(SimulatedNode.WALL_CLOCK_ORIGIN_MS));
        var range =
                new OperatorRequest.ChecksumRange(log.getPartitionId(), 0, log.getLogEndOffset(), Integer.MAX_VALUE);
        cluster.simulation.runForMs(500);
        assertThat(BROKER_IDS.stream()
                        .map(brokerId -> cluster.connectClient(brokerId).callOperator(range))
                        .distinct())
                .singleElement()
                .isInstanceOfAny(OperatorResponse.Checksum.class, OperatorResponse.RecordChecksum.class);
    }

    private NavigableMap<Long, Content> fetchRecords() {
        NavigableMap<Long, Content> records = new TreeMap<>();
        for (long offset = 0; offset < log.getLogEndOffset(); offset = records.lastKey() + 1) {
            NavigableMap<Long, Content> fetched = decodeRecords(fetchBatches(offset));
            assertThat(fetched.tailMap(offset)).isNotEmpty();
            records.putAll(fetched);
        }
        return records;
    }

    private ByteBuffer fetchBatches(long offset) {
        PartitionData result = client.fetchPartition(topic, Requests.createPosition(0, offset));
        assertThat(result.errorCode()).isZero();
        return ((MemoryRecords) result.records()).buffer();
    }

    private void checkRemainder(long offset) {
        ByteBuffer batches = fetchBatches(offset);
        ReadResult result = awaitResult(callback -> log.getCompaction().removeRecordsBelow(batches, offset, callback));
        NavigableMap<Long, Content> records = decodeRecords(result.getBatchesOrEmpty());
        assertThat(records).isNotEmpty().isEqualTo(expected.subMap(offset, records.lastKey() + 1));
    }

    private void checkTimestampLookup(long timestampMs) {
        long expectedOffset = expected.entrySet().stream()
                .filter(entry -> entry.getValue().timestampMs() >= timestampMs)
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(-1);
        var result = client.callApi(Requests.createListOffsets(topic, timestampMs), ListOffsetsResponseData.class)
                .topics()
                .getFirst()
                .partitions()
                .getFirst();
        assertThat(result.errorCode()).isZero();
        assertThat(result.offset()).isEqualTo(expectedOffset);
    }

    /** A segment's drop replaces the producer's last batch by a digest of its records. */
    private void checkExpiry() {
        produceBatches();
        log.advanceLogStart(log.getLogEndOffset());
        cluster.simulation.runForMs(3_000);
        assertAcknowledgedAt(sentBatches.lastKey());
    }

    private NavigableMap<Long, Content> decodeRecords(ByteBuffer batches) {
        NavigableMap<Long, Content> records = new TreeMap<>();
        for (RecordBatch batch : MemoryRecords.readableRecords(batches.slice()).batches()) {
            batch.ensureValid();
            for (Record record : batch) {
                assertThat(batch.compressionType()).isEqualTo(framing.codec);
                assertThat(record.timestamp()).isLessThanOrEqualTo(batch.maxTimestamp());
                records.put(
                        record.offset(),
                        new Content(record.timestamp(), record.key(), record.value(), List.of(record.headers())));
            }
        }
        return records;
    }

    private <T> T awaitResult(Consumer<Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        call.accept(results::add);
        cluster.simulation.runUntil(() -> !results.isEmpty(), 10_000);
        return results.getFirst();
    }
}
