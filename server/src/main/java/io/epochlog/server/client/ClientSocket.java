package io.epochlog.server.client;

import io.epochlog.runtime.Timer;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.security.TlsContext;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The network side of a client connection, confined to its {@link ClientLoop}. A request is dispatched as soon as it is
 * read. It is queued instead while the session is paused, the state thread is behind, or the loop or the connection has
 * used its budget; connections then dispatch in low-priority tasks, in rotation. Reading stops while the queue is long,
 * or as the {@link InputBudget} requires.
 *
 * <p>Invariant: {@code accountedBytes} is this socket's part of the loop's buffered bytes without its backlog, and 0 once
 * closed. Between calls, a backlog exists only while {@code unsentBytes} is positive.
 */
final class ClientSocket implements SocketIo.Listener, InputBudget.Holder {
    /** A request of this size is read only once the session has admitted it. Under overload it waits in the kernel. */
    static final int LARGE_REQUEST_BYTES = 128 * 1024;

    private static final Logger LOGGER = LoggerFactory.getLogger(ClientSocket.class);
    private static final int MAX_QUEUED_BYTES = 64 * 1024;
    private static final int MAX_REQUESTS_PER_TASK = 16;
    private static final int MAX_BYTES_PER_TASK = 64 * 1024;

    private static final long MAX_NANOS_PER_TASK = 1_000_000;

    private static final long MAX_OUTPUT_STALL_MS = 3_000;

    /** The heap that a queued request takes beyond its content. */
    private static final int REQUEST_OVERHEAD_BYTES = 96;

    private static final long STALL_CHECK_INTERVAL_MS = 1;

    /** The state of the incomplete request. */
    private enum Admission {
        /** It is small, admitted, or absent. */
        GRANTED,
        /** It is large, and earlier requests are not yet dispatched. */
        NEEDED,
        REQUESTED
    }

    private final ClientLoop owner;
    private final IoLoop loop;
    private final InputBudget budget;
    private final Channel channel;
    private final SocketIo io;
    private final SessionLink link;
    private final RequestFramer framer;
    private final Queue<ByteBuffer> requests = new ArrayDeque<>(1);
    private final Runnable dispatchTask = this::dispatchQueuedRequests;
    private Admission admission = Admission.GRANTED;

    /** Exists from the admission of a request to its last byte. */
    private @Nullable Timer stallTimer;

    /** Whether the incomplete request has lost its admission. */
    private boolean stalled;

    /** That of the incomplete request. It is released while the session is paused. */
    private InputBudget.@Nullable Reservation reservation;

    /** Whether the incomplete request has lost its reservation, and no byte has arrived since. */
    private boolean silent;

    /** When a byte last arrived, or reading resumed. */
    private long readMs;

    /** For how long the incomplete request had been read when reading stopped. */
    private long previousTransferMs;

    private @Nullable ResponseBacklog backlog;
    private boolean writingBacklog;
    private long reportedSharedBytes;

    private long queuedBytes;
    private long unsentBytes;
    private int encryptedBytes;
    private long accountedBytes;
    private long accountedInputBytes;

    /** When the client last completed a request, began one, or became able to send. */
    private long inputProgressMs;

    /** When the client last took a whole write, or was given one with none pending. */
    private long outputProgressMs;

    /** The last result of {@link SocketIo#countPendingBytes}, and since when it has had that value. */
    private long sampledPendingBytes;

    private long sampleChangeMs;
    private long connectedMs;
    private boolean authenticated;
    private boolean awaitingFirstRequest = true;
    private boolean reading = true;

    /** Whether the client may not have acknowledged all output. */
    private boolean outputPending;

    private volatile boolean inputPending;
    private boolean dispatchScheduled;
    private boolean paused;
    private boolean prefixRejected;
    private boolean disconnected;
    private boolean closing;
    private boolean closed;

    /** The session has ended for a move. Input is only queued, for the successor. */
    private boolean moving;

    ClientSocket(ClientLoop owner, Channel channel, SessionLink link) {
        this.owner = owner;
        this.channel = channel;
        this.link = link;
        loop = owner.getLoop();
        budget = owner.getInputBudget();
        framer = new RequestFramer(owner.getLimits().maxRequestBytes());
        io = owner.createSocketIo(channel, this);
    }

    /** Continues from {@code previous} after its {@link #detachChannel}. */
    ClientSocket(ClientLoop owner, ClientSocket previous, SessionLink link) {
        this.owner = owner;
        this.link = link;
        loop = owner.getLoop();
        budget = owner.getInputBudget();
        channel = previous.channel;
        framer = previous.framer;
        io = previous.io.attachSocket(owner, this);
        requests.addAll(previous.requests);
        queuedBytes = requests.stream()
                .mapToLong(request -> request.remaining() + REQUEST_OVERHEAD_BYTES)
                .sum();
        encryptedBytes = previous.encryptedBytes;
        outputPending = previous.outputPending;
        prefixRejected = previous.prefixRejected;
        awaitingFirstRequest = false;
        // An admission was the previous shard's memory.
        admission = framer.getAnnouncedBytes() >= LARGE_REQUEST_BYTES ? Admission.NEEDED : Admission.GRANTED;
    }

    /** Starts reading. */
    void registerChannel() {
        inputProgressMs = loop.getMonotonicMs();
        connectedMs = inputProgressMs;
        owner.addSocket(this);
        io.registerSocket();
    }

    /** Ends this object's part without closing the channel, and then runs {@code onDetached}. */
    void detachChannel(Runnable onDetached) {
        moving = true;
        leaveLoop();
        if (stallTimer != null) {
            stallTimer.cancel();
        }
        io.detachSocket(() -> {
            closed = true;
            onDetached.run();
        });
    }

    @Override
    public int getReadLimitBytes() {
        if (!budget.isRestricted()) {
            return framer.getReadLimitBytes();
        }
        return budget.computeReadAheadBytes()
                + (reservation != null && reservation.isGranted() ? framer.getMissingBytes() : 0);
    }

    /** A network thread leaves the session's cache lines to the state thread. */
    @Override
    public int prefetchState() {
        return framer.getAnnouncedBytes()
                + (int) queuedBytes
                + (owner.isStateLoop() ? link.getSession().prefetchState() : 0);
    }

    @Override
    public void handleInput(ByteBuffer input) {
        if (!authenticated) {
            updateAuthentication();
        }
        long nowNanos = loop.beginEvent();
        long previousReadMs = readMs;
        readMs = TimeUnit.NANOSECONDS.toMillis(nowNanos);
        silent = false;
        loop.getReadStatistics().recordRead(input.remaining(), readMs - inputProgressMs);
        boolean progressed = !framer.hasIncompleteRequest();
        boolean announced = framer.getAnnouncedBytes() > 0;
        if (announced) {
            budget.recordContinuation(readMs - previousReadMs, readMs);
        }

        for (int count = 0; !closing && !prefixRejected && readPrefix(input); count++) {
            ByteBuffer request = framer.readRequest(input, owner.getRequestBuffer());
            if (request == null) {
                if ((count > 0 || !announced || stalled)
                        && framer.getAnnouncedBytes() >= LARGE_REQUEST_BYTES
                        && admission == Admission.GRANTED) {
                    admission = Admission.NEEDED;
                }
                break;
            }
            acceptRequest(
                    request,
                    count < MAX_REQUESTS_PER_TASK
                            && owner.canDispatchNow(count == 0 ? nowNanos : loop.getMonotonicNanos()));
            progressed = true;
        }
        if (progressed) {
            inputProgressMs = readMs;
            previousTransferMs = 0;
        }
        updateFlowControl();
        owner.enforceBufferLimit();
    }

    @Override
    public void addUnsentBytes(int deltaBytes) {
        if (closed) {
            return;
        }
        unsentBytes += deltaBytes;
        if (deltaBytes < 0) {
            outputProgressMs = loop.getMonotonicMs();
        }
        if (!writingBacklog) {
            writeBacklog();
            reportUnsentBytes();
        }
    }

    @Override
    public void setEncryptedBytes(int sizeBytes) {
        if (sizeBytes != encryptedBytes) {
            encryptedBytes = sizeBytes;
            updateFlowControl();
            owner.enforceBufferLimit();
        }
    }

    @Override
    public void handleHandshakeFailure(String description) {
        if (!closed) {
            owner.runOnStateLoop(() -> link.getSession().recordAuthenticationFailure(description));
            closeNow();
        }
    }

    @Override
    public void handleTlsFailure(String description) {
        owner.rejectSocket(this, description);
    }

    /** Requests that arrived in full are still handled: a producer with acks=0 may close right after sending. */
    @Override
    public void handleDisconnect() {
        disconnected = true;
        updateFlowControl();
    }

    void setPaused(boolean sessionPaused) {
        paused = sessionPaused;
        if (!paused) {
            updateFlowControl();
        } else if (reservation != null) {
            reservation.releaseBytes();
        }
    }

    /** A client that has stopped sending keeps only the bytes that it has sent, until the transfer timeout. */
    @Override
    public void releaseIfSilent(long deadlineMs) {
        if (reading && readMs < deadlineMs) {
            discardReservation();
            silent = true;
        }
    }

    @Override
    public void handleGrant() {
        loop.requestImmediatePoll();
        updateFlowControl();
    }

    int prefetchWrite() {
        return (int) unsentBytes + io.prefetchWrite();
    }

    void writeBytes(ByteBuffer bytes) {
        if (backlog != null) {
            backlog.addCopiedResponse(bytes);
            reportUnsentBytes();
        } else if (!closed) {
            writeToSocket(bytes);
        }
    }

    /** Sends the result of {@link io.epochlog.kafka.connection.ResponseFrame#encodeSharedBlocks}. */
    void writeSharedBlocks(List<byte[]> blocks) {
        if (closed) {
            return;
        }
        if (backlog == null) {
            backlog = new ResponseBacklog(owner.getSharedBlocks());
        }
        backlog.addSharedResponse(blocks);
        writeBacklog();
        if (unsentBytes > 0) {
            reportUnsentBytes();
        }
    }

    void closeAfterResponses() {
        closing = true;
        if (unsentBytes == 0) {
            closeNow();
        }
    }

    void closeIfOutputStalled() {
        long nowMs = loop.getMonotonicMs();
        long pendingBytes = io.countPendingBytes();
        if (pendingBytes != sampledPendingBytes) {
            sampledPendingBytes = pendingBytes;
            sampleChangeMs = nowMs;
        } else if (unsentBytes > 0 && nowMs - Math.max(sampleChangeMs, outputProgressMs) > MAX_OUTPUT_STALL_MS) {
            owner.rejectSocket(
                    this,
                    "it has read nothing for " + MAX_OUTPUT_STALL_MS
                            + " ms, while other responses wait for its memory");
        }
    }

    void closeNow() {
        if (closed) {
            return;
        }
        closing = true;
        closed = true;
        requests.clear();
        if (backlog != null) {
            backlog.discardResponses();
            backlog = null;
        }
        framer.discardIncompleteRequest();
        leaveLoop();
        io.closeSocket();
        // A separate task, because the caller can be the session.
        loop.execute(() -> owner.runOnStateLoop(link::handleClose));
    }

    /** Thread-safe. */
    boolean hasPendingInput() {
        return inputPending;
    }

    boolean isClosed() {
        return closed;
    }

    String getRemoteAddress() {
        return String.valueOf(channel.remoteAddress());
    }

    /** Returns for how long this node has been waiting for the client to send or take bytes. */
    long computeTransferAgeMs(long nowMs) {
        boolean awaitingInput = reading && (awaitingFirstRequest || framer.hasIncompleteRequest());
        return Math.max(awaitingInput ? nowMs - inputProgressMs : 0, unsentBytes > 0 ? nowMs - outputProgressMs : 0);
    }

    /** Returns 0 once the client has authenticated. */
    long computeUnauthenticatedMs(long nowMs) {
        return authenticated || link.getSession().isAuthenticated() ? 0 : nowMs - connectedMs;
    }

    /** See {@link ConnectionExpiry}. A connection that becomes idle costs one system call. */
    boolean hasOutputExpired(long nowMs) {
        if (!outputPending || !channel.isOpen() || nowMs - inputProgressMs < ConnectionExpiry.TIMEOUT_MS) {
            return false;
        }
        ConnectionExpiry.OutputState state = ConnectionExpiry.readOutputState(channel);
        outputPending = state != ConnectionExpiry.OutputState.ACKNOWLEDGED || unsentBytes > 0;
        return state == ConnectionExpiry.OutputState.EXPIRED;
    }

    long computeIdleMs(long nowMs) {
        return nowMs - Math.max(inputProgressMs, outputProgressMs);
    }

    long computeHeldByteMs(long nowMs) {
        long heldBytes = accountedBytes + (backlog == null ? 0 : backlog.getSharedBytes() + backlog.getCopiedBytes());
        return heldBytes * (1 + Math.max(computeTransferAgeMs(nowMs), computeIdleMs(nowMs)));
    }

    private void writeToSocket(ByteBuffer bytes) {
        if (unsentBytes == 0) {
            outputProgressMs = loop.getEventMs();
        }
        outputPending = true;
        io.writeBytes(bytes);
    }

    private void leaveLoop() {
        owner.addBufferedBytes(-accountedBytes);
        accountedBytes = 0;
        budget.addInputBytes(-accountedInputBytes);
        accountedInputBytes = 0;
        discardReservation();
        owner.removeSocket(this);
    }

    /** Writes slices until the socket has to keep a part of one. */
    private void writeBacklog() {
        writingBacklog = true;
        while (backlog != null && unsentBytes == 0) {
            ByteBuffer slice = owner.getSliceBuffer().clear();
            backlog.takeBytes(slice);
            if (backlog.isEmpty()) {
                backlog = null;
            }
            writeToSocket(slice.flip());
        }
        writingBacklog = false;
    }

    /** On the state thread, the session can send further responses inside this call. */
    private void reportUnsentBytes() {
        long sizeBytes = unsentBytes + (backlog == null ? 0 : backlog.getCopiedBytes());
        owner.runOnStateLoop(() -> link.getSession().handleUnsentBytes(sizeBytes));
        long sharedBytes = backlog == null ? 0 : backlog.getSharedBytes();
        if (sharedBytes != reportedSharedBytes) {
            reportedSharedBytes = sharedBytes;
            owner.runOnStateLoop(() -> link.getSession().handleUnsentSharedBytes(sharedBytes));
        }
        if (closing) {
            closeAfterResponses();
        }
        updateFlowControl();
        owner.enforceBufferLimit();
    }

    /** Input reaches this handler only after the TLS handshake, so the certificate is verified by then. */
    private void updateAuthentication() {
        if (awaitingFirstRequest) {
            link.setCertificateSubject(TlsContext.findRemoteSubject(channel));
        }
        authenticated = link.getSession().isAuthenticated();
        if (authenticated) {
            framer.markAuthenticated();
        }
    }

    private boolean readPrefix(ByteBuffer input) {
        try {
            return framer.readPrefix(input);
        } catch (MalformedDataException failure) {
            rejectPrefix(failure.getMessage());
            return false;
        }
    }

    /** A session closes the connection for an empty request, once it has answered the earlier ones. */
    private void rejectPrefix(@Nullable String reason) {
        if (awaitingFirstRequest) {
            owner.rejectSocket(this, reason);
            return;
        }
        owner.recordRejection(this, reason);
        prefixRejected = true;
        framer.discardIncompleteRequest();
        acceptRequest(ByteBuffer.allocate(0), /* withinBudget= */ false);
    }

    private void acceptRequest(ByteBuffer request, boolean withinBudget) {
        awaitingFirstRequest = false;
        discardReservation();
        if (stallTimer != null) {
            stallTimer.cancel();
            stallTimer = null;
            stalled = false;
        }
        if (admission == Admission.NEEDED) {
            admission = Admission.GRANTED; // A read that was already in progress has completed the request.
        }
        if (withinBudget && queuedBytes == 0 && canDispatch()) {
            dispatchRequest(request);
        } else {
            queuedBytes += request.remaining() + REQUEST_OVERHEAD_BYTES;
            requests.add(owner.detachRequest(request));
        }
    }

    private void dispatchQueuedRequests() {
        if (owner.deferIfStateLoopIsBehind(dispatchTask)) {
            return;
        }
        long startNanos = loop.getMonotonicNanos();
        long endBytes = Math.max(0, queuedBytes - MAX_BYTES_PER_TASK);
        for (int count = 0; count < MAX_REQUESTS_PER_TASK && queuedBytes > endBytes && canDispatch(); count++) {
            ByteBuffer request = requests.remove();
            queuedBytes -= request.remaining() + REQUEST_OVERHEAD_BYTES;
            dispatchRequest(request);
            if (loop.getMonotonicNanos() - startNanos > MAX_NANOS_PER_TASK) {
                break;
            }
        }
        dispatchScheduled = false;
        updateFlowControl();
    }

    private void dispatchRequest(ByteBuffer request) {
        if (owner.tryDispatchInPlace(link, request)) {
            return;
        }
        int sizeBytes = request.remaining();
        Runnable task;
        try {
            task = link.getSession().decodeRequest(owner.detachRequest(request));
        } catch (RuntimeException failure) {
            // Decoding changes no state outside this connection, so its failure need not stop the process.
            LOGGER.debug("Request decoding failed", failure);
            owner.rejectSocket(this, "cannot decode a request: " + failure);
            return;
        }
        owner.runRequestOnStateLoop(task, sizeBytes);
    }

    private boolean canDispatch() {
        return !paused && !closing && !moving && admission != Admission.REQUESTED;
    }

    private void requestAdmission() {
        admission = Admission.REQUESTED;
        int sizeBytes = framer.getAnnouncedBytes();
        Runnable onAdmitted = () -> owner.runOnNetworkLoop(() -> {
            admission = Admission.GRANTED;
            loop.requestImmediatePoll();
            if (queuedBytes == 0) {
                // The first check can precede the next poll, so it only records the position.
                scheduleStallCheck(-1);
            }
            updateFlowControl();
        });
        boolean resumed = stalled;
        stalled = false;
        owner.runOnStateLoop(() -> link.getSession().admitLargeRequest(sizeBytes, resumed, onAdmitted));
    }

    /** A client that stops in the middle of a request must not hold memory that other large requests wait for. */
    private void scheduleStallCheck(int previousReceivedBytes) {
        stallTimer = loop.scheduleMs(STALL_CHECK_INTERVAL_MS, () -> {
            if (closed) {
                return;
            }
            if (framer.getReceivedBytes() != previousReceivedBytes) {
                scheduleStallCheck(framer.getReceivedBytes());
            } else {
                stalled = true;
                owner.runOnStateLoop(() -> link.getSession().suspendLargeRequest());
            }
        });
    }

    /** Returns whether the budget lets the incomplete request grow. Requests its reservation once it could be dispatched. */
    private boolean tryReserveRequest() {
        boolean dispatchable = queuedBytes == 0 && !paused;
        if (reservation == null) {
            if (silent || !budget.isRestricted() || framer.getAnnouncedBytes() <= budget.computeReadAheadBytes()) {
                return true;
            }
            if (!dispatchable) {
                return false;
            }
            reservation = budget.reserveBytes(framer.getAnnouncedBytes(), this);
        } else if (dispatchable) {
            reservation.requestBytes();
        }
        return reservation.isGranted();
    }

    private void discardReservation() {
        if (reservation != null) {
            reservation.releaseBytes();
            reservation = null;
        }
    }

    /** Changing whether a socket is read costs a system call, so a pause takes effect only once the queue is long. */
    void updateFlowControl() {
        if (closed || moving) {
            return;
        }
        long inputBytes = queuedBytes + framer.getAllocatedBytes();
        if (inputBytes != accountedInputBytes) {
            budget.addInputBytes(inputBytes - accountedInputBytes);
            accountedInputBytes = inputBytes;
        }
        if (inputPending != (queuedBytes > 0 || framer.hasIncompleteRequest())) {
            inputPending = queuedBytes > 0 || framer.hasIncompleteRequest();
        }
        long heldBytes = inputBytes + unsentBytes + encryptedBytes;
        if (heldBytes != accountedBytes) {
            owner.addBufferedBytes(heldBytes - accountedBytes);
            accountedBytes = heldBytes;
        }
        boolean reserved = framer.getMissingBytes() == 0 || tryReserveRequest();
        if (reserved && admission == Admission.NEEDED && queuedBytes == 0 && canDispatch()) {
            requestAdmission();
        }
        if (queuedBytes > 0 && !dispatchScheduled && canDispatch()) {
            dispatchScheduled = true;
            loop.executeAtLowPriority(dispatchTask);
        }
        if (disconnected && queuedBytes == 0) {
            closeNow();
        } else if (!disconnected) {
            boolean queueShort = queuedBytes == 0 || (queuedBytes < MAX_QUEUED_BYTES && !budget.isRestricted());
            setReading(reserved && queueShort && admission == Admission.GRANTED);
        }
    }

    /** The transfer timeout stops while the socket is not read. It does not restart, or a slow request would never expire. */
    private void setReading(boolean newReading) {
        if (reading == newReading) {
            return;
        }
        reading = newReading;
        readMs = loop.getMonotonicMs();
        if (reading) {
            inputProgressMs = readMs - previousTransferMs;
        } else {
            previousTransferMs = framer.hasIncompleteRequest() ? readMs - inputProgressMs : 0;
            inputProgressMs = readMs;
        }
        io.setReading(reading);
    }
}
