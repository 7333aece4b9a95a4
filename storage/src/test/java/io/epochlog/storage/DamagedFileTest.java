package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.quarantine.QuarantineWriter;
import io.epochlog.storage.segment.SegmentChunks;
import io.epochlog.testkit.ExpectedFailures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damage in extents and their references, and files that cannot be written or opened. */
public final class DamagedFileTest {
    public static final StorageSettings ADOPTING_SETTINGS = StorageSettings.TINY.withAdoption(AdoptionSettings.TINY);

    @Test
    void largestTimestampIsNotTakenFromTheBatchesBeforeADamagedOne() throws IOException {
        ReplicatedStores replicas = new ReplicatedStores(1, 1, StorageSettings.DEFAULTS);
        StoreFixture fixture = replicas.getStore(0);
        fixture.getLog().startEpoch(1);
        for (int offset = 0; offset < 40; offset++) {
            replicas.batches.add(TestBatches.createBatch(
                    offset, 1, TestBatches.Sequence.NONE, 40_000, Compression.NONE, offset <= 5 ? offset : 0));
            fixture.getLog().append(replicas.batches.getLast(), TestBatches.APPEND_TIME_MS);
            fixture.awaitDurable();
        }
        fixture.getLog().advanceHighWatermark(40);
        fixture.evictCache();

        flipBitInExtent(replicas, 2);
        assertThat(findLargestTimestamp(fixture)).isEqualTo(new TimestampLookup.Found(5, 5, 1));
        flipBitInExtent(replicas, 5);
        assertThat(findLargestTimestamp(fixture)).isEqualTo(new TimestampLookup.Interrupted());
        assertThat(fixture.getCount("damage_detections")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchesWhoseReferencesAreLostOnAllReplicasAreFoundInTheExtents(boolean deletesIndex) throws IOException {
        ReplicatedStores replicas = new ReplicatedStores(1, 3, ADOPTING_SETTINGS);
        for (int epoch = 1; epoch <= 20; epoch++) {
            replicas.commitEpoch(epoch, 3L * epoch, 200);
        }
        replicas.evictCaches();
        for (StoreFixture fixture : replicas.stores) {
            eraseFirstReferences(fixture);
            if (deletesIndex) {
                fixture.listFiles(".index").forEach(fixture.disk::deleteTree);
            }
        }

        replicas.awaitIntactLogs();
    }

    @ParameterizedTest
    @ValueSource(strings = {".index", ".summary", ".segment", "manifest.0", "manifest.1"})
    void checkpointsContinueAfterAFileBecomesUnwritable(String suffix) {
        ReplicatedStores replicas = new ReplicatedStores(1, 1, StorageSettings.TINY.withSegmentSizes(1 << 20, 1024));
        StoreFixture fixture = replicas.getStore(0);
        replicas.commitEpoch(1, 40, 200);
        fixture.evictCache();
        fixture.forceCheckpoint();
        assertThat(fixture.listFiles(suffix)).isNotEmpty().allSatisfy(fixture.disk::failWrites);

        for (int epoch = 2; epoch <= 3; epoch++) {
            replicas.commitEpoch(epoch, 40L * epoch, 200);
            fixture.forceCheckpoint();
        }

        replicas.restartAll();
        replicas.awaitIntactLogs();
    }

    @Test
    void readOfStoredBatchesFindsDamageInTheWal() throws IOException {
        ReplicatedStores replicas = new ReplicatedStores(1, 1, StorageSettings.TINY);
        StoreFixture fixture = replicas.getStore(0);
        replicas.commitEpoch(1, 1, 40);
        for (String path : fixture.disk.listFiles("wal/")) {
            for (long position = Disk.BLOCK_SIZE;
                    position < fixture.disk.readFile(path).limit();
                    position += 16) {
                fixture.disk.flipBit(path, position * Byte.SIZE);
            }
        }

        ReadResult result =
                fixture.awaitResult(callback -> fixture.getLog().readStored(0, 1, 1, ReadPriority.CONSUMER, callback));
        assertThat(result).isEqualTo(ReadResult.Failure.DAMAGED);
        fixture.simulation.runForMs(1_000);
        replicas.restartAll();
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(replicas.batches);
    }

    @Test
    void readOfStoredBatchesFindsDamageBehindTheCache() throws IOException {
        ReplicatedStores replicas = new ReplicatedStores(1, 1, StorageSettings.TINY);
        StoreFixture fixture = replicas.getStore(0);
        replicas.commitEpoch(1, 3, 40);
        fixture.forceCheckpoint();
        replicas.commitEpoch(2, 4, 40);
        replicas.flipTwoBits(0, 0, 800);
        LongFunction<ReadResult> storedBatches = offset -> fixture.awaitResult(
                callback -> fixture.getLog().readStored(offset, 4, 1, ReadPriority.CONSUMER, callback));

        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(replicas.batches);
        assertThat(storedBatches.apply(0)).isEqualTo(ReadResult.Failure.DAMAGED);
        assertThat(storedBatches.apply(3).getBatchesOrEmpty()).isEqualTo(replicas.batches.get(3));
        assertThat(fixture.getCount("damage_detections")).isOne();
    }

    @Test
    void segmentWithACorruptInodeIsRepairedAndCheckpointsContinue() {
        ReplicatedStores replicas = ReplicatedStores.createCheckpointed(1, 10);
        StoreFixture fixture = replicas.getStore(0);
        fixture.disk.corruptInode(fixture.listFiles(".segment").getLast());

        replicas.commitEpoch(3, 20, 40);
        replicas.awaitIntactLogs();

        replicas.commitEpoch(4, 30, 40);
        replicas.evictCaches();
        replicas.unreachableIndexes.addAll(List.of(1, 2));
        replicas.awaitIntactLog(0);
    }

    /** Such a file can be neither replaced nor deleted. */
    @ParameterizedTest
    @ValueSource(strings = {"manifest.0", "manifest.1", "identity", "wal/identity"})
    void checkpointsContinueWithACorruptInodeOfOneCopy(String path) {
        ReplicatedStores replicas = ReplicatedStores.createCheckpointed(1, 10);
        StoreFixture fixture = replicas.getStore(0);
        fixture.disk.corruptInode(path);

        for (int epoch = 3; epoch <= 4; epoch++) {
            replicas.commitEpoch(epoch, 10L * epoch, 40);
            replicas.evictCaches();
            replicas.restartAll();
            assertThat(fixture.store.getDiskReport().allPartitionsDamaged()).isFalse();
            assertThat(fixture.readLog(fixture.getLog())).isEqualTo(replicas.batches);
        }
    }

    @Test
    void logIsRepairedOutsideItsDirectoryWithACorruptInode() {
        ReplicatedStores replicas = ReplicatedStores.createCheckpointed(1, 10);
        StoreFixture fixture = replicas.getStore(0);
        fixture.disk.corruptInode(DataDirectory.getPartitionDirectory(StoreFixture.PARTITION));
        replicas.restartAll();
        replicas.commitEpoch(3, 50, 200);
        fixture.forceCheckpoint();
        replicas.awaitIntactLogs();

        replicas.restartAll();
        replicas.commitEpoch(4, 60, 200);
        fixture.forceCheckpoint();
        fixture.simulation.runForMs(10_000);

        replicas.evictCaches();
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(replicas.batches);
    }

    /** A checkpoint needs all logs. */
    @Test
    void checkpointsContinueWithAnUnusablePartitionDirectory() throws IOException {
        ReplicatedStores replicas = ReplicatedStores.createCheckpointed(1, 10);
        StoreFixture fixture = replicas.getStore(0);
        replicas.commitEpoch(3, 11, 40);
        String directory = DataDirectory.getPartitionDirectory(StoreFixture.PARTITION);
        fixture.disk.deleteTree(directory);
        fixture.disk.replaceFile(directory, ByteBuffer.allocate(0));
        fixture.disk.corruptInode(directory);

        fixture.restartAfterPowerLoss();
        long checkpointCount = fixture.getCount("checkpoints");
        fixture.simulation.runForMs(10_000);

        assertThat(fixture.getCount("checkpoints") > checkpointCount)
                .as("hasCheckpoint")
                .isTrue();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void checkpointsContinueWithACorruptInodeOfTheLogsDirectory() {
        long newCheckpointCount = ExpectedFailures.runSetUp(() -> {
            ReplicatedStores replicas = ReplicatedStores.createCheckpointed(1, 10);
            StoreFixture fixture = replicas.getStore(0);
            fixture.disk.corruptInode(DataDirectory.LOGS);
            replicas.commitEpoch(3, 11, 40);
            long checkpointCount = fixture.getCount("checkpoints");
            fixture.simulation.runForMs(10_000);
            return fixture.getCount("checkpoints") - checkpointCount;
        });

        assertThat(newCheckpointCount).isPositive();
    }

    @Test
    void readOnAHungDiskFailsOnceAndTheStoreReportsAStall() {
        StoreFixture fixture = ReplicatedStores.createCheckpointed(1, 10).getStore(0);
        fixture.node.stallLoops("segment-reader", 10_000);
        List<ReadResult> results = new ArrayList<>();
        fixture.getLog().read(0, 10, 1, ReadPriority.CONSUMER, results::add);

        fixture.disk.setReadStallMs(3_000);
        fixture.simulation.runForMs(1_000);

        assertThat(results).containsExactly(ReadResult.Failure.TRANSIENT);
        assertThat(fixture.readFrom(fixture.getLog(), 0)).isEqualTo(ReadResult.Failure.TRANSIENT);
        assertThat(fixture.store.getAppendStallMs()).isEqualTo(1_000);
        fixture.simulation.runForMs(20_000);
        assertThat(results).hasSize(1);
    }

    @Test
    void timeLookupOnAHungDiskIsInterruptedOnce() {
        StoreFixture fixture = ReplicatedStores.createCheckpointed(1, 10).getStore(0);
        fixture.node.stallLoops("segment-reader", 10_000);
        List<TimestampLookup> results = new ArrayList<>();
        fixture.getLog().findOffsetByTimestamp(0, Long.MAX_VALUE, results::add);

        fixture.disk.setReadStallMs(3_000);
        fixture.simulation.runForMs(1_000);

        assertThat(results).containsExactly(new TimestampLookup.Interrupted());
        fixture.simulation.runForMs(20_000);
        assertThat(results).hasSize(1);
    }

    @Test
    void quarantineFileThatIsDeletedWhileItIsWrittenIsWrittenAgain() throws IOException {
        StoreFixture fixture = StoreFixture.startStore(1);
        List<ByteBuffer> batches = fixture.appendEpoch(1, 60, 500);
        fixture.evictCache();

        fixture.getLog().truncate(new LogPosition(1, 0), true, () -> {});
        fixture.waitUntil(() -> !fixture.listFiles(".batches").isEmpty());
        fixture.listFiles(".batches").forEach(fixture.disk::deleteTree);
        fixture.waitUntil(() -> fixture.getLog().getLogEndOffset() == 0);

        String path = fixture.listFiles(".batches").getFirst();
        assertThat(fixture.disk.readFile(path).position(QuarantineWriter.HEADER_BYTES))
                .isEqualTo(FileIo.concatenateBuffers(batches));
    }

    private static void flipBitInExtent(ReplicatedStores replicas, int offset) throws IOException {
        ReplicatedStores.Location location = replicas.findBatch(0, offset, ".extent");
        replicas.getStore(0).disk.flipBit(location.path(), (location.position() + 100) * 8L);
    }

    private static TimestampLookup findLargestTimestamp(StoreFixture fixture) {
        return fixture.awaitResult(callback ->
                fixture.getLog().findOffsetByTimestamp(TimestampLookup.MAX_TIMESTAMP, Long.MAX_VALUE, callback));
    }

    public static void eraseFirstReferences(StoreFixture fixture) throws IOException {
        String path = fixture.listFiles(".segment").getFirst();
        assertThat(SegmentChunks.hasReferences(fixture.disk.readFile(path))).isTrue();
        try (DiskFile file = fixture.disk.open(path)) {
            file.write(ByteBuffer.allocate(Disk.BLOCK_SIZE), 0);
        }
    }
}
