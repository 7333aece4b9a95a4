package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.manifest.ManifestWriter;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that has lost both copies of its manifest keeps the segments that match another replica. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class SegmentRestoreTest {
    private static final int BATCH_COUNT = 30;

    @Parameter
    boolean usesExtents;

    private ReplicatedStores replicas;
    private StoreFixture fixture;

    @Test
    void restoresRecordsHistoryAndProducersWithoutCopying() {
        createReplicas(1);
        loseManifest();
        long initialUsedBytes = measureBytesOutsideWal();
        assertThat(fixture.getLog().getLogEndOffset()).isZero();
        assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isTrue();

        assertThat(rebuildLog()).isZero();

        assertLogIsComplete();
        assertThat(measureBytesOutsideWal() - initialUsedBytes)
                .isLessThan(fixture.getLog().getSizeBytes() / 2);
        assertThat(fixture.disk.listFiles("quarantine/")).noneMatch(path -> path.endsWith(".segment"));
        assertThat(fixture.disk.listFiles("logs/extents").isEmpty()).isEqualTo(!usesExtents);
        assertThat(fixture.getLog().getSizeBytes())
                .isEqualTo(replicas.getStore(1).getLog().getSizeBytes());
        assertThat(fixture.getLog().findRetentionOffset(TestBatches.APPEND_TIME_MS + 9, 10, -1))
                .isZero();
        assertThat(fixture.getLog().findRetentionOffset(TestBatches.APPEND_TIME_MS + 10, 10, -1))
                .isEqualTo(BATCH_COUNT);
        fixture.disk.deleteTree("quarantine");
        fixture.restartAfterPowerLoss();
        assertLogIsComplete();
        fixture.getLog().advanceLogStart(BATCH_COUNT);
        fixture.forceCheckpoint();
        assertThat(fixture.disk.listFiles("logs/")).allMatch(path -> path.endsWith(".producers"));
    }

    @Test
    void newFilesDoNotReplaceOldOnesAndASecondLossKeepsBoth() {
        createReplicas(1);
        loseManifest();
        IntStream.range(0, 13).forEach(_ -> copyNextBatch());
        fixture.forceCheckpoint();
        assertThat(rebuildLog()).isZero();
        assertLogIsComplete();

        loseManifest();

        assertThat(rebuildLog()).isZero();
        assertLogIsComplete();
    }

    @Test
    void damagedSegmentStaysInQuarantineAndLaterOnesAreRestored() {
        createReplicas(1);
        String damagedPath =
                fixture.listFiles(usesExtents ? ".extent" : ".segment").getFirst();
        fixture.disk.flipBit(damagedPath, (fixture.disk.getFileSize(damagedPath) / 2 + 100) * 8);
        loseManifest();

        assertThat(rebuildLog()).isBetween(1, 4);

        assertLogIsComplete();
        assertThat(fixture.disk.listFiles("quarantine/"))
                .filteredOn(path -> path.endsWith(".segment"))
                .hasSize(1);
    }

    @Test
    void divergedTailStaysInQuarantine() {
        createReplicas(1);
        fixture.appendEpoch(4, BATCH_COUNT + 10, 4_000);
        fixture.forceCheckpoint();
        replicas.batches.addAll(replicas.getStore(1).appendEpoch(5, BATCH_COUNT + 10, 4_000));
        replicas.getStore(1).getLog().advanceHighWatermark(BATCH_COUNT + 10);
        loseManifest();

        assertThat(rebuildLog()).isBetween(10, 14);

        assertLogIsComplete();
        assertThat(fixture.disk.listFiles("quarantine/")).anyMatch(path -> path.endsWith(".segment"));
    }

    @Test
    void batchesThatTheSourceHasNotCommittedAreNotRestored() {
        createReplicas(1);
        replicas.stores.forEach(store -> store.appendEpoch(4, BATCH_COUNT + 10, 4_000));
        fixture.forceCheckpoint();
        loseManifest();

        restoreSegments();

        assertThat(fixture.getLog().getHighWatermark()).isBetween(BATCH_COUNT - 4L, (long) BATCH_COUNT);
    }

    @Test
    void survivesPowerLossAtEveryOperation() {
        int operationCount = 0;
        for (boolean crashed = true; crashed; operationCount++) {
            createReplicas(operationCount);
            deleteManifest();
            try {
                fixture.node.getDisk().crashAfterOperations(operationCount);
                fixture.openStore();
                startRepairs();
                rebuildLog();
                fixture.forceCheckpoint();
                crashed = !fixture.node.isRunning();
            } catch (StoreFixture.ProcessStoppedException e) {
                crashed = true;
            }
            fixture.restartAfterPowerLoss();
            startRepairs();

            assertThat(rebuildLog())
                    .as("copied batches after operationCount=%d", operationCount)
                    .isZero();
            assertLogIsComplete();
        }
        assertThat(operationCount).isGreaterThan(100);
    }

    private void createReplicas(long seed) {
        replicas = new ReplicatedStores(
                seed,
                2,
                StorageSettings.TINY.withAdoption(usesExtents ? AdoptionSettings.TINY : AdoptionSettings.DEFAULTS));
        replicas.commitEpoch(1, 10, 4_000);
        replicas.commitEpoch(2, 10, 4_000);
        replicas.commitEpoch(3, BATCH_COUNT, 4_000);
        replicas.evictCaches();
        fixture = replicas.getStore(0);
    }

    private long measureBytesOutsideWal() {
        return fixture.disk.getUsedBytes()
                - fixture.disk.listFiles("wal/").stream()
                        .mapToLong(fixture.disk::getFileSize)
                        .sum();
    }

    private void deleteManifest() {
        fixture.node.kill();
        ManifestWriter.PATHS.forEach(fixture.disk::deleteTree);
    }

    private void loseManifest() {
        deleteManifest();
        fixture.openStore();
        startRepairs();
    }

    private void startRepairs() {
        replicas.startRepairs(0);
        fixture.simulation.runForMs(20);
        fixture.waitUntil(() -> true);
    }

    /** Acts as a follower, and returns the number of batches that it had to copy. */
    private int rebuildLog() {
        int copiedCount = 0;
        for (restoreSegments(); fixture.getLog().getLogEndOffset() < replicas.batches.size(); restoreSegments()) {
            copyNextBatch();
            copiedCount++;
        }
        return copiedCount;
    }

    private void restoreSegments() {
        while (fixture.getLog().canRestoreSegments()) {
            fixture.awaitCompletion(
                    done -> fixture.getLog().restoreSegments(replicas.connectToStore(0, 1), 10, () -> false, done));
        }
    }

    private void copyNextBatch() {
        PartitionLog log = fixture.getLog();
        for (EpochEntry entry : replicas.getStore(1).getLog().getEpochHistory().getEntries()) {
            if (entry.startOffset() == log.getLogEndOffset()) {
                log.startEpoch(entry.epoch());
            }
        }
        log.append(replicas.batches.get((int) log.getLogEndOffset()), TestBatches.APPEND_TIME_MS);
    }

    private void assertLogIsComplete() {
        fixture.forceCheckpoint();
        PartitionLog log = fixture.getLog();
        int endOffset = replicas.batches.size();
        assertThat(fixture.readLog(log)).isEqualTo(replicas.batches);
        assertThat(log.getEpochHistory().getEntries())
                .isEqualTo(replicas.getStore(1).getLog().getEpochHistory().getEntries());
        assertThat(fixture.checkSequence(log, 1, 0, endOffset, 1)).isEqualTo(new SequenceCheck.Next());
        assertThat(fixture.checkSequence(log, 1, 0, endOffset - 5, 1))
                .isEqualTo(new SequenceCheck.Duplicate(endOffset - 5));
        assertThat(fixture.store.getDiskReport().damagedPartitions()).isEmpty();
    }
}
