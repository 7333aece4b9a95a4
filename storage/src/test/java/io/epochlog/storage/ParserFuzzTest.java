package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.wal.WalEntry;
import io.epochlog.storage.wal.WalFrames;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded mutations of every file type. A parser returns the original data or reports damage, and does nothing else. */
@ParameterizedClass
@ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2})
class ParserFuzzTest {
    @Parameter
    int featureVersion;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void mutatedFilesYieldOriginalBatchesOrDamage() throws IOException {
        StoreFixture fixture = StoreFixture.startStore(1, featureVersion);
        List<ByteBuffer> batches = fixture.appendEpoch(1, 40, 300);
        fixture.getLog().advanceHighWatermark(40);
        fixture.getLog().advanceLogStart(13);
        fixture.forceCheckpoint();
        batches.addAll(fixture.appendEpoch(2, 50, 300));
        fixture.awaitDurable();
        fixture.beginIncarnation();
        fixture.node.kill();
        SimulatedDisk.Snapshot intact = fixture.disk.captureSnapshot();
        List<String> paths = new ArrayList<>(fixture.disk.listFiles(""));
        paths.remove("identity");
        int damageCount = 0;
        for (int iteration = 0; iteration < 1_500; iteration++) {
            fixture.disk.restoreSnapshot(intact);
            String path = paths.get(iteration % paths.size());
            fixture.disk.replaceFile(path, mutateBytes(fixture.disk.readFile(path)));
            long detectionCount = fixture.getCount("damage_detections");
            fixture.openStore();
            WalPosition walPosition = fixture.store.getDurableWalPosition();
            List<ByteBuffer> content = fixture.readLog(fixture.getLog());
            SequenceCheck check = fixture.checkSequence(fixture.getLog(), 1, 0, 49, 1);
            DiskReport report = fixture.store.getDiskReport();
            assertThat(content).isEqualTo(batches.subList(13, 13 + content.size()));
            if (report.allPartitionsDamaged() || !report.damagedPartitions().isEmpty()) {
                damageCount++;
                fixture.beginIncarnation();
                assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches.subList(13, Math.max(13, (int)
                        fixture.getLog().getLogEndOffset())));
            } else if (featureVersion >= FeatureVersion.V2 && fixture.getCount("damage_detections") > detectionCount) {
                damageCount++;
                assertThat(fixture.getLog().getLogEndOffset()).as(path).isEqualTo(50);
            } else if (walPosition.incarnation() > 0 || content.size() == 37) {
                assertThat(content).as(path).hasSize(37);
                assertThat(check).isEqualTo(new SequenceCheck.Duplicate(49));
            } else {
                assertThat(path)
                        .as("only the end of the WAL can vanish, and the WAL position shows it")
                        .startsWith("wal/");
            }
            fixture.node.kill();
        }
        assertThat(damageCount).isBetween(100, 1_400);
    }

    @Test
    void walEntryParserRejectsMalformedPayloads() {
        ByteBuffer batch = TestBatches.createBatch(0, 1, TestBatches.Sequence.NONE, 10, Compression.NONE, 0);
        ByteBuffer header = ByteBuffer.allocate(WalFrames.APPEND_HEADER_BYTES);
        ByteBuffer payload = ByteBuffer.allocate(1_000)
                .put(WalFrames.encodeEntry(new WalEntry.StartEpoch(StoreFixture.PARTITION, 1, 0), FeatureVersion.V1))
                .put(WalFrames.encodeAppendHeader(header, StoreFixture.PARTITION, 0, 0, batch.remaining()))
                .put(batch)
                .put(WalFrames.encodeEntry(
                        new WalEntry.InstallSnapshot(StoreFixture.PARTITION, LogSnapshot.EMPTY), FeatureVersion.V1))
                .flip();
        CacheView view = new CacheView(0, Disk.BLOCK_SIZE).addBlock(ByteBuffer.allocate(Disk.BLOCK_SIZE));
        int rejectionCount = 0;
        for (int iteration = 0; iteration < 20_000; iteration++) {
            ByteBuffer mutated = mutateBytes(payload);
            view.writeBytes(WalFrames.HEADER_BYTES, mutated);
            try {
                WalFrames.parseEntries(view, 0, mutated.remaining(), new WalFrames.EntryHandler() {
                    @Override
                    public void handleAppend(
                            PartitionId partitionId, long highWatermark, long timeMs, long address, long endAddress) {
                        assertThat(endAddress).isBetween(address, (long) WalFrames.HEADER_BYTES + mutated.remaining());
                    }

                    @Override
                    public void handleEntry(WalEntry entry) {
                        assertThat(WalFrames.encodeEntry(entry, FeatureVersion.V1)
                                        .remaining())
                                .isLessThanOrEqualTo(mutated.remaining());
                    }
                });
            } catch (MalformedDataException e) {
                rejectionCount++;
            }
        }
        assertThat(rejectionCount).isGreaterThan(5_000);
    }

    @Test
    void checkpointParserRejectsMalformedPayloadWithValidChecksum() throws IOException {
        StoreFixture fixture = StoreFixture.startStore(1, FeatureVersion.V1);
        fixture.appendEpoch(1, 40, 300);
        fixture.forceCheckpoint();
        ByteBuffer original = fixture.disk.readFile("checkpoint");
        int rejectionCount = 0;
        for (int iteration = 0; iteration < 20_000; iteration++) {
            ByteBuffer payload = mutateBytes(original.slice(16, original.getInt(12)));
            ByteBuffer content =
                    ByteBuffer.allocate(2 * (16 + payload.remaining())).putLong(original.getLong(0));
            content.putInt(FileIo.computeChecksum(Checkpoint.FORMAT.formatVersion(), payload))
                    .putInt(payload.remaining())
                    .put(payload);
            try {
                Checkpoint.FORMAT.decodeValue(content.clear(), "checkpoint");
            } catch (DamagedDataException e) {
                rejectionCount++;
            }
        }
        assertThat(rejectionCount).isGreaterThan(5_000);
    }

    /** Returns a shortened, extended or partly overwritten copy. Half of the changes are near the start of a block. */
    private ByteBuffer mutateBytes(ByteBuffer original) {
        byte[] bytes = new byte[original.remaining()];
        original.duplicate().get(bytes);
        int position = random.nextInt(bytes.length);
        if (random.nextBoolean()) {
            position = Math.min(bytes.length - 1, (position & -Disk.BLOCK_SIZE) + random.nextInt(64));
        }
        int end = Math.min(bytes.length, position + 1 + random.nextInt(1 << random.nextInt(10)));
        switch (random.nextInt(5)) {
            case 0 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 100));
            case 1 -> bytes[position] ^= (byte) (1 << random.nextInt(8));
            case 2 -> Arrays.fill(bytes, position, end, (byte) -random.nextInt(2));
            case 3 ->
                System.arraycopy(
                        bytes, random.nextInt(bytes.length - (end - position) + 1), bytes, position, end - position);
            default -> {
                for (int index = position; index < end; index++) {
                    bytes[index] = (byte) random.nextInt();
                }
            }
        }
        return ByteBuffer.wrap(bytes);
    }
}
