package io.epochlog.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.scrub.DirectoryMonitor;
import io.epochlog.storage.segment.Extent;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpoint releases the cached copy of a large batch only if the extent holds that batch. */
final class ExtentAdoptionTest {
    private static final int VALUE_BYTES = 3_500;

    private final List<ByteBuffer> batches = new ArrayList<>();
    private StoreFixture fixture;

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.LATEST})
    void extentsOfALaterCheckpointInABackupDoNotReplaceNewBatches(int featureVersion) {
        startStore(featureVersion);
        SimulatedDisk.Snapshot earlier = fixture.disk.captureSnapshot();
        appendBatches(40);
        fixture.forceCheckpoint();
        int staleExtentCount = fixture.listFiles(".extent").size();
        fixture.node.kill();
        fixture.disk.restoreSnapshot(
                earlier.replaceFiles(fixture.disk.captureSnapshot(), path -> path.startsWith("logs/")));

        fixture.openStore();
        batches.clear();
        fixture.getLog().startEpoch(2);
        appendBatches(40);

        assertBatchesAreStored();
        assertThat(fixture.disk.listFiles("quarantine/")).isNotEmpty().hasSize(staleExtentCount);
    }

    @Test
    void batchesAreCopiedWhileTheExtentDirectoryHasACorruptInode() throws IOException {
        startStore(FeatureVersion.LATEST);
        String directory = Extent.getDirectory(Extent.FIRST_CONSECUTIVE_ID);
        fixture.disk.createDirectories(directory);
        fixture.disk.corruptInode(directory);

        appendBatches(40);

        fixture.evictCache();
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
        assertThat(fixture.getCount("adopted_bytes")).isZero();
    }

    @Test
    void walFilesThatAreDeletedTwiceLoseNoBatch() {
        for (int batchCount = 20; batchCount < 50; batchCount++) {
            startStore(FeatureVersion.LATEST);
            fixture.store.startFileMonitors();
            appendBatches(batchCount);
            fixture.listFiles(".wal").forEach(fixture.disk::deleteTree);
            fixture.simulation.runForMs(3 * DirectoryMonitor.CHECK_INTERVAL_MS);
            fixture.listFiles(".wal").forEach(fixture.disk::deleteTree);
            appendBatches(40);

            assertBatchesAreStored();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8_192})
    void truncatedWalFilesLoseNoBatch(int sizeBytes) throws IOException {
        for (int batchCount = 20; batchCount < 50; batchCount++) {
            startStore(FeatureVersion.LATEST);
            fixture.store.startFileMonitors();
            appendBatches(batchCount);
            for (String path : fixture.listFiles(".wal")) {
                try (DiskFile file = fixture.disk.open(path)) {
                    file.truncate(sizeBytes);
                }
            }
            appendBatches(40);

            assertBatchesAreStored();
        }
    }

    /** A WAL file of 128 KiB holds 36 batches, and a backlog puts up to 20 of them into one frame. */
    @ParameterizedTest
    @ValueSource(ints = {1, 13, 17, 20})
    void largeFramesDoNotCauseBatchesToBeWrittenTwice(int batchesPerSync) {
        startStore(
                FeatureVersion.LATEST,
                StorageSettings.TINY
                        .withSegmentSizes(1 << 30, 1024)
                        .copyWith(960 * 1024, 544 * 1024, new AdoptionSettings(100, 67)));
        appendBatches(500);
        long initialAdoptedBytes = fixture.getCount("adopted_bytes");
        int batchCount = 3_000;

        for (int index = 1; index <= batchCount; index++) {
            batches.add(TestBatches.appendBatch(fixture.getLog(), TestBatches.Sequence.NONE, 1, VALUE_BYTES));
            fixture.awaitCompletion(fixture.loop::execute);
            if (index % batchesPerSync == 0) {
                fixture.awaitDurable();
                fixture.waitUntil(() -> !fixture.store.isBacklogged());
            }
        }

        long appendedBytes = (long) batchCount * batches.getLast().remaining();
        assertThat((double) (fixture.getCount("adopted_bytes") - initialAdoptedBytes) / (double) appendedBytes)
                .isGreaterThan(0.9);
        assertBatchesAreStored();
    }

    private void startStore(int featureVersion) {
        startStore(featureVersion, StorageSettings.TINY.withAdoption(AdoptionSettings.TINY));
    }

    private void startStore(int featureVersion, StorageSettings settings) {
        batches.clear();
        fixture = new StoreFixture(1, settings);
        fixture.featureVersion = featureVersion;
        fixture.openStore();
        fixture.beginIncarnation();
        fixture.getLog().startEpoch(1);
        fixture.forceCheckpoint();
    }

    private void appendBatches(int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            batches.add(TestBatches.appendBatch(fixture.getLog(), TestBatches.Sequence.NONE, 1, VALUE_BYTES));
            fixture.awaitDurable();
        }
    }

    private void assertBatchesAreStored() {
        fixture.evictCache();
        assertThat(fixture.getCount("adopted_bytes")).isPositive();
        assertThat(fixture.readLog(fixture.getLog())).hasSameSizeAs(batches).isEqualTo(batches);
        assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isFalse();
    }
}
