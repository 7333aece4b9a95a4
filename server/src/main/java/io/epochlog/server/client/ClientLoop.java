package io.epochlog.server.client;

import io.epochlog.runtime.Mailbox;
import io.epochlog.runtime.Metrics;
import io.epochlog.server.config.ClientLimits;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Sockets;
import io.epochlog.server.loop.ThrottledLog;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The client sockets of one loop, which is either a shard's state thread or a network thread. Confined to that loop, except
 * where noted. Enforces the timeouts and this loop's share of the limit on buffered bytes.
 */
final class ClientLoop {
    /** About 5 ms of the target's work, so that one loop can go on while the other waits for a core. */
    static final int MAX_COST_IN_FLIGHT = 768;

    private static final int MAX_IN_PLACE_BYTES = 64 * 1024;
    private static final long MAX_SWEEP_INTERVAL_MS = 1000;

    /** The extra {@link Mailbox} cost of a request that is not handled in place, such as Metadata. */
    private static final int DECODED_REQUEST_COST = 3;

    /** Longer than the round trip to any live client. */
    private static final long RESUMED_REQUEST_WINDOW_MS = 1000;

    private final IoLoop loop;
    private final ClientLimits limits;
    private final long maxBufferedBytes;
    private final ThrottledLog log;
    private final Metrics.Counter rejections;
    private final @Nullable Mailbox toStateLoop;
    private final @Nullable Mailbox fromStateLoop;
    private final Set<ClientSocket> sockets = new LinkedHashSet<>();
    private final ResponseSender responseSender;
    private final ReadySockets readySockets;
    private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(Sockets.MAX_READ_BYTES);
    private final ByteBuffer requestBuffer = ByteBuffer.allocate(MAX_IN_PLACE_BYTES);
    private final @Nullable RequestForwarder requestForwarder;
    private final LongSupplier totalBufferedBytes;
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final SharedBlocks sharedBlocks = new SharedBlocks(this::addBufferedBytes);
    private final ByteBuffer sliceBuffer = ByteBuffer.allocateDirect(ResponseBacklog.SLICE_BYTES);
    private long resumedRequestMs = Long.MIN_VALUE;

    ClientLoop(
            IoLoop loop,
            IoLoop stateLoop,
            ClientLimits limits,
            int loopCount,
            LongSupplier totalBufferedBytes,
            ThrottledLog log,
            Metrics.Counter rejections) {
        this.loop = loop;
        this.limits = limits;

        this.totalBufferedBytes = totalBufferedBytes;
        this.log = log;
        this.rejections = rejections;
        // One request of the largest size must fit, however many loops share the limit.
        maxBufferedBytes = Math.max(limits.maxBufferedBytes() / loopCount, 2L * limits.maxRequestBytes());
        readySockets = new ReadySockets(loop);
        boolean shared = loop.equals(stateLoop);
        toStateLoop = shared ? null : new Mailbox(loop, stateLoop, MAX_COST_IN_FLIGHT);
        fromStateLoop = shared ? null : new Mailbox(stateLoop, loop, MAX_COST_IN_FLIGHT);
        responseSender = new ResponseSender(stateLoop, fromStateLoop);
        requestForwarder = toStateLoop == null ? null : new RequestForwarder(toStateLoop);
        long sweepIntervalMs = Math.min(MAX_SWEEP_INTERVAL_MS, limits.transferTimeoutMs());
        loop.execute(() -> loop.repeatEveryMs(sweepIntervalMs, this::closeExpiredSockets));
    }

    IoLoop getLoop() {
        return loop;
    }

    /** Called on the state thread. */
    ResponseSender getResponseSender() {
        return responseSender;
    }

    /** Returns the heap buffer in which requests are handled in place. */
    ByteBuffer getRequestBuffer() {
        return requestBuffer;
    }

    SharedBlocks getSharedBlocks() {
        return sharedBlocks;
    }

    /** Returns the direct buffer through which each {@link ResponseBacklog} is written. */
    ByteBuffer getSliceBuffer() {
        return sliceBuffer;
    }

    /** Passes {@code request} to its session without allocation. Returns false, with no effect, if it has to be decoded. */
    boolean tryDispatchInPlace(SessionLink link, ByteBuffer request) {
        return request.remaining() <= MAX_IN_PLACE_BYTES
                && (requestForwarder == null
                        ? link.getSession().tryHandleInPlace(request)
                        : requestForwarder.tryForwardRequest(link.getSession(), request));
    }

    /** Returns {@code request}, or a copy if it lies in the {@link #getRequestBuffer request buffer}. */
    @SuppressWarnings("ReferenceEquality")
    ByteBuffer detachRequest(ByteBuffer request) {
        return request == requestBuffer
                ? ByteBuffer.allocate(request.remaining()).put(request).flip()
                : request;
    }

    /** Any thread may call this. {@code channel} is not registered, and has its TLS handler, if any. */
    SocketIo createSocketIo(Channel channel, SocketIo.Listener listener) {
        return channel instanceof EpollSocketChannel epollChannel
                        && channel.pipeline().first() == null
                ? createEpollIo((Socket) epollChannel.fd(), listener)
                : new ChannelSocketIo(loop, channel, listener);
    }

    EpollSocketIo createEpollIo(Socket socket, SocketIo.Listener listener) {
        return new EpollSocketIo(loop, readySockets, socket, readBuffer, listener);
    }

    boolean isStateLoop() {
        return toStateLoop == null;
    }

    ClientLimits getLimits() {
        return limits;
    }

    /** Runs {@code task} at once if this is the state thread. */
    void runOnStateLoop(Runnable task) {
        if (toStateLoop == null) {
            loop.runGuarded(task);
        } else {
            toStateLoop.execute(task);
        }
    }

    /** Like {@link #runOnStateLoop}, for the task of a decoded request, which holds {@code sizeBytes} of memory. */
    void runRequestOnStateLoop(Runnable task, int sizeBytes) {
        runOnStateLoop(task);
        if (toStateLoop != null) {
            toStateLoop.addCost(DECODED_REQUEST_COST + sizeBytes / Mailbox.BYTES_PER_COST_UNIT);
        }
    }

    /** Called on the state thread. Runs {@code task} at once if that is also the network thread. */
    void runOnNetworkLoop(Runnable task) {
        if (fromStateLoop == null) {
            task.run();
        } else {
            fromStateLoop.execute(task);
        }
    }

    /** Returns whether the state thread is behind; if so, {@code retryTask} runs once it has caught up. */
    boolean deferIfStateLoopIsBehind(Runnable retryTask) {
        return toStateLoop != null && toStateLoop.deferIfFull(retryTask);
    }

    /** Like {@link #deferIfStateLoopIsBehind} in the other direction. Called on the state thread. */
    boolean deferIfNetworkLoopIsBehind(Runnable retryTask) {
        return fromStateLoop != null && fromStateLoop.deferIfFull(retryTask);
    }

    /** Returns whether a request that was read at {@code nowNanos} may be dispatched without queueing. */
    boolean canDispatchNow(long nowNanos) {
        return loop.hasSocketBudget(nowNanos) && (toStateLoop == null || !toStateLoop.isFull());
    }

    void addSocket(ClientSocket socket) {
        sockets.add(socket);
    }

    void removeSocket(ClientSocket socket) {
        sockets.remove(socket);
    }

    void addBufferedBytes(long byteCount) {
        bufferedBytes.setRelease(getBufferedBytes() + byteCount);
    }

    void recordResumedRequest() {
        resumedRequestMs = loop.getMonotonicMs();
    }

    /**
     * Returns whether a stalled large request may pass its admission on. Distant clients stall once per round trip. While
     * their incomplete requests accumulate, admitting further ones would exceed the limit and close live connections.
     */
    boolean canSuspendRequests() {
        return getBufferedBytes() <= maxBufferedBytes / 3
                || resumedRequestMs < loop.getMonotonicMs() - RESUMED_REQUEST_WINDOW_MS;
    }

    /** Thread-safe. */
    long getBufferedBytes() {
        return bufferedBytes.get();
    }

    /**
     * If over the limit, closes the connections that have held the most memory for the longest time. Ranking visits every
     * connection, so one ranking frees a sixteenth of the limit more than is needed.
     */
    void enforceBufferLimit() {
        if (getBufferedBytes() <= maxBufferedBytes) {
            return;
        }
        // Beyond its share, a loop may use what the others leave free, up to half of the limit.
        long availableBytes = limits.maxBufferedBytes() - (totalBufferedBytes.getAsLong() - getBufferedBytes());
        long allowedBytes = Math.max(maxBufferedBytes, Math.min(availableBytes, limits.maxBufferedBytes() / 2));
        if (getBufferedBytes() <= allowedBytes) {
            return;
        }
        long nowMs = loop.getMonotonicMs();
        Queue<ClientSocket> holders =
                new PriorityQueue<>(Comparator.comparingLong(socket -> -socket.computeHeldByteMs(nowMs)));
        sockets.stream().filter(socket -> socket.computeHeldByteMs(nowMs) > 0).forEach(holders::add);
        while (getBufferedBytes() > allowedBytes - allowedBytes / 16 && !holders.isEmpty()) {
            rejectSocket(
                    holders.remove(),
                    "connections hold more than client.max.buffered.bytes=" + limits.maxBufferedBytes());
        }
    }

    void rejectSocket(ClientSocket socket, @Nullable String reason) {
        if (!socket.isClosed()) {
            recordRejection(socket, reason);
            socket.closeNow();
        }
    }

    void recordRejection(ClientSocket socket, @Nullable String reason) {
        rejections.increment();
        log.logWarning("Closing the connection from " + socket.getRemoteAddress() + ": " + reason);
    }

    private void closeExpiredSockets() {
        enforceBufferLimit();
        long nowMs = loop.getMonotonicMs();
        long wallClockMs = loop.getWallClockMs();
        for (ClientSocket socket : List.copyOf(sockets)) {
            if (socket.computeTransferAgeMs(nowMs) > limits.transferTimeoutMs()) {
                rejectSocket(
                        socket,
                        "a request or response took longer than client.transfer.timeout.ms="
                                + limits.transferTimeoutMs());
            } else if (socket.computeUnauthenticatedMs(nowMs) > limits.transferTimeoutMs()) {
                rejectSocket(
                        socket,
                        "it has not authenticated within client.transfer.timeout.ms=" + limits.transferTimeoutMs());
            } else if (socket.hasCertificateExpired(wallClockMs)) {
                rejectSocket(socket, "its certificate, or that of an issuer, has expired");
            } else if (socket.hasOutputExpired(nowMs)) {
                rejectSocket(socket, "its host has acknowledged no packet for " + ConnectionExpiry.TIMEOUT_MS + " ms");
            } else if (socket.computeIdleMs(nowMs) > limits.idleTimeoutMs()) {
                socket.closeNow();
            }
        }
    }
}
