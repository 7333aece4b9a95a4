package io.epochlog.server.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A C library function of at most six integers or pointers, which Linux passes in the same registers. Thread-safe. */
@SuppressWarnings("restricted")
final class LibcFunction {
    private static final int ENOENT = 2;
    private static final int EINTR = 4;
    private static final int EACCES = 13;
    private static final int MAX_MESSAGE_BYTES = 1024;

    private static final MethodHandle DOWNCALL = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1),
                    Linker.Option.captureCallState("errno"));
    private static final long ERRNO_OFFSET =
            Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
    private static final ThreadLocal<MemorySegment> CALL_STATE =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));
    private static final LibcFunction STRERROR = linkLongFunction("strerror");

    private final MemorySegment address;
    private final boolean returnsInt;

    private LibcFunction(String name, boolean returnsInt) {
        address = Linker.nativeLinker().defaultLookup().findOrThrow(name);
        this.returnsInt = returnsInt;
    }

    static LibcFunction linkIntFunction(String name) {
        return new LibcFunction(name, true);
    }

    static LibcFunction linkLongFunction(String name) {
        return new LibcFunction(name, false);
    }

    /** Returns {@code result} unless it is a negated errno, for which it throws what the JDK would. */
    static long requireSuccess(long result, Path path) throws IOException {
        if (result == -ENOENT) {
            throw new NoSuchFileException(path.toString());
        }
        if (result == -EACCES) {
            throw new AccessDeniedException(path.toString());
        }
        if (result < 0) {
            throw new FileSystemException(path.toString(), null, describeError(result));
        }
        return result;
    }

    static String describeError(long negatedErrno) {
        return MemorySegment.ofAddress(STRERROR.callOnce(-negatedErrno, 0, 0, 0, 0, 0))
                .reinterpret(MAX_MESSAGE_BYTES)
                .getString(0);
    }

    /** Like {@link #callOnce}, but repeats a call that a signal interrupted. The sixth argument is 0. */
    long callUninterrupted(long first, long second, long third, long fourth, long fifth) {
        long result;
        do {
            result = callOnce(first, second, third, fourth, fifth, 0);
        } while (result == -EINTR);
        return result;
    }

    /** Returns the function's result, or the negated errno if that is -1. The function ignores surplus arguments. */
    long callOnce(long first, long second, long third, long fourth, long fifth, long sixth) {
        MemorySegment callState = CALL_STATE.get();
        long register;
        try {
            register = (long) DOWNCALL.invokeExact(address, callState, first, second, third, fourth, fifth, sixth);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call the function at address=" + address, failure);
        }
        long result = returnsInt ? (int) register : register;
        return result == -1 ? -callState.get(JAVA_INT, ERRNO_OFFSET) : result;
    }
}
