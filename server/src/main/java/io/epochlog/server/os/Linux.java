package io.epochlog.server.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** The C library calls that the JDK has no API for. All are hints, so their error results are ignored. */
@SuppressWarnings("restricted")
public final class Linux {
    public static final int HUGE_PAGE_BYTES = 2 << 20;
    public static final int CALLING_THREAD_ID = 0;

    private static final int MADV_HUGEPAGE = 14;
    private static final int PRIO_PROCESS = 0;
    private static final MethodHandle GET_PRIORITY = linkFunction(
            "getpriority", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
    private static final MethodHandle SET_PRIORITY = linkFunction(
            "setpriority", FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
    private static final MethodHandle ALIGNED_ALLOC = linkFunction(
            "aligned_alloc", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
    private static final MethodHandle MADVISE = linkFunction(
            "madvise", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

    private static final int O_WRONLY_CLOEXEC = 0x1 | 0x80000;
    private static final int FALLOC_FL_KEEP_SIZE_PUNCH_HOLE = 0x1 | 0x2;
    private static final MethodHandle OPEN = linkFunction(
            "open", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_INT));
    private static final MethodHandle FALLOCATE = linkFunction(
            "fallocate",
            FunctionDescriptor.ofVoid(
                    ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
    private static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));

    private static final int S_IRWXO = 0b111;
    private static final MethodHandle GET_USER_ID =
            linkFunction("geteuid", FunctionDescriptor.of(ValueLayout.JAVA_INT));
    private static final MethodHandle UMASK =
            linkFunction("umask", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
    private static final MethodHandle CHMOD =
            linkFunction("chmod", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS, ValueLayout.JAVA_INT));

    private static final int F_DUPFD_CLOEXEC = 1030;
    private static final MethodHandle FCNTL = linkFunction(
            "fcntl",
            FunctionDescriptor.of(
                    ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

    /** glibc has sched_setattr only since version 2.41. The number of sched_getattr is one higher. */
    private static final Map<String, Long> SCHED_SETATTR_BY_ARCHITECTURE = Map.of("amd64", 314L, "aarch64", 274L);

    private static final MethodHandle SYSCALL = linkFunction(
            "syscall",
            FunctionDescriptor.of(
                    ValueLayout.JAVA_LONG,
                    ValueLayout.JAVA_LONG,
                    ValueLayout.JAVA_LONG,
                    ValueLayout.ADDRESS,
                    ValueLayout.JAVA_LONG,
                    ValueLayout.JAVA_LONG));
    private static final long SCHED_ATTR_BYTES = 48;
    private static final int SCHED_POLICY_OFFSET = 4;
    private static final int SCHED_FLAGS_OFFSET = 8;
    private static final int SCHED_RUNTIME_OFFSET = 24;
    private static final int SCHED_OTHER = 0;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private Linux() {}

    /**
     * Gives users other than the owner and the group no access to the files that this process creates, nor to those already in
     * {@code directory}, if the process owns that.
     */
    public static void denyAccessToOthers(Path directory) {
        invokeFunction(UMASK, (int) invokeFunction(UMASK, S_IRWXO) | S_IRWXO);
        try (Arena arena = Arena.ofConfined()) {
            invokeFunction(
                    CHMOD,
                    arena.allocateFrom(directory.toString()),
                    (int) Files.getAttribute(directory, "unix:mode") & ~S_IRWXO);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public static long getUserId() {
        return Integer.toUnsignedLong((int) invokeFunction(GET_USER_ID));
    }

    /** Frees a range of a file without changing its size. */
    public static void punchHole(Path file, long position, long length) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) invokeFunction(OPEN, arena.allocateFrom(file.toString()), O_WRONLY_CLOEXEC);
            if (descriptor >= 0) {
                invokeFunction(FALLOCATE, descriptor, FALLOC_FL_KEEP_SIZE_PUNCH_HOLE, position, length);
                closeDescriptor(descriptor);
            }
        }
    }

    /** Returns the lowest free number from {@code minDescriptor} on, or -1 if there is none. */
    public static int duplicateDescriptor(int descriptor, int minDescriptor) {
        return (int) invokeFunction(FCNTL, descriptor, F_DUPFD_CLOEXEC, minDescriptor);
    }

    public static void closeDescriptor(int descriptor) {
        invokeFunction(CLOSE, descriptor);
    }

    /** Raises the nice value of one thread; on Linux each thread has its own. */
    public static void lowerThreadPriority(int threadId, int niceIncrement) {
        int niceValue = (int) invokeFunction(GET_PRIORITY, PRIO_PROCESS, threadId);
        invokeFunction(SET_PRIORITY, PRIO_PROCESS, threadId, niceValue + niceIncrement);
    }

    /** Sets the time slice of one thread with the default scheduling policy. Threads that it starts do not inherit it. */
    static void setTimeSlice(long threadId, long sliceNanos) {
        Long callNumber = SCHED_SETATTR_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
            if (callNumber != null
                    && (long) invokeFunction(SYSCALL, callNumber + 1, threadId, attributes, SCHED_ATTR_BYTES, 0L) == 0
                    && attributes.get(ValueLayout.JAVA_INT, SCHED_POLICY_OFFSET) == SCHED_OTHER) {
                attributes.set(ValueLayout.JAVA_LONG, SCHED_FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
                attributes.set(ValueLayout.JAVA_LONG, SCHED_RUNTIME_OFFSET, sliceNanos);
                invokeFunction(SYSCALL, callNumber, threadId, attributes, 0L, 0L);
            }
        }
    }

    /**
     * Allocates zeroed memory that is freed once it is unreachable. On transparent huge pages, random reads miss the TLB
     * less often, and a direct write is one contiguous transfer instead of one per 4 KiB.
     */
    public static ByteBuffer allocateHugePages(int sizeBytes) {
        MemorySegment address = (MemorySegment) invokeFunction(ALIGNED_ALLOC, (long) HUGE_PAGE_BYTES, (long) sizeBytes);
        if (address.equals(MemorySegment.NULL)) {
            throw new OutOfMemoryError("cannot allocate sizeBytes=" + sizeBytes);
        }
        invokeFunction(MADVISE, address, (long) sizeBytes, MADV_HUGEPAGE);
        return address.reinterpret(sizeBytes, Arena.ofAuto(), memory -> invokeFunction(FREE, memory))
                .fill((byte) 0)
                .asByteBuffer();
    }

    static MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }

    static Object invokeFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call function=" + function, failure);
        }
    }
}
