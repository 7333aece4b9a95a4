package io.epochlog.tiering.format;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A part of an object, whose key is {@code name} after its partition's prefix. Every reference carries the checksum of what it refers to. */
public record ObjectRange(String name, long position, int length, int checksum) {
    public static ObjectRange describeBytes(String name, long position, ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return new ObjectRange(name, position, bytes.remaining(), (int) checksum.getValue());
    }

    public boolean matchesBytes(ByteBuffer bytes) {
        return equals(describeBytes(name, position, bytes));
    }
}
