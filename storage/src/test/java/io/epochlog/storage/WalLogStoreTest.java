package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.TestBatches.Sequence;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.StorageSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;

/** Group commit, durable positions and the store's use of resources. */
class WalLogStoreTest {
    private StoreFixture fixture = StoreFixture.startStore(1);

    @Test
    void oneFsyncCoversAllPartitions() {
        fixture = new StoreFixture(1, StorageSettings.DEFAULTS);
        fixture.openStore();
        fixture.beginIncarnation();
        fixture.simulation.runForMs(100);
        long syncCount = fixture.disk.getSyncCount();
        for (int index = 0; index < 450; index++) {
            fixture.observeLog(StoreFixture.createPartitionId(index)).startEpoch(1);
        }
        fixture.awaitDurable();
        assertThat(fixture.disk.getSyncCount()).isEqualTo(syncCount + 1);
        assertThat(fixture.reportedPositions.values()).hasSize(450).containsOnly(new LogPosition(1, 0));
        assertThat(fixture.disk.getUsedBytes()).isLessThan(3 << 20);
    }

    @Test
    void idleStoreDoesNothingAndHoldsOneFile() {
        fixture.appendEpoch(1, 100, 700);
        fixture.forceCheckpoint();
        fixture.store.recordMetadataIndex(5, new ActivationStamp(1, List.of(1L)));
        long stepCount = fixture.simulation.getStepCount();
        fixture.simulation.runForMs(3_600_000);
        assertThat(fixture.simulation.getStepCount()).isEqualTo(stepCount);
        assertThat(fixture.disk.getOpenFileCount()).isEqualTo(1);
    }

    @Test
    void truncatedWriteNeverRaisesDurablePosition() {
        fixture.appendEpoch(1, 5, 10);
        fixture.awaitDurable();
        fixture.node.stallLoops("wal", 100);
        fixture.appendEpoch(2, 10, 10);
        fixture.simulation.runForMs(50);
        assertThat(fixture.store.getWalStallMs()).isBetween(40L, 50L);
        PartitionLog log = fixture.getLog();
        fixture.awaitCompletion(done -> log.truncate(new LogPosition(1, 3), false, done));
        fixture.appendEpoch(3, 4, 10);
        Set<LogPosition> positions = new TreeSet<>();
        fixture.simulation.addStepHook(() -> positions.add(log.getDurablePosition()));
        fixture.awaitDurable();
        assertThat(positions).containsExactly(new LogPosition(1, 3), new LogPosition(3, 4));
    }

    @Test
    void listenerThatIsSetAfterAppendsRunsForEachOfTheirFrames() {
        fixture.appendEpoch(1, 1, 10);
        fixture.awaitDurable();
        PartitionLog log = fixture.getLog();
        log.setDurabilityListener(null);
        fixture.node.stallLoops("wal", 100);
        TestBatches.appendBatch(log, Sequence.NONE, 1, 10);
        fixture.simulation.runForMs(50);
        TestBatches.appendBatch(log, Sequence.NONE, 1, 10);
        List<Long> reportedOffsets = new ArrayList<>();

        log.setDurabilityListener(
                () -> reportedOffsets.add(log.getDurablePosition().offset()));
        fixture.awaitDurable();

        assertThat(reportedOffsets).containsExactly(2L, 3L);
    }

    @Test
    void readThatOverlapsTruncationFails() {
        fixture.appendEpoch(1, 10, 10);
        fixture.evictCache();
        ReadResult result = fixture.awaitResult(callback -> {
            fixture.getLog().read(0, 10, 10_000, ReadPriority.CONSUMER, callback);
            fixture.getLog().truncate(new LogPosition(1, 5), false, () -> {});
        });
        assertThat(result).isEqualTo(ReadResult.Failure.TRUNCATED);
    }

    @Test
    void stalledCheckpointDoesNotDelayCommits() {
        fixture.node.stallLoops("segment-writer", 10_000);
        List<ByteBuffer> batches = fixture.appendEpoch(1, 60, 700);
        fixture.awaitDurable();
        batches.addAll(fixture.appendEpoch(2, 120, 700));
        fixture.awaitDurable();
        assertThat(fixture.simulation.getNowMs()).isLessThan(100);
        assertThat(fixture.store.isBacklogged()).isTrue();
        fixture.waitUntil(() -> !fixture.store.isBacklogged());
        assertThat(fixture.getLog().getHighWatermark()).isZero();
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
    }

    @Test
    void catchUpWaitsBeforeLiveAppendsDo() {
        fixture.node.stallLoops("segment-writer", 10_000);
        fixture.getLog().startEpoch(1);
        while (!fixture.store.isBusy()) {
            TestBatches.appendBatch(fixture.getLog(), Sequence.NONE, 1, 3_000);
            fixture.awaitDurable();
        }
        assertThat(fixture.store.isBacklogged()).isFalse();
        fixture.waitUntil(() -> !fixture.store.isBusy());
        assertThat(fixture.getCount("checkpoints")).isLessThanOrEqualTo(1);
    }

    @Test
    void smallBatchesCountAgainstTheCacheLimit() {
        fixture.node.stallLoops("segment-writer", 10_000);
        fixture.appendEpoch(1, StorageSettings.TINY.cacheBytes() / 1024 + 1, 1);
        fixture.awaitDurable();
        assertThat(fixture.node.getMetrics().readGauge("storage_uncheckpointed_bytes"))
                .isLessThan(StorageSettings.TINY.cacheBytes() / 4);
        assertThat(fixture.store.isBacklogged()).isTrue();
        fixture.waitUntil(() -> !fixture.store.isBacklogged());
    }

    @Test
    void storesBatchLargerThanCacheAndFiles() {
        fixture = new StoreFixture(1, StorageSettings.DEFAULTS.withCacheBytes(4 << 20));
        fixture.openStore();
        List<ByteBuffer> batches = fixture.appendEpoch(1, 1, 16 << 20);
        fixture.awaitDurable();
        fixture.restartAfterPowerLoss();
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
        fixture.evictCache();
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
    }

    @Test
    void smallRetentionLimitBoundsDiskUse() {
        fixture = new StoreFixture(1, StorageSettings.DEFAULTS.withCacheBytes(4 << 20));
        fixture.openStore();
        long retentionBytes = 3 << 20;
        PartitionLog log = fixture.getLog();
        log.startEpoch(1);
        for (int round = 0; round < 200; round++) {
            TestBatches.appendBatch(log, new Sequence(1, 0, round), 1, 200_000);
            assertThat(log.findRetentionOffset(fixture.node.getWallClockMs(), 0, 0))
                    .as("retention stops at the high watermark")
                    .isEqualTo(round);
            log.advanceHighWatermark(round + 1);
            log.advanceLogStart(log.findRetentionOffset(fixture.node.getWallClockMs(), -1, retentionBytes));
            fixture.simulation.runForMs(20);
            assertThat(fixture.disk.listFiles("logs").stream()
                            .mapToLong(fixture.disk::getFileSize)
                            .sum())
                    .isLessThan(3 * retentionBytes);
        }
        assertThat(log.getSizeBytes()).isBetween(retentionBytes, retentionBytes + 400_000);
    }

    @Test
    void deletionFreesFilesAndAllowsReuseOfThePartition() {
        fixture.appendEpoch(1, 20, 700);
        fixture.forceCheckpoint();
        fixture.store.deleteLog(StoreFixture.PARTITION);
        fixture.simulation.runForMs(1_000);
        assertThat(fixture.disk.listFiles("logs")).isEmpty();
        List<ByteBuffer> batches = fixture.appendEpoch(5, 2, 10);
        fixture.evictCache();
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
    }

    @Test
    void nearlyFullDiskRefusesWritesUntilRetentionFreesSpace() {
        fixture.node.kill();
        fixture.disk.setCapacityBytes(4 << 20);
        fixture.openStore();
        PartitionLog log = fixture.getLog();
        log.startEpoch(1);
        while (!fixture.store.isDiskFull()) {
            TestBatches.appendBatch(log, Sequence.NONE, 1, 4_000);
            fixture.awaitDurable();
            fixture.waitUntil(() -> !fixture.store.isBacklogged());
        }
        assertThat(fixture.readLog(log)).hasSize((int) log.getLogEndOffset());
        log.advanceHighWatermark(log.getLogEndOffset());
        log.advanceLogStart(log.getLogEndOffset() / 2);
        fixture.waitUntil(() -> !fixture.store.isDiskFull());
        assertThat(fixture.getCount("failed_writes")).isZero();
    }

    @Test
    void failedWritesAreRetriedOnceSpaceIsFreed() {
        for (int freeBytes = 0; freeBytes < 300_000; freeBytes += 7_000) {
            fixture = StoreFixture.startStore(freeBytes);
            fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + freeBytes);
            List<ByteBuffer> batches = fixture.appendEpoch(1, 80, 700);
            fixture.simulation.runForMs(1_000);
            assertThat(fixture.getCount("failed_writes")).isPositive();
            assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
            fixture.disk.setCapacityBytes(1L << 40);
            fixture.evictCache();
            assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
        }
    }

    @Test
    void failedFsyncStopsTheProcessBeforeAnyConfirmation() {
        fixture.beginIncarnation();
        fixture.simulation.runForMs(100);
        fixture.disk.failNextSync();
        fixture.appendEpoch(1, 1, 10);
        assertThatThrownBy(fixture::awaitDurable).isInstanceOf(StoreFixture.ProcessStoppedException.class);
        assertThat(fixture.reportedPositions).isEmpty();
    }

    @Test
    void refusesBatchThatDoesNotContinueTheLog() {
        fixture.appendEpoch(3, 2, 10);
        for (LogPosition position : List.of(new LogPosition(3, 5), new LogPosition(2, 2))) {
            ByteBuffer batch = TestBatches.createBatch(
                    position.offset(), position.epoch(), Sequence.NONE, 10, Compression.NONE, 0);
            assertThatThrownBy(() -> fixture.getLog().append(batch, TestBatches.APPEND_TIME_MS))
                    .hasMessageContaining("expectedOffset=2 and lastEpoch=3");
        }
        assertThat(fixture.getLog().getLogEndOffset()).isEqualTo(2);
    }
}
