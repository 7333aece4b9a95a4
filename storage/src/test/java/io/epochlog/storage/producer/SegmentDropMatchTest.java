package io.epochlog.storage.producer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dropping a segment must not fail a batch for which the log had the proof. */
public class SegmentDropMatchTest {
    private static final BatchMatch ABSENT = new BatchMatch.Absent(false);
    private static final RetryBehavior ORDERED_RETRIES = new RetryBehavior(true, 0, TimestampEvidence.NONE);

    /** The producer's last ten batches prove that it has had the answers to the others. */
    @Test
    void segmentsDroppedDuringSearchCauseNoConflict() {
        StoreFixture fixture = startStore(1);
        for (int sequence = 0; sequence < 60; sequence++) {
            appendBatch(fixture, createBatch(0, sequence, 100, "a".repeat(400) + sequence));
        }
        fixture.getLog().advanceHighWatermark(60);
        fixture.evictCache();
        ByteBuffer batch = createBatch(1, 0, 100, "new");
        List<BatchMatch> matches = new ArrayList<>();

        fixture.disk.getAccessCounts().resetCounts();
        fixture.getLog().matchBatch(batch, ORDERED_RETRIES, GapEvidence.FLAGGED, matches::add);
        fixture.waitUntil(() -> fixture.disk.getAccessCounts().getReadCount() >= 20);
        fixture.node.stallLoops("segment-reader-", 500);
        fixture.getLog().advanceLogStart(45);
        fixture.forceCheckpoint();
        fixture.waitUntil(() -> !matches.isEmpty());

        assertThat(matches).containsExactly(new BatchMatch.Unreadable());
        assertThat(matchBatch(fixture, batch)).isEqualTo(ABSENT);
    }

    @ParameterizedTest(name = "valueBytes={0}")
    @ValueSource(ints = {1, 5_000})
    void timestampBoundExcludesTruncatedBatches(int valueBytes) {
        StoreFixture fixture = startStore(1);
        String value = "a".repeat(valueBytes);
        appendBatch(fixture, createBatch(0, 0, 100, value));
        appendBatch(fixture, createBatch(0, 1, 200, value));
        appendBatch(fixture, createBatch(0, 2, 300, value));
        fixture.forceCheckpoint();
        fixture.awaitCompletion(done -> fixture.getLog().truncate(new LogPosition(0, 2), false, done));
        fixture.awaitDurable();
        expireRecords(fixture);
        fixture.evictCache();

        fixture.waitUntil(() -> fixture.listFiles(".segment").isEmpty());
        assertThat(matchBatch(fixture, createBatch(1, 0, 200, value))).isEqualTo(new BatchMatch.Conflict(false));
        assertThat(matchBatch(fixture, createBatch(1, 0, 300, value))).isEqualTo(ABSENT);
    }

    @Test
    void retryOfBatchThatExpiredWhileDamagedGetsItsOffset() {
        assertThat(matchBatch(expireDamagedBatch(), createBatch(0, 0, 100, "a")))
                .isEqualTo(new BatchMatch.Stored(0, 1));
    }

    /** The correction could be wrong, and the received batch the original. */
    @Test
    void correctedDigestProvesNoSequenceReuse() {
        StoreFixture fixture = expireDamagedBatch();
        appendBatch(fixture, createBatch(0, 1, 100, "b"));
        expireRecords(fixture);
        fixture.evictCache();

        assertThat(matchBatch(fixture, createBatch(0, 0, 100, "a"))).isEqualTo(new BatchMatch.Stored(0, 1));
        assertThat(matchBatch(fixture, createBatch(0, 0, 100, "c"))).isEqualTo(new BatchMatch.Conflict(false));
        assertThat(matchBatch(fixture, createBatch(0, 1, 100, "c"))).isEqualTo(new BatchMatch.Absent(true));
    }

    /** The cache lists more dropped batches than the producer entry's five, so its oldest one has no listed predecessor. */
    @ParameterizedTest(name = "skippedCount={0}")
    @ValueSource(ints = {0, 1})
    void droppedBatchesInTheCacheConflictOnlyAfterSkippedSequences(int skippedCount) {
        StoreFixture fixture = startStore(1);
        appendBatch(fixture, createBatch(0, 0, 100, "a"));
        fixture.getLog().advanceHighWatermark(1);
        fixture.evictCache();
        for (int index = 1; index <= 12; index++) {
            appendBatch(fixture, createBatch(0, index < 12 ? index : index + skippedCount, 100, "a" + index));
        }
        expireRecords(fixture);
        fixture.forceCheckpoint();
        fixture.waitUntil(() -> fixture.listFiles(".segment").isEmpty());
        ByteBuffer batch = createBatch(1, 0, 100, "new");

        assertThat(matchBatch(fixture, batch)).isEqualTo(skippedCount == 0 ? ABSENT : new BatchMatch.Conflict(false));
        assertThat(matchBatch(fixture, createBatch(1, 0, 100, "a1"))).isEqualTo(new BatchMatch.Conflict(false));
    }

    @Test
    void stampBehindTheWallClockBoundsNoTimestampBelowASnapshot() {
        StoreFixture fixture = startStore(1);
        LogSnapshot snapshot =
                new LogSnapshot(10, List.of(new EpochEntry(0, 0)), LogSnapshot.EMPTY.producerState(), null, null, null);
        fixture.awaitCompletion(done -> fixture.getLog().installSnapshot(snapshot, false, done));
        long nowMs = fixture.node.getWallClockMs();
        ByteBuffer batch = createBatch(0, 5, nowMs, "b");
        BatchHeader.assignPosition(batch, 0, 10, 0);
        fixture.getLog().append(batch, nowMs - 86_400_000);
        fixture.awaitDurable();
        fixture.evictCache();

        LogSnapshot copy = fixture.awaitResult(fixture.getLog()::createSnapshot);
        assertThat(Objects.requireNonNull(copy.droppedTimestamps()).maxMs()).isGreaterThanOrEqualTo(nowMs);
    }

    private static StoreFixture startStore(long seed) {
        StoreFixture fixture = StoreFixture.startStore(seed);
        fixture.getLog().startEpoch(0);
        return fixture;
    }

    private static StoreFixture expireDamagedBatch() {
        StoreFixture fixture = startStore(1);
        appendBatch(fixture, createBatch(0, 0, 100, "a"));
        fixture.evictCache();
        fixture.disk.flipBit(fixture.listFiles(".segment").getFirst(), 8L * BatchHeader.SIZE_BYTES);
        expireRecords(fixture);
        fixture.forceCheckpoint();
        return fixture;
    }

    public static void expireRecords(StoreFixture fixture) {
        fixture.getLog().advanceHighWatermark(fixture.getLog().getLogEndOffset());
        fixture.getLog().advanceLogStart(fixture.getLog().getLogEndOffset());
    }

    public static void appendBatch(StoreFixture fixture, ByteBuffer batch) {
        BatchHeader.assignPosition(batch, 0, fixture.getLog().getLogEndOffset(), 0);
        fixture.getLog().append(batch, TestBatches.APPEND_TIME_MS);
        fixture.awaitDurable();
    }

    public static BatchMatch matchBatch(StoreFixture fixture, ByteBuffer batch) {
        return fixture.awaitResult(
                callback -> fixture.getLog().matchBatch(batch, ORDERED_RETRIES, GapEvidence.FLAGGED, callback));
    }

    public static ByteBuffer createBatch(int producerEpoch, int sequence, long timestampMs, String value) {
        return MemoryRecords.withIdempotentRecords(
                        Compression.NONE,
                        1,
                        (short) producerEpoch,
                        sequence,
                        new SimpleRecord(timestampMs, value.getBytes(UTF_8)))
                .buffer()
                .slice();
    }
}
