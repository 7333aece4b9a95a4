package io.epochlog.storage.record;

import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one batch in place, or through a fixed buffer if they are compressed. A broker decodes clients'
 * records only with this class: Kafka's iterator allocates an object per header, and 40 KB of gzip can hold 20 million.
 *
 * <p>Each {@link #beginRecord} is followed by one call that consumes the record's <em>content</em>: its key, value and
 * headers. One thread opens, reads and closes a batch.
 */
public final class RecordCursor implements Closeable {
    public static final int BUFFER_BYTES = 16 * 1024;

    private static final int MAX_VARINT_BYTES = 5;
    private static final int MAX_VARLONG_BYTES = 10;

    /** An LZ4 frame of a few bytes can declare blocks of 4 MiB, so a codec's buffers belong to the thread, and to no cursor. */
    private static final ThreadLocal<BufferSupplier> CODEC_BUFFERS = ThreadLocal.withInitial(BufferSupplier::create);

    private final byte[] buffer;
    private final long maxDecompressedBytes;
    private byte[] bytes;
    private @Nullable InputStream source;
    private long baseTimestampMs;
    private int position;
    private int limit;

    /** The position within the decoded records of index 0 of {@code bytes}. */
    private long bufferPosition;

    private long recordEndPosition;
    private long timestampMs;
    private int offsetDelta;

    /** Receives a key in parts, which are valid during the call. */
    public interface KeySink {
        void addKeyPart(byte[] bytes, int position, int length);
    }

    /** Opens a validated batch that fills a heap buffer. */
    public RecordCursor(ByteBuffer batch) throws RecordFormatException {
        this(new byte[isCompressed(batch) ? BUFFER_BYTES : 0], Integer.MAX_VALUE);
        openBatch(batch);
    }

    /** Creates a cursor for one batch after another. It decompresses through {@code buffer}. */
    public RecordCursor(byte[] buffer, long maxDecompressedBytes) {
        this.buffer = buffer;
        this.maxDecompressedBytes = maxDecompressedBytes;
        bytes = buffer;
    }

    /** Opens the batch between the position and the limit of the heap buffer {@code batch}, until {@link #close}. */
    @SuppressWarnings("ByteBufferBackingArray")
    public void openBatch(ByteBuffer batch) throws RecordFormatException {
        baseTimestampMs = BatchHeader.getBaseTimestampMs(batch, batch.position());
        int sizeBytes = batch.remaining() - RetryEvidence.getTrailerBytes(batch, batch.position());
        if (isCompressed(batch)) {
            source = openSource(batch.slice(batch.position(), sizeBytes), maxDecompressedBytes);
            bytes = buffer;
            position = 0;
            limit = 0;
        } else {
            source = null;
            bytes = batch.array();
            position = batch.arrayOffset() + batch.position() + BatchHeader.SIZE_BYTES;
            limit = batch.arrayOffset() + batch.position() + sizeBytes;
        }
        bufferPosition = -position;
    }

    /** Returns how many bytes the codec has delivered. */
    public long getDecompressedBytes() {
        return source == null ? 0 : bufferPosition + limit;
    }

    /** Returns how many bytes of records were consumed. */
    public long getPosition() {
        return bufferPosition + position;
    }

    public long getTimestampMs() {
        return timestampMs;
    }

    public int getOffsetDelta() {
        return offsetDelta;
    }

    /** Returns the size of the current record's unconsumed content. */
    public int getContentBytes() {
        return (int) (recordEndPosition - getPosition());
    }

    public boolean hasRemaining() throws RecordFormatException {
        return position < limit || refillBuffer();
    }

    public void beginRecord() throws RecordFormatException {
        int sizeBytes = readVarint();
        recordEndPosition = getPosition() + sizeBytes;
        skipBytes(1); // Attributes, which the format does not use.
        timestampMs = baseTimestampMs + readZigzag(MAX_VARLONG_BYTES);
        offsetDelta = readVarint();
    }

    /** Requires that the fields of the content fill the record's declared size. Returns whether it has a key. */
    public boolean validateContent() throws RecordFormatException {
        boolean hasKey = skipNullableField();
        skipNullableField(); // Value.
        int headerCount = readVarint();
        if (headerCount < 0) {
            throw new RecordFormatException("the record at index=" + offsetDelta + " has headerCount=" + headerCount);
        }
        for (int header = 0; header < headerCount; header++) {
            skipBytes(readVarint());
            skipNullableField();
        }
        if (getPosition() != recordEndPosition) {
            throw new RecordFormatException("the record at index=" + offsetDelta + " declares endPosition="
                    + recordEndPosition + " but has endPosition=" + getPosition());
        }
        return hasKey;
    }

    /** Consumes the key, the first field of the content, into {@code sink}. Returns false for a null key. */
    public boolean readKey(KeySink sink) throws RecordFormatException {
        int keyLength = readVarint();
        for (int remainingLength = keyLength; remainingLength > 0; ) {
            int length = requireBytes(remainingLength);
            sink.addKeyPart(bytes, position, length);
            position += length;
            remainingLength -= length;
        }
        return keyLength >= 0;
    }

    /** Consumes a key or a value, and returns false if it is null. */
    public boolean skipNullableField() throws RecordFormatException {
        int fieldLength = readVarint();
        if (fieldLength != -1) {
            skipBytes(fieldLength);
        }
        return fieldLength != -1;
    }

    public void skipContent() throws RecordFormatException {
        skipBytes(getContentBytes());
    }

    public void skipRecords(int recordCount) throws RecordFormatException {
        for (int index = 0; index < recordCount; index++) {
            beginRecord();
            skipContent();
        }
    }

    /** Consumes the content of both current records, and returns whether it is equal. */
    public boolean compareContent(RecordCursor other) throws RecordFormatException {
        boolean equal = getContentBytes() == other.getContentBytes();
        while (equal && getContentBytes() > 0) {
            int length = other.requireBytes(requireBytes(getContentBytes()));
            equal = Arrays.equals(
                    bytes, position, position + length, other.bytes, other.position, other.position + length);
            position += length;
            other.position += length;
        }
        skipContent();
        other.skipContent();
        return equal;
    }

    /** Returns two CRCs with different polynomials, 64 bits in all. */
    public long computeContentChecksum() throws RecordFormatException {
        CRC32C checksum = new CRC32C();
        CRC32 highChecksum = new CRC32();
        while (getContentBytes() > 0) {
            int length = requireBytes(getContentBytes());
            checksum.update(bytes, position, length);
            highChecksum.update(bytes, position, length);
            position += length;
        }
        return highChecksum.getValue() << 32 | checksum.getValue();
    }

    /** Consumes the content, and writes the whole record for a batch with {@code newBaseTimestampMs}. */
    void copyRecord(long newBaseTimestampMs, int newOffsetDelta, DataOutputStream target) throws IOException {
        long timestampDelta = timestampMs - newBaseTimestampMs;
        ByteUtils.writeVarint(
                1
                        + ByteUtils.sizeOfVarlong(timestampDelta)
                        + ByteUtils.sizeOfVarint(newOffsetDelta)
                        + getContentBytes(),
                target);
        target.writeByte(0); // Attributes.
        ByteUtils.writeVarlong(timestampDelta, target);
        ByteUtils.writeVarint(newOffsetDelta, target);
        while (getContentBytes() > 0) {
            int length = requireBytes(getContentBytes());
            target.write(bytes, position, length);
            position += length;
        }
    }

    @Override
    public void close() throws RecordFormatException {
        try {
            if (source != null) {
                source.close();
            }
        } catch (IOException e) {
            throw createCodecError(e);
        }
    }

    public static boolean isCompressed(ByteBuffer batch) {
        return BatchHeader.getCompressionId(batch, batch.position()) != CompressionType.NONE.id;
    }

    private static InputStream openSource(ByteBuffer batch, long maxBytes) throws RecordFormatException {
        Compression codec = CompressionCodecs.getCodec(BatchHeader.getCompressionId(batch, 0));
        ByteBuffer data = batch.duplicate().position(BatchHeader.SIZE_BYTES);
        try {
            if (codec.type() == CompressionType.SNAPPY) {
                SnappyFraming.checkDeclaredSizes(data.duplicate(), maxBytes);
            }
            return codec.type() == CompressionType.GZIP
                    ? new BoundedGzipInput(data)
                    : codec.wrapForInput(data, RecordBatch.MAGIC_VALUE_V2, CODEC_BUFFERS.get());
        } catch (RecordFormatException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw createCodecError(e);
        }
    }

    private static RecordFormatException createCodecError(Exception cause) {
        return new RecordFormatException("the records cannot be decompressed: " + cause);
    }

    private void skipBytes(int length) throws RecordFormatException {
        if (length < 0) {
            throw new RecordFormatException("a record has a field of length=" + length);
        }
        for (int remainingLength = length; remainingLength > 0; ) {
            int skippedLength = requireBytes(remainingLength);
            position += skippedLength;
            remainingLength -= skippedLength;
        }
    }

    private int readVarint() throws RecordFormatException {
        long value = readZigzag(MAX_VARINT_BYTES);
        if (value != (int) value) {
            throw new RecordFormatException("a record has a varint of value=" + value + ", which exceeds 32 bits");
        }
        return (int) value;
    }

    private long readZigzag(int maxBytes) throws RecordFormatException {
        long bits = 0;
        for (int index = 0; index < maxBytes; index++) {
            requireBytes(1);
            byte next = bytes[position++];
            bits |= (next & 0x7FL) << (7 * index);
            if (next >= 0) {
                return (bits >>> 1) ^ -(bits & 1);
            }
        }
        throw new RecordFormatException("a record has a varint of more than maxBytes=" + maxBytes);
    }

    /** Returns how many bytes are in the buffer, at least one and at most {@code maxLength}. */
    private int requireBytes(int maxLength) throws RecordFormatException {
        if (!hasRemaining()) {
            throw new RecordFormatException("the batch ends before the last record that its recordCount declares");
        }
        return Math.min(maxLength, limit - position);
    }

    private boolean refillBuffer() throws RecordFormatException {
        if (source == null) {
            return false;
        }
        bufferPosition += limit;
        position = 0;
        try {
            limit = source.readNBytes(bytes, 0, bytes.length);
        } catch (IOException | RuntimeException e) {
            throw createCodecError(e);
        }
        if (getDecompressedBytes() > maxDecompressedBytes) {
            throw RecordFormatException.createSizeError(maxDecompressedBytes);
        }
        return limit > 0;
    }
}
