package io.epochlog.runtime.disk;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.PeerNetwork;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A file of checksummed records, used by one disk thread.
 *
 * <p>The header holds a length that is known to be durable. An invalid record below that length is damage; at or above
 * it, it is a write torn by a crash.
 */
public final class RecordFile<T> implements Closeable {
    private static final int MAGIC = 0x454C5246;

    private static final int HEADER_BYTES = 20;
    private static final int FRAME_BYTES = 8;
    private static final int MAX_TRANSFER_BYTES = 1024 * 1024;

    private final DiskFile file;
    private final Codec<T> codec;
    private final int formatVersion;
    private long sizeBytes = HEADER_BYTES;

    private RecordFile(DiskFile file, Codec<T> codec, int formatVersion) {
        this.formatVersion = formatVersion;
        this.codec = codec;
        this.file = file;
    }

    /** Atomically and durably replaces {@code path} with {@code records}, and returns it open for appending. */
    public static <T> RecordFile<T> replaceFile(Disk disk, String path, Codec<T> codec, Iterable<? extends T> records)
            throws IOException {
        return replaceFile(disk, path, codec, FeatureVersion.V1, records);
    }

    /** A release whose latest feature version is below {@code formatVersion} refuses to read the file. */
    public static <T> RecordFile<T> replaceFile(
            Disk disk, String path, Codec<T> codec, int formatVersion, Iterable<? extends T> records)
            throws IOException {
        String temporaryPath = path + ".tmp";
        RecordFile<T> created = new RecordFile<>(disk.open(temporaryPath), codec, formatVersion);
        try {
            created.file.truncate(0);
            for (T record : records) {
                created.appendRecord(record);
            }
            created.writeHeader();
            created.file.sync();
            disk.rename(temporaryPath, path);
            disk.syncDirectory(path.substring(0, path.lastIndexOf('/')));
            return created;
        } catch (IOException e) {
            created.close();
            throw e;
        }
    }

    /** Passes the valid prefix of an existing file to {@code consumer}, and returns false if the file is damaged. */
    public static <T> boolean readRecords(Disk disk, String path, Codec<T> codec, Consumer<T> consumer)
            throws IOException {
        try (DiskFile file = disk.open(path)) {
            long durableBytes = readDurableBytes(file, path);
            long fileBytes = file.getSize();
            long position = HEADER_BYTES;
            while (position + FRAME_BYTES <= fileBytes) {
                ByteBuffer frame = readBytes(file, position, FRAME_BYTES);
                int length = frame.getInt();
                if (length <= 0
                        || length > Math.min(fileBytes - position - FRAME_BYTES, PeerNetwork.MAX_MESSAGE_BYTES)) {
                    break;
                }
                ByteBuffer body = readBytes(file, position + FRAME_BYTES, length);
                if (frame.getInt() != computeChecksum(position, body)) {
                    break;
                }
                consumer.accept(codec.decode(body));
                position += FRAME_BYTES + length;
            }
            return position >= durableBytes;
        } catch (IOException e) {
            // Otherwise one bad sector would stop every start, although other nodes hold the content.
            if (MediaErrors.isMediaError(e)) {
                return false;
            }
            throw e;
        }
    }

    public void appendRecord(T record) throws IOException {
        ByteBuffer body = codec.encode(record);
        int length = body.remaining();
        file.write(
                ByteBuffer.allocate(FRAME_BYTES)
                        .putInt(length)
                        .putInt(computeChecksum(sizeBytes, body))
                        .flip(),
                sizeBytes);
        for (int offset = 0; offset < length; offset += MAX_TRANSFER_BYTES) {
            file.write(
                    body.slice(offset, Math.min(MAX_TRANSFER_BYTES, length - offset)),
                    sizeBytes + FRAME_BYTES + offset);
        }
        sizeBytes += FRAME_BYTES + length;
    }

    /** Makes the records durable. The new header reaches the disk later; until then the old one is a lower bound. */
    public void sync() throws IOException {
        file.sync();
        writeHeader();
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void writeHeader() throws IOException {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(MAGIC)
                .putInt(formatVersion)
                .putLong(sizeBytes);
        file.write(
                header.putInt(computeChecksum(0, header.slice(0, header.position())))
                        .flip(),
                0);
    }

    /** Returns {@link Long#MAX_VALUE} for a damaged header. */
    private static long readDurableBytes(DiskFile file, String path) throws IOException {
        ByteBuffer header = readBytes(file, 0, HEADER_BYTES);
        int checksumOffset = HEADER_BYTES - Integer.BYTES;
        if (header.getInt(checksumOffset) != computeChecksum(0, header.slice(0, checksumOffset))
                || header.getInt() != MAGIC) {
            return Long.MAX_VALUE;
        }
        int version = header.getInt();
        if (version < FeatureVersion.V1 || version > FeatureVersion.LATEST) {
            throw new OperatorException(
                    path + " has formatVersion=" + version + ", but this release reads up to " + FeatureVersion.LATEST);
        }
        return header.getLong();
    }

    private static ByteBuffer readBytes(DiskFile file, long position, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        for (int offset = 0; offset < length; offset += MAX_TRANSFER_BYTES) {
            readWithRetry(file, bytes.slice(offset, Math.min(MAX_TRANSFER_BYTES, length - offset)), position + offset);
        }
        return bytes;
    }

    private static void readWithRetry(DiskFile file, ByteBuffer target, long position) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                file.read(target.clear(), position);
                return;
            } catch (IOException e) {
                if (attemptCount == MediaErrors.READ_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    private static int computeChecksum(long position, ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, position));
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }
}
