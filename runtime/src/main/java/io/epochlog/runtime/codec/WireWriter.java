package io.epochlog.runtime.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Encodes values into a growing heap buffer, or into the caller's buffer. {@link WireReader} decodes them. */
public final class WireWriter {
    public static final int MAX_VARINT_BYTES = 10;

    private final int version;
    private final boolean growable;
    private ByteBuffer buffer;

    public WireWriter(int initialCapacity) {
        this(initialCapacity, Codec.FIRST_VERSION);
    }

    public WireWriter(int initialCapacity, int version) {
        this(ByteBuffer.allocate(initialCapacity), version, true);
    }

    /** Writes at the position of {@code target}, which must have space for everything, and advances that. */
    public WireWriter(ByteBuffer target, int version) {
        this(target, version, false);
    }

    private WireWriter(ByteBuffer buffer, int version, boolean growable) {
        this.buffer = buffer;
        this.version = version;
        this.growable = growable;
    }

    /** Discards the bytes written so far, and invalidates the buffers from {@link #toBuffer}. */
    public WireWriter reset() {
        buffer.clear();
        return this;
    }

    int getVersion() {
        return version;
    }

    /** Writes a zigzag varint. */
    public WireWriter writeLong(long value) {
        ensureCapacity(MAX_VARINT_BYTES);
        long remainingBits = (value << 1) ^ (value >> 63);
        while ((remainingBits & ~0x7FL) != 0) {
            buffer.put((byte) (remainingBits | 0x80));
            remainingBits >>>= 7;
        }
        buffer.put((byte) remainingBits);
        return this;
    }

    public WireWriter writeBoolean(boolean value) {
        return writeLong(value ? 1 : 0);
    }

    /** Writes the length and the remaining bytes of {@code value}, whose position does not change. */
    public WireWriter writeBytes(ByteBuffer value) {
        int length = value.remaining();
        writeLong(length);
        ensureCapacity(length);
        buffer.put(buffer.position(), value, value.position(), length).position(buffer.position() + length);
        return this;
    }

    public WireWriter writeBytes(byte[] value) {
        return writeLong(value.length).writeEncoded(value);
    }

    /** Writes values that are already encoded. */
    public WireWriter writeEncoded(byte[] encoded) {
        ensureCapacity(encoded.length);
        buffer.put(encoded);
        return this;
    }

    public WireWriter writeString(String value) {
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Leaves {@code length} bytes for the caller to set through {@link #toBuffer}. */
    public WireWriter skipBytes(int length) {
        ensureCapacity(length);
        buffer.position(buffer.position() + length);
        return this;
    }

    public int getSize() {
        return buffer.position();
    }

    /** Returns the bytes written so far, without copying them. */
    public ByteBuffer toBuffer() {
        return buffer.slice(0, buffer.position());
    }

    private void ensureCapacity(int additionalBytes) {
        if (buffer.remaining() < additionalBytes && growable) {
            int capacity = Math.max(buffer.capacity() * 2, Math.addExact(buffer.position(), additionalBytes));
            buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
        }
    }
}
