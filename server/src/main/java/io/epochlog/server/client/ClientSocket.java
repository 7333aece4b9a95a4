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
 * used its budget; connections then dispatch in low-priority tasks, in rotation. Reading stops while the queue is long.
 *
 * <p>Invariant: {@code accountedBytes} is this socket's part of the loop's buffered bytes without its backlog, and 0 once
 * closed. Between calls, a backlog exists only while {@code unsentBytes} is positive.
 */
final class ClientSocket implements SocketIo.Listener {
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

    private @Nullable ResetOnClose resetOnClose;
    private @Nullable ResponseBacklog backlog;
    private boolean writingBacklog;
    private long reportedSharedBytes;

    private long queuedBytes;
    private long unsentBytes;
    private int encryptedBytes;
    private long accountedBytes;

    /** When the client last completed a request, began one, or became able to send. */
    private long inputProgressMs;

    /** When the client last took a whole write, or was given one with none pending. */
    private long outputProgressMs;

    /** The last result of {@link SocketIo#countPendingBytes}, and since when it has had that value. */
    private long sampledPendingBytes;

    private long sampleChangeMs;
    private long connectedMs;

    /** By the wall clock. */
    private long certificateExpiryMs = Long.MAX_VALUE;

    private boolean authenticated;
    private boolean resetRequested;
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
        framer = new RequestFramer(owner.getLimits().maxRequestBytes());
        io = owner.createSocketIo(channel, this);
    }

    /** Continues from {@code previous} after its {@link #detachChannel}. */
    ClientSocket(ClientLoop owner, ClientSocket previous, SessionLink link) {
        this.owner = owner;
        this.link = link;
        loop = owner.getLoop();
        channel = previous.channel;
        framer = previous.framer;
        io = previous.io.attachSocket(owner, this);
        requests.addAll(previous.requests);
        queuedBytes = requests.stream()
                .mapToLong(request -> request.remaining() + REQUEST_OVERHEAD_BYTES)
                .sum();
        encryptedBytes = previous.encryptedBytes;
        outputPending = previous.outputPending;
        certificateExpiryMs = previous.certificateExpiryMs;
        prefixRejected = previous.prefixRejected;
        resetRequested = previous.resetRequested;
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
        if (resetRequested) {
            enableResetOnClose();
        }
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
        return framer.getReadLimitBytes();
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
        resumeResetIfAcknowledged();
        long nowNanos = loop.beginEvent();
        loop.getReadStatistics()
                .recordRead(input.remaining(), TimeUnit.NANOSECONDS.toMillis(nowNanos) - inputProgressMs);
        boolean progressed = !framer.hasIncompleteRequest();
        boolean announced = framer.getAnnouncedBytes() > 0;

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
            inputProgressMs = TimeUnit.NANOSECONDS.toMillis(nowNanos);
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
        }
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

    void enableResetOnClose() {
        resetRequested = true;
        if (!closed && !moving && resetOnClose == null) {
            resetOnClose = new ResetOnClose(loop, channel, () -> unsentBytes > 0 || backlog != null);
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
        resumeResetIfAcknowledged();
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

    boolean hasCertificateExpired(long wallClockMs) {
        return wallClockMs > certificateExpiryMs;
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
        if (resetOnClose != null) {
            resetOnClose.prepareWrite(bytes.remaining());
        }
        io.writeBytes(bytes);
        // The write can have closed this socket.
        if (resetOnClose != null) {
            resetOnClose.completeWrite();
        }
    }

    private void resumeResetIfAcknowledged() {
        if (resetOnClose != null) {
            resetOnClose.resumeIfAcknowledged();
        }
    }

    private void leaveLoop() {
        if (resetOnClose != null) {
            resetOnClose.cancelChecks();
            resetOnClose = null;
        }
        owner.addBufferedBytes(-accountedBytes);
        accountedBytes = 0;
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
            // The clock is read first, so a certificate that expires meanwhile yields no subject or an expiry.
            long nowMs = loop.getWallClockMs();
            String subject = TlsContext.findRemoteSubject(channel);
            link.setCertificateSubject(subject);
            certificateExpiryMs = subject == null ? Long.MAX_VALUE : TlsContext.findRemoteExpiryMs(channel, nowMs);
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
        if (resumed) {
            owner.recordResumedRequest();
        }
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
            } else if (owner.canSuspendRequests()) {
                stalled = true;
                owner.runOnStateLoop(() -> link.getSession().suspendLargeRequest());
            }
        });
    }

    /** Changing whether a socket is read costs a system call, so a pause takes effect only once the queue is long. */
    void updateFlowControl() {
        if (closed || moving) {
            return;
        }
        if (inputPending != (queuedBytes > 0 || framer.hasIncompleteRequest())) {
            inputPending = queuedBytes > 0 || framer.hasIncompleteRequest();
        }
        long heldBytes = queuedBytes + unsentBytes + encryptedBytes + framer.getAllocatedBytes();
        if (heldBytes != accountedBytes) {
            owner.addBufferedBytes(heldBytes - accountedBytes);
            accountedBytes = heldBytes;
        }
        if (admission == Admission.NEEDED && queuedBytes == 0 && canDispatch()) {
            requestAdmission();
        }
        if (queuedBytes > 0 && !dispatchScheduled && canDispatch()) {
            dispatchScheduled = true;
            loop.executeAtLowPriority(dispatchTask);
        }
        if (disconnected && queuedBytes == 0) {
            closeNow();
        } else if (!disconnected && reading != (queuedBytes < MAX_QUEUED_BYTES && admission == Admission.GRANTED)) {
            reading = !reading;
            inputProgressMs = loop.getMonotonicMs();
            io.setReading(reading);
        }
    }
}
