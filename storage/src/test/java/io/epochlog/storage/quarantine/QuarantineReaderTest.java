package io.epochlog.storage.quarantine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.wal.WalFrames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class QuarantineReaderTest {
    private static final String BATCH_FILE = "1-2." + StoreFixture.PARTITION + ".batches";
    private static final String WAL_FILE = "recovery-1.0.wal";

    private final StoreFixture fixture = StoreFixture.startStore(1);

    @ParameterizedTest
    @ValueSource(strings = {".wal", ".segment", ".batches"})
    void readsEveryIntactBatchAfterAnyBitFlip(String suffix) throws IOException {
        List<ByteBuffer> batches = fixture.appendEpoch(1, 6, 20);
        fixture.awaitDurable();
        if (suffix.equals(".segment")) {
            fixture.getLog().advanceHighWatermark(6);
            fixture.forceCheckpoint();
        } else if (suffix.equals(".batches")) {
            fixture.awaitCompletion(onApplied -> fixture.getLog().truncate(new LogPosition(1, 0), true, onApplied));
        }
        String path = fixture.listFiles(suffix).stream()
                .filter(name -> suffix.equals(".wal") || name.contains(StoreFixture.PARTITION.toString()))
                .findFirst()
                .orElseThrow();
        String fileName = DataDirectory.getQuarantinePath(path, "label");
        ByteBuffer content = fixture.disk.readFile(path);
        assertThat(readBatches(createReader(fileName, content)))
                .isEqualTo(batches.stream()
                        .map(batch -> new QuarantineReader.Batch(StoreFixture.PARTITION, batch))
                        .toList());

        int lossCount = 0;
        for (int position = QuarantineWriter.HEADER_BYTES; position < content.limit(); position++) {
            byte original = content.get(position);
            if (original != 0) {
                QuarantineReader reader =
                        createReader(fileName, content.put(position, (byte) (original ^ (1 << (position % 8)))));
                int batchCount = readBatches(reader).size();
                assertThat(batchCount)
                        .as("batches after a flip at position=%d", position)
                        .isBetween(batches.size() - 1, batches.size());
                if (batchCount < batches.size() && suffix.equals(".batches")) {
                    assertThat(reader.getDamagedPositions()).isNotEmpty();
                }
                lossCount += batches.size() - batchCount;
                content.put(position, original);
            }
        }
        assertThat(lossCount).isPositive();
    }

    @Test
    void ignoresBatchInTheValueOfDamagedRecord() throws IOException {
        ByteBuffer inner = TestBatches.createBatch(7, 1, TestBatches.Sequence.NONE, 10, Compression.NONE, 0);
        ByteBuffer outer = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(inner))
                .buffer();
        ByteBuffer content = ByteBuffer.allocate(QuarantineWriter.HEADER_BYTES + outer.remaining())
                .putInt(QuarantineWriter.MAGIC)
                .putInt(1)
                .put(outer)
                .flip();
        QuarantineReader reader = createReader(BATCH_FILE, content.put(content.limit() - 1, (byte) 1));

        assertThat(readBatches(reader)).isEmpty();
        assertThat(reader.getDamagedPositions()).containsExactly((long) QuarantineWriter.HEADER_BYTES);
        assertThatThrownBy(() -> createReader(BATCH_FILE, content.putInt(4, 9)).readBatch())
                .hasMessageContaining("formatVersion=9");
    }

    /** From its byte 22 on, the append header passes for the header of a batch of 524 bytes and 3 records. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresAppendHeaderThatResemblesBatchHeader(boolean hasIntactFrameHeader) throws IOException {
        ByteBuffer batch = MemoryRecords.withRecords(2, Compression.NONE, new SimpleRecord(1_002, new byte[10]))
                .buffer();
        ByteBuffer appendHeader = WalFrames.encodeAppendHeader(
                ByteBuffer.allocate(WalFrames.APPEND_HEADER_BYTES),
                StoreFixture.PARTITION,
                2,
                0x1A3_0102_8B68L,
                batch.remaining());
        ByteBuffer frame = createFrame(appendHeader, batch);
        QuarantineReader reader = createReader(WAL_FILE, hasIntactFrameHeader ? frame : frame.putInt(0, 0));

        assertThat(readBatches(reader)).containsExactly(new QuarantineReader.Batch(StoreFixture.PARTITION, batch));
        assertThat(reader.getDamagedPositions()).isEmpty();
    }

    /** The low bytes of the topic ID pass for a batch length of 49, and the partition index for the magic byte. */
    @Test
    void ignoresEntryThatResemblesBatchHeader() throws IOException {
        PartitionId partitionId = new PartitionId(new UUID(1, 49L << 32), 2 << 24);
        ByteBuffer entry = ByteBuffer.allocate(WalFrames.APPEND_HEADER_BYTES);
        ByteBuffer frame = createFrame(WalFrames.encodeAppendHeader(entry, partitionId, 0, 0, 0));
        QuarantineReader intactReader = createReader(WAL_FILE, frame);
        assertThat(readBatches(intactReader)).isEmpty();
        assertThat(intactReader.getDamagedPositions()).isEmpty();

        QuarantineReader damagedReader = createReader(WAL_FILE, frame.putInt(0, 0));
        assertThat(readBatches(damagedReader)).isEmpty();
        assertThat(damagedReader.getDamagedPositions())
                .as("the same bytes without a frame header")
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsDamagedBatchInFrame(boolean hasValidFrameChecksum) throws IOException {
        ByteBuffer damaged = TestBatches.createBatch(7, 1, TestBatches.Sequence.NONE, 10, Compression.NONE, 0);
        ByteBuffer intact = TestBatches.createBatch(8, 1, TestBatches.Sequence.NONE, 10, Compression.NONE, 0);
        damaged.put(damaged.limit() - 1, (byte) 1);
        ByteBuffer appendHeader = WalFrames.encodeAppendHeader(
                ByteBuffer.allocate(WalFrames.APPEND_HEADER_BYTES),
                StoreFixture.PARTITION,
                0,
                0,
                damaged.remaining() + intact.remaining());
        ByteBuffer frame = createFrame(appendHeader, damaged, intact);
        QuarantineReader reader =
                createReader(WAL_FILE, hasValidFrameChecksum ? frame : frame.putInt(40, ~frame.getInt(40)));

        assertThat(readBatches(reader)).containsExactly(new QuarantineReader.Batch(StoreFixture.PARTITION, intact));
        assertThat(reader.getDamagedPositions())
                .containsExactly((long) WalFrames.HEADER_BYTES + WalFrames.APPEND_HEADER_BYTES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"../identity", "..", "", "absent.batches"})
    void directoryServesOnlyItsOwnFiles(String fileName) {
        List<Object> results = new ArrayList<>();
        fixture.store.getQuarantine().readFile(fileName, 0, results::add, results::add);
        fixture.waitUntil(() -> !results.isEmpty());

        assertThat(results).singleElement().isInstanceOf(IOException.class);
        assertThat(fixture.disk.listDirectory(DataDirectory.QUARANTINE)).isEmpty();
    }

    /** Returns a block with one WAL frame, whose header lacks the fields that only replay verifies. */
    private static ByteBuffer createFrame(ByteBuffer... payloadParts) {
        ByteBuffer frame = ByteBuffer.allocate(Disk.BLOCK_SIZE).position(WalFrames.HEADER_BYTES);
        CRC32C checksum = new CRC32C();
        for (ByteBuffer part : payloadParts) {
            frame.put(part.duplicate());
            checksum.update(part.duplicate());
        }
        return frame.putInt(0, 0x454C5746)
                .putInt(4, FileIo.FORMAT_VERSION)
                .putInt(32, frame.position() - WalFrames.HEADER_BYTES)
                .putInt(40, (int) checksum.getValue())
                .clear();
    }

    private static QuarantineReader createReader(String fileName, ByteBuffer content) {
        return new QuarantineReader(
                fileName,
                content.limit(),
                (target, position) -> target.put(content.slice((int) position, target.remaining())));
    }

    private static List<QuarantineReader.Batch> readBatches(QuarantineReader reader) throws IOException {
        List<QuarantineReader.Batch> batches = new ArrayList<>();
        for (QuarantineReader.Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
            batches.add(batch);
        }
        return batches;
    }
}
