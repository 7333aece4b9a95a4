package io.epochlog.storage.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.file.IdentityFiles;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.manifest.ManifestReader;
import io.epochlog.storage.manifest.ManifestWriter;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A broker's histories after a year of ten leader changes a day. */
class EpochHistoryScaleTest {
    private static final int LOG_COUNT = 1_333;
    private static final int EPOCH_COUNT = 3_650;
    private static final long RECORDS_PER_EPOCH = 324_000;

    private final StoreFixture fixture = StoreFixture.startStore(1);

    @Test
    void yearOfEpochsIsCompactAndOneMoreCostsLittle() throws Exception {
        writeManifest();
        long initialHeapBytes = measureHeapBytes();
        long startNanos = System.nanoTime();
        fixture.openStore();
        long openMs = (System.nanoTime() - startNanos) / 1_000_000;
        long snapshotBytes = startEpochs(EPOCH_COUNT);
        long entryBytes = startEpochs(EPOCH_COUNT + 1) - snapshotBytes;
        System.out.printf(
                "heapBytes=%d openMs=%d snapshotBytes=%d entryBytes=%d%n",
                measureHeapBytes() - initialHeapBytes, openMs, snapshotBytes, entryBytes);
        assertThat(snapshotBytes).isLessThan(5L * LOG_COUNT * EPOCH_COUNT);
        assertThat(entryBytes).isBetween(1L, 200L * LOG_COUNT);
        fixture.restartAfterPowerLoss();
        assertEpochEnds(0);

        fixture.store
                .listPartitions()
                .forEach(partitionId -> fixture.observeLog(partitionId).pruneEpochHistory(64));
        startEpochs(EPOCH_COUNT + 2);
        fixture.restartAfterPowerLoss();

        long prunedBytes = startEpochs(EPOCH_COUNT + 3);
        System.out.println("prunedSnapshotBytes=" + prunedBytes);
        assertThat(prunedBytes).isLessThan(500L * LOG_COUNT);
        assertEpochEnds(EPOCH_COUNT - 64);
        assertThat(fixture.store.getDiskReport().damagedPartitions()).isEmpty();
    }

    @Test
    void epochsOfStoredBatchesAreNeverPruned() {
        for (int epoch = 0; epoch < 100; epoch++) {
            fixture.appendEpoch(epoch, epoch + 1, 1_000);
            fixture.forceCheckpoint();
        }
        fixture.getLog().advanceHighWatermark(60);
        fixture.getLog().advanceLogStart(50);
        fixture.forceCheckpoint();

        fixture.getLog().pruneEpochHistory(1);
        fixture.awaitCompletion(done -> fixture.getLog().truncate(new LogPosition(69, 70), false, done));
        fixture.evictCache();
        fixture.appendEpoch(100, 71, 1_000);
        fixture.evictCache();

        EpochHistory history = fixture.getLog().getEpochHistory();
        assertThat(history.getStartOffset()).isBetween(1L, 49L);
        for (int offset = 49; offset < 70; offset++) {
            assertThat(history.findEpochAt(offset)).isEqualTo(offset);
        }
        assertThat(fixture.store.getDiskReport().damagedPartitions()).isEmpty();
    }

    private void assertEpochEnds(int firstEpoch) {
        PartitionLog log = fixture.getLog();
        for (int epoch = firstEpoch; epoch < EPOCH_COUNT; epoch++) {
            assertThat(log.getEpochHistory().findEpochEnd(epoch, log.getLogEndOffset()))
                    .isEqualTo(new LogPosition(epoch, (epoch + 1) * RECORDS_PER_EPOCH));
        }
    }

    private void writeManifest() throws Exception {
        fixture.forceCheckpoint();
        fixture.node.kill();
        List<LogImage> images = new ArrayList<>();
        long endOffset = EPOCH_COUNT * RECORDS_PER_EPOCH;
        List<EpochEntry> history = IntStream.range(0, EPOCH_COUNT)
                .mapToObj(epoch -> new EpochEntry(epoch, epoch * RECORDS_PER_EPOCH))
                .toList();
        StoredLog storedLog =
                StoredLog.createFrom(new LogSnapshot(endOffset, history, LogSnapshot.EMPTY.producerState()));
        for (int index = 0; index < LOG_COUNT; index++) {
            images.add(new LogImage(StoreFixture.createPartitionId(index), endOffset, endOffset, history, storedLog));
        }
        ManifestReader reader = new ManifestReader(
                fixture.disk, IdentityFiles.readIdentity(fixture.disk).getChecksumSalt());
        Checkpoint checkpoint = reader.readCheckpoint();
        reader.createWriter().writeCheckpoint(checkpoint.withLogs(images, List.of()));
    }

    /** Returns the manifest's size after the next checkpoint. */
    private long startEpochs(int epoch) throws IOException {
        fixture.store.listPartitions().forEach(partitionId -> {
            fixture.waitUntil(() -> !fixture.store.isBacklogged());
            fixture.observeLog(partitionId).startEpoch(epoch);
        });
        fixture.forceCheckpoint();
        return fixture.disk.readFile(ManifestWriter.PATHS.getFirst()).remaining();
    }

    private static long measureHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
