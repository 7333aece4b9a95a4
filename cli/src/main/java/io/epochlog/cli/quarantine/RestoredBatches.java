package io.epochlog.cli.quarantine;

import io.epochlog.storage.record.BatchHeader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.Crc32C;

/**
 * Builds the batches that a restore appends. It copies the records' bytes, because Kafka's builder refuses negative timestamps
 * and changes header keys that are not UTF-8.
 */
final class RestoredBatches {
    private static final int CHECKSUM_END_POSITION = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
    private static final int BASE_TIMESTAMP_POSITION = 27;
    /** Higher levels need windows that decoders can refuse. */
    private static final int MAX_ZSTD_LEVEL = 19;

    private RestoredBatches() {}

    /** Returns the records of {@code bytes} at {@code indexes} as a batch of {@code producerId}. */
    static MemoryRecords createBatch(ByteBuffer bytes, BitSet indexes, long producerId, int firstSequence) {
        DefaultRecordBatch batch = (DefaultRecordBatch) RemovedBatch.decodeBatch(bytes);
        int recordCount = indexes.cardinality();
        ByteBuffer records = recordCount == BatchHeader.getOffsetCount(bytes, 0)
                ? bytes.duplicate().position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD)
                : selectRecords(batch, indexes);
        ByteBuffer result = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + records.remaining());
        result.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD).put(records).rewind();
        // The leader corrects the maximum timestamp.
        DefaultRecordBatch.writeHeader(
                result,
                0,
                recordCount - 1,
                result.capacity(),
                batch.magic(),
                batch.compressionType(),
                TimestampType.CREATE_TIME,
                0,
                batch.maxTimestamp(),
                producerId,
                (short) 0,
                firstSequence,
                false,
                false,
                false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                recordCount);
        // writeHeader refuses a negative base timestamp.
        result.rewind().putLong(BASE_TIMESTAMP_POSITION, batch.baseTimestamp());
        result.putInt(DefaultRecordBatch.CRC_OFFSET, (int)
                Crc32C.compute(result, CHECKSUM_END_POSITION, result.capacity() - CHECKSUM_END_POSITION));
        return MemoryRecords.readableRecords(result);
    }

    private static ByteBuffer selectRecords(DefaultRecordBatch batch, BitSet indexes) {
        ByteBufferOutputStream buffer = new ByteBufferOutputStream(batch.sizeInBytes());
        try (InputStream input = batch.recordInputStream(BufferSupplier.NO_CACHING);
                DataOutputStream output = new DataOutputStream(
                        selectCompression(batch.compressionType()).wrapForOutput(buffer, batch.magic()))) {
            int offsetDelta = 0;
            for (int index = 0; index < indexes.length(); index++) {
                byte[] record = input.readNBytes(ByteUtils.readVarint(input));
                if (indexes.get(index)) {
                    writeRecord(record, offsetDelta++, output);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return buffer.buffer().flip();
    }

    /** The producer's level is unknown, and a lower one could exceed {@code max.message.bytes}. */
    private static Compression selectCompression(CompressionType type) {
        return switch (type) {
            case GZIP -> Compression.gzip().level(type.maxLevel()).build();
            case LZ4 -> Compression.lz4().level(type.maxLevel()).build();
            case ZSTD -> Compression.zstd().level(MAX_ZSTD_LEVEL).build();
            default -> Compression.of(type).build();
        };
    }

    /** A record starts with one byte of attributes, its timestamp delta and its offset delta. */
    private static void writeRecord(byte[] record, int offsetDelta, DataOutputStream output) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(record).position(1);
        ByteUtils.readVarlong(fields);
        int prefixBytes = fields.position();
        ByteUtils.readVarint(fields);
        ByteUtils.writeVarint(prefixBytes + ByteUtils.sizeOfVarint(offsetDelta) + fields.remaining(), output);
        output.write(record, 0, prefixBytes);
        ByteUtils.writeVarint(offsetDelta, output);
        output.write(record, fields.position(), fields.remaining());
    }
}
