package io.epochlog.server.os;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * An exclusive {@code flock} on a directory, which no deletion of a file releases. The JDK's exclusive locks need a descriptor
 * that is open for writing, which a directory cannot have. Thread-safe.
 */
public final class DirectoryLock implements Closeable {
    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int LOCK_EX_NB = 0x2 | 0x4;
    private static final int EWOULDBLOCK = 11;
    private static final long ERRNO_OFFSET =
            Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
    private static final MethodHandle OPEN = Linux.linkFunction(
            "open",
            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_INT),
            Linker.Option.captureCallState("errno"));
    private static final MethodHandle FLOCK = Linux.linkFunction(
            "flock",
            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT),
            Linker.Option.captureCallState("errno"));

    private final int descriptor;
    private final AtomicBoolean closed = new AtomicBoolean();

    private DirectoryLock(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Returns null if {@code directory} is already locked, by this process or another. */
    public static @Nullable DirectoryLock tryLock(Path directory) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());
            int descriptor = (int)
                    Linux.invokeFunction(OPEN, callState, arena.allocateFrom(directory.toString()), O_RDONLY_CLOEXEC);
            if (descriptor < 0) {
                throw new IOException("open failed with errno=" + callState.get(ValueLayout.JAVA_INT, ERRNO_OFFSET));
            }
            DirectoryLock lock = new DirectoryLock(descriptor);
            if ((int) Linux.invokeFunction(FLOCK, callState, descriptor, LOCK_EX_NB) == 0) {
                return lock;
            }
            lock.close();
            int errno = callState.get(ValueLayout.JAVA_INT, ERRNO_OFFSET);
            if (errno != EWOULDBLOCK) {
                throw new IOException("flock failed with errno=" + errno);
            }
            return null;
        }
    }

    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            Linux.closeDescriptor(descriptor);
        }
    }
}
