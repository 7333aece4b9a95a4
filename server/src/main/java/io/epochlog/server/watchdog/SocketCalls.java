package io.epochlog.server.watchdog;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Linux calls on another process's sockets. A failed call returns -1, on which every other call fails. For one thread. */
@SuppressWarnings("restricted")
final class SocketCalls {
    /** These two have the same numbers on every architecture, and no wrapper in older C libraries. */
    private static final int SYS_PIDFD_OPEN = 434;

    private static final int SYS_PIDFD_GETFD = 438;
    private static final int PR_SET_PTRACER = 0x59616d61;
    private static final int SOL_SOCKET = 1;
    private static final int SO_LINGER = 13;
    private static final int SO_ACCEPTCONN = 30;
    private static final int SHUT_WR = 1;
    private static final int SHUT_RDWR = 2;
    private static final int SIOCOUTQ = 0x5411;
    private static final short POLLIN = 1;
    private static final short AF_INET = 2;
    private static final short AF_INET6 = 10;
    /** Every function here takes at most five integers or pointers, which Linux passes in the same registers. */
    private static final MethodHandle FUNCTION = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1),
                    Linker.Option.captureCallState("errno"));

    private final Map<String, MemorySegment> functions = new HashMap<>();
    private final MemorySegment callState = Arena.global().allocate(Linker.Option.captureStateLayout());
    private final MemorySegment buffer = Arena.global().allocate(128, Long.BYTES);
    private final MemorySegment bufferLength = Arena.global().allocate(JAVA_INT);

    /** Lets {@code pid} duplicate this process's descriptors, which the Yama module otherwise permits only to ancestors. */
    static void allowDescriptorAccess(long pid) {
        new SocketCalls().callFunction("prctl", PR_SET_PTRACER, pid);
    }

    /** Returns {@code result}, which the latest call returned, unless it is a failure. */
    int requireSuccess(String callName, int result) throws IOException {
        if (result < 0) {
            long errnoOffset =
                    Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
            throw new IOException(callName + " failed with errno=" + callState.get(JAVA_INT, errnoOffset));
        }
        return result;
    }

    int openProcess(long pid) {
        return callFunction("syscall", SYS_PIDFD_OPEN, pid);
    }

    int duplicateDescriptor(int processDescriptor, int descriptor) {
        return callFunction("syscall", SYS_PIDFD_GETFD, processDescriptor, descriptor);
    }

    /** Returns -1 unless {@code socket} is an IP socket. */
    int getLocalPort(int socket) {
        boolean hasPort = callFunction("getsockname", socket, buffer.address(), resetBuffer()) == 0
                && (buffer.get(JAVA_SHORT, 0) == AF_INET || buffer.get(JAVA_SHORT, 0) == AF_INET6);
        return hasPort ? Short.toUnsignedInt(buffer.get(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), Short.BYTES)) : -1;
    }

    boolean isListening(int socket) {
        callFunction("getsockopt", socket, SOL_SOCKET, SO_ACCEPTCONN, buffer.address(), resetBuffer());
        return buffer.get(JAVA_INT, 0) != 0;
    }

    /** Returns whether {@code SO_LINGER} is on, or has kept a timeout. Only the broker's {@code ResetOnClose} sets either. */
    boolean isResetRequested(int socket) {
        callFunction("getsockopt", socket, SOL_SOCKET, SO_LINGER, buffer.address(), resetBuffer());
        return buffer.get(JAVA_INT, 0) != 0 || buffer.get(JAVA_INT, Integer.BYTES) != 0;
    }

    /** A FIN counts as one byte. */
    boolean hasUnacknowledgedOutput(int socket) {
        return callFunction("ioctl", socket, SIOCOUTQ, buffer.address()) == 0 && buffer.get(JAVA_INT, 0) > 0;
    }

    /** Returns -1 if no connection waits, also if the broker's transport has left {@code listener} in blocking mode. */
    int acceptPending(int listener) {
        buffer.set(JAVA_INT, 0, listener);
        buffer.set(JAVA_SHORT, Integer.BYTES, POLLIN);
        return callFunction("poll", buffer.address(), 1) > 0 ? callFunction("accept", listener) : -1;
    }

    void shutDownOutput(int socket) {
        callFunction("shutdown", socket, SHUT_WR);
    }

    void resetAndClose(int socket) {
        resetConnection(socket);
        closeDescriptor(socket);
    }

    /** A connect to AF_UNSPEC, which is all zeros, aborts the connection although the broker still has it open. */
    void resetConnection(int socket) {
        callFunction("connect", socket, buffer.fill((byte) 0).address(), buffer.byteSize());
        // If both sides had closed, that sets no error and clears the end of input. Netty ignores the remaining
        // EPOLLHUP.
        callFunction("shutdown", socket, SHUT_RDWR);
    }

    void closeDescriptor(int descriptor) {
        callFunction("close", descriptor);
    }

    /** Clears {@code buffer}, and returns the address of its length. */
    private long resetBuffer() {
        bufferLength.set(JAVA_INT, 0, (int) buffer.fill((byte) 0).byteSize());
        return bufferLength.address();
    }

    /** Omitted arguments are 0. */
    private int callFunction(String name, long... leadingArguments) {
        MemorySegment function =
                functions.computeIfAbsent(name, Linker.nativeLinker().defaultLookup()::findOrThrow);
        long[] arguments = Arrays.copyOf(leadingArguments, 5);
        try {
            return (int) FUNCTION.invokeExact(
                    function, callState, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4]);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call function=" + name, failure);
        }
    }
}
