package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.segment.ChunkContent;
import io.epochlog.storage.segment.SegmentChunks;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Start-up on directories that are foreign, torn, damaged or inconsistent. */
@ParameterizedClass
@ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2})
class RecoveryTest {
    private final StoreFixture fixture;

    RecoveryTest(int featureVersion) {
        fixture = StoreFixture.startStore(1, featureVersion);
    }

    @Test
    void refusesDirectoryOfAnotherNode() {
        SimulatedNode other = fixture.simulation.getNode(2);
        other.getDisk().restoreSnapshot(fixture.disk.captureSnapshot());
        assertThatThrownBy(() -> WalLogStore.open(other.start(), StorageSettings.TINY))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("belongs to nodeId=1, but this broker has nodeId=2");
    }

    @Test
    void refusesForeignFilesWithoutChangingAnything() throws IOException {
        SimulatedNode other = fixture.simulation.getNode(2);
        other.getDisk().open(".lock").close();
        other.getDisk().createDirectories("lost+found");
        other.getDisk().open("notes.txt").close();
        NodeRuntime runtime = other.start();
        assertThatThrownBy(() -> WalLogStore.open(runtime, StorageSettings.TINY))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("files=[notes.txt]");
        assertThat(other.getDisk().listDirectory("")).containsExactly(".lock", "lost+found", "notes.txt");
        other.getDisk().delete("notes.txt");
        assertThat(WalLogStore.open(runtime, StorageSettings.TINY).listPartitions())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "checkpoint", "wal"})
    void refusesNewerFormatVersion(String name) throws IOException {
        fixture.beginIncarnation();
        fixture.node.kill();
        String path =
                name.equals("wal") ? "wal/" + fixture.disk.listDirectory("wal").getFirst() : name;
        ByteBuffer content = fixture.disk.readFile(path);
        int newerVersion = content.getInt(4) + 1;
        content.putInt(4, newerVersion)
                .putInt(8, FileIo.computeChecksum(newerVersion, content.slice(16, content.getInt(12))));
        fixture.disk.replaceFile(path, content);
        assertThatThrownBy(() -> WalLogStore.open(fixture.node.start(), StorageSettings.TINY))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("path=" + path + " has formatVersion=" + newerVersion);
    }

    @Test
    void namesUnknownVersionOfSegmentChunk() {
        ByteBuffer chunk = ByteBuffer.allocate(SegmentChunks.getChunkSize(100));
        SegmentChunks.completeChunk(
                chunk,
                new ChunkContent(chunk.slice(SegmentChunks.HEADER_BYTES, 100), false, List.of()),
                ByteBuffer.allocate(0),
                0,
                0);
        assertThatThrownBy(() -> SegmentChunks.verifyChunk(chunk, 1, "0.segment", 0))
                .hasMessageContaining("fails its checksum");
        assertThatThrownBy(() -> SegmentChunks.verifyChunk(chunk.putInt(4, 3), 0, "0.segment", 0))
                .hasMessageContaining("path=0.segment has formatVersion=3");
    }

    @Test
    void reportsIdentityAndPositionsAfterRestart() {
        fixture.awaitDurable();
        DiskReport empty = fixture.store.getDiskReport();
        long firstSequence = empty.walPosition().sequence();
        assertThat(empty.clusterId()).isNull();
        fixture.beginIncarnation();
        fixture.store.recordMetadataIndex(17, new ActivationStamp(2, List.of(3L, 4L)));
        fixture.getLog().startEpoch(1);
        fixture.awaitDurable();
        DiskReport expected = new DiskReport(
                StoreFixture.CLUSTER_ID,
                empty.directoryId(),
                new WalPosition(1, firstSequence + 2),
                17,
                false,
                List.of());
        fixture.restartAfterPowerLoss();
        assertThat(fixture.store.getDiskReport())
                .usingRecursiveComparison()
                .ignoringFields("provenProcessIds")
                .isEqualTo(expected);
        fixture.evictCache();
        assertThat(fixture.store.getDiskReport().metadataIndex()).isEqualTo(17);
        assertThat(fixture.store.getDurableWalPosition()).isEqualTo(new WalPosition(1, firstSequence + 3));
    }

    @Test
    void reportsActivationFromWalAndCheckpointAtFeatureVersion4() {
        ActivationStamp activation = new ActivationStamp(2, List.of(3L, 4L));
        fixture.store.raiseFeatureVersion(FeatureVersion.V4);
        fixture.store.recordMetadataIndex(17, activation);
        fixture.getLog().startEpoch(1);
        fixture.store.recordMetadataIndex(18, activation);
        fixture.getLog().startEpoch(2);
        fixture.awaitDurable();

        fixture.restartAfterPowerLoss();
        assertThat(fixture.store.getDiskReport().activation()).isEqualTo(activation);
        fixture.evictCache();
        assertThat(fixture.store.getDiskReport().activation()).isEqualTo(activation);
    }

    @Test
    void restoresDamagedCopyOfIdentity() {
        UUID directoryId = fixture.store.getDiskReport().directoryId();
        fixture.disk.flipBit("identity", 0);
        fixture.restartAfterPowerLoss();
        fixture.disk.flipBit("identity", fixture.disk.getFileSize("identity") * 8 - 1);
        fixture.restartAfterPowerLoss();
        assertThat(fixture.store.getDiskReport().directoryId()).isEqualTo(directoryId);
    }

    @Test
    void unreadableCheckpointIsDamageThatQuarantinesTheSegments() {
        fixture.appendEpoch(1, 10, 700);
        fixture.forceCheckpoint();
        fixture.node.kill();
        List<String> paths =
                fixture.disk.listFiles(fixture.featureVersion == FeatureVersion.V1 ? "checkpoint" : "manifest");
        assertThat(paths).isNotEmpty();
        paths.forEach(
                path -> fixture.disk.getReadFaults().addUnreadableRange(path, 0, (int) fixture.disk.getFileSize(path)));

        fixture.openStore();
        assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isTrue();
        assertThat(fixture.disk.listFiles("quarantine")).anyMatch(path -> path.endsWith(".segment"));
        fixture.beginIncarnation();
        fixture.forceCheckpoint();
        fixture.disk.getReadFaults().clearUnreadableRanges();
        fixture.restartAfterPowerLoss();
        assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isFalse();
    }

    @Test
    void invalidLastFrameIsTornWrite() {
        writeTwoFrames();
        fixture.damageWalFrame(Disk.BLOCK_SIZE);
        fixture.openStore();
        assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isFalse();
        assertThat(fixture.getLog().getEndPosition()).isEqualTo(new LogPosition(1, 3));
    }

    @Test
    void invalidEarlierFrameIsDamageUntilTheNextIncarnation() {
        writeTwoFrames();
        fixture.damageWalFrame(0);
        fixture.openStore();
        // Each frame fills one file, and the third file is assigned to the address after them.
        assertThat(fixture.disk.listFiles("quarantine")).hasSize(3);
        fixture.restartAfterPowerLoss();
        assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isTrue();
        fixture.beginIncarnation();
        fixture.restartAfterPowerLoss();
        assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isFalse();
        assertThat(fixture.store.listPartitions()).isEmpty();
    }

    @Test
    void missingFilesAreDamage() throws IOException {
        writeTwoFrames();
        SimulatedDisk.Snapshot intact = fixture.disk.captureSnapshot();
        for (String prefix : List.of("wal/0.wal", "wal", "checkpoint")) {
            fixture.node.kill();
            fixture.disk.restoreSnapshot(intact);
            for (String path : fixture.disk.listFiles(prefix)) {
                fixture.disk.delete(path);
            }
            fixture.openStore();
            DiskReport report = fixture.store.getDiskReport();
            // With no WAL at all before the first checkpoint, only the WAL position shows the loss.
            assertThat(report.allPartitionsDamaged() || report.walPosition().sequence() == 0)
                    .as(prefix)
                    .isTrue();
            assertThat(report.allPartitionsDamaged()).as(prefix).isEqualTo(!prefix.equals("wal"));
        }
    }

    @Test
    void missingSegmentLeavesVerifiedPrefix() throws IOException {
        List<ByteBuffer> batches = fixture.appendEpoch(1, 12, 700);
        fixture.evictCache();
        fixture.node.kill();
        fixture.disk.delete(fixture.listFiles(".segment").get(1));
        fixture.openStore();
        if (fixture.featureVersion >= FeatureVersion.V2) {
            // Start-up opens no segment.
            assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches.subList(0, 4));
            assertThat(fixture.readFrom(fixture.getLog(), 11).getBatchesOrEmpty())
                    .isEqualTo(batches.get(11));
            fixture.assertDamageStaysInPlace();
            return;
        }
        assertThat(fixture.store.getDiskReport().damagedPartitions()).containsExactly(StoreFixture.PARTITION);
        fixture.beginIncarnation();
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches.subList(0, 4));
        assertThat(fixture.disk.listFiles("quarantine")).hasSize(1);
    }

    @Test
    void changedOffsetInSegmentIsReportedAndNotServed() {
        fixture.appendEpoch(1, 3, 700);
        fixture.evictCache();
        fixture.disk.flipBit(fixture.listFiles(".segment").getFirst(), (SegmentChunks.HEADER_BYTES + 7) * 8L);
        assertThat(fixture.readLog(fixture.getLog())).isEmpty();
        if (fixture.featureVersion >= FeatureVersion.V2) {
            fixture.assertDamageStaysInPlace();
            return;
        }
        fixture.waitUntil(() -> fixture.damageEventCount == 1);
        fixture.restartAfterPowerLoss();
        assertThat(fixture.store.getDiskReport().damagedPartitions()).containsExactly(StoreFixture.PARTITION);
        assertThat(fixture.getLog().getLogEndOffset()).isEqualTo(3);
    }

    @Test
    void lostIndexEntriesAreRebuiltWithoutReadingEarlierChunks() throws IOException {
        List<ByteBuffer> batches = fixture.appendEpoch(1, 4, 700);
        fixture.forceCheckpoint();
        String indexPath = fixture.listFiles(".index").getFirst();
        ByteBuffer index = fixture.disk.readFile(indexPath);
        fixture.restartAfterPowerLoss();
        fixture.disk.replaceFile(indexPath, index.slice(0, index.limit() - 1));
        fixture.disk.flipBit(fixture.listFiles(".segment").getFirst(), 800);
        ReadResult result =
                fixture.awaitResult(callback -> fixture.getLog().read(3, 4, 1, ReadPriority.CONSUMER, callback));
        assertThat(result.getBatchesOrEmpty()).isEqualTo(batches.get(3));
        assertThat(fixture.disk.readFile(indexPath)).isEqualTo(index);
    }

    @Test
    void staleIndexWithValidChecksumsIsRebuilt() throws IOException {
        StoreFixture other = StoreFixture.startStore(2, fixture.featureVersion);
        other.getLog().startEpoch(1);
        TestBatches.appendBatch(other.getLog(), new TestBatches.Sequence(2, 0, 0), 1, 700);
        other.forceCheckpoint();
        fixture.appendEpoch(1, 1, 700);
        fixture.evictCache();
        fixture.disk.replaceFile(
                fixture.listFiles(".index").getFirst(),
                other.disk.readFile(other.listFiles(".index").getFirst()));
        assertThat(fixture.checkSequence(fixture.getLog(), 1, 0, 0, 1)).isEqualTo(new SequenceCheck.Duplicate(0));
    }

    @Test
    void f3RepairsHistoryThatDisagreesWithBatches() throws Exception {
        fixture.appendEpoch(1, 10, 10);
        fixture.getLog().startEpoch(2);
        fixture.appendEpoch(4, 20, 10);
        fixture.forceCheckpoint();
        fixture.appendEpoch(5, 25, 10);
        fixture.awaitDurable();
        EpochEntry first = new EpochEntry(1, 0);
        EpochEntry empty = new EpochEntry(2, 10);
        Checkpoint original = fixture.loadDirectory().getCheckpoint();
        LogImage image = original.logs().getFirst();
        SimulatedDisk.Snapshot intact = fixture.disk.captureSnapshot();
        for (List<EpochEntry> wrongHistory : List.of(
                List.of(first, empty),
                List.of(empty, new EpochEntry(4, 12)),
                List.of(first, empty, new EpochEntry(3, 15), new EpochEntry(4, 18)),
                List.of(first, empty, new EpochEntry(4, 10), new EpochEntry(7, 30)))) {
            fixture.node.kill();
            fixture.disk.restoreSnapshot(intact);
            LogImage changed = new LogImage(image.partitionId(), 0, 0, wrongHistory, image.storedLog());
            fixture.loadDirectory()
                    .createCheckpointWriter()
                    .writeCheckpoint(original.withLogs(List.of(changed), List.of()));
            fixture.openStore();
            assertThat(fixture.store.getDiskReport().damagedPartitions()).containsExactly(StoreFixture.PARTITION);
            fixture.beginIncarnation();
            fixture.evictCache();
            assertThat(fixture.getLog().getEpochHistory().getEntries())
                    .containsExactly(first, empty, new EpochEntry(4, 10), new EpochEntry(5, 20));
            assertThat(fixture.getLog().getLogEndOffset()).isEqualTo(25);
            assertThat(fixture.store.getDiskReport().damagedPartitions()).isEmpty();
        }
        assertThat(fixture.getCount("history_repairs")).isEqualTo(4);
    }

    @Test
    void inspectorReadsEverythingAndWritesNothing() throws IOException {
        List<ByteBuffer> batches = fixture.appendEpoch(1, 10, 700);
        fixture.forceCheckpoint();
        batches.addAll(fixture.appendEpoch(2, 11, 700));
        fixture.awaitDurable();
        fixture.node.kill();
        fixture.disk.delete(fixture.listFiles(".index").getFirst());
        long operationCount = fixture.disk.getOperationCount();

        StoreInspector inspector = StoreInspector.open(fixture.disk);
        List<ByteBuffer> visited = new ArrayList<>();
        inspector.visitBatches(StoreFixture.PARTITION, 2, visited::add);
        List<StoreInspector.WalRecord> entries = new ArrayList<>();
        inspector.visitWalEntries(entries::add);

        assertThat(visited).isEqualTo(batches.subList(2, 11));
        assertThat(entries).extracting(StoreInspector.WalRecord::type).containsExactly("StartEpoch", "Append");
        assertThat(inspector.listLogs().getFirst().history())
                .containsExactly(new EpochEntry(1, 0), new EpochEntry(2, 10));
        assertThat(fixture.disk.getOperationCount()).isEqualTo(operationCount);
        assertThatThrownBy(() -> StoreInspector.open(new SimulatedDisk(1))).isInstanceOf(OperatorException.class);
    }

    private void writeTwoFrames() {
        fixture.appendEpoch(1, 3, 10);
        fixture.awaitDurable();
        fixture.appendEpoch(2, 6, 10);
        fixture.awaitDurable();
        fixture.node.kill();
    }
}
