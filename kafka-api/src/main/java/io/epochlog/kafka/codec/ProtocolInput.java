package io.epochlog.kafka.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.kafka.common.errors.InvalidRequestException;

/**
 * Reads the primitive types of Kafka's protocol in place. Reading past the end throws {@link InvalidRequestException}. It
 * indexes the array itself, which takes the JIT compiler a fraction of the time that buffer accessors do. Reusable.
 */
final class ProtocolInput {
    private static final int MAX_VARINT_SHIFT = 28;
    private static final int[] NO_KNOWN_TAGS = {};

    private byte[] bytes = {};
    private int arrayOffset;
    private int index;
    private int endIndex;
    private boolean flexible;

    /** Starts at the position of the heap buffer {@code source}, with the encoding of non-flexible versions. */
    @SuppressWarnings("ByteBufferBackingArray")
    void openBuffer(ByteBuffer source) {
        bytes = source.array();
        arrayOffset = source.arrayOffset();
        index = arrayOffset + source.position();
        endIndex = arrayOffset + source.limit();
        flexible = false;
    }

    /** Selects the encoding of flexible versions, which have variable-length sizes and tagged fields. */
    void setFlexible(boolean flexibleVersion) {
        flexible = flexibleVersion;
    }

    /** Returns the position within the buffer. */
    int getPosition() {
        return index - arrayOffset;
    }

    void setPosition(int position) {
        index = arrayOffset + position;
    }

    /** Returns a copy of the input from {@code position} on. */
    ByteBuffer copyFrom(int position) {
        return ByteBuffer.wrap(Arrays.copyOfRange(bytes, arrayOffset + position, endIndex));
    }

    byte readByte() {
        skipBytes(1);
        return bytes[index - 1];
    }

    short readShort() {
        skipBytes(Short.BYTES);
        return (short) (bytes[index - 2] << 8 | (bytes[index - 1] & 0xFF));
    }

    int readInt() {
        skipBytes(Integer.BYTES);
        return bytes[index - 4] << 24
                | (bytes[index - 3] & 0xFF) << 16
                | (bytes[index - 2] & 0xFF) << 8
                | (bytes[index - 1] & 0xFF);
    }

    long readLong() {
        return (long) readInt() << Integer.SIZE | Integer.toUnsignedLong(readInt());
    }

    /** Returns the length of a string, which is negative for null. */
    int readStringLength() {
        int length = flexible ? readUnsignedVarint() - 1 : readShort();
        if (length > Short.MAX_VALUE) {
            throw createLengthError(length);
        }
        return length;
    }

    /** Returns the length of a byte field, which is negative for null. */
    int readBytesLength() {
        return flexible ? readUnsignedVarint() - 1 : readInt();
    }

    /** Returns the element count of an array that is not nullable. */
    int readArrayLength() {
        int length = readBytesLength();
        requireBytes(length);
        return length;
    }

    void skipBytes(int length) {
        requireBytes(length);
        index += length;
    }

    void skipTaggedFields() {
        skipTaggedFields(NO_KNOWN_TAGS);
    }

    /**
     * Requires that the first tags have the sizes {@code sizesByTag}. Kafka's codec ignores the declared size of a tag that it
     * knows, so the access gate would otherwise authorize other topics than this class reads.
     */
    void skipTaggedFields(int[] sizesByTag) {
        for (int count = flexible ? readUnsignedVarint() : 0; count > 0; count--) {
            int tag = readUnsignedVarint();
            int length = readUnsignedVarint();
            if (tag >= 0 && tag < sizesByTag.length && length != sizesByTag[tag]) {
                throw createLengthError(length);
            }
            skipBytes(length);
        }
    }

    /** Returns the text at {@code position} with one character per byte, so that any bytes can be written back unchanged. */
    String getText(int position, int length) {
        return length == 0 ? "" : new String(bytes, arrayOffset + position, length, StandardCharsets.ISO_8859_1);
    }

    String getUtf8Text(int position, int length) {
        return new String(bytes, arrayOffset + position, length, StandardCharsets.UTF_8);
    }

    /** Returns whether {@link #getText} would return {@code text}. */
    boolean matchesText(int position, int length, String text) {
        boolean equal = length == text.length();
        for (int offset = 0; equal && offset < length; offset++) {
            equal = (byte) text.charAt(offset) == bytes[arrayOffset + position + offset];
        }
        return equal;
    }

    int computeHash(int position, int length) {
        int hash = 0;
        for (int offset = 0; offset < length; offset++) {
            hash = 31 * hash + bytes[arrayOffset + position + offset];
        }
        return hash;
    }

    private int readUnsignedVarint() {
        int value = 0;
        for (int shift = 0; shift <= MAX_VARINT_SHIFT; shift += 7) {
            skipBytes(1);
            value |= (bytes[index - 1] & 0x7F) << shift;
            if (bytes[index - 1] >= 0) {
                return value;
            }
        }
        throw new InvalidRequestException("a varint is longer than 5 bytes");
    }

    private void requireBytes(int length) {
        if (length < 0 || length > endIndex - index) {
            throw createLengthError(length);
        }
    }

    private InvalidRequestException createLengthError(int length) {
        return new InvalidRequestException(
                "a field has an invalid length=" + length + " with remainingBytes=" + (endIndex - index));
    }
}
