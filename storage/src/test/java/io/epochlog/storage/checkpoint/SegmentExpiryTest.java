package io.epochlog.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.SyntheticLogs;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.producer.SegmentDropMatchTest;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.testkit.AccessCounts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** No checkpoint waits for work that grows with the expired data, and no digest is omitted for that. */
class SegmentExpiryTest {
    private static final int LOG_COUNT = 10;
    private static final int SEGMENTS_PER_STEP = 32;
    private static final long STALL_MS = 8_000;
    private static final int PRODUCER_COUNT = 3_000;
    private static final int VALUE_BYTES = 4_000;

    private final StoreFixture fixture = new StoreFixture(1, StorageSettings.DEFAULTS);
    private final AccessCounts counts = fixture.disk.getAccessCounts();

    @Test
    void checkpointsDoBoundedWorkWhileTerabytesExpire() throws IOException {
        fixture.openStore();
        List<PartitionId> partitionIds = IntStream.range(0, LOG_COUNT)
                .mapToObj(StoreFixture::createPartitionId)
                .toList();
        partitionIds.forEach(partitionId -> fixture.observeLog(partitionId).startEpoch(1));
        fixture.awaitDurable();
        fixture.node.kill();
        new SyntheticLogs(1, 1_000, TestBatches.APPEND_TIME_MS, SyntheticLogs.Layout.WITH_INDEXES)
                .fillDirectories(List.of(fixture.disk));
        fixture.openStore();
        fixture.forceCheckpoint();
        fixture.simulation.runForMs(STALL_MS);
        List<PartitionLog> logs = partitionIds.stream().map(fixture::observeLog).toList();
        assertThat(logs.stream().mapToLong(PartitionLog::getSizeBytes).sum()).isGreaterThan(4_000_000_000_000L);
        PartitionLog liveLog = fixture.observeLog(StoreFixture.createPartitionId(LOG_COUNT));
        liveLog.startEpoch(1);

        logs.forEach(log -> log.advanceLogStart(log.getHighWatermark()));

        for (int segmentCount = countSyntheticSegments(); segmentCount > 0; ) {
            counts.resetCounts();
            fixture.waitUntil(() -> counts.getReadCount() > 0);
            // The stall separates the reads of the checkpoint from those of the next steps.
            fixture.node.stallLoops("storage-expiry-", STALL_MS);

            counts.resetCounts();
            long operationCount = countOperationsExceptDeletions();
            for (int count = 0; count < 10; count++) {
                TestBatches.appendBatch(
                        liveLog, new TestBatches.Sequence(1, 0, (int) liveLog.getLogEndOffset()), 1, VALUE_BYTES);
            }
            fixture.runCheckpoint();

            assertThat(counts.getReadCount()).isZero();
            assertThat(countOperationsExceptDeletions() - operationCount).isLessThan(100);
            int remainingCount = countSyntheticSegments();
            assertThat(segmentCount - remainingCount).isBetween(1, SEGMENTS_PER_STEP);
            segmentCount = remainingCount;
        }
        fixture.waitUntil(() -> fixture.listFiles(".segment").size() == 1);
        assertThat(fixture.readLog(liveLog)).hasSize((int) liveLog.getLogEndOffset());
    }

    @Test
    void shortLivedProducersCostOneReadPerMegabyteAndKeepAllDigests() {
        List<ByteBuffer> batches = appendShortLivedProducers(PRODUCER_COUNT);
        counts.resetCounts();

        SegmentDropMatchTest.expireRecords(fixture);
        fixture.forceCheckpoint();

        assertThat(fixture.listFiles(".segment")).isEmpty();
        assertThat(counts.getReadCount()).isLessThan(2L * batches.size() * VALUE_BYTES / 1_000_000);
        fixture.evictCache();
        assertRetriesAreRecognized(batches);
    }

    @Test
    void checkpointsCompleteWhileAStepIsStalled() {
        List<ByteBuffer> batches = appendShortLivedProducers(10);
        fixture.node.stallLoops("storage-expiry-", 3 * STALL_MS);

        SegmentDropMatchTest.expireRecords(fixture);
        TestBatches.appendBatch(fixture.getLog(), TestBatches.Sequence.NONE, 1, VALUE_BYTES);
        fixture.runCheckpoint();

        assertThat(fixture.countExpiringLogs()).isEqualTo(1);
        assertThat(findStoredStartOffset()).isZero();
        // The step's end is no segment boundary any more, so its result is discarded.
        fixture.waitUntil(() -> fixture.countExpiringLogs() == 0);
        fixture.evictCache();
        assertThat(findStoredStartOffset()).isZero();
        assertThat(fixture.listFiles(".producers")).isEmpty();
        assertRetriesAreRecognized(batches);
    }

    @Test
    void powerLossBeforeTheCheckpointRepeatsTheStep() {
        List<ByteBuffer> batches = appendShortLivedProducers(10);
        SegmentDropMatchTest.expireRecords(fixture);
        fixture.awaitDurable();
        fixture.waitUntil(() -> !fixture.listFiles(".producers").isEmpty());

        fixture.restartAfterPowerLoss();
        fixture.waitUntil(() -> fixture.listFiles(".segment").isEmpty());

        fixture.evictCache();
        assertThat(fixture.listFiles(".producers")).hasSize(1);
        assertRetriesAreRecognized(batches);
    }

    /** The step's result names the inputs of the merge, which the checkpoint that adopts the merged run deletes. */
    @Test
    void mergeDuringAStepInvalidatesItsResult() {
        StoreFixture small = StoreFixture.startStore(1);
        PartitionLog log = small.getLog();
        log.startEpoch(0);
        List<ByteBuffer> batches = new ArrayList<>();
        for (int producerId = 0; producerId < 1_000; producerId++) {
            batches.add(TestBatches.appendBatch(log, new TestBatches.Sequence(producerId, 0, 0), 1, 10));
        }
        log.advanceHighWatermark(batches.size());
        small.node.stallLoops("storage-producers", STALL_MS);
        small.forceCheckpoint();
        log.advanceLogStart(800);
        small.waitUntil(() -> small.countExpiringLogs() == 0);

        small.node.stallLoops("storage-expiry-", 2 * STALL_MS);
        log.advanceLogStart(batches.size());
        small.waitUntil(() -> small.listFiles(".segment").isEmpty());
        small.evictCache();

        for (int offset = 0; offset < batches.size(); offset++) {
            assertThat(SegmentDropMatchTest.matchBatch(small, batches.get(offset)))
                    .isEqualTo(new BatchMatch.Stored(offset, offset + 1));
        }
    }

    @Test
    void installedSnapshotInvalidatesAPreparedDrop() {
        List<ByteBuffer> batches = appendShortLivedProducers(10);
        SegmentDropMatchTest.expireRecords(fixture);
        fixture.simulation.runForMs(100);
        assertThat(fixture.listFiles(".producers")).hasSize(1);

        fixture.awaitCompletion(done -> fixture.getLog().installSnapshot(LogSnapshot.EMPTY, false, done));
        fixture.evictCache();

        assertThat(fixture.listFiles(".producers")).isEmpty();
        assertThat(SegmentDropMatchTest.matchBatch(fixture, batches.getFirst()))
                .isEqualTo(new BatchMatch.Absent(false));
    }

    @Test
    void followerSnapshotWaitsForTheBacklogAndHoldsTheLogStart() {
        StoreFixture small = StoreFixture.startStore(1);
        PartitionLog log = small.getLog();
        small.appendEpoch(0, 100, 1_000);
        small.forceCheckpoint();
        SegmentDropMatchTest.expireRecords(small);

        assertThat(small.<@Nullable LogSnapshot>awaitResult(log::createSnapshot))
                .isNull();
        assertThat(log.isLogStartInUse()).isTrue();
        small.forceCheckpoint();

        assertThat(small.<LogSnapshot>awaitResult(log::createSnapshot).offset()).isEqualTo(100);
        small.waitUntil(() -> !log.isLogStartInUse());
    }

    private List<ByteBuffer> appendShortLivedProducers(int producerCount) {
        fixture.openStore();
        fixture.getLog().startEpoch(0);
        List<ByteBuffer> batches = new ArrayList<>();
        for (int producerId = 0; producerId < producerCount; producerId++) {
            for (int sequence = 0; sequence < ProducerEntry.MAX_BATCH_COUNT; sequence++) {
                batches.add(TestBatches.appendBatch(
                        fixture.getLog(), new TestBatches.Sequence(producerId, 0, sequence), 1, VALUE_BYTES));
            }
        }
        fixture.evictCache();
        fixture.forceCheckpoint();
        return batches;
    }

    private void assertRetriesAreRecognized(List<ByteBuffer> batches) {
        for (int offset = 0; offset < batches.size(); offset++) {
            assertThat(SegmentDropMatchTest.matchBatch(fixture, batches.get(offset)))
                    .isEqualTo(new BatchMatch.Stored(offset, offset + 1));
        }
    }

    /** The maintenance thread deletes files after their checkpoint, and the next does not wait for that. */
    private long countOperationsExceptDeletions() {
        return fixture.disk.getOperationCount() - fixture.getCount("deleted_files");
    }

    private long findStoredStartOffset() {
        return fixture.loadDirectory()
                .getCheckpoint()
                .logs()
                .getFirst()
                .storedLog()
                .start()
                .offset();
    }

    private int countSyntheticSegments() {
        return fixture.loadDirectory().getCheckpoint().logs().stream()
                .filter(image -> image.partitionId().index() < LOG_COUNT)
                .mapToInt(image -> image.storedLog().segments().size())
                .sum();
    }
}
