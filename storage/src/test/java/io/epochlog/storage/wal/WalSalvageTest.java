package io.epochlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.ReplicatedStores;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.StoreInspector;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.file.WalFile;
import io.epochlog.storage.record.BatchHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage in WAL frames that no checkpoint has copied yet. */
class WalSalvageTest {
    private static ReplicatedStores createStores(long seed) {
        ReplicatedStores replicas = new ReplicatedStores(seed, 3, StorageSettings.TINY);
        replicas.stores.forEach(StoreFixture::forceCheckpoint);
        for (int epoch = 1; epoch <= 3; epoch++) {
            replicas.commitEpoch(epoch, 3L * epoch, 40);
        }
        return replicas;
    }

    @Test
    void flippedBitAnywhereInDifferentFramesOfAllReplicasLosesNothing() throws IOException {
        ReplicatedStores sample = createStores(0);
        int frameBytes = sample.findBatch(0, 2, ".wal").position() % Disk.BLOCK_SIZE
                + sample.batches.get(2).limit();
        for (int byteIndex = 0; byteIndex < frameBytes; byteIndex++) {
            ReplicatedStores replicas = createStores(byteIndex);
            for (int index = 0; index < 3; index++) {
                ReplicatedStores.Location location = replicas.findBatch(index, 3 * index, ".wal");
                long position = (location.position() & -Disk.BLOCK_SIZE) + (long) byteIndex;
                replicas.getStore(index).disk.flipBit(location.path(), position * 8 + byteIndex % 8);
            }
            replicas.restartAll();
            replicas.awaitIntactLogs();
        }
    }

    @Test
    void overwrittenValuesInDifferentBatchesOfAllReplicasLoseNothing() throws IOException {
        ReplicatedStores replicas = createStores(1);
        for (int index = 0; index < 3; index++) {
            overwriteBatch(replicas, index, 1 + index, 70, 30);
        }
        replicas.restartAll();
        replicas.awaitIntactLogs();
    }

    /** A new directory is at feature version 1 until replay has passed the entry that raises it. */
    @Test
    void flippedBitInTheFirstFrameOfANewDirectoryLosesNothing() {
        for (int byteIndex = 0; byteIndex < WalFrames.HEADER_BYTES + 200; byteIndex++) {
            ReplicatedStores replicas = new ReplicatedStores(byteIndex, 2, StorageSettings.TINY);
            replicas.commitEpoch(1, 3, 40);
            replicas.commitEpoch(2, 6, 40);
            WalFile file = replicas.getStore(0).findWalFile(0);
            replicas.getStore(0).disk.flipBit(file.getPath(), file.getFilePosition(byteIndex) * 8 + byteIndex % 8);
            replicas.restartAll();
            replicas.awaitIntactLogs();
        }
    }

    /** The block may hold the header of a frame after a lost one, so the disk is reported, but no intact frame is dropped. */
    @Test
    void unreadableBlockAfterTheLastFrameKeepsAllFrames() {
        StoreFixture fixture = new StoreFixture(1, StorageSettings.DEFAULTS);
        fixture.openStore();
        List<ByteBuffer> batches = fixture.appendEpoch(1, 5, 40);
        fixture.awaitDurable();
        WalFile file = fixture.findWalFile(0);
        fixture.disk.getReadFaults().addUnreadableRange(file.getPath(), file.getSizeBytes() - 1, 1);

        fixture.restartAfterPowerLoss();

        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
        assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isFalse();
    }

    /** The last frame has three blocks. The next frame would start in block 3. */
    @ParameterizedTest(name = "erasedIndex={0} unreadableIndex={1}")
    @CsvSource({"-1, 0", "-1, 2", "-1, 3", "1, 3", "0, 1"})
    void unreadableBlockThatCanHideAFrameIsDamage(int erasedIndex, int unreadableIndex) throws IOException {
        StoreFixture fixture = new StoreFixture(1, StorageSettings.DEFAULTS);
        fixture.openStore();
        fixture.getLog().startEpoch(1);
        fixture.awaitDurable();
        fixture.getLog()
                .append(
                        TestBatches.createBatch(0, 1, TestBatches.Sequence.NONE, 10_000, Compression.NONE, 0),
                        TestBatches.APPEND_TIME_MS);
        fixture.awaitDurable();
        WalFile file = fixture.findWalFile(0);
        long framePosition = file.getFilePosition(fixture.getCount("wal_bytes") - 3 * Disk.BLOCK_SIZE);
        if (erasedIndex >= 0) {
            eraseBlock(fixture, file.getPath(), framePosition + (long) erasedIndex * Disk.BLOCK_SIZE);
        }
        fixture.disk
                .getReadFaults()
                .addUnreadableRange(file.getPath(), framePosition + (long) unreadableIndex * Disk.BLOCK_SIZE, 1);

        fixture.restartAfterPowerLoss();

        assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isTrue();
    }

    @ParameterizedTest(name = "corruptsInode={0}")
    @ValueSource(booleans = {false, true})
    void damagedUnusedFileLosesNothing(boolean corruptsInode) throws IOException {
        StoreFixture fixture = new StoreFixture(1, StorageSettings.DEFAULTS);
        fixture.openStore();
        List<ByteBuffer> batches = new ArrayList<>(fixture.appendEpoch(1, 5, 40));
        fixture.simulation.runForMs(100);
        assertThat(fixture.disk.exists("wal/1.wal")).isTrue();
        eraseBlock(fixture, "wal/1.wal", 0);
        if (corruptsInode) {
            fixture.disk.corruptInode("wal/1.wal");
        }

        for (int epoch = 2; epoch <= 3; epoch++) {
            fixture.restartAfterPowerLoss();
            assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isFalse();
            assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
            batches.addAll(fixture.appendEpoch(epoch, 100L * epoch, 20_000));
            fixture.awaitDurable();
        }
    }

    private static void eraseBlock(StoreFixture fixture, String path, long position) throws IOException {
        try (DiskFile file = fixture.disk.open(path)) {
            file.write(ByteBuffer.allocate(Disk.BLOCK_SIZE), position);
            file.sync();
        }
    }

    @Test
    void inspectorDoesNotReturnDamagedBatch() throws IOException {
        ReplicatedStores replicas = createStores(1);
        overwriteBatch(replicas, 0, 1, 70, 30);
        StoreInspector inspector = StoreInspector.open(replicas.getStore(0).disk, StorageSettings.TINY);
        assertThatThrownBy(() -> inspector.visitBatches(StoreFixture.PARTITION, 0, _ -> true))
                .hasMessageContaining("cannot read offset=1");
    }

    @Test
    void survivesCrashAtEveryFileOperationOfSalvage() throws IOException {
        boolean crashed = true;
        for (int operationCount = 0; crashed; operationCount++) {
            ReplicatedStores replicas = createStores(operationCount);
            StoreFixture fixture = replicas.getStore(0);
            overwriteBatch(replicas, 0, 1, 70, 30);
            fixture.node.kill();
            fixture.disk.crashAfterOperations(operationCount);
            try {
                fixture.openStore();
                crashed = false;
                assertThat(operationCount).isGreaterThan(5);
            } catch (StoreFixture.ProcessStoppedException e) {
                crashed = true;
            }
            replicas.restartAll();
            replicas.awaitIntactLog(0);
        }
    }

    @ParameterizedTest(name = "position={0}")
    @ValueSource(ints = {0, 23, 106})
    void damageThatChangesOffsetsIsStillReported(int position) throws IOException {
        ReplicatedStores replicas = createStores(1);
        overwriteBatch(replicas, 0, 1, position, 4);
        replicas.restartAll();
        assertThat(replicas.getStore(0).store.getDiskReport().allPartitionsDamaged())
                .isTrue();
    }

    @ParameterizedTest(name = "followedInSameAppend={0}")
    @ValueSource(booleans = {false, true})
    void overwrittenValueInCompactedBatchLosesNothing(boolean followedInSameAppend) throws IOException {
        ReplicatedStores replicas = createStores(1);
        commitCompactedBatch(replicas, followedInSameAppend);
        overwriteBatch(replicas, 0, 9, 70, 30);
        replicas.restartAll();
        replicas.awaitIntactLogs();
    }

    /** Without its last offset delta, the batch has as many offsets as records, like one that was never compacted. */
    @ParameterizedTest(name = "followedInSameAppend={0}")
    @ValueSource(booleans = {false, true})
    void erasedOffsetCountOfCompactedBatchIsReported(boolean followedInSameAppend) throws IOException {
        ReplicatedStores replicas = createStores(1);
        commitCompactedBatch(replicas, followedInSameAppend);
        ReplicatedStores.Location location = replicas.findBatch(0, 9, ".wal");
        long bitIndex = (location.position() + 26L) * 8;
        replicas.getStore(0).disk.flipBit(location.path(), bitIndex);
        replicas.getStore(0).disk.flipBit(location.path(), bitIndex + 1);
        replicas.restartAll();
        assertThat(replicas.getStore(0).store.getDiskReport().allPartitionsDamaged())
                .isTrue();
    }

    /** Appends offsets 9 to 12 with one record, as a follower copies them, and then another frame. */
    private static void commitCompactedBatch(ReplicatedStores replicas, boolean followedInSameAppend) {
        ByteBuffer compacted = TestBatches.createBatch(9, 3, TestBatches.Sequence.NONE, 40, Compression.NONE, 0);
        compacted.putInt(23, 3);
        BatchHeader.setAttributes(compacted, 0);
        List<ByteBuffer> batches = followedInSameAppend
                ? List.of(compacted, TestBatches.createBatch(13, 3, TestBatches.Sequence.NONE, 40, Compression.NONE, 0))
                : List.of(compacted);
        for (StoreFixture fixture : replicas.stores) {
            fixture.getLog().append(FileIo.concatenateBuffers(batches), TestBatches.APPEND_TIME_MS);
            fixture.getLog().advanceHighWatermark(fixture.getLog().getLogEndOffset());
            fixture.awaitDurable();
            fixture.getLog().startEpoch(4);
            fixture.awaitDurable();
        }
        replicas.batches.addAll(batches);
    }

    @Test
    void overwrittenValueInLastFrameIsTornWrite() throws IOException {
        ReplicatedStores replicas = createStores(1);
        overwriteBatch(replicas, 0, 7, 70, 30);
        replicas.restartAll();
        assertThat(replicas.getStore(0).getLog().getLogEndOffset()).isEqualTo(6);
    }

    @Test
    void correctedBatchIsNotServedUntilAnotherReplicaConfirmsIt() throws IOException {
        ReplicatedStores replicas = createStores(1);
        for (int index = 0; index < 3; index++) {
            ReplicatedStores.Location location = replicas.findBatch(index, 1, ".wal");
            replicas.getStore(index).disk.flipBit(location.path(), (location.position() + 80L) * 8 + index);
        }
        replicas.unreachableIndexes.addAll(List.of(0, 1, 2));
        replicas.restartAll();
        StoreFixture fixture = replicas.getStore(0);
        fixture.simulation.runForMs(10_000);
        assertThat(fixture.readFrom(fixture.getLog(), 1)).isEqualTo(ReadResult.Failure.DAMAGED);
        replicas.unreachableIndexes.clear();
        replicas.awaitIntactLogs();
    }

    private static void overwriteBatch(ReplicatedStores replicas, int index, int offset, int position, int length)
            throws IOException {
        ReplicatedStores.Location location = replicas.findBatch(index, offset, ".wal");
        byte[] bytes = new byte[length];
        new Random(index).nextBytes(bytes);
        try (DiskFile file = replicas.getStore(index).disk.open(location.path())) {
            file.write(ByteBuffer.wrap(bytes), (long) location.position() + position);
            file.sync();
        }
    }
}
