package io.epochlog.storage.producer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.ReplicatedStores;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.segment.SegmentChunks;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerBlocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The evidence that a log keeps of deleted batches, through restarts, transfers and the loss of its producer snapshots. */
class DeletedBatchMatchTest {
    private static final long TIMESTAMP_MS = 777;
    private static final int PRODUCER_COUNT = 150;
    private static final BatchMatch ABSENT = new BatchMatch.Absent(false);
    private static final BatchMatch REUSED = new BatchMatch.Absent(true);
    private static final BatchMatch CONFLICT = new BatchMatch.Conflict(false);

    private final ReplicatedStores replicas = new ReplicatedStores(1, 3, StorageSettings.TINY);
    private final StoreFixture first = replicas.getStore(0);

    @BeforeEach
    void appendOriginal() {
        replicas.stores.forEach(fixture -> fixture.getLog().startEpoch(0));
        commitBatch(createBatch(0, 0, TIMESTAMP_MS, "a"));
    }

    @ParameterizedTest(name = "flushed={0}")
    @ValueSource(booleans = {false, true})
    void digestAndTimestampBoundSurviveTransferAndRestart(boolean flushed) {
        first.getLog().advanceLogStart(1);
        if (flushed) {
            replicas.evictCaches();
        }
        LogSnapshot snapshot = first.awaitResult(first.getLog()::createSnapshot);
        StoreFixture second = replicas.getStore(1);
        second.<Boolean>awaitResult(
                callback -> second.getLog().installSnapshot(snapshot, false, () -> callback.accept(true)));
        second.awaitDurable();
        replicas.restartAll();
        replicas.evictCaches();

        for (StoreFixture fixture : replicas.stores.subList(0, 2)) {
            assertThat(fixture.listFiles(".segment")).isEmpty();
            assertThat(matchBatch(fixture, createBatch(0, 0, TIMESTAMP_MS + 1, "a")))
                    .isEqualTo(new BatchMatch.Stored(0, 1));
            assertThat(matchBatch(fixture, createBatch(0, 0, TIMESTAMP_MS, "b")))
                    .isEqualTo(REUSED);
            assertThat(matchBatch(fixture, createBatch(0, 1, TIMESTAMP_MS, "a")))
                    .isEqualTo(CONFLICT);
            assertThat(matchBatch(fixture, createBatch(0, 1, TIMESTAMP_MS + 1, "a")))
                    .isEqualTo(ABSENT);
        }
    }

    @Test
    void possibleRetryConflictsForAnHourAfterEverySnapshotIsLost() throws IOException {
        loseSnapshots();
        replicas.restartAll();

        for (StoreFixture fixture : replicas.stores) {
            assertThat(fixture.checkSequence(fixture.getLog(), 0, 0, 0, 1))
                    .isInstanceOf(SequenceCheck.OldDuplicate.class);
            assertThat(fixture.checkSequence(fixture.getLog(), 1, 0, 0, 1)).isEqualTo(new SequenceCheck.Next(true));
            assertThat(matchBatch(fixture, createBatch(0, 0, TIMESTAMP_MS, "a")))
                    .isEqualTo(CONFLICT);
            assertThat(matchBatch(fixture, createBatch(1, 0, TIMESTAMP_MS + 1, "a")))
                    .isEqualTo(ABSENT);
        }
        first.node.shiftWallClock(3_600_000);
        assertThat(matchBatch(first, createBatch(1, 0, TIMESTAMP_MS, "a"))).isEqualTo(ABSENT);
    }

    @Test
    void logAnswersWithinThreeSecondsAfterEverySnapshotIsLost() throws IOException {
        long startMs = first.simulation.getNowMs();
        loseSnapshots();
        assertThat(first.simulation.getNowMs() - startMs).isLessThan(3_000);
    }

    @Test
    void snapshotBelowTheLogStartRecordsItsLostProducers() {
        commitBatch(createBatch(1, 0, TIMESTAMP_MS, "b"));
        deleteRecords();
        first.listFiles(".producers").forEach(path -> first.disk.flipBit(path, 200));

        LogSnapshot snapshot =
                first.awaitResult(callback -> first.getLog().createSnapshotBelowStart(1, () -> false, callback));

        assertThat(first.getCount("producer_state_losses")).isOne();
        assertThat(snapshot.droppedTimestamps())
                .extracting(DroppedTimestamps::lostProducersMaxMs)
                .isEqualTo(TIMESTAMP_MS);
    }

    /** KafkaJS's retry of its first batch differs from a new producer's first batch only in its producer ID. */
    @Test
    void firstBatchWithNewTimestampConflictsAfterEverySnapshotIsLost() throws IOException {
        loseSnapshots();
        assertThat(matchBatch(first, createBatch(0, 0, TIMESTAMP_MS + 1, "a"))).isEqualTo(CONFLICT);
    }

    /** Each broker issues IDs from its own block, so a new ID can lie between two lost ones. */
    @ParameterizedTest(name = "transferred={0}")
    @ValueSource(booleans = {false, true})
    void onlyLostProducersConflictLongAfterEverySnapshotIsLost(boolean transferred) throws IOException {
        commitBatch(createBatch(4_000_000, 3, TIMESTAMP_MS, "b"));
        if (transferred) {
            deleteRecords();
            LogSnapshot snapshot = first.awaitResult(first.getLog()::createSnapshot);
            for (StoreFixture fixture : replicas.stores) {
                fixture.<Boolean>awaitResult(
                        callback -> fixture.getLog().installSnapshot(snapshot, false, () -> callback.accept(true)));
            }
        }
        loseSnapshots();
        replicas.stores.forEach(fixture -> fixture.node.shiftWallClock(7_200_000));
        replicas.restartAll();

        for (StoreFixture fixture : replicas.stores) {
            assertThat(fixture.checkSequence(fixture.getLog(), 0, 0, 0, 1)).isNotInstanceOf(SequenceCheck.Next.class);
            assertThat(matchBatch(fixture, createBatch(0, 0, TIMESTAMP_MS + 1, "a")))
                    .isEqualTo(CONFLICT);
            assertThat(matchBatch(fixture, createBatch(4_000_000, 3, TIMESTAMP_MS, "b")))
                    .isEqualTo(CONFLICT);
            assertThat(matchBatch(fixture, createBatch(4_000_000, 4, TIMESTAMP_MS, "b")))
                    .isEqualTo(CONFLICT);
            assertThat(matchBatch(fixture, createBatch(4_000_000, 5, TIMESTAMP_MS + 1, "c")))
                    .isEqualTo(ABSENT);
            assertThat(matchBatch(fixture, createBatch(1, 0, TIMESTAMP_MS, "a")))
                    .isEqualTo(ABSENT);
        }
    }

    @Test
    void lostBlockOfEverySnapshotAffectsOnlyItsProducers() throws IOException {
        for (int producerId = 1; producerId <= 3 * PRODUCER_COUNT; producerId++) {
            commitBatch(createBatch(producerId, 0, TIMESTAMP_MS, "a"));
        }
        deleteRecords();
        for (StoreFixture fixture : replicas.stores) {
            for (String path : fixture.listFiles(".producers")) {
                if (fixture.disk.getFileSize(path) > ProducerBlocks.BLOCK_BYTES) {
                    fixture.disk.flipBit(path, 8L * ProducerBlocks.BLOCK_BYTES + 200);
                    fixture.disk.flipBit(path, 8L * ProducerBlocks.BLOCK_BYTES + 201);
                }
            }
        }
        restartAndAwaitProducerState();
        first.simulation.runForMs(60_000);

        List<BatchMatch> matches = IntStream.rangeClosed(0, 3 * PRODUCER_COUNT)
                .mapToObj(producerId -> matchBatch(first, createBatch(producerId, 0, TIMESTAMP_MS + 1, "a")))
                .toList();
        assertThat(matches)
                .startsWith(new BatchMatch.Stored(0, 1))
                .contains(CONFLICT)
                .allMatch(match -> match.equals(CONFLICT) || match instanceof BatchMatch.Stored);
    }

    /** The manifest lists no producer IDs for a segment, so this retry equals a new producer's first batch. */
    @Test
    void firstBatchWithNewTimestampConflictsSoonAfterEveryCopyOfItsSegmentIsLost() {
        loseSegments();
        ByteBuffer batch = createBatch(0, 0, TIMESTAMP_MS + 1, "a");
        RetryBehavior ordered = new RetryBehavior(true, 0, TimestampEvidence.NONE);

        assertThat(matchBatch(first, batch)).isEqualTo(CONFLICT);
        assertThat(first.<BatchMatch>awaitResult(
                        callback -> first.getLog().matchBatch(batch, ordered, GapEvidence.FLAGGED, callback)))
                .isEqualTo(ABSENT);
        first.node.shiftWallClock(120_000);
        assertThat(matchBatch(first, createBatch(1, 0, TIMESTAMP_MS + 1, "b"))).isEqualTo(ABSENT);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void firstBatchWithNewTimestampConflictsLongAfterEveryCopyOfItsSegmentIsLost() {
        loseSegments();
        first.node.shiftWallClock(120_000);
        assertThat(matchBatch(first, createBatch(0, 0, TIMESTAMP_MS + 1, "a"))).isEqualTo(CONFLICT);
    }

    @Test
    void retryWithTimestampAheadConflictsAfterEverySnapshotIsLost() throws IOException {
        long timestampMs = first.node.getWallClockMs() + 300_000;
        commitBatch(createBatch(1, 0, timestampMs, "a"));
        loseSnapshots();
        assertThat(matchBatch(first, createBatch(1, 0, timestampMs, "a"))).isEqualTo(CONFLICT);
    }

    @Test
    void intactBatchOfADamagedChunkGetsItsDigest() throws IOException {
        commitBatch(createBatch(1, 0, TIMESTAMP_MS, "b"));
        replicas.evictCaches();
        first.disk.flipBit(
                first.listFiles(".segment").getFirst(), 8L * (SegmentChunks.HEADER_BYTES + BatchHeader.SIZE_BYTES));
        deleteRecords();

        assertThat(matchBatch(first, createBatch(1, 0, TIMESTAMP_MS, "b"))).isEqualTo(new BatchMatch.Stored(1, 2));
        assertThat(matchBatch(first, createBatch(1, 0, TIMESTAMP_MS, "c"))).isEqualTo(REUSED);
    }

    @Test
    void intactBatchOfADamagedChunkIsComparedUntilItsSegmentIsDropped() {
        commitBatch(createBatch(1, 0, TIMESTAMP_MS, "b"));
        commitBatch(createBatch(2, 0, TIMESTAMP_MS, "c"));
        replicas.evictCaches();
        first.getLog().advanceLogStart(2);
        first.disk.flipBit(
                first.listFiles(".segment").getFirst(), 8L * (SegmentChunks.HEADER_BYTES + BatchHeader.SIZE_BYTES));

        assertThat(matchBatch(first, createBatch(1, 0, TIMESTAMP_MS, "b"))).isEqualTo(new BatchMatch.Stored(1, 2));
        assertThat(matchBatch(first, createBatch(0, 0, TIMESTAMP_MS, "a"))).isEqualTo(new BatchMatch.Stored(0, 1));
    }

    @Test
    void batchesGetDigestsIfOnlyTheRecentSnapshotHasTheirEntries() {
        for (int producerId = 1; producerId <= PRODUCER_COUNT; producerId++) {
            commitBatch(createBatch(producerId, 0, TIMESTAMP_MS, "a"));
        }
        replicas.evictCaches();
        replicas.unreachableIndexes.addAll(List.of(1, 2));
        String path = first.listFiles(".segment").stream()
                .min(Comparator.comparingInt(String::length))
                .orElseThrow();
        first.getLog().advanceLogStart(PRODUCER_COUNT + 1);
        first.awaitDurable();
        first.disk.deleteTree(path);
        first.disk.deleteTree(path.replace(".segment", ".index"));
        first.restartAfterPowerLoss();
        first.evictCache();

        assertThat(matchBatch(first, createBatch(50, 0, TIMESTAMP_MS, "a"))).isEqualTo(new BatchMatch.Stored(50, 51));
    }

    @Test
    void timestampBoundOfASnapshotExcludesTheRetainedBatchesOfItsSegment() {
        commitBatch(createBatch(1, 0, TIMESTAMP_MS + 1, "b"));
        replicas.evictCaches();
        first.getLog().advanceLogStart(1);

        assertThat(first.<LogSnapshot>awaitResult(first.getLog()::createSnapshot)
                        .droppedTimestamps())
                .extracting(DroppedTimestamps::maxMs)
                .isEqualTo(TIMESTAMP_MS);
    }

    @Test
    void salvagesForDigestsAreBounded() throws IOException {
        ReplicatedStores stores = new ReplicatedStores(1, 1, StorageSettings.DEFAULTS);
        StoreFixture fixture = stores.getStore(0);
        fixture.getLog().startEpoch(0);
        for (int offset = 0; offset < 1_000; offset++) {
            ByteBuffer batch = createBatch(offset, 0, TIMESTAMP_MS, "a");
            BatchHeader.assignPosition(batch, 0, offset, 0);
            fixture.getLog().append(batch, TestBatches.APPEND_TIME_MS);
        }
        fixture.getLog().advanceHighWatermark(1_000);
        fixture.evictCache();
        String path = fixture.listFiles(".segment").getFirst();
        fixture.disk.replaceFile(path, ByteBuffer.allocate((int) fixture.disk.getFileSize(path)));
        fixture.getLog().advanceLogStart(1_000);
        fixture.disk.getAccessCounts().resetCounts();

        fixture.forceCheckpoint();

        assertThat(fixture.listFiles(".segment")).isEmpty();
        assertThat(fixture.disk.getAccessCounts().getReadCount()).isLessThan(1_000);
    }

    @ParameterizedTest(name = "deleted={0}")
    @ValueSource(booleans = {false, true})
    void onlyOtherTimestampsConflictIfTheClientPresumablyKeepsThem(boolean deleted) {
        if (deleted) {
            deleteRecords();
        }
        LongFunction<BatchMatch> matches = timestampMs -> first.awaitResult(callback -> first.getLog()
                .matchBatch(
                        createBatch(0, 0, timestampMs, "a"),
                        new RetryBehavior(false, 0, TimestampEvidence.PRESUMED),
                        GapEvidence.FLAGGED,
                        callback));

        assertThat(matches.apply(TIMESTAMP_MS)).isEqualTo(new BatchMatch.Stored(0, 1));
        assertThat(matches.apply(TIMESTAMP_MS + 1)).isEqualTo(new BatchMatch.Conflict(true));
    }

    @Test
    void largeBatchThatIsDeletedBeforeItsCheckpointGetsItsDigest() {
        StoreFixture fixture = new ReplicatedStores(1, 1, StorageSettings.DEFAULTS).getStore(0);
        String value = "a".repeat(40_000);
        fixture.getLog().startEpoch(0);
        for (int offset = 0; offset < 40; offset++) {
            ByteBuffer batch = createBatch(offset, 0, TIMESTAMP_MS, value);
            BatchHeader.assignPosition(batch, 0, offset, 0);
            fixture.getLog().append(batch, TestBatches.APPEND_TIME_MS);
            fixture.awaitDurable();
        }
        fixture.getLog().advanceHighWatermark(40);
        fixture.getLog().advanceLogStart(40);
        fixture.forceCheckpoint();
        fixture.simulation.runForMs(30_000);
        assertThat(fixture.listFiles(".segment")).isEmpty();
        fixture.restartAfterPowerLoss();

        assertThat(matchBatch(fixture, createBatch(5, 0, TIMESTAMP_MS, value))).isEqualTo(new BatchMatch.Stored(5, 6));
    }

    /** Feature version 2 stores no bound of the deleted timestamps. */
    @ParameterizedTest(name = "maxAheadMs={0}")
    @ValueSource(longs = {86_400_000, Long.MAX_VALUE})
    void renumberedBatchConflictsIfTheTopicAllowsTimestampsFarAhead(long maxAheadMs) {
        ReplicatedStores stores = new ReplicatedStores(1, 1, StorageSettings.TINY, FeatureVersion.V2);
        StoreFixture fixture = stores.getStore(0);
        long timestampMs = TestBatches.APPEND_TIME_MS + 7_200_000;
        ByteBuffer batch = createBatch(0, 0, timestampMs, "a");
        BatchHeader.assignPosition(batch, 0, 0, 0);
        fixture.getLog().startEpoch(0);
        fixture.getLog().append(batch, TestBatches.APPEND_TIME_MS);
        fixture.getLog().advanceHighWatermark(1);
        fixture.getLog().advanceLogStart(1);
        stores.evictCaches();
        fixture.getLog().setMaxTimestampAheadMs(maxAheadMs);

        assertThat(matchBatch(fixture, createBatch(0, 1, timestampMs, "a"))).isEqualTo(CONFLICT);
    }

    /** The estimated bound is an hour after the last append, and stays when the feature version rises. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void newEpochContinuesSoonAfterAnUpgrade() {
        ReplicatedStores stores = new ReplicatedStores(1, 1, StorageSettings.TINY, FeatureVersion.V2);
        StoreFixture fixture = stores.getStore(0);
        ByteBuffer batch = createBatch(0, 0, TestBatches.APPEND_TIME_MS, "a");
        BatchHeader.assignPosition(batch, 0, 0, 0);
        fixture.getLog().startEpoch(0);
        fixture.getLog().append(batch, TestBatches.APPEND_TIME_MS);
        fixture.getLog().advanceHighWatermark(1);
        fixture.getLog().advanceLogStart(1);
        stores.evictCaches();
        fixture.store.raiseFeatureVersion(FeatureVersion.V3);

        assertThat(matchBatch(fixture, createBatch(0, 1, TestBatches.APPEND_TIME_MS + 15_000, "b")))
                .isEqualTo(ABSENT);
    }

    @Test
    void reusedSequencesOfManyProducersAreRecognized() {
        for (int producerId = 1; producerId <= PRODUCER_COUNT; producerId++) {
            commitBatch(createBatch(producerId, 0, TIMESTAMP_MS, "a"));
        }
        deleteRecords();
        for (int producerId = 0; producerId <= PRODUCER_COUNT; producerId++) {
            assertThat(matchBatch(first, createBatch(producerId, 0, TIMESTAMP_MS + 1, "b")))
                    .isEqualTo(REUSED);
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void newEpochContinuesWithTheTimestampOfDeletedRecords() {
        deleteRecords();
        assertThat(matchBatch(first, createBatch(0, 1, TIMESTAMP_MS, "b"))).isEqualTo(ABSENT);
    }

    /** Returns once every replica answers again. */
    private void loseSnapshots() throws IOException {
        deleteRecords();
        for (StoreFixture fixture : replicas.stores) {
            for (String path : fixture.listFiles(".producers")) {
                fixture.disk.delete(path);
            }
            fixture.disk.syncDirectory(DataDirectory.LOGS);
        }
        restartAndAwaitProducerState();
    }

    private void loseSegments() {
        replicas.evictCaches();
        for (StoreFixture fixture : replicas.stores) {
            fixture.disk.listFiles(DataDirectory.LOGS).forEach(fixture.disk::deleteTree);
            fixture.getLog().advanceLogStart(1);
            fixture.awaitDurable();
        }
        restartAndAwaitProducerState();
    }

    private void restartAndAwaitProducerState() {
        replicas.restartAll();
        for (StoreFixture fixture : replicas.stores) {
            for (int attempt = 0;
                    matchBatch(fixture, createBatch(0, 0, 0, "")) instanceof BatchMatch.Unreadable;
                    attempt++) {
                if (attempt == 1_000) {
                    throw new IllegalStateException("the producer state is unreadable after attempt=" + attempt);
                }
                fixture.simulation.runForMs(50);
            }
        }
    }

    private void deleteRecords() {
        replicas.stores.forEach(
                fixture -> fixture.getLog().advanceLogStart(fixture.getLog().getLogEndOffset()));
        replicas.evictCaches();
    }

    private void commitBatch(ByteBuffer batch) {
        BatchHeader.assignPosition(batch, 0, first.getLog().getLogEndOffset(), 0);
        for (StoreFixture fixture : replicas.stores) {
            fixture.getLog().append(batch.duplicate(), TestBatches.APPEND_TIME_MS);
            fixture.getLog().advanceHighWatermark(fixture.getLog().getLogEndOffset());
            fixture.awaitDurable();
        }
    }

    private static BatchMatch matchBatch(StoreFixture fixture, ByteBuffer batch) {
        return fixture.awaitResult(
                callback -> fixture.getLog().matchBatch(batch, RetryBehavior.UNKNOWN, GapEvidence.FLAGGED, callback));
    }

    private static ByteBuffer createBatch(long producerId, int producerEpoch, long timestampMs, String value) {
        return MemoryRecords.withIdempotentRecords(
                        Compression.NONE,
                        producerId,
                        (short) producerEpoch,
                        0,
                        new SimpleRecord(timestampMs, value.getBytes(UTF_8)))
                .buffer()
                .slice();
    }
}
