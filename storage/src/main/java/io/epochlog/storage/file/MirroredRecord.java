package io.epochlog.storage.file;

import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The format of small values that cannot be rebuilt: two equal halves, each with magic number, version, checksum,
 * length and payload. Damage to one half loses nothing.
 */
public record MirroredRecord<T>(int magic, int formatVersion, Codec<T> codec) {
    private static final int HEADER_BYTES = 16;

    /** Returns an encoding of at least {@code minSizeBytes}. */
    public ByteBuffer encodeValue(T value, int minSizeBytes) {
        ByteBuffer payload = codec.encode(value);
        int halfBytes = Math.max(minSizeBytes / 2, HEADER_BYTES + payload.remaining());
        ByteBuffer content = ByteBuffer.allocate(2 * halfBytes);
        content.putInt(magic).putInt(formatVersion);
        content.putInt(FileIo.computeChecksum(formatVersion, payload));
        content.putInt(payload.remaining()).put(payload);
        return content.put(halfBytes, content, 0, halfBytes).clear();
    }

    /** Throws {@link OperatorException} for an intact value in an unknown format version. */
    public T decodeValue(ByteBuffer content, String path) throws DamagedDataException {
        int halfBytes = content.remaining() / 2;
        for (int index = 0; index < 2 && halfBytes >= HEADER_BYTES; index++) {
            ByteBuffer half = content.slice(content.position() + index * halfBytes, halfBytes);
            int version = half.getInt(4);
            int length = half.getInt(12);
            if (half.getInt(0) != magic || length < 0 || length > halfBytes - HEADER_BYTES) {
                continue;
            }
            ByteBuffer payload = half.slice(HEADER_BYTES, length);
            if (FileIo.computeChecksum(version, payload) != half.getInt(8)) {
                continue;
            }
            if (version != formatVersion) {
                throw new OperatorException(
                        "path=" + path + " " + FileIo.describeUnknownVersion(version, formatVersion));
            }
            try {
                return codec.decode(payload);
            } catch (MalformedDataException e) {
                throw new DamagedDataException("path=" + path + " is malformed", e);
            }
        }
        throw new DamagedDataException("both copies in path=" + path + " fail their checksums");
    }

    public T readFile(Disk disk, String path) throws DamagedDataException, IOException {
        return decodeValue(FileIo.readFile(disk, path), path);
    }

    public void writeFile(Disk disk, String path, T value) throws IOException {
        FileIo.replaceFile(disk, path, encodeValue(value, 0));
    }
}
