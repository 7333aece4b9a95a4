package io.epochlog.server.client;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.connection.ResponseFrame;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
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
    private final Consumer<SessionLink> closeHandler;
    private final ClientSocket socket;

    private volatile @Nullable String certificateSubject;
    private @Nullable ClientSession session;
    private boolean closing;

    SessionLink(
            ClientLoop clientLoop,
            Channel channel,
            ClientListener listener,
            InetAddress clientAddress,
            Consumer<SessionLink> closeHandler) {

        this.clientLoop = clientLoop;
        this.listener = listener;
        this.clientAddress = clientAddress;
        this.closeHandler = closeHandler;
        socket = new ClientSocket(clientLoop, channel, this);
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
    public void closeIfOutputStalled() {
        clientLoop.runOnNetworkLoop(socket::closeIfOutputStalled);
    }

    @Override
    public void setReadingPaused(boolean paused) {
        clientLoop.runOnNetworkLoop(() -> socket.setPaused(paused));
    }

    @Override
    public void close() {
        if (closing) {
            return;
        }
        closing = true;
        clientLoop.runOnNetworkLoop(socket::closeAfterResponses);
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
        closing = true;
        closeHandler.accept(this);
        getSession().handleClose();
    }
}
