package io.epochlog.kafka.session;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.common.message.RequestHeaderData;

/**
 * The requests of one connection. They start in order of arrival, as their {@link StartMode} allows, and are answered in
 * that order. Only {@link #decodeRequest} runs on the network thread; all mutable state belongs to the state thread.
 */
public final class Session implements ClientSession {
    /** After a larger response, the transport gets time to report that the client has stopped taking responses. */
    private static final int LARGE_RESPONSE_BYTES = 256 * 1024;

    /** Idempotent producers stop sending at five unanswered requests. */
    private static final int MAX_DELAYED_REQUESTS = 3;

    /** Requests of this size are worth a write each, and hold the producer's buffers. */
    private static final int MAX_DELAYED_REQUEST_BYTES = 64 * 1024;

    private final BrokerContext context;
    private final SessionRegistry registry;
    private final FrameDecoder decoder;
    private final ClientConnection connection;
    private final Authentication authentication;
    private final ConsumerState consumerState = new ConsumerState();
    /** Requests that have started and are not answered. All of them precede {@code waitingExchanges}. */
    private final ArrayDeque<Exchange> startedExchanges = new ArrayDeque<>();

    private final ArrayDeque<Exchange> waitingExchanges = new ArrayDeque<>();
    private final AcknowledgementDelay acknowledgementDelay;
    private long connectionId;
    private long unansweredBytes;
    private boolean registered;
    private boolean producer;
    private boolean writable = true;
    private boolean readingPaused;
    private boolean startScheduled;
    private boolean closed;

    /** Decodes a frame on the network thread, or throws a runtime exception that says why it cannot be answered. */
    public interface FrameDecoder {
        Exchange decodeFrame(Session session, ByteBuffer frame);
    }

    public Session(BrokerContext context, SessionRegistry registry, FrameDecoder decoder, ClientConnection connection) {
        this.context = context;
        this.registry = registry;
        this.decoder = decoder;
        this.connection = connection;
        authentication = new Authentication(connection);
        acknowledgementDelay = new AcknowledgementDelay(
                context.deadlines(), registry.getAcknowledgementPacer(), this::sendCompletedResponses);
    }

    @Override
    public Runnable decodeRequest(ByteBuffer frame) {
        try {
            return decoder.decodeFrame(this, frame);
        } catch (RuntimeException e) {
            // The protocol has no response for a request that cannot be parsed. Earlier requests are still answered.
            return new Exchange(
                    this, new RequestHeaderData(), 0, StartMode.SERIAL, _ -> closeForBadRequest(e.toString()));
        }
    }

    @Override
    public boolean isAuthenticated() {
        return !context.settings().security().authenticationRequired() || authentication.findPrincipal() != null;
    }

    @Override
    public boolean hasRoomForLargeRequest(long reservedBytes) {
        return registry.hasRoomForLargeRequest(reservedBytes);
    }

    @Override
    public void handleWritabilityChange(boolean nowWritable) {
        writable = nowWritable;
        startWaitingExchanges();
    }

    @Override
    public void handleClose() {
        releaseState();
    }

    public InetAddress getClientAddress() {
        return connection.getClientAddress();
    }

    public Authentication getAuthentication() {
        return authentication;
    }

    long getUnansweredBytes() {
        return unansweredBytes;
    }

    public boolean isTransportCongested() {
        return connection.isTransportCongested();
    }

    public boolean isTransportBacklogged() {
        return connection.isTransportBacklogged();
    }

    public long getFetchQueueDelayNanos() {
        return connection.getFetchQueueDelayNanos();
    }

    public ConsumerState getConsumerState() {
        return consumerState;
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns a number that no other connection of this broker has. */
    public long getConnectionId() {
        if (connectionId == 0) {
            renewConnectionId();
        }
        return connectionId;
    }

    public void renewConnectionId() {
        connectionId = registry.allocateConnectionId();
    }

    /** Subjects the connection to the broker-wide limit on Produce bytes. */
    public void markAsProducer() {
        if (!producer && !closed) {
            producer = true;
            registry.addProducer(this);
        }
    }

    BrokerContext getContext() {
        return context;
    }

    void addExchange(Exchange exchange) {
        if (closed || !registry.isAcceptingRequests()) {
            closeConnection();
            return;
        }
        if (!registered) {
            registered = true;
            registry.addSession(this);
        }
        addUnansweredBytes(exchange.getSizeBytes());
        waitingExchanges.addLast(exchange);
        if (!exchange.isFetch() && !startedExchanges.isEmpty()) {
            // After a failover, a consumer's Metadata or OffsetForLeaderEpoch must not wait out its own long poll.
            startedExchanges.getFirst().endLongPoll();
            acknowledgementDelay.recordPipelinedRequest();
        }
        startWaitingExchanges();
        if (acknowledgementDelay.isActive() && !canDelayResponses()) {
            sendCompletedResponses();
        }
        updateReadingPaused();
        registry.enforceMemoryLimit();
    }

    /** Returns whether a request other than Fetch waits for the answer to the oldest one. */
    public boolean isLongPollBlockingRequests() {
        return startedExchanges.size() > 1
                || (!waitingExchanges.isEmpty() && !waitingExchanges.getLast().isFetch());
    }

    void handleCompletion(Exchange exchange) {
        if (!(exchange.isDelayable() && canDelayResponses() && acknowledgementDelay.tryDelay())) {
            sendCompletedResponses();
        }
    }

    private boolean canDelayResponses() {
        return !startedExchanges.isEmpty()
                && startedExchanges.getFirst().isDelayable()
                && startedExchanges.size() <= MAX_DELAYED_REQUESTS
                && waitingExchanges.isEmpty()
                && unansweredBytes < MAX_DELAYED_REQUEST_BYTES;
    }

    private void sendCompletedResponses() {
        if (!startedExchanges.isEmpty() && startedExchanges.getFirst().isDelayable()) {
            acknowledgementDelay.recordWrite();
        }
        long sentBytes = 0;
        while (!startedExchanges.isEmpty() && startedExchanges.getFirst().isCompleted()) {
            Exchange exchange = startedExchanges.removeFirst();
            addUnansweredBytes(-exchange.getSizeBytes());
            ResponseFrame response = exchange.getResponse();
            if (response != null) {
                sentBytes += response.getSizeBytes();
                connection.send(response);
            }
        }
        if (startedExchanges.isEmpty() && !waitingExchanges.isEmpty() && !startScheduled) {
            // A separate task, because the caller can be a callback of a module that the next request would re-enter.
            startScheduled = true;
            context.getLoop().scheduleMs(sentBytes > LARGE_RESPONSE_BYTES ? 1 : 0, () -> {
                startScheduled = false;
                startWaitingExchanges();
            });
        }
        updateReadingPaused();
    }

    void updateReadingPaused() {
        boolean paused = startedExchanges.size() + waitingExchanges.size()
                        >= context.settings().maxConnectionRequests()
                || unansweredBytes >= context.settings().maxConnectionBytes()
                || (producer && registry.areProducersPaused());
        if (paused != readingPaused && !closed) {
            readingPaused = paused;
            connection.setReadingPaused(paused);
        }
    }

    void closeForBadRequest(String reason) {
        context.refusals()
                .recordRefusal(
                        RefusalLog.Kind.BAD_REQUEST,
                        () -> "closing the connection from "
                                + getClientAddress().getHostAddress() + ": " + reason);
        closeConnection();
    }

    public void closeConnection() {
        if (acknowledgementDelay.isActive()) {
            sendCompletedResponses();
        }
        if (!closed) {
            releaseState();
            connection.close();
        }
    }

    private void addUnansweredBytes(long deltaBytes) {
        unansweredBytes += deltaBytes;
        registry.addUnansweredBytes(deltaBytes);
    }

    private void startWaitingExchanges() {
        while (!startScheduled && !waitingExchanges.isEmpty() && canStart(waitingExchanges.getFirst())) {
            Exchange exchange = waitingExchanges.removeFirst();
            startedExchanges.addLast(exchange);
            exchange.startHandler();
        }
    }

    private boolean canStart(Exchange exchange) {
        return writable && (exchange.getStartMode() == StartMode.PIPELINED || startedExchanges.isEmpty());
    }

    private void releaseState() {
        closed = true;
        addUnansweredBytes(-unansweredBytes);
        registry.removeSession(this);
        Exchange oldestExchange = startedExchanges.peekFirst();
        startedExchanges.clear();
        waitingExchanges.clear();
        if (oldestExchange != null) {
            oldestExchange.endLongPoll();
        }
    }
}
