package io.epochlog.server.disk;

import io.epochlog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A {@link DiskFile} on a {@link FileChannel}. Callers' threads are never interrupted: that would close the channel. */
final class ChannelFile implements DiskFile {
    /** The JDK copies a heap buffer through a direct buffer of equal size, which it then caches for the thread's life. */
    private static final int MAX_HEAP_TRANSFER_BYTES = 512 * 1024;

    private final ReadRetrier retrier;
    private final Path path;
    private final FileChannel channel;
    private final int alignmentBytes;

    ChannelFile(ReadRetrier retrier, Path path, FileChannel channel, int alignmentBytes) {
        this.retrier = retrier;
        this.path = path;
        this.channel = channel;
        this.alignmentBytes = alignmentBytes;
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
        int totalBytes = 0;
        // With direct I/O, only the end of the file yields an unaligned count, and reading on from there is an error.
        while (target.hasRemaining() && totalBytes % alignmentBytes == 0) {
            long filePosition = position + totalBytes;
            int byteCount = retrier.runWithRetries(() -> channel.read(sliceTransfer(target), filePosition));
            if (byteCount < 0) {
                break;
            }
            target.position(target.position() + byteCount);
            totalBytes += byteCount;
        }
        return totalBytes;
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
        long filePosition = position;
        try {
            while (source.hasRemaining()) {
                int byteCount = channel.write(sliceTransfer(source), filePosition);
                source.position(source.position() + byteCount);
                filePosition += byteCount;
            }
        } catch (IOException e) {
            throw addPath(e);
        }
    }

    @Override
    public long getSize() throws IOException {
        return channel.size();
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
        try {
            channel.truncate(sizeBytes);
        } catch (IOException e) {
            throw addPath(e);
        }
    }

    @Override
    public void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** A channel's exception names only the error. */
    private IOException addPath(IOException failure) {
        return new IOException(path + ": " + failure.getMessage(), failure);
    }

    private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
        int length = buffer.isDirect() ? buffer.remaining() : Math.min(buffer.remaining(), MAX_HEAP_TRANSFER_BYTES);
        return buffer.slice(buffer.position(), length);
    }
}
