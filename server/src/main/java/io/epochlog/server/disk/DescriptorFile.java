package io.epochlog.server.disk;

import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.Charset;
import java.nio.file.Path;

/**
 * A file for direct I/O whose descriptor {@link AioContext} can use; a {@code FileChannel} does not expose its own. Unlike that,
 * it leaves the required alignment to the kernel, for which it can be less than the file system's block size. The methods exclude each other, so that none uses a descriptor that was closed and given to another file.
 */
final class DescriptorFile implements DiskFile {
    static final int O_RDONLY = 0;
    static final int O_RDWR = 0x2;
    static final int O_CREAT = 0x40;

    private static final int O_CLOEXEC = 0x80000;
    private static final int READ_WRITE_PERMISSIONS = 0b110_110_110;
    private static final int SEEK_END = 2;
    private static final int CLOSED = -1;

    /** The encoding in which the JDK passes the same path to the kernel. */
    private static final Charset FILE_NAME_CHARSET = Charset.forName(System.getProperty("sun.jnu.encoding"));

    private static final LibcFunction OPEN = LibcFunction.linkIntFunction("open");
    private static final LibcFunction PREAD = LibcFunction.linkLongFunction("pread");
    private static final LibcFunction PWRITE = LibcFunction.linkLongFunction("pwrite");
    private static final LibcFunction LSEEK = LibcFunction.linkLongFunction("lseek");
    private static final LibcFunction FALLOCATE = LibcFunction.linkIntFunction("fallocate");
    private static final LibcFunction FTRUNCATE = LibcFunction.linkIntFunction("ftruncate");
    private static final LibcFunction FDATASYNC = LibcFunction.linkIntFunction("fdatasync");
    private static final LibcFunction CLOSE = LibcFunction.linkIntFunction("close");

    private final ReadRetrier retrier;
    private final Path path;
    private int descriptor;

    DescriptorFile(KernelAbi abi, ReadRetrier retrier, Path path, int openFlags) throws IOException {
        this.retrier = retrier;
        this.path = path;
        try (Arena arena = Arena.ofConfined()) {
            long name = allocateName(arena, path);
            descriptor = (int) requireSuccess(OPEN.callUninterrupted(
                    name, openFlags | O_CLOEXEC | abi.directFlag(), READ_WRITE_PERMISSIONS, 0, 0));
        }
    }

    /** Returns the address of {@code path} as a C string. */
    static long allocateName(Arena arena, Path path) {
        return arena.allocateFrom(ValueLayout.JAVA_BYTE, (path + "\0").getBytes(FILE_NAME_CHARSET))
                .address();
    }

    /** Returns the address of the position of {@code buffer}, which the caller keeps reachable while it uses that. */
    static long getAddress(ByteBuffer buffer) {
        Invariants.checkState(buffer.isDirect(), "direct I/O needs a buffer from allocateAligned");
        return MemorySegment.ofBuffer(buffer).address();
    }

    synchronized int getDescriptor() throws ClosedChannelException {
        if (descriptor == CLOSED) {
            throw new ClosedChannelException();
        }
        return descriptor;
    }

    /** See {@link LibcFunction#requireSuccess}. */
    long requireSuccess(long result) throws IOException {
        return LibcFunction.requireSuccess(result, path);
    }

    @Override
    public synchronized int read(ByteBuffer target, long position) throws IOException {
        int totalBytes = 0;
        // Only the end of the file yields an unaligned count, and reading on from there is an error.
        while (target.hasRemaining() && totalBytes % Disk.BLOCK_SIZE == 0) {
            long filePosition = position + totalBytes;
            int byteCount = retrier.runWithRetries(() -> transferBytes(PREAD, target, filePosition));
            if (byteCount == 0) {
                break;
            }
            totalBytes += byteCount;
        }
        return totalBytes;
    }

    @Override
    public synchronized void write(ByteBuffer source, long position) throws IOException {
        for (long filePosition = position; source.hasRemaining(); ) {
            filePosition += transferBytes(PWRITE, source, filePosition);
        }
    }

    @Override
    public synchronized long getSize() throws IOException {
        return requireSuccess(LSEEK.callUninterrupted(getDescriptor(), 0, SEEK_END, 0, 0));
    }

    @Override
    public synchronized void allocateRange(long position, long length) throws IOException {
        FALLOCATE.callUninterrupted(getDescriptor(), 0, position, length, 0);
    }

    @Override
    public synchronized void truncate(long sizeBytes) throws IOException {
        if (sizeBytes < getSize()) {
            requireSuccess(FTRUNCATE.callUninterrupted(getDescriptor(), sizeBytes, 0, 0, 0));
        }
    }

    @Override
    public synchronized void sync() throws IOException {
        requireSuccess(FDATASYNC.callUninterrupted(getDescriptor(), 0, 0, 0, 0));
    }

    /** Linux frees the descriptor even if the call fails, so it is never repeated. */
    @Override
    public synchronized void close() throws IOException {
        int openDescriptor = descriptor;
        descriptor = CLOSED;
        if (openDescriptor != CLOSED) {
            requireSuccess(CLOSE.callOnce(openDescriptor, 0, 0, 0, 0, 0));
        }
    }

    private int transferBytes(LibcFunction function, ByteBuffer buffer, long position) throws IOException {
        try {
            int byteCount = (int) requireSuccess(
                    function.callUninterrupted(getDescriptor(), getAddress(buffer), buffer.remaining(), position, 0));
            buffer.position(buffer.position() + byteCount);
            return byteCount;
        } finally {
            Reference.reachabilityFence(buffer);
        }
    }
}
