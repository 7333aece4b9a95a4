package io.epochlog.runtime.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Decodes what {@link WireWriter} wrote. Invalid input raises {@link MalformedDataException} and nothing else. */
public final class WireReader {
    private final ByteBuffer buffer;
    private final int version;

    /** Reads the remaining bytes of {@code source}, whose position does not change. */
    public WireReader(ByteBuffer source) {
        this(source, Codec.FIRST_VERSION);
    }

    public WireReader(ByteBuffer source, int version) {
        buffer = source.slice();
        this.version = version;
    }

    int getVersion() {
        return version;
    }

    public long readLong() {
        long bits = 0;
        for (int shift = 0; shift < Long.SIZE && buffer.hasRemaining(); shift += 7) {
            byte next = buffer.get();
            if (shift == Long.SIZE - 1 && (next & ~1) != 0) {
                throw new MalformedDataException("varint exceeds 64 bits at position=" + buffer.position());
            }
            bits |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return (bits >>> 1) ^ -(bits & 1);
            }
        }
        throw new MalformedDataException("unterminated varint at position=" + buffer.position());
    }

    public int readInt() {
        long value = readLong();
        if (value != (int) value) {
            throw new MalformedDataException("value=" + value + " exceeds 32 bits");
        }
        return (int) value;
    }

    public boolean readBoolean() {
        return readIndex(2) == 1;
    }

    /** Reads the next value only if it equals {@code expectedValue}, and returns whether it did. */
    public boolean skipIfNext(int expectedValue) {
        int position = buffer.position();
        if (readInt() == expectedValue) {
            return true;
        }
        buffer.position(position);
        return false;
    }

    /** Reads a value from 0 to {@code limit - 1}. */
    public int readIndex(int limit) {
        int value = readInt();
        if (value < 0 || value >= limit) {
            throw new MalformedDataException("value=" + value + " is outside [0, " + limit + ")");
        }
        return value;
    }

    /** Reads a length or an element count, which cannot exceed the number of remaining bytes. */
    public int readCount() {
        int count = readInt();
        if (count < 0 || count > buffer.remaining()) {
            throw new MalformedDataException("count=" + count + " with remainingBytes=" + buffer.remaining());
        }
        return count;
    }

    /** Returns a view of the source buffer. */
    public ByteBuffer readBytes() {
        int length = readCount();
        return buffer.slice(skipBytes(length), length);
    }

    /** Skips a {@code length} that {@link #readCount} has just returned. Returns the number of bytes read before. */
    public int skipBytes(int length) {
        int position = buffer.position();
        buffer.position(position + length);
        return position;
    }

    /** Returns a view of the source buffer. */
    public ByteBuffer readRemainingBytes() {
        int length = buffer.remaining();
        return buffer.slice(skipBytes(length), length);
    }

    public String readString() {
        return StandardCharsets.UTF_8.decode(readBytes()).toString();
    }

    public boolean hasRemaining() {
        return buffer.hasRemaining();
    }
}
