package io.epochlog.testkit;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growable byte array. Bytes beyond the size are zero. */
final class FileContent {
    private byte[] bytes = new byte[0];
    private int size;

    int getSize() {
        return size;
    }

    int read(ByteBuffer target, long position) {
        int length = Math.clamp(size - position, 0, target.remaining());
        if (length > 0) {
            target.put(bytes, (int) position, length);
        }
        return length;
    }

    void write(int position, byte[] source, int sourceOffset, int length) {
        extendTo(position + length);
        System.arraycopy(source, sourceOffset, bytes, position, length);
    }

    void extendTo(int newSize) {
        if (newSize > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(newSize, bytes.length * 2));
        }
        size = Math.max(size, newSize);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            Arrays.fill(bytes, newSize, size, (byte) 0);
            size = newSize;
        }
    }

    void flipBit(long bitIndex) {
        if (bitIndex / 8 < size) {
            bytes[(int) (bitIndex / 8)] ^= (byte) (1 << (bitIndex % 8));
        }
    }

    FileContent createCopy() {
        FileContent copy = new FileContent();
        copy.write(0, bytes, 0, size);
        return copy;
    }
}
