package io.epochlog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.StoreInspector;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.quarantine.QuarantineReader;
import io.epochlog.storage.quarantine.QuarantineWriter;
import io.epochlog.storage.scrub.VerificationMarker;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Large batches stay in their WAL file, which two logs then share. */
@ParameterizedClass
@ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2})
class ExtentTest {
    @Parameter
    int featureVersion;

    private static final int VALUE_BYTES = 10_000;
    private static final int LARGE_VALUE_BYTES = 24_000;
    private static final int BATCH_COUNT = 40;
    private static final PartitionId OTHER_PARTITION = StoreFixture.createPartitionId(1);
    private static final StorageSettings SETTINGS = new StorageSettings(
            2 << 20,
            8 * 1024,
            1 << 20,
            200,
            128 * 1024,
            1 << 20,
            3_000_000,
            64 * 1024,
            4 * 1024,
            2,
            1,
            4,
            8,
            24,
            0,
            50,
            new AdoptionSettings(5_000, 50));

    private final List<ByteBuffer> batches = new ArrayList<>();
    private final List<ByteBuffer> otherBatches = new ArrayList<>();
    private StoreFixture fixture;

    @Test
    void largeBatchesAreNotCopiedToSegments() {
        writeLogs(1, VALUE_BYTES);
        fixture.evictCache();

        long totalBytes = 2L * BATCH_COUNT * batches.getFirst().remaining();
        assertThat(fixture.getCount("adopted_bytes")).isBetween(totalBytes / 2, totalBytes);
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
        assertThat(readOtherLog()).isEqualTo(otherBatches);
    }

    @Test
    void smallBatchesAreCopiedToSegments() {
        writeLogs(1, 4_000);
        fixture.evictCache();

        assertThat(fixture.listFiles(".extent")).isEmpty();
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
    }

    @Test
    void deletedLogFreesItsBlocksAndTheLastOneFreesTheFiles() {
        writeLogs(1, VALUE_BYTES);
        fixture.evictCache();

        fixture.store.deleteLog(StoreFixture.PARTITION);
        fixture.evictCache();
        assertThat(fixture.getCount("discarded_bytes")).isGreaterThan(BATCH_COUNT / 2 * 4096L);
        assertThat(readOtherLog()).isEqualTo(otherBatches);

        fixture.store.deleteLog(OTHER_PARTITION);
        fixture.forceCheckpoint();
        assertThat(fixture.disk.listFiles("logs")).isEmpty();
    }

    @Test
    void startupAttributesNoMoveOrFreedBlockToARestore() throws IOException {
        assumeTrue(featureVersion >= FeatureVersion.V2);
        for (boolean deletesLog : List.of(false, true)) {
            writeLogs(1, VALUE_BYTES);
            fixture.forceCheckpoint();
            if (deletesLog) {
                fixture.store.deleteLog(StoreFixture.PARTITION);
                fixture.forceCheckpoint();
                fixture.waitUntil(() -> fixture.getCount("discarded_bytes") > 0);
            }
            fixture.node.kill();
            long lastChangeMs = 0;
            for (String path : fixture.listFiles(".extent")) {
                lastChangeMs =
                        Math.max(lastChangeMs, fixture.disk.getFileTimes(path).changeTimeMs());
            }

            VerificationMarker.VerifiedTimes times = VerificationMarker.createMarker(fixture.disk);

            assertThat(lastChangeMs).isGreaterThan(times.segmentTimeMs()).isLessThanOrEqualTo(times.extentTimeMs());
        }
    }

    @Test
    void adoptionAndRetentionSurvivePowerLossAtEveryOperation() throws IOException {
        boolean crashed = true;
        for (int operationCount = 0; crashed; operationCount++) {
            writeLogs(operationCount, VALUE_BYTES);
            fixture.getLog().advanceHighWatermark(BATCH_COUNT);
            fixture.getLog().advanceLogStart(20);
            fixture.awaitDurable();
            fixture.disk.crashAfterOperations(operationCount);
            try {
                fixture.forceCheckpoint();
                fixture.simulation.runForMs(100);
                crashed = !fixture.node.isRunning();
                fixture.node.losePower();
            } catch (StoreFixture.ProcessStoppedException e) {
                assertThat(fixture.node.isRunning()).isFalse();
            }

            List<ByteBuffer> inspected = new ArrayList<>();
            StoreInspector.open(fixture.disk, SETTINGS).visitBatches(OTHER_PARTITION, 0, inspected::add);
            assertThat(inspected).isEqualTo(otherBatches);
            fixture.openStore();
            // Overwrites every WAL file that recovery considers free.
            fixture.appendEpoch(2, 3 * BATCH_COUNT, VALUE_BYTES);
            fixture.evictCache();
            assertThat(fixture.readLog(fixture.getLog()))
                    .startsWith(batches.subList(20, BATCH_COUNT).toArray(ByteBuffer[]::new));
            assertThat(readOtherLog()).isEqualTo(otherBatches);
            assertThat(fixture.getCount("damage_detections")).isZero();
        }
        assertThat(fixture.getCount("discarded_bytes")).isPositive();
    }

    @Test
    void damagedBatchEndsTheVerifiedPrefixAndTheRestIsQuarantined() throws IOException {
        writeLogs(1, VALUE_BYTES);
        fixture.evictCache();
        SimulatedDisk.Snapshot intact = fixture.disk.captureSnapshot();
        // The base offset, which the batch's own CRC does not cover, and a record.
        for (int bytePosition : new int[] {7, 5_000}) {
            fixture.node.kill();
            fixture.disk.restoreSnapshot(intact);
            flipBitInExtent(batches.get(20), bytePosition);
            fixture.openStore();

            assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches.subList(0, 20));
            if (featureVersion >= FeatureVersion.V2) {
                fixture.assertDamageStaysInPlace();
                continue;
            }
            fixture.beginIncarnation();
            fixture.evictCache();

            assertThat(fixture.getLog().getLogEndOffset()).isEqualTo(20);
            assertThat(readOtherLog()).isEqualTo(otherBatches);
            assertThat(readQuarantinedBatches()).contains(batches.get(21), batches.get(30));
        }
    }

    @Test
    void deletedLogFreesItsBlocksDespitePowerLossAtEveryOperation() {
        boolean crashed = true;
        List<Long> discardedCounts = new ArrayList<>();
        for (int operationCount = 0; crashed; operationCount++) {
            writeLogs(1, VALUE_BYTES);
            fixture.evictCache();
            fixture.store.deleteLog(StoreFixture.PARTITION);
            fixture.awaitDurable();
            fixture.disk.crashAfterOperations(operationCount);
            fixture.simulation.runForMs(1_000);
            crashed = !fixture.node.isRunning();
            fixture.restartAfterPowerLoss();
            fixture.simulation.runForMs(1_000);

            discardedCounts.add(countDiscardedBytes());
            assertThat(fixture.listFiles(".segment")).noneMatch(path -> path.contains(StoreFixture.PARTITION + "."));
            assertThat(readOtherLog()).isEqualTo(otherBatches);
        }
        assertThat(discardedCounts.getLast()).isPositive();
        assertThat(discardedCounts).containsOnly(discardedCounts.getLast());
    }

    @Test
    void topicWithASmallShareDoesNotKeepTheExtentsOfAnother() {
        fixture = new StoreFixture(1, SETTINGS);
        fixture.featureVersion = featureVersion;
        fixture.openStore();
        PartitionId quietPartition = new PartitionId(new UUID(3, 4), 0);
        PartitionLog quietLog = fixture.observeLog(quietPartition);
        quietLog.startEpoch(1);
        // Doubles the WAL files up to 128 KiB, and then to 256 KiB once they are adopted.
        fixture.appendEpoch(1, 100, VALUE_BYTES);
        fixture.forceCheckpoint();
        for (int round = 0; round < 5; round++) {
            fixture.appendEpoch(2 + round, fixture.getLog().getLogEndOffset() + 60, VALUE_BYTES);
            otherBatches.add(TestBatches.appendBatch(quietLog, new TestBatches.Sequence(1, 0, round), 1, 5_000));
            fixture.awaitDurable();
        }
        fixture.forceCheckpoint();
        int extentCount = fixture.listFiles(".extent").size();

        fixture.store.deleteLog(StoreFixture.PARTITION);
        fixture.evictCache();

        // Deletions that the power loss undid are repeated in the background.
        fixture.simulation.runForMs(20);
        assertThat(extentCount).isGreaterThan(10);
        assertThat(fixture.listFiles(".extent")).allMatch(path -> fixture.disk.getFileSize(path) < 32 * 5_000);
        assertThat(fixture.readLog(fixture.observeLog(quietPartition))).isEqualTo(otherBatches);
    }

    @Test
    void quarantineOfADamagedLogNeedsSpaceForOnlyAPartOfIt() throws IOException {
        assumeTrue(featureVersion == FeatureVersion.V1, "later versions repair the range instead");
        fixture = new StoreFixture(1, SETTINGS);
        fixture.featureVersion = featureVersion;
        fixture.openStore();
        batches.addAll(fixture.appendEpoch(1, BATCH_COUNT, LARGE_VALUE_BYTES));
        fixture.evictCache();
        flipBitInExtent(batches.get(11), 5_000);
        assertThat(fixture.readLog(fixture.getLog())).hasSize(11);
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + 15L * LARGE_VALUE_BYTES);

        fixture.beginIncarnation();

        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches.subList(0, 11));
        assertThat(readQuarantinedBatches()).contains(batches.get(12), batches.get(30));
    }

    @Test
    void missingExtentIsReportedAtStartUpOrByTheFirstRead() throws IOException {
        writeLogs(1, VALUE_BYTES);
        fixture.forceCheckpoint();
        fixture.node.kill();
        fixture.disk.delete(fixture.listFiles(".extent").getLast());
        fixture.openStore();

        if (featureVersion >= FeatureVersion.V2) {
            assertThat(fixture.readLog(fixture.getLog())).hasSizeLessThan(BATCH_COUNT);
            assertThat(readOtherLog()).hasSizeLessThan(BATCH_COUNT);
            fixture.assertDamageStaysInPlace();
            return;
        }
        assertThat(fixture.store.getDiskReport().damagedPartitions())
                .containsExactly(StoreFixture.PARTITION, OTHER_PARTITION);
    }

    private void writeLogs(long seed, int valueBytes) {
        fixture = new StoreFixture(seed, SETTINGS);
        fixture.featureVersion = featureVersion;
        fixture.openStore();
        batches.clear();
        otherBatches.clear();
        PartitionLog otherLog = fixture.observeLog(OTHER_PARTITION);
        fixture.getLog().startEpoch(1);
        otherLog.startEpoch(7);
        for (int index = 0; index < BATCH_COUNT; index++) {
            TestBatches.Sequence sequence = new TestBatches.Sequence(1, 0, index);
            batches.add(TestBatches.appendBatch(fixture.getLog(), sequence, 1, valueBytes));
            otherBatches.add(TestBatches.appendBatch(otherLog, sequence, 1, valueBytes));
        }
        fixture.awaitDurable();
    }

    private List<ByteBuffer> readQuarantinedBatches() throws IOException {
        StoreInspector inspector = StoreInspector.open(fixture.disk, SETTINGS);
        List<ByteBuffer> saved = new ArrayList<>();
        for (String name : inspector.listQuarantineFiles()) {
            if (name.endsWith(QuarantineWriter.BATCH_FILE_SUFFIX)) {
                saved.addAll(QuarantineReader.readAllBatches(fixture.disk, DataDirectory.QUARANTINE + "/" + name));
            }
        }
        return saved;
    }

    private long countDiscardedBytes() {
        return fixture.listFiles("").stream()
                        .mapToLong(fixture.disk::getFileSize)
                        .sum()
                - fixture.disk.getUsedBytes();
    }

    private List<ByteBuffer> readOtherLog() {
        return fixture.readLog(fixture.observeLog(OTHER_PARTITION));
    }

    private void flipBitInExtent(ByteBuffer batch, int bytePosition) throws IOException {
        for (String path : fixture.listFiles(".extent")) {
            ByteBuffer content = fixture.disk.readFile(path);
            for (int position = 0; position + batch.limit() <= content.limit(); position++) {
                if (content.slice(position, batch.limit()).equals(batch)) {
                    fixture.disk.flipBit(path, (position + bytePosition) * 8L);
                    return;
                }
            }
        }
        throw new AssertionError("no extent holds the batch");
    }
}
