package io.epochlog.server.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.runtime.disk.FileWrite;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits several writes or syncs in one system call, through Linux AIO, and waits for all of them. The device is notified
 * once and the thread wakes once, which halves the CPU time of a write. Unlike io_uring, container runtimes allow it by default.
 * A request that the kernel does not accept is performed by an ordinary call. One thread at a time may use it.
 */
final class AioContext {
    static final int MAX_REQUEST_COUNT = 32;

    private static final Logger LOG = LoggerFactory.getLogger(AioContext.class);
    private static final LibcFunction SYSCALL = LibcFunction.linkLongFunction("syscall");

    // The layouts of struct iocb and struct io_event, from linux/aio_abi.h.
    private static final long IOCB_BYTES = 64;
    private static final int IOCB_DATA = 0;
    private static final int IOCB_OPCODE = 16;
    private static final int IOCB_DESCRIPTOR = 20;
    private static final int IOCB_BUFFER = 24;
    private static final int IOCB_LENGTH = 32;
    private static final int IOCB_POSITION = 40;
    private static final long EVENT_BYTES = 32;
    private static final int EVENT_DATA = 0;
    private static final int EVENT_RESULT = 16;
    private static final short IOCB_CMD_PWRITE = 1;
    private static final short IOCB_CMD_FDSYNC = 3;

    private final KernelAbi abi;
    private final Arena arena = Arena.ofAuto();
    private final MemorySegment requests = arena.allocate(MAX_REQUEST_COUNT * IOCB_BYTES, Long.BYTES);
    private final MemorySegment requestPointers = arena.allocate(JAVA_LONG, MAX_REQUEST_COUNT);
    private final MemorySegment events = arena.allocate(MAX_REQUEST_COUNT * EVENT_BYTES, Long.BYTES);

    /** By request index: the bytes written, or a negated errno. */
    private final long[] results = new long[MAX_REQUEST_COUNT];

    /** It is 0 if the kernel refused the context, which then accepts no request. */
    private final long contextId;

    AioContext(KernelAbi abi) {
        this.abi = abi;
        for (int index = 0; index < MAX_REQUEST_COUNT; index++) {
            requestPointers.setAtIndex(JAVA_LONG, index, requests.address() + index * IOCB_BYTES);
        }
        MemorySegment idOutput = arena.allocate(JAVA_LONG);
        long result = SYSCALL.callUninterrupted(abi.ioSetup(), MAX_REQUEST_COUNT, idOutput.address(), 0, 0);
        if (result < 0) {
            LOG.warn(
                    "Segments are written one at a time, which takes more CPU time; check fs.aio-max-nr. io_setup: {}",
                    LibcFunction.describeError(result));
        }
        contextId = idOutput.get(JAVA_LONG, 0);
    }

    /** Implements {@link Disk#writeFiles} for at most {@link #MAX_REQUEST_COUNT} writes. */
    void writeFiles(List<FileWrite> writes) throws IOException {
        for (int index = 0; index < writes.size(); index++) {
            FileWrite write = writes.get(index);
            long address = DescriptorFile.getAddress(write.source());
            setRequest(
                    index,
                    IOCB_CMD_PWRITE,
                    write.file(),
                    address,
                    write.source().remaining(),
                    write.position());
        }
        int acceptedCount = runRequests(writes.size());
        for (int index = 0; index < writes.size(); index++) {
            FileWrite write = writes.get(index);
            ByteBuffer source = write.source();
            int writtenBytes = index < acceptedCount ? requireResult(index, write.file()) : 0;
            write.file().write(source.position(source.position() + writtenBytes), write.position() + writtenBytes);
        }
    }

    /** Implements {@link Disk#syncFiles} for at most {@link #MAX_REQUEST_COUNT} files. */
    void syncFiles(List<DiskFile> files) throws IOException {
        for (int index = 0; index < files.size(); index++) {
            setRequest(index, IOCB_CMD_FDSYNC, files.get(index), 0, 0, 0);
        }
        int acceptedCount = runRequests(files.size());
        for (int index = 0; index < files.size(); index++) {
            if (index < acceptedCount) {
                requireResult(index, files.get(index));
            } else {
                files.get(index).sync();
            }
        }
    }

    void close() {
        SYSCALL.callUninterrupted(abi.ioDestroy(), contextId, 0, 0, 0);
    }

    private void setRequest(int index, short opcode, DiskFile file, long address, long length, long position)
            throws IOException {
        long base = index * IOCB_BYTES;
        requests.set(JAVA_LONG, base + IOCB_DATA, index);
        requests.set(JAVA_SHORT, base + IOCB_OPCODE, opcode);
        requests.set(JAVA_INT, base + IOCB_DESCRIPTOR, ((DescriptorFile) file).getDescriptor());
        requests.set(JAVA_LONG, base + IOCB_BUFFER, address);
        requests.set(JAVA_LONG, base + IOCB_LENGTH, length);
        requests.set(JAVA_LONG, base + IOCB_POSITION, position);
    }

    /** Returns the length of the prefix of the requests that the kernel accepted. None of them is still in progress. */
    private int runRequests(int requestCount) {
        int acceptedCount = (int) Math.max(
                0, SYSCALL.callUninterrupted(abi.ioSubmit(), contextId, requestCount, requestPointers.address(), 0));
        for (long pendingCount = acceptedCount; pendingCount > 0; ) {
            long eventCount = SYSCALL.callUninterrupted(
                    abi.ioGetEvents(), contextId, pendingCount, pendingCount, events.address());
            if (eventCount < 0) {
                // Not an IOException: a retry would reuse buffers that the device may still read.
                throw new IllegalStateException("io_getevents failed: " + LibcFunction.describeError(eventCount));
            }
            for (long base = 0; base < eventCount * EVENT_BYTES; base += EVENT_BYTES) {
                results[(int) events.get(JAVA_LONG, base + EVENT_DATA)] = events.get(JAVA_LONG, base + EVENT_RESULT);
            }
            pendingCount -= eventCount;
        }
        return acceptedCount;
    }

    private int requireResult(int index, DiskFile file) throws IOException {
        return (int) ((DescriptorFile) file).requireSuccess(results[index]);
    }
}
