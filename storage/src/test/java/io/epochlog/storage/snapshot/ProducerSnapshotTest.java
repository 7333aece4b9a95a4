package io.epochlog.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.ReplicatedStores;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.checkpoint.FileIdAllocator;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.producer.ProducerIdRanges;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.reader.StoredProducers;
import io.epochlog.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots of many runs. With the tiny settings a run is large from 64 entries, and 9 are transferred as a file. */
class ProducerSnapshotTest {
    private static final long ID_BLOCK_SIZE = 4_000_000;
    private static final long LONG_LIVED_ID = 1;
    private static final int LONG_LIVED_INTERVAL = 50;

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2})
    void keepsEveryProducerThroughRetentionRestartAndUpgrade(int featureVersion) {
        StoreFixture fixture = StoreFixture.startStore(1, featureVersion);
        appendProducers(fixture, 2_000);
        fixture.evictCache();
        assertProducers(fixture, 2_000, 1);
        if (featureVersion == FeatureVersion.V1) {
            assertThat(fixture.listFiles(".producers")).hasSizeLessThanOrEqualTo(2);
        }
        fixture.store.raiseFeatureVersion(FeatureVersion.V2);
        appendProducers(fixture, 7_000);
        fixture.evictCache();
        assertProducers(fixture, 7_000, 1);
        assertNoUnusedFile(fixture);
    }

    @Test
    void costsGrowLogarithmicallyAndNewProducersNeedNoRead() throws DamagedDataException {
        StoreFixture fixture = StoreFixture.startStore(1);
        appendProducers(fixture, 30_000);
        assertThat(fixture.getCount("written_producer_entries")).isBetween(30_000L, 30_000L * 20);
        assertThat(fixture.getCount("producer_loads")).isLessThan(30);
        assertNoUnusedFile(fixture);
        assertThat(fixture.listFiles(".producers")).hasSizeBetween(2, 30);
        StoredProducers producers = new StoredProducers(
                new SegmentReader(fixture.disk, null, List.of()), StoreFixture.PARTITION, loadStoredLog(fixture));
        assertThat(producers.findStartEntry(LONG_LIVED_ID).isContinuous())
                .as("continuity of sequences that span all runs")
                .isTrue();
        assertProducers(fixture, 30_000, 7);
    }

    @Test
    void snapshotBelowTheLogStartCountsItsLostProducers() {
        StoreFixture fixture = StoreFixture.startStore(1);
        appendProducers(fixture, 100);
        deleteRecords(fixture);
        fixture.evictCache();
        fixture.listFiles(".producers").forEach(path -> fixture.disk.flipBit(path, 200));

        fixture.<LogSnapshot>awaitResult(
                callback -> fixture.getLog().createSnapshotBelowStart(50, () -> false, callback));

        assertThat(fixture.getCount("producer_state_losses")).isOne();
    }

    @Test
    void transferCanBeInterruptedAtEveryFileOperation() {
        StoreFixture source = startStore(0);
        appendProducers(source, 4_000);
        deleteRecords(source);
        source.evictCache();
        SimulatedDisk.Snapshot sourceDisk = source.disk.captureSnapshot();
        for (int crashedIndex = 0; crashedIndex < 2; crashedIndex++) {
            int operationCount = 0;
            while (crashTransfer(sourceDisk, crashedIndex, operationCount)) {
                operationCount++;
            }
            assertThat(operationCount).isGreaterThan(crashedIndex == 0 ? 3 : 12);
        }
    }

    /** Returns whether the store at {@code crashedIndex} reached its crash point. Store 0 is the source. */
    private static boolean crashTransfer(SimulatedDisk.Snapshot sourceDisk, int crashedIndex, int operationCount) {
        ReplicatedStores replicas = new ReplicatedStores(operationCount, 2, StorageSettings.TINY);
        StoreFixture source = replicas.getStore(0);
        StoreFixture target = replicas.getStore(1);
        restoreDisk(replicas, 0, sourceDisk);
        target.awaitDurable();
        StoreFixture crashing = replicas.getStore(crashedIndex);
        crashing.disk.crashAfterOperations(operationCount);
        boolean confirmed = false;
        try {
            confirmed = transferSnapshot(replicas);
            target.forceCheckpoint();
            target.simulation.runForMs(11_000);
        } catch (StoreFixture.ProcessStoppedException e) {
            assertThat(crashing.node.isRunning()).isFalse();
        }
        boolean crashed = !crashing.node.isRunning();
        crashing.disk.clearFaults();
        replicas.restartAll();
        if (!confirmed && target.getLog().getLogEndOffset() == 0) {
            assertThat(transferSnapshot(replicas)).isTrue();
        }
        target.simulation.runForMs(11_000);
        for (StoreFixture fixture : replicas.stores) {
            assertProducers(fixture, 4_000, 97);
            assertNoUnusedFile(fixture);
            assertThat(fixture.getCount("damage_detections")).isZero();
        }
        return crashed;
    }

    @Test
    void repairCanBeInterruptedAtEveryFileOperation() {
        List<StoreFixture> intactStores = List.of(startStore(0), startStore(1));
        for (StoreFixture fixture : intactStores) {
            appendProducers(fixture, 4_000);
            fixture.evictCache();
        }
        String path = loadStoredLog(intactStores.get(1))
                .startProducers()
                .listRuns()
                .getFirst()
                .getPath(StoreFixture.PARTITION);
        int operationCount = 0;
        for (boolean crashed = true; crashed; operationCount++) {
            ReplicatedStores replicas = new ReplicatedStores(operationCount, 2, StorageSettings.TINY);
            StoreFixture damaged = replicas.getStore(1);
            restoreDisk(replicas, 0, intactStores.get(0).disk.captureSnapshot());
            restoreDisk(replicas, 1, intactStores.get(1).disk.captureSnapshot());
            damaged.disk.flipBit(path, 200);
            damaged.disk.flipBit(path, 201);
            damaged.disk.crashAfterOperations(operationCount);
            damaged.getLog().loadProducer(LONG_LIVED_ID, () -> {});
            damaged.simulation.runForMs(15_000);
            crashed = !damaged.node.isRunning();
            damaged.disk.clearFaults();
            replicas.restartStore(1);
            damaged.getLog().loadProducer(LONG_LIVED_ID, () -> {});
            damaged.simulation.runForMs(15_000);
            assertProducers(damaged, 4_000, 97);
            replicas.stores.forEach(ProducerSnapshotTest::assertNoUnusedFile);
        }
        assertThat(operationCount).isGreaterThan(12);
    }

    @Test
    void mergesCanBeInterruptedAtEveryFileOperation() {
        StoreFixture source = startStore(0);
        appendProducers(source, 400, Long.MAX_VALUE);
        source.evictCache();
        SimulatedDisk.Snapshot disk = source.disk.captureSnapshot();
        for (int operationCount = 0; ; operationCount++) {
            ReplicatedStores replicas = new ReplicatedStores(operationCount, 1, StorageSettings.TINY);
            StoreFixture fixture = replicas.getStore(0);
            restoreDisk(replicas, 0, disk);
            List<ProducerRun> initialRuns = loadStoredLog(fixture).listProducerFiles();
            fixture.disk.crashAfterOperations(operationCount);
            try {
                appendProducers(fixture, 700);
                deleteRecords(fixture);
                fixture.forceCheckpoint();
                fixture.waitUntil(() -> true);
                assertThat(loadStoredLog(fixture).listProducerFiles())
                        .anyMatch(run -> run.fileId() >= FileIdAllocator.MIN_FILE_ID && !initialRuns.contains(run));
                return;
            } catch (StoreFixture.ProcessStoppedException e) {
                fixture.openStore();
            }
            assertProducers(fixture, Math.max(400, (int) fixture.getLog().getLogEndOffset()), 13);
            assertNoUnusedFile(fixture);
            assertThat(fixture.getCount("damage_detections")).isZero();
        }
    }

    @Test
    void retentionWaitsOnlyWhileTheExportIsRead() {
        StoreFixture source = StoreFixture.startStore(1);
        appendProducers(source, 500);
        PartitionLog log = source.getLog();
        source.<LogSnapshot>awaitResult(log::createSnapshot);
        assertThat(log.isLogStartInUse()).isTrue();
        source.simulation.runForMs(11_000);
        assertThat(log.isLogStartInUse()).isFalse();
        assertThat(log.findRetentionOffset(Long.MAX_VALUE, 0, -1)).isEqualTo(500);
        assertNoUnusedFile(source);
    }

    @Test
    void largeExportWaitsForDiskSpace() {
        StoreFixture source = StoreFixture.startStore(1);
        appendProducers(source, 2_000);
        source.disk.setCapacityBytes(source.disk.getUsedBytes() * 21 / 20);
        source.restartAfterPowerLoss();
        source.waitUntil(source.store::isDiskFull);
        assertThat(source.<LogSnapshot>awaitResult(source.getLog()::createSnapshot))
                .isNull();
        source.disk.setCapacityBytes(1L << 30);
        source.waitUntil(() -> !source.store.isDiskFull());
        assertThat(source.<LogSnapshot>awaitResult(source.getLog()::createSnapshot)
                        .producerFile())
                .isNotNull();
    }

    @Test
    void idRangesCoverAllIdsAndExcludeTheRestOfCurrentBlocks() {
        Random random = new Random(1);
        ProducerIdRanges ranges = ProducerIdRanges.EMPTY;
        List<Long> allIds = new ArrayList<>();
        for (long block = 0; block < 1_000; block++) {
            long[] ids = random.longs(100, block * ID_BLOCK_SIZE, block * ID_BLOCK_SIZE + 1_000 + block * 100)
                    .sorted()
                    .toArray();
            Arrays.stream(ids).forEach(allIds::add);
            ranges = ranges.addIds(ids);
        }
        assertThat(ranges.ranges()).hasSize(ProducerIdRanges.MAX_RANGE_COUNT);
        assertThat(allIds).allMatch(ranges::containsId);
        assertThat(LongStream.range(800, 1_000).map(block -> block * ID_BLOCK_SIZE + 200_000))
                .noneMatch(ranges::containsId);
    }

    private static boolean transferSnapshot(ReplicatedStores replicas) {
        StoreFixture source = replicas.getStore(0);
        StoreFixture target = replicas.getStore(1);
        LogSnapshot offered = source.awaitResult(source.getLog()::createSnapshot);
        assertThat(offered.producerState().remaining()).isZero();
        boolean installed = target.<Boolean>awaitResult(callback -> target.getLog()
                .downloadSnapshot(offered, replicas.connectToStore(1, 0), () -> false, snapshot -> {
                    if (snapshot == null) {
                        callback.accept(false);
                    } else {
                        target.getLog().installSnapshot(snapshot, false, () -> callback.accept(true));
                    }
                }));
        target.awaitDurable();
        return installed;
    }

    private static StoreFixture startStore(int nodeId) {
        return new ReplicatedStores(1, nodeId + 1, StorageSettings.TINY).getStore(nodeId);
    }

    private static void restoreDisk(ReplicatedStores replicas, int index, SimulatedDisk.Snapshot disk) {
        replicas.getStore(index).node.losePower();
        replicas.getStore(index).disk.restoreSnapshot(disk);
        replicas.restartStore(index);
    }

    /** Three brokers assign the IDs of the one-batch producers. */
    private static TestBatches.Sequence getSequence(long offset) {
        return offset % LONG_LIVED_INTERVAL == 0
                ? new TestBatches.Sequence(LONG_LIVED_ID, 0, (int) (offset / LONG_LIVED_INTERVAL))
                : new TestBatches.Sequence((1 + offset % 3) * ID_BLOCK_SIZE + offset / 3, 0, 0);
    }

    private static void appendProducers(StoreFixture fixture, int endOffset) {
        appendProducers(fixture, endOffset, 300);
    }

    private static void appendProducers(StoreFixture fixture, int endOffset, long retainedCount) {
        PartitionLog log = fixture.getLog();
        log.startEpoch(log.getEndPosition().epoch() + 1);
        for (long offset = log.getLogEndOffset(); offset < endOffset; offset++) {
            TestBatches.Sequence sequence = getSequence(offset);
            assertThat(fixture.checkSequence(log, sequence.producerId(), 0, sequence.firstSequence(), 1))
                    .isEqualTo(ProducerEntry.NEXT);
            TestBatches.appendBatch(log, sequence, 1, 1);
            log.advanceHighWatermark(offset + 1);
            if (offset % 10 == 9) {
                log.advanceLogStart(offset - retainedCount);
                fixture.awaitDurable();
                fixture.waitUntil(() -> !fixture.store.isBacklogged());
            }
        }
    }

    private static void deleteRecords(StoreFixture fixture) {
        fixture.getLog().advanceLogStart(fixture.getLog().getLogEndOffset());
        fixture.forceCheckpoint();
    }

    private static void assertProducers(StoreFixture fixture, int endOffset, int step) {
        PartitionLog log = fixture.getLog();
        assertThat(log.getLogEndOffset()).isEqualTo(endOffset);
        for (long offset = 0; offset < endOffset; offset++) {
            TestBatches.Sequence sequence = getSequence(offset);
            if (sequence.producerId() == LONG_LIVED_ID
                    ? offset >= endOffset - ProducerEntry.MAX_BATCH_COUNT * LONG_LIVED_INTERVAL
                    : offset % step == 0) {
                assertThat(fixture.checkSequence(log, sequence.producerId(), 0, sequence.firstSequence(), 1))
                        .isEqualTo(new SequenceCheck.Duplicate(offset));
            }
        }
    }

    private static void assertNoUnusedFile(StoreFixture fixture) {
        fixture.forceCheckpoint();
        fixture.simulation.runForMs(2_000);
        assertThat(fixture.listFiles(".producers"))
                .containsExactlyInAnyOrderElementsOf(loadStoredLog(fixture).listSnapshotPaths(StoreFixture.PARTITION));
    }

    private static StoredLog loadStoredLog(StoreFixture fixture) {
        return fixture.loadDirectory().getCheckpoint().logs().getFirst().storedLog();
    }
}
