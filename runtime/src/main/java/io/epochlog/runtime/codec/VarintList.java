package io.epochlog.runtime.codec;

import java.util.Arrays;

/**
 * A reusable list of numbers that converts from and to consecutive varints in {@link WireWriter}'s format. One loop over an array
 * is fast also before the optimizing compiler has seen it, which is how a failover runs. Not thread-safe.
 */
public final class VarintList {
    private long[] values = new long[32];
    private int size;

    /** Replaces the content with {@code bytes} from {@code startIndex} to {@code endIndex}, or throws {@link MalformedDataException}. */
    public void decodeBytes(byte[] bytes, int startIndex, int endIndex) {
        long[] target = values;
        int count = 0;
        for (int index = startIndex; index < endIndex; ) {
            long next = bytes[index++];
            long bits = next & 0x7F;
            for (int shift = 7; next < 0; shift += 7) {
                if (index == endIndex || shift >= Long.SIZE) {
                    throw new MalformedDataException("unterminated varint at position=" + (index - startIndex));
                }
                next = bytes[index++];
                bits |= (next & 0x7F) << shift;
            }
            if (count == target.length) {
                target = Arrays.copyOf(target, 2 * count);
                values = target;
            }
            target[count++] = (bits >>> 1) ^ -(bits & 1);
        }
        size = count;
    }

    /** Returns the number of varints that end in {@code bytes}. */
    public static int countValues(byte[] bytes) {
        int count = 0;
        for (byte next : bytes) {
            count += next >= 0 ? 1 : 0;
        }
        return count;
    }

    public byte[] encodeBytes() {
        int length = 0;
        for (int index = 0; index < size; index++) {
            length++;
            for (long bits = encodeZigzag(values[index]) >>> 7; bits != 0; bits >>>= 7) {
                length++;
            }
        }
        byte[] bytes = new byte[length];
        int position = 0;
        for (int index = 0; index < size; index++) {
            long bits = encodeZigzag(values[index]);
            for (; (bits & ~0x7FL) != 0; bits >>>= 7) {
                bytes[position++] = (byte) (bits | 0x80);
            }
            bytes[position++] = (byte) bits;
        }
        return bytes;
    }

    public int getSize() {
        return size;
    }

    /** {@code index} must be below the size. */
    public long getLong(int index) {
        return values[index];
    }

    public int getInt(int index) {
        return (int) values[index];
    }

    public VarintList addValue(long value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
        }
        values[size++] = value;
        return this;
    }

    public void removeRange(int startIndex, int endIndex) {
        System.arraycopy(values, endIndex, values, startIndex, size - endIndex);
        size -= endIndex - startIndex;
    }

    private static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }
}
