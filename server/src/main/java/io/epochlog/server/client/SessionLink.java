package io.epochlog.server.client;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Invariants;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state thread's side of a client connection. The network thread calls only {@link #getSession} and {@link #setCertificateSubject}.
 */
final class SessionLink implements ClientConnection {

    /** Holds the Metadata of the largest cluster, and leaves most of the direct memory to others. */
    static final int MAX_RESPONSE_BYTES = 192 << 20;

    private final ClientLoop clientLoop;
    private final ClientListener listener;
    private final InetAddress clientAddress;
    private final Function<EventLoop, ClientLoop> shardFinder;
    private final Predicate<String> principalAdmission;
    private final Runnable closeHandler;

    /** The loop that accepted the connection and runs {@code closeHandler}, or null before the first move from it. */
    private final @Nullable EventLoop acceptingLoop;

    private final ClientSocket socket;
    private final long maxHandshakeMs;

    private volatile @Nullable String certificateSubject;
    private @Nullable ClientSession session;
    private boolean closing;
    private boolean moved;

    SessionLink(
            ClientLoop clientLoop,
            Channel channel,
            ClientListener listener,
            InetAddress clientAddress,
            Function<EventLoop, ClientLoop> shardFinder,
            BiPredicate<SessionLink, String> principalAdmission,
            Consumer<SessionLink> closeHandler) {

        this.clientLoop = clientLoop;
        this.listener = listener;
        this.clientAddress = clientAddress;
        this.shardFinder = shardFinder;
        acceptingLoop = null;
        this.principalAdmission = principal -> principalAdmission.test(this, principal);
        this.closeHandler = () -> closeHandler.accept(this);
        maxHandshakeMs = ConnectionExpiry.readMaxHandshakeMs(channel);
        socket = new ClientSocket(clientLoop, channel, this);
    }

    private SessionLink(ClientLoop clientLoop, SessionLink previous) {
        this.clientLoop = clientLoop;
        listener = previous.listener;
        clientAddress = previous.clientAddress;
        shardFinder = previous.shardFinder;
        principalAdmission = previous.principalAdmission;
        closeHandler = previous.closeHandler;
        acceptingLoop = Objects.requireNonNullElse(previous.acceptingLoop, previous.clientLoop.getLoop());
        certificateSubject = previous.certificateSubject;
        maxHandshakeMs = previous.maxHandshakeMs;
        socket = new ClientSocket(clientLoop, previous.socket, this);
    }

    void openSession(Function<ClientConnection, ClientSession> sessionFactory) {
        // The registration is queued first, so that it precedes whatever the new session asks of the socket. It cannot
        // deliver a request before this task of the state thread ends.
        clientLoop.runOnNetworkLoop(socket::registerChannel);
        session = sessionFactory.apply(this);
    }

    @Override
    public ClientListener findListener() {
        return listener;
    }

    @Override
    public InetAddress getClientAddress() {
        return clientAddress;
    }

    @Override
    public @Nullable String getCertificateSubject() {
        return certificateSubject;
    }

    /** A connection that has left the accepting loop already counts for an earlier principal. */
    @Override
    public boolean admitPrincipal(String principal) {
        return (acceptingLoop != null && !acceptingLoop.equals(clientLoop.getLoop()))
                || principalAdmission.test(principal);
    }

    @Override
    public void send(ResponseFrame response) {
        if (closing) {
            return;
        }
        int maxSizeBytes = response.getMaxSizeBytes();
        if (maxSizeBytes > MAX_RESPONSE_BYTES) {
            closing = true;
            rejectClient("responseBytes=" + maxSizeBytes + " exceeds " + MAX_RESPONSE_BYTES);
            return;
        }
        try {
            clientLoop.getResponseSender().addResponse(socket, response, maxSizeBytes);
        } catch (RuntimeException failure) {
            // Kafka's codec checks fields against the client's version only while it writes, not while it sizes.
            closing = true;
            rejectClient("cannot encode a response: " + failure);
        }
    }

    @Override
    public int prefetchState() {
        return clientLoop.isStateLoop() ? socket.prefetchWrite() : 0;
    }

    @Override
    public void flushResponses() {
        clientLoop.getResponseSender().flushResponses();
    }

    @Override
    public boolean deferIfTransportIsBehind(Runnable retryTask) {
        return clientLoop.deferIfNetworkLoopIsBehind(retryTask);
    }

    @Override
    public boolean hasPendingInput() {
        return socket.hasPendingInput();
    }

    @Override
    public void closeIfOutputStalled() {
        clientLoop.runOnNetworkLoop(socket::closeIfOutputStalled);
    }

    @Override
    public void setReadingPaused(boolean paused) {
        clientLoop.runOnNetworkLoop(() -> socket.setPaused(paused));
    }

    @Override
    public void enableResetOnClose() {
        clientLoop.runOnNetworkLoop(socket::enableResetOnClose);
    }

    @Override
    public void close() {
        if (closing) {
            return;
        }
        closing = true;
        clientLoop.runOnNetworkLoop(socket::closeAfterResponses);
    }

    @Override
    public long getMaxHandshakeMs() {
        return maxHandshakeMs;
    }

    /** Also a socket that has closed meanwhile moves, so that the new session gets its requests and then the close. */
    @Override
    public void moveToLoop(
            EventLoop loop, Function<ClientConnection, ClientSession> sessionFactory, List<ByteBuffer> heldFrames) {
        Invariants.checkState(clientLoop.isStateLoop(), "a connection on a network thread cannot move");
        closing = true;
        moved = true;
        socket.detachChannel(() -> loop.execute(() -> {
            SessionLink successor = new SessionLink(shardFinder.apply(loop), this);
            successor.openSession(sessionFactory);
            heldFrames.forEach(
                    frame -> successor.getSession().decodeRequest(frame).run());
            successor.socket.updateFlowControl();
        }));
    }

    void setCertificateSubject(@Nullable String subject) {
        certificateSubject = subject;
    }

    void rejectClient(String reason) {
        clientLoop.runOnNetworkLoop(() -> clientLoop.rejectSocket(socket, reason));
    }

    ClientSession getSession() {
        return Objects.requireNonNull(session);
    }

    void handleClose() {
        if (!moved) {
            closing = true;
            if (acceptingLoop == null) {
                closeHandler.run();
            } else {
                acceptingLoop.execute(closeHandler);
            }
            getSession().handleClose();
        }
    }
}
