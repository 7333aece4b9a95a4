package io.epochlog.kafka.produce;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.epochlog.kafka.Requests;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordCursor;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyOutputStream;

/** Draws valid batches that Kafka's builder does not write: any timestamp, and the frames of other languages' codecs. */
record RandomBatches(RandomGenerator random, long nowMs) {
    /** How the records of a batch are compressed. */
    enum Framing {
        NONE(CompressionType.NONE),
        GZIP(CompressionType.GZIP),
        GZIP_MEMBERS(CompressionType.GZIP),
        SNAPPY_RAW(CompressionType.SNAPPY),
        SNAPPY_1_KIB(CompressionType.SNAPPY),
        SNAPPY_1_MIB(CompressionType.SNAPPY),
        LZ4_64_KIB(CompressionType.LZ4),
        LZ4_256_KIB(CompressionType.LZ4),
        LZ4_1_MIB(CompressionType.LZ4),
        LZ4_4_MIB(CompressionType.LZ4),
        ZSTD(CompressionType.ZSTD),
        ZSTD_FRAMES(CompressionType.ZSTD),
        ZSTD_128_MIB(CompressionType.ZSTD);

        final CompressionType codec;

        Framing(CompressionType codec) {
            this.codec = codec;
        }
    }

    /** {@code value} is null in a tombstone. */
    record Content(long timestampMs, ByteBuffer key, ByteBuffer value, List<Header> headers) {}

    List<Content> drawRecords(int recordCount) {
        List<Content> records = new ArrayList<>();
        for (int index = 0; index < recordCount; index++) {
            long[] timestampsMs = {Long.MIN_VALUE, -2, -1, 0, random.nextLong(-nowMs, nowMs), nowMs};
            int keyIndex = random.nextInt(12);
            // The first key is empty, and the second exceeds a cursor's buffer.
            byte[] key = new byte[keyIndex == 1 ? RecordCursor.BUFFER_BYTES + 1 : keyIndex];
            records.add(new Content(
                    timestampsMs[random.nextInt(timestampsMs.length)],
                    ByteBuffer.wrap(key),
                    random.nextInt(6) == 0 ? null : ByteBuffer.wrap(drawBytes()),
                    IntStream.range(0, random.nextInt(3))
                            .<Header>mapToObj(length ->
                                    new RecordHeader("h".repeat(length), random.nextBoolean() ? null : drawBytes()))
                            .toList()));
        }
        return records;
    }

    MemoryRecords encodeBatch(Framing framing, int firstSequence, List<Content> records) {
        long baseTimestampMs = records.getFirst().timestampMs();
        ByteArrayOutputStream plain = new ByteArrayOutputStream();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.writeBytes(new byte[BatchHeader.SIZE_BYTES]);
        try {
            for (int index = 0; index < records.size(); index++) {
                Content record = records.get(index);
                DefaultRecord.writeTo(
                        new DataOutputStream(plain),
                        index,
                        record.timestampMs() - baseTimestampMs,
                        record.key(),
                        record.value(),
                        record.headers().toArray(Header[]::new));
            }
            compressRecords(framing, plain.toByteArray(), output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ByteBuffer batch = ByteBuffer.wrap(output.toByteArray());
        DefaultRecordBatch.writeHeader(
                batch.duplicate(),
                0,
                records.size() - 1,
                batch.limit(),
                RecordBatch.MAGIC_VALUE_V2,
                framing.codec,
                TimestampType.CREATE_TIME,
                0,
                0,
                Requests.PRODUCER_ID,
                (short) 0,
                firstSequence,
                false,
                false,
                false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                records.size());
        long maxTimestampMs =
                records.stream().mapToLong(Content::timestampMs).max().orElseThrow();
        BatchHeader.describeRecords(batch, framing.codec.id, baseTimestampMs, maxTimestampMs, records.size());
        return MemoryRecords.readableRecords(batch);
    }

    /** Some exceed a block of 64 KiB, and half are compressible. */
    private byte[] drawBytes() {
        byte[] bytes = new byte[random.nextInt(random.nextInt(25) == 0 ? 100_000 : 30)];
        if (random.nextBoolean()) {
            random.nextBytes(bytes);
        }
        return bytes;
    }

    private void compressRecords(Framing framing, byte[] records, ByteArrayOutputStream output) throws IOException {
        if (framing == Framing.SNAPPY_RAW) {
            output.writeBytes(Snappy.compress(records));
            return;
        }
        boolean split = framing == Framing.GZIP_MEMBERS || framing == Framing.ZSTD_FRAMES;
        int splitPosition = split ? random.nextInt(1, records.length) : records.length;
        try (OutputStream codec = openCodec(framing, output)) {
            codec.write(records, 0, splitPosition);
        }
        if (split) {
            try (OutputStream codec = openCodec(framing, output)) {
                codec.write(Arrays.copyOfRange(records, splitPosition, records.length));
            }
        }
    }

    private OutputStream openCodec(Framing framing, OutputStream output) throws IOException {
        return switch (framing) {
            case NONE, SNAPPY_RAW -> output;
            case GZIP, GZIP_MEMBERS -> new GZIPOutputStream(output);
            case SNAPPY_1_KIB -> new SnappyOutputStream(output, 1 << 10);
            case SNAPPY_1_MIB -> new SnappyOutputStream(output, 1 << 20);
            case LZ4_64_KIB -> openLz4(output, 4);
            case LZ4_256_KIB -> openLz4(output, 5);
            case LZ4_1_MIB -> openLz4(output, 6);
            case LZ4_4_MIB -> openLz4(output, 7);
            case ZSTD, ZSTD_FRAMES ->
                new ZstdOutputStreamNoFinalizer(output, random.nextInt(-5, 8)).setChecksum(random.nextBoolean());
            case ZSTD_128_MIB -> new ZstdOutputStreamNoFinalizer(output).setLong(27);
        };
    }

    private OutputStream openLz4(OutputStream output, int blockSizeCode) throws IOException {
        return new Lz4BlockOutputStream(output, blockSizeCode, random.nextInt(1, 12), random.nextBoolean(), false);
    }
}
