package io.epochlog.storage.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.record.TransactionBatches.Kind;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.transaction.TransactionEvent;
import io.epochlog.storage.transaction.TransactionImage;
import io.epochlog.storage.transaction.TransactionRange;
import io.epochlog.storage.transaction.TransactionTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a log's stable offset and aborted transactions with a replay of its batches. */
class LogTransactionsTest {
    private static final int PRODUCER_COUNT = 4;

    private final List<Entry> entries = new ArrayList<>();
    private StoreFixture fixture;
    private int epoch;

    /** One batch of one record, whose offset is its index. */
    private record Entry(Kind kind, long producerId) {}

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesReplayThroughTruncationsAndRestarts(long seed) {
        Random random = new Random(seed);
        startLog(seed);
        for (int step = 0; step < 150; step++) {
            PartitionLog log = fixture.getLog();
            switch (random.nextInt(20)) {
                case 0 -> fixture.evictCache();
                case 1 -> fixture.forceCheckpoint();
                case 2 -> {
                    fixture.awaitDurable();
                    fixture.restartAfterPowerLoss();
                }
                case 3, 4 -> truncateTo(random.nextLong(log.getHighWatermark(), log.getLogEndOffset() + 1));
                case 5 -> truncateTo(Math.max(0, log.getHighWatermark() - random.nextInt(30)));
                case 6, 7, 8, 9 -> log.advanceHighWatermark(Math.max(0, log.getLogEndOffset() - random.nextInt(5)));
                case 10, 11, 12 -> checkLog(random);
                default -> {
                    for (int count = random.nextInt(12); count > 0; count--) {
                        int producerId = random.nextInt(PRODUCER_COUNT);
                        // The transactions of producer 0 span many index pages and segments.
                        boolean ending = random.nextInt(producerId == 0 ? 25 : 3) == 0;
                        appendEntry(
                                ending
                                        ? (random.nextBoolean() ? Kind.COMMIT : Kind.ABORT)
                                        : (random.nextInt(4) == 0 ? Kind.NONE : Kind.RECORDS),
                                producerId);
                    }
                }
            }
        }
        checkLog(random);
    }

    @Test
    void markerIsNoPartOfSequences() {
        startLog(1);
        appendEntry(Kind.RECORDS, 7);
        appendEntry(Kind.COMMIT, 7);
        assertThat(fixture.checkSequence(fixture.getLog(), 7, 0, 1, 1)).isInstanceOf(SequenceCheck.Next.class);
        fixture.evictCache();
        assertThat(fixture.checkSequence(fixture.getLog(), 7, 0, 1, 1)).isInstanceOf(SequenceCheck.Next.class);
        assertThat(TransactionBatches.createMarker(Long.MAX_VALUE, Short.MAX_VALUE, true, Long.MAX_VALUE)
                        .remaining())
                .isEqualTo(TransactionBatches.MARKER_SIZE_BYTES);
    }

    @Test
    void idleLogFreesAbortsThatLeftTheCache() {
        startLog(1);
        appendEntry(Kind.RECORDS, 7);
        appendEntry(Kind.ABORT, 7);
        fixture.getLog().advanceHighWatermark(2);
        assertThat(fixture.getLog().getTransactions().listCachedAborts(0, 1_000))
                .hasSize(1);

        fixture.evictCache();
        appendEntry(Kind.NONE, 0);

        assertThat(fixture.getLog().getTransactions().listCachedAborts(0, 1_000))
                .isEmpty();
    }

    @Test
    void snapshotCarriesTransactionsThatAreOpenAtItsOffset() {
        PartitionLog rebuilt = rebuildInsideTransactions();

        assertThat(rebuilt.getTransactions().listOpenTransactions())
                .containsExactly(TransactionRange.createOpen(7, 0, 2), TransactionRange.createOpen(8, 0, 3));
        assertThat(rebuilt.getStableOffset()).isEqualTo(2);
        assertThat(rebuilt.getTransactions().isTracked(0)).isTrue();
    }

    /** Compaction can remove the marker before this replica fetches it. */
    @Test
    void emptyLogForgetsTransactionsBelowAdoptedCompactionPoint() {
        PartitionLog rebuilt = rebuildInsideTransactions();

        rebuilt.getCompaction().setState(CompactionState.NONE.raisePoint(3));

        assertThat(rebuilt.getTransactions().listOpenTransactions())
                .containsExactly(TransactionRange.createOpen(8, 0, 3));
    }

    @Test
    void imageStaysSmallOverMonthOfCheckpoints() {
        TransactionTable table = new TransactionTable(TransactionImage.createEmpty(0));
        int maxAnchorCount = 0;
        for (long offset = 0; offset < 500_000_000; offset += 1_000) {
            table.applyEvent(new TransactionEvent(Kind.RECORDS, offset, 0, offset));
            table.applyEvent(new TransactionEvent(Kind.ABORT, offset, 0, offset + 1));
            table.pruneRanges(offset + 2, offset);
            maxAnchorCount = Math.max(
                    maxAnchorCount, table.createImage(offset + 2).anchors().size());
        }
        assertThat(maxAnchorCount).isLessThanOrEqualTo(40);
        assertThat(table.createImage(500_000_000).unstableRanges()).isEmpty();
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 30);
    }

    private void startLog(long seed) {
        fixture = StoreFixture.startStore(seed);
        fixture.getLog().startEpoch(epoch);
    }

    /** Returns a restarted log from a snapshot at offset 4. The marker of producer 7 is above it, and producer 8 has none. */
    private PartitionLog rebuildInsideTransactions() {
        startLog(1);
        appendEntry(Kind.RECORDS, 6);
        appendEntry(Kind.ABORT, 6);
        appendEntry(Kind.RECORDS, 7);
        appendEntry(Kind.RECORDS, 8);
        appendEntry(Kind.RECORDS, 9);
        appendEntry(Kind.COMMIT, 7);
        fixture.getLog().advanceHighWatermark(5);
        fixture.getLog().advanceLogStart(4);
        LogSnapshot snapshot = fixture.awaitResult(fixture.getLog()::createSnapshot);
        assertThat(snapshot.isWellFormed()).isTrue();

        StoreFixture target = StoreFixture.startStore(2);
        target.awaitCompletion(done -> target.getLog().installSnapshot(snapshot, false, done));
        target.awaitDurable();
        target.restartAfterPowerLoss();
        return target.getLog();
    }

    private void appendEntry(Kind kind, long producerId) {
        fixture.waitUntil(() -> !fixture.store.isBacklogged());
        SimpleRecord record = new SimpleRecord(new byte[entries.size() % 7 * 20]);
        ByteBuffer batch = switch (kind) {
            case NONE -> MemoryRecords.withRecords(Compression.NONE, record).buffer();
            case RECORDS ->
                MemoryRecords.withTransactionalRecords(Compression.NONE, producerId, (short) 0, entries.size(), record)
                        .buffer();
            default -> TransactionBatches.createMarker(producerId, 0, kind == Kind.COMMIT, 0);
        };
        BatchHeader.assignPosition(batch, 0, entries.size(), epoch);
        fixture.getLog().append(batch, TestBatches.APPEND_TIME_MS);
        entries.add(new Entry(kind, producerId));
    }

    private void truncateTo(long offset) {
        PartitionLog log = fixture.getLog();
        LogPosition position = new LogPosition(log.getEpochHistory().findEpochAt(offset), offset);
        fixture.awaitCompletion(done -> log.truncate(position, false, done));
        entries.subList((int) offset, entries.size()).clear();
        log.startEpoch(++epoch);
    }

    /** Returns the marker of the transactional batch at {@code offset}, or the log end. */
    private int findMarkerOffset(int offset) {
        return IntStream.range(offset, entries.size())
                .filter(index ->
                        entries.get(index).producerId() == entries.get(offset).producerId())
                .filter(index -> entries.get(index).kind() == Kind.COMMIT
                        || entries.get(index).kind() == Kind.ABORT)
                .findFirst()
                .orElse(entries.size());
    }

    private void checkLog(Random random) {
        PartitionLog log = fixture.getLog();
        fixture.waitUntil(() -> log.getTransactions().isComplete());
        int highWatermark = (int) log.getHighWatermark();
        int stableOffset = IntStream.range(0, highWatermark)
                .filter(offset ->
                        entries.get(offset).kind() == Kind.RECORDS && findMarkerOffset(offset) >= highWatermark)
                .findFirst()
                .orElse(highWatermark);
        assertThat(log.getStableOffset()).isEqualTo(stableOffset);
        for (int count = 0; count < 10 && stableOffset > 0; count++) {
            long offset = stableOffset - 1 - random.nextInt(Math.min(stableOffset, 2 << count));
            int maxBytes = random.nextInt(2_000);
            ByteBuffer batches = fixture.<ReadResult>awaitResult(
                            callback -> log.read(offset, stableOffset, maxBytes, ReadPriority.CONSUMER, callback))
                    .getBatchesOrEmpty();
            checkAborts(
                    batches,
                    fixture.awaitResult(callback ->
                            fixture.loop.execute(() -> log.getTransactions().findAborts(batches, callback))));
            int cachedBytes = log.measureCached(offset, stableOffset, maxBytes);
            if (cachedBytes > 0) {
                checkAborts(
                        log.readCached(offset, stableOffset, maxBytes),
                        log.getTransactions().listCachedAborts(offset, cachedBytes));
            }
        }
    }

    /** A consumer drops a listed producer's transactional batches from the first offset to its next abort marker. */
    private void checkAborts(ByteBuffer batches, List<TransactionRange> aborts) {
        assertThat(batches.hasRemaining()).isTrue();
        List<TransactionRange> remaining = new ArrayList<>(aborts);
        Set<Long> abortingIds = new HashSet<>();
        for (ByteBuffer batch : TestBatches.splitBatches(batches)) {
            int offset = (int) BatchHeader.getBaseOffset(batch, 0);
            if (!remaining.isEmpty() && remaining.getFirst().firstOffset() <= offset) {
                abortingIds.add(remaining.removeFirst().producerId());
            }
            assertThat(remaining)
                    .as("entries that KafkaJS has not applied at offset=%d", offset)
                    .allMatch(range -> range.firstOffset() > offset);
            Entry entry = entries.get(offset);
            if (entry.kind() == Kind.ABORT) {
                abortingIds.remove(entry.producerId());
            } else if (entry.kind() == Kind.RECORDS) {
                assertThat(abortingIds.contains(entry.producerId()))
                        .as("offset=%d is dropped with aborts=%s", offset, aborts)
                        .isEqualTo(entries.get(findMarkerOffset(offset)).kind() == Kind.ABORT);
            }
        }
    }
}
