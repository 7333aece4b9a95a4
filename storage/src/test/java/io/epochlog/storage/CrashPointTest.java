package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.manifest.ManifestWriter;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.quarantine.QuarantineReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes at every file operation of a truncation, a checkpoint, a recovery and a repair (H10). */
@ParameterizedClass
@ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2})
class CrashPointTest {
    @Parameter
    int featureVersion;

    private static final int SEEDS_PER_CRASH_POINT = 4;
    private static final int VALUE_BYTES = 700;
    private static final List<EpochEntry> HISTORY =
            List.of(new EpochEntry(1, 0), new EpochEntry(2, 10), new EpochEntry(3, 20));

    private List<ByteBuffer> batches;
    private boolean confirmed;
    private int durableCount;

    @Test
    void truncationChangesLogHistoryAndProducersTogether() {
        for (boolean checkpointed : new boolean[] {false, true}) {
            int operationCount = crashAtEveryOperation(
                    fixture -> {
                        appendThreeEpochs(fixture);
                        if (checkpointed) {
                            fixture.evictCache();
                        }
                    },
                    fixture -> {
                        fixture.awaitCompletion(done -> fixture.getLog().truncate(new LogPosition(2, 15), true, done));
                        fixture.awaitDurable();
                        confirmed = true;
                        fixture.forceCheckpoint();
                    },
                    fixture -> {
                        int endOffset = (int) fixture.getLog().getLogEndOffset();
                        assertThat(endOffset).isIn(confirmed ? List.of(15) : List.of(15, 30));
                        checkLog(fixture, 0, endOffset);
                        if (endOffset == 15) {
                            assertThat(readQuarantine(fixture)).isEqualTo(batches.subList(15, 30));
                        }
                    });
            assertThat(operationCount).isGreaterThan(10);
        }
    }

    @Test
    void checkpointKeepsUncommittedTailAndProducerState() {
        int operationCount = crashAtEveryOperation(
                fixture -> {
                    appendThreeEpochs(fixture);
                    fixture.getLog().advanceHighWatermark(25);
                    fixture.getLog().advanceLogStart(22);
                    fixture.awaitDurable();
                },
                StoreFixture::forceCheckpoint,
                fixture -> checkLog(fixture, 22, 30));
        assertThat(operationCount).isGreaterThan(20);
    }

    /** The second and later checkpoints extend and preallocate segments, append to the manifest, and replace it by a snapshot. */
    @Test
    void successiveCheckpointsKeepEveryDurableBatchAndLeaveNoOrphan() {
        int operationCount = crashAtEveryOperation(
                fixture -> batches = fixture.appendEpoch(1, 0, 0),
                fixture -> {
                    durableCount = 0;
                    for (int count = 1; count <= 10; count++) {
                        batches.add(TestBatches.appendBatch(
                                fixture.getLog(), new TestBatches.Sequence(1, 0, count - 1), 1, VALUE_BYTES));
                        fixture.getLog().advanceHighWatermark(count);
                        fixture.getLog().advanceLogStart(Math.max(0, count - 5));
                        fixture.awaitDurable();
                        durableCount = count;
                        fixture.forceCheckpoint();
                    }
                },
                fixture -> {
                    PartitionLog log = fixture.getLog();
                    assertThat(log.getLogEndOffset()).isGreaterThanOrEqualTo(durableCount);
                    assertThat(log.getLogStartOffset()).isLessThanOrEqualTo(Math.max(0, log.getLogEndOffset() - 5));
                    assertThat(fixture.readLog(log))
                            .isEqualTo(batches.subList((int) log.getLogStartOffset(), (int) log.getLogEndOffset()));
                    checkDirectoryIsClean(fixture);
                });
        assertThat(operationCount).isGreaterThan(100);
    }

    @Test
    void raisingTheFeatureVersionCanBeInterrupted() {
        int operationCount = crashAtEveryOperation(
                fixture -> {
                    batches = fixture.appendEpoch(1, 10, VALUE_BYTES);
                    fixture.forceCheckpoint();
                    batches.addAll(fixture.appendEpoch(2, 20, VALUE_BYTES));
                    fixture.awaitDurable();
                },
                fixture -> {
                    fixture.store.raiseFeatureVersion(FeatureVersion.V2);
                    batches.addAll(fixture.appendEpoch(3, 30, VALUE_BYTES));
                    fixture.awaitDurable();
                    confirmed = true;
                    fixture.forceCheckpoint();
                },
                fixture -> {
                    int endOffset = (int) fixture.getLog().getLogEndOffset();
                    assertThat(endOffset).isIn(confirmed ? List.of(30) : List.of(20, 30));
                    assertThat(fixture.store.getFeatureVersion())
                            .isEqualTo(endOffset == 30 ? FeatureVersion.V2 : featureVersion);
                    checkLog(fixture, 0, endOffset);
                    checkDirectoryIsClean(fixture);
                });
        assertThat(operationCount).isGreaterThan(30);
    }

    @Test
    void recoveryCanBeInterrupted() {
        int operationCount = crashAtEveryOperation(
                fixture -> {
                    appendThreeEpochs(fixture);
                    fixture.forceCheckpoint();
                    fixture.awaitCompletion(done -> fixture.getLog().truncate(new LogPosition(2, 15), false, done));
                    fixture.awaitDurable();
                    fixture.node.kill();
                },
                fixture -> {
                    fixture.openStore();
                    fixture.forceCheckpoint();
                },
                fixture -> checkLog(fixture, 0, 15));
        assertThat(operationCount).isGreaterThan(10);
    }

    @Test
    void recoveryFromWalDamageKeepsReportingIt() {
        crashAtEveryOperation(
                fixture -> {
                    batches = fixture.appendEpoch(1, 10, 100);
                    fixture.awaitDurable();
                    fixture.appendEpoch(2, 20, 100);
                    fixture.awaitDurable();
                    fixture.appendEpoch(3, 30, 100);
                    fixture.awaitDurable();
                    fixture.node.kill();
                    fixture.damageWalFrame(Disk.BLOCK_SIZE);
                },
                StoreFixture::openStore,
                fixture -> {
                    assertThat(fixture.store.getDiskReport().allPartitionsDamaged())
                            .isTrue();
                    checkLog(fixture, 0, 10);
                });
    }

    @Test
    void repairKeepsReportingDamageUntilItIsDiscarded() {
        assumeTrue(featureVersion == FeatureVersion.V1, "later versions repair the range instead");
        crashAtEveryOperation(
                fixture -> {
                    appendThreeEpochs(fixture);
                    fixture.evictCache();
                    fixture.disk.flipBit(fixture.listFiles(".segment").get(3), (2 * Disk.BLOCK_SIZE + 100) * 8L);
                    // If the power loss took the index, reads fail from the start of the damaged segment.
                    assertThat(fixture.readLog(fixture.getLog()).size()).isIn(12, 14);
                    fixture.awaitDurable();
                },
                fixture -> {
                    fixture.beginIncarnation();
                    fixture.forceCheckpoint();
                },
                fixture -> {
                    fixture.beginIncarnation();
                    checkLog(fixture, 0, 14);
                    assertThat(fixture.store.getDiskReport().damagedPartitions())
                            .isEmpty();
                });
    }

    @Test
    void initializationCanBeInterrupted() {
        crashAtEveryOperation(
                fixture -> {
                    fixture.node.kill();
                    fixture.disk.wipe();
                },
                fixture -> {
                    fixture.openStore();
                    fixture.beginIncarnation();
                    confirmed = true;
                },
                fixture -> {
                    DiskReport report = fixture.store.getDiskReport();
                    assertThat(report.allPartitionsDamaged()).isFalse();
                    assertThat(!confirmed || StoreFixture.CLUSTER_ID.equals(report.clusterId()))
                            .isTrue();
                });
    }

    /** Returns the number of file operations of {@code action}. */
    private int crashAtEveryOperation(
            Consumer<StoreFixture> setUp, Consumer<StoreFixture> action, Consumer<StoreFixture> check) {
        for (int operationCount = 0; ; operationCount++) {
            boolean crashed = false;
            for (int seed = 0; seed < SEEDS_PER_CRASH_POINT; seed++) {
                StoreFixture fixture = StoreFixture.startStore(operationCount * 100L + seed, featureVersion);
                setUp.accept(fixture);
                confirmed = false;
                fixture.disk.crashAfterOperations(operationCount);
                try {
                    action.accept(fixture);
                    crashed |= !fixture.node.isRunning();
                    fixture.node.losePower();
                } catch (StoreFixture.ProcessStoppedException e) {
                    crashed = true;
                }
                fixture.openStore();
                check.accept(fixture);
                fixture.evictCache();
                check.accept(fixture);
            }
            if (!crashed) {
                return operationCount;
            }
        }
    }

    private static void checkDirectoryIsClean(StoreFixture fixture) {
        fixture.forceCheckpoint();
        assertThat(fixture.getCount("damage_detections")).isZero();
        List<String> expectedPaths = new ArrayList<>();
        for (LogImage image : fixture.loadDirectory().getCheckpoint().logs()) {
            expectedPaths.addAll(image.storedLog().listSnapshotPaths(image.partitionId()));
            image.storedLog()
                    .segments()
                    .forEach(segment -> expectedPaths.addAll(segment.listPaths(image.partitionId())));
        }
        assertThat(fixture.disk.listFiles("logs")).isSubsetOf(expectedPaths);
        boolean migrated = fixture.store.getFeatureVersion() >= FeatureVersion.V2;
        assertThat(fixture.disk.listFiles("manifest")).isEqualTo(migrated ? ManifestWriter.PATHS : List.of());
        assertThat(fixture.disk.exists("checkpoint")).isEqualTo(!migrated);
    }

    private void appendThreeEpochs(StoreFixture fixture) {
        batches = new ArrayList<>();
        HISTORY.forEach(
                entry -> batches.addAll(fixture.appendEpoch(entry.epoch(), entry.startOffset() + 10, VALUE_BYTES)));
        fixture.awaitDurable();
    }

    private void checkLog(StoreFixture fixture, int startOffset, int endOffset) {
        PartitionLog log = fixture.getLog();
        assertThat(fixture.readLog(log)).isEqualTo(batches.subList(startOffset, endOffset));
        assertThat(log.getEpochHistory().getEntries()).isEqualTo(HISTORY.subList(0, Math.ceilDiv(endOffset, 10)));
        assertThat(fixture.checkSequence(log, 1, 0, endOffset, 1)).isEqualTo(new SequenceCheck.Next());
        assertThat(fixture.checkSequence(log, 1, 0, endOffset - 5, 1))
                .isEqualTo(new SequenceCheck.Duplicate(endOffset - 5));
    }

    private static List<ByteBuffer> readQuarantine(StoreFixture fixture) {
        try {
            StoreInspector inspector = StoreInspector.open(fixture.disk, fixture.settings);
            List<ByteBuffer> saved = new ArrayList<>();
            String name = inspector.listQuarantineFiles().getFirst();
            saved.addAll(QuarantineReader.readAllBatches(fixture.disk, DataDirectory.QUARANTINE + "/" + name));
            return saved;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
