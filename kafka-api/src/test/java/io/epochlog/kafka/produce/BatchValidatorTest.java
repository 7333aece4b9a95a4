package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.Crc32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BatchValidatorTest {
    private final BatchValidator validator = new BatchValidator(1 << 20);

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void acceptsValidBatchUnchanged(CompressionType type) throws InvalidBatchException {
        ByteBuffer batch = createBatch(type, 50_000);
        validator.validateBatch(batch);
        assertThat(batch).isEqualTo(createBatch(type, 50_000));
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void refusesWrongRecordCounts(CompressionType type) {
        assertRefused(
                editBatch(type, batch -> batch.putInt(57, 4).putInt(23, 3)),
                Errors.INVALID_RECORD,
                "ends before the last record");
        assertRefused(
                editBatch(type, batch -> batch.putInt(57, 2).putInt(23, 1)),
                Errors.INVALID_RECORD,
                "more data than its recordCount=2");
        assertRefused(editBatch(type, batch -> batch.putInt(23, 1_000)), Errors.INVALID_RECORD, "lastOffsetDelta=1000");
        assertRefused(
                editBatch(type, batch -> batch.putInt(57, 0).putInt(23, -1)), Errors.INVALID_RECORD, "recordCount=0");
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void refusesOffsetGapInsideBatch(CompressionType type) {
        var builder = MemoryRecords.builder(
                ByteBuffer.allocate(1024),
                Compression.of(type).build(),
                org.apache.kafka.common.record.TimestampType.CREATE_TIME,
                0);
        builder.appendWithOffset(0, new SimpleRecord(1, new byte[1]));
        builder.appendWithOffset(7, new SimpleRecord(1, new byte[1]));
        assertRefused(updateCrc(builder.build().buffer().putInt(23, 1)), Errors.INVALID_RECORD, "offsetDelta=7");
    }

    @ParameterizedTest
    @CsvSource({"48, control", "32, control", "8, log append time", "64, delete horizon", "256, unused"})
    void refusesFlags(short flag, String message) {
        assertRefused(
                editBatch(CompressionType.NONE, batch -> batch.putShort(21, flag)), Errors.INVALID_RECORD, message);
    }

    @Test
    void refusesInvalidHeaders() {
        CompressionType none = CompressionType.NONE;
        assertRefused(createBatch(none, 10).put(70, (byte) 99), Errors.CORRUPT_MESSAGE, "CRC");
        assertRefused(createBatch(none, 10).putLong(0, 5), Errors.INVALID_RECORD, "baseOffset=5");
        assertRefused(createBatch(none, 10).put(16, (byte) 1), Errors.INVALID_RECORD, "magic=1");
        assertRefused(createBatch(none, 10).putInt(8, 49), Errors.INVALID_RECORD, "exactly one batch");
        assertRefused(ByteBuffer.allocate(0), Errors.INVALID_RECORD, "size=0");
        assertRefused(editBatch(none, batch -> batch.putInt(53, -1)), Errors.INVALID_RECORD, "baseSequence=-1");
        assertRefused(
                editBatch(none, batch -> batch.putShort(21, (short) 5)), Errors.UNSUPPORTED_COMPRESSION_TYPE, "type=5");
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void correctsMaxTimestamp(CompressionType type) throws InvalidBatchException {
        ByteBuffer batch = editBatch(type, edited -> edited.putLong(35, -1));
        validator.validateBatch(batch);
        assertThat(batch).isEqualTo(createBatch(type, 10));
    }

    @ParameterizedTest
    @EnumSource(value = CompressionType.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void boundsDecompressedSize(CompressionType type) throws InvalidBatchException {
        assertRefused(createBatch(type, 2 << 20), Errors.MESSAGE_TOO_LARGE, "maxBytes=1048576");
        assertRefused(createBatch(type, 10), Errors.REQUEST_TIMED_OUT, "earlier batches of the request");
        validator.beginRequest();
        validator.validateBatch(createBatch(type, 10));
    }

    @Test
    void refusesSnappySizeBeforeAllocatingIt() {
        // The first block starts after the batch header, the stream header and the block size.
        ByteBuffer batch =
                editBatch(CompressionType.SNAPPY, edited -> edited.put(61 + 16 + 4, new byte[] {-1, -1, -1, -1, 7}));
        assertRefused(batch, Errors.INVALID_RECORD, "declaredSize=2147483647");
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void acceptsOnlyMutationsThatConsumersCanRead(CompressionType type) {
        Random random = new Random(type.id);
        int refusedCount = 0;
        for (int iteration = 0; iteration < 3_000; iteration++) {
            ByteBuffer batch =
                    editBatch(type, edited -> edited.put(random.nextInt(21, edited.limit()), (byte) random.nextInt()));
            try {
                validator.beginRequest();
                validator.validateBatch(batch);
            } catch (InvalidBatchException e) {
                refusedCount++;
                continue;
            }
            RecordBatch accepted =
                    MemoryRecords.readableRecords(batch).batches().iterator().next();
            accepted.ensureValid();
            assertThat(accepted).extracting(record -> record.offset()).containsExactly(0L, 1L, 2L);
        }
        assertThat(refusedCount).isBetween(300, 2_900);
    }

    /** A decoder that recursed for each empty frame would overflow the stack. */
    @ParameterizedTest
    @EnumSource(value = CompressionType.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void refusesBatchOfEmptyFrames(CompressionType type) throws IOException {
        ByteBufferOutputStream output = new ByteBufferOutputStream(64);
        Compression.of(type)
                .build()
                .wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2)
                .close();
        ByteBuffer frame = output.buffer().flip();
        ByteBuffer batch =
                ByteBuffer.allocate(4 << 20).put(createBatch(type, 1).limit(61)).put(frame.duplicate());
        for (int index = 0; index < 150_000; index++) {
            batch.put(type == CompressionType.SNAPPY ? ByteBuffer.wrap(new byte[] {0, 0, 0, 1, 0}) : frame.duplicate());
        }
        batch.flip().putInt(8, batch.limit() - 12);
        assertRefused(updateCrc(batch), Errors.INVALID_RECORD, "record");
    }

    private void assertRefused(ByteBuffer batch, Errors error, String message) {
        assertThatThrownBy(() -> validator.validateBatch(batch))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        InvalidBatchException.class,
                        e -> assertThat(e.toApiError().error()).isEqualTo(error));
    }

    private static ByteBuffer editBatch(CompressionType type, Consumer<ByteBuffer> edit) {
        ByteBuffer batch = createBatch(type, 10);
        edit.accept(batch);
        return updateCrc(batch);
    }

    private static ByteBuffer updateCrc(ByteBuffer batch) {
        return batch.putInt(17, (int) Crc32C.compute(batch, 21, batch.limit() - 21));
    }

    private static ByteBuffer createBatch(CompressionType type, int valueBytes) {
        Header[] headers = {new RecordHeader("trace", new byte[3]), new RecordHeader("empty", null)};
        return MemoryRecords.withIdempotentRecords(
                        Compression.of(type).build(),
                        5,
                        (short) 0,
                        0,
                        new SimpleRecord(100, new byte[4], new byte[valueBytes], headers),
                        new SimpleRecord(300, (byte[]) null, null),
                        new SimpleRecord(50, new byte[valueBytes]))
                .buffer();
    }
}
