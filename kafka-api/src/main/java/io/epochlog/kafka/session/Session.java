package io.epochlog.kafka.session;

import io.epochlog.kafka.codec.RequestHeaderReader;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.runtime.MemoryAccount;
import io.epochlog.runtime.Timer;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one connection. They start in order of arrival, as their {@link StartMode} allows, and are answered in
 * that order, through the {@link ResponseQueue}. Only {@link #decodeRequest} runs on the network thread; all mutable state belongs to the state thread.
 */
public final class Session implements ClientSession {
    /** With this many bytes unsent, no further request starts. */
    private static final int MAX_UNSENT_BYTES = 512 * 1024;

    /** Idempotent producers stop sending at five unanswered requests. */
    private static final int MAX_DELAYED_REQUESTS = 3;

    /** Requests of this size are worth a write each, and hold the producer's buffers. */
    private static final int MAX_DELAYED_REQUEST_BYTES = 64 * 1024;

    /** A client that announces a large request and does not send it holds its reservation for this long. */
    private static final long ADMISSION_TIMEOUT_MS = 250;

    /** Clients wait for each response until they have authenticated. */
    private static final int MAX_UNAUTHENTICATED_REQUESTS = 2;

    /** Below this delay, no client has given up on its request. */
    private static final long MIN_CLIENT_TIMEOUT_MS = 1_000;

    private final BrokerContext context;
    private final SessionRegistry registry;
    private final FrameDecoder decoder;
    private final ClientConnection connection;
    private final Authentication authentication;
    private long initialImageIndex;
    private final ConsumerState consumerState = new ConsumerState();
    private final MetadataRequestState metadataRequestState = new MetadataRequestState();

    /** Requests that have started and are not answered. All of them precede {@code waitingExchanges}. */
    private final ArrayDeque<Exchange> startedExchanges = new ArrayDeque<>(5);

    private final ArrayDeque<Exchange> waitingExchanges = new ArrayDeque<>(1);
    private final AcknowledgementTimer acknowledgementTimer;
    private final DiskReadQueue diskReads;
    private final SessionGroupClient groupClient;

    /** The reservation of the next request, if that is large. */
    private MemoryAccount.@Nullable Reservation admission;

    private @Nullable Timer admissionTimer;
    private @Nullable String clientId;
    private long connectionId;
    private final RetryTimestamps retryTimestamps = new RetryTimestamps();
    private long unansweredBytes;
    private long unsentBytes;

    /** When the last answered request started, or when the connection was accepted. */
    private long lastAnsweredRequestMs;

    /** The start of the last answered request that followed an idle period. */
    private long lastIdleEndMs = Long.MIN_VALUE / 2;

    /** Completed exchanges whose responses must not wait for others. */
    private int urgentResponseCount;

    private boolean registered;
    private boolean producer;
    private boolean javaClient;
    private boolean librdkafkaClient;
    private boolean saramaClient;
    private boolean hasSoftwareName;
    private boolean readingPaused;
    private boolean suspended;
    private boolean requestReceived;
    private boolean queued;
    private boolean closed;

    /** Routes frames to their handlers. */
    public interface FrameDecoder {
        /** Runs on the network thread. Throws a runtime exception that says why the frame cannot be answered. */
        Exchange decodeFrame(Session session, ByteBuffer frame);

        /** See {@link ClientSession#tryHandleInPlace}. */
        boolean tryHandleInPlace(Session session, ByteBuffer frame);
    }

    public Session(BrokerContext context, SessionRegistry registry, FrameDecoder decoder, ClientConnection connection) {
        this.context = context;
        this.registry = registry;
        this.decoder = decoder;
        this.connection = connection;
        lastAnsweredRequestMs = context.getLoop().getMonotonicMs();
        authentication = new Authentication(connection);
        initialImageIndex = context.controller().getImageIndexForNewConnection();
        diskReads = new DiskReadQueue(context.budget().diskReads());
        groupClient = new SessionGroupClient(this, context.getLoop());
        acknowledgementTimer = new AcknowledgementTimer(context, this::enqueueResponses);
    }

    @Override
    public Runnable decodeRequest(ByteBuffer frame) {
        try {
            return decoder.decodeFrame(this, frame);
        } catch (RuntimeException e) {
            // The protocol has no response for a request that cannot be parsed. Earlier requests are still answered.
            String reason = ApiError.truncateMessage(e.toString());
            return new Exchange(
                    this,
                    new RequestHeaderData(),
                    Exchange.HEAP_BYTES + reason.length(),
                    StartMode.SERIAL,
                    _ -> closeForBadRequest(reason));
        }
    }

    @Override
    public boolean tryHandleInPlace(ByteBuffer frame) {
        return registered
                && !closed
                && waitingExchanges.isEmpty()
                && registry.isAcceptingRequests(clientId)
                && decoder.tryHandleInPlace(this, frame);
    }

    @Override
    public boolean isAuthenticated() {
        return !context.settings().security().authenticationRequired() || authentication.hasPrincipal();
    }

    @Override
    public void admitLargeRequest(int sizeBytes, Runnable onAdmitted) {
        if (!closed) {
            admission = context.budget().largeRequests().reserveBytes(sizeBytes, reservation -> {
                admissionTimer = context.getLoop().scheduleMs(ADMISSION_TIMEOUT_MS, reservation::releaseBytes);
                onAdmitted.run();
            });
        }
    }

    @Override
    public void handleUnsentBytes(long sizeBytes) {
        if (closed) {
            return;
        }
        boolean decreased = sizeBytes < unsentBytes;
        setUnsentBytes(sizeBytes);
        if (decreased) {
            startWaitingExchanges();
        }
    }

    @Override
    public void recordAuthenticationFailure(String reason) {
        recordRefusal(RefusalLog.Kind.AUTHENTICATION, reason);
    }

    @Override
    public void handleClose() {
        releaseState();
    }

    public InetAddress getClientAddress() {
        return connection.getClientAddress();
    }

    /** Returns an image index that was committed before the client sent any request on this connection. */
    public long getInitialImageIndex() {
        return initialImageIndex;
    }

    /** For a client that sends its next request only after it has received the response to the current one. */
    void renewInitialImageIndex() {
        initialImageIndex = context.getImage().getIndex();
    }

    public Authentication getAuthentication() {
        return authentication;
    }

    /** Returns the client ID of the first request. Requests that are handled in place skip theirs. */
    public @Nullable String getClientId() {
        return clientId;
    }

    long getUnansweredBytes() {
        return unansweredBytes;
    }

    /** Returns whether {@code exchange} ended an idle period, or may have been delayed together with the request that did. */
    boolean mayHaveTimedOut(Exchange exchange) {
        return followsIdlePeriod(exchange) || exchange.getStartMs() - lastIdleEndMs < MIN_CLIENT_TIMEOUT_MS;
    }

    private boolean followsIdlePeriod(Exchange exchange) {
        return exchange.getStartMs() - lastAnsweredRequestMs >= MIN_CLIENT_TIMEOUT_MS;
    }

    public boolean isTransportCongested() {
        return connection.isTransportCongested();
    }

    public DiskReadQueue getDiskReads() {
        return diskReads;
    }

    public MetadataRequestState getMetadataRequestState() {
        return metadataRequestState;
    }

    public SessionGroupClient getGroupClient() {
        return groupClient;
    }

    public ConsumerState getConsumerState() {
        return consumerState;
    }

    /** Returns whether ApiVersions named Apache Kafka's Java client. */
    public boolean isJavaClient() {
        return javaClient;
    }

    /** Returns whether ApiVersions named librdkafka or one of its bindings. */
    public boolean isLibrdkafkaClient() {
        return librdkafkaClient;
    }

    public RetryTimestamps getRetryTimestamps() {
        return retryTimestamps;
    }

    /** Returns whether ApiVersions named sarama, or the client ID is that client's default. */
    public boolean isSaramaClient() {
        return saramaClient || "sarama".equals(clientId);
    }

    /** Only its first connection sends ApiVersions, which has the software name. */
    boolean isKafkaPython() {
        return String.valueOf(clientId).startsWith("kafka-python");
    }

    /** Returns whether ApiVersions or a default client ID has named a library other than aiokafka, which sends no name. */
    boolean isLibraryIdentified() {
        return hasSoftwareName || isSaramaClient() || isKafkaPython();
    }

    public void setClientSoftwareName(String name) {
        hasSoftwareName = !name.isEmpty();
        saramaClient = name.equals("sarama");
        retryTimestamps.setSoftwareName(name);
        librdkafkaClient = name.contains("rdkafka") || name.startsWith("confluent-kafka");
        javaClient = name.equals("apache-kafka-java");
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

    /** Counts a Produce request that starts (positive) or ends, and subjects the connection to the limit on all of them. */
    public void addProduceBytes(long deltaBytes) {
        if (!producer && !closed) {
            producer = true;
            registry.addProducer(this);
        }
        registry.addProduceBytes(deltaBytes);
    }

    BrokerContext getContext() {
        return context;
    }

    /** Starts no further request until {@link #resumeRequests}. */
    public void suspendRequests() {
        suspended = true;
    }

    public void resumeRequests() {
        suspended = false;
        startWaitingExchanges();
    }

    public boolean canStart(StartMode startMode) {
        return !suspended
                && unsentBytes < MAX_UNSENT_BYTES
                && (startMode == StartMode.PIPELINED || startedExchanges.isEmpty());
    }

    /** Starts the request that is open on the reader of {@code handler}. Requires {@link #canStart}. */
    public void startInPlace(
            RequestHeaderReader header, InPlaceHandler handler, @Nullable Consumer<Exchange> responseGuard) {
        Exchange exchange = registry.acquireExchange(this);
        exchange.assignRequest(this, header);
        if (responseGuard != null) {
            exchange.setResponseGuard(responseGuard);
        }
        recordArrival(exchange);
        startedExchanges.addLast(exchange);
        exchange.recordStart();
        handler.startRequest(exchange);
        enforceLimits();
    }

    void addExchange(Exchange exchange) {
        boolean firstRequest = !requestReceived && !closed;
        requestReceived = true;
        if (firstRequest && registry.getProbeFilter().isProbe(exchange)) {
            closeForBadRequest("its first request looks like kafka-python's probe for a broker without ApiVersions");
            return;
        }

        if (closed || !registry.isAcceptingRequests(exchange.getClientId())) {
            registry.getProbeFilter().recordUnansweredRequest(exchange);
            explainUnavailability(exchange);
            closeConnection();
            return;
        }
        if (!registered) {
            registered = true;
            clientId = exchange.getClientId();
            retryTimestamps.setClientId(clientId);
            registry.addSession(this);
        }
        recordArrival(exchange);
        if (startedExchanges.isEmpty() && waitingExchanges.isEmpty()) {
            groupClient.recordBusyStart();
        }
        waitingExchanges.addLast(exchange);
        startWaitingExchanges();
        if (admission != null) {
            transferAdmission(admission, exchange);
        }
        enforceLimits();
    }

    /** Returns whether a request other than Fetch waits for the answer to the oldest one. */
    public boolean isLongPollBlockingRequests() {
        return startedExchanges.size() > 1
                || (!waitingExchanges.isEmpty() && !waitingExchanges.getLast().isFetch());
    }

    void handleCompletion(Exchange exchange) {
        urgentResponseCount += exchange.isDelayable() ? 0 : 1;
        enqueueIfDue();
    }

    void enqueueResponses() {
        if (!queued && !closed) {
            queued = true;
            registry.getResponseQueue().addSession(this);
        }
    }

    boolean deferIfTransportIsBehind(Runnable retryTask) {
        return connection.deferIfTransportIsBehind(retryTask);
    }

    /** Called when the connection is dequeued. Returns an upper bound of the bytes sent. */
    long sendDueResponses() {
        while (!startedExchanges.isEmpty() && startedExchanges.getFirst().hasDeferredResponse()) {
            startedExchanges.getFirst().buildDeferredResponse();
        }
        queued = false;
        long sentBytes = sendCompletedResponses();
        startWaitingExchanges();
        updateReadingPaused();
        return sentBytes;
    }

    void updateReadingPaused() {
        boolean paused = startedExchanges.size() + waitingExchanges.size()
                        >= (isAuthenticated()
                                ? context.settings().maxConnectionRequests()
                                : MAX_UNAUTHENTICATED_REQUESTS)
                || unansweredBytes >= context.settings().maxConnectionBytes()
                || (producer && registry.areProducersPaused());
        if (paused != readingPaused && !closed) {
            readingPaused = paused;
            connection.setReadingPaused(paused);
        }
    }

    void closeForBadRequest(String reason) {
        recordRefusal(RefusalLog.Kind.BAD_REQUEST, reason);
        closeConnection();
    }

    private void recordRefusal(RefusalLog.Kind kind, String reason) {
        context.refusals()
                .recordRefusal(
                        kind,
                        () -> "closing the connection from "
                                + getClientAddress().getHostAddress() + ": " + reason);
    }

    void closeIfOutputStalled() {
        if (unsentBytes > 0
                && context.budget().selectResponseAccount(unsentBytes).getReservationCount() > 0) {
            connection.closeIfOutputStalled();
        }
    }

    /** Closes the connection once the requests that have arrived are answered. */
    public void closeAfterRequests() {
        addExchange(new Exchange(this, new RequestHeaderData(), 0, StartMode.SERIAL, _ -> closeConnection()));
    }

    public void closeConnection() {
        if (!closed) {
            sendCompletedResponses();
            releaseState();
            connection.close();
        }
    }

    /** An unregistered broker knows no users, so with authentication the reason is only in the logs. */
    private void explainUnavailability(Exchange exchange) {
        if (closed
                || !exchange.isOperatorRequest()
                || context.settings().security().authenticationRequired()) {
            return;
        }
        String reason = context.controller().findInactiveReason();
        if (reason != null) {
            recordArrival(exchange);
            startedExchanges.addLast(exchange);
            exchange.recordStart();
            exchange.sendBytes(OperatorProtocol.RESPONSE_CODEC.encode(new OperatorResponse.Unavailable(reason)));
        }
    }

    private void recordArrival(Exchange exchange) {
        addUnansweredBytes(exchange.getSizeBytes());
        if (!exchange.isFetch() && !startedExchanges.isEmpty()) {
            // After a failover, a consumer's Metadata or OffsetForLeaderEpoch must not wait out its own long poll.
            startedExchanges.getFirst().endLongPoll();
            acknowledgementTimer.recordPipelinedRequest();
        }
    }

    /** Only a Produce request in progress keeps its reservation: a client chooses how long any other request takes. */
    private void transferAdmission(MemoryAccount.Reservation reservation, Exchange exchange) {
        admission = null;
        Objects.requireNonNull(admissionTimer).cancel();
        if (exchange.isProduce() && waitingExchanges.isEmpty() && !exchange.isCompleted()) {
            exchange.holdReservation(reservation);
        } else {
            reservation.releaseBytes();
        }
    }

    private void enforceLimits() {
        enqueueIfDue();
        updateReadingPaused();
        registry.enforceMemoryLimit();
    }

    private void enqueueIfDue() {
        Exchange oldest = queued ? null : startedExchanges.peekFirst();
        if (oldest != null
                && oldest.isCompleted()
                && !(canDelayResponses() && acknowledgementTimer.tryDelay(oldest.getStartMs()))) {
            enqueueResponses();
        }
    }

    private boolean canDelayResponses() {
        return urgentResponseCount == 0
                && startedExchanges.size() <= MAX_DELAYED_REQUESTS
                && waitingExchanges.isEmpty()
                && unansweredBytes < MAX_DELAYED_REQUEST_BYTES;
    }

    private long sendCompletedResponses() {
        acknowledgementTimer.endDelay();
        long sentBytes = 0;
        while (!startedExchanges.isEmpty() && startedExchanges.getFirst().isCompleted()) {
            Exchange exchange = startedExchanges.removeFirst();
            if (followsIdlePeriod(exchange)) {
                lastIdleEndMs = exchange.getStartMs();
            }
            lastAnsweredRequestMs = exchange.getStartMs();
            addUnansweredBytes(-exchange.getSizeBytes());
            urgentResponseCount -= exchange.isDelayable() ? 0 : 1;
            ResponseFrame response = exchange.takeResponse();
            if (response != null) {
                sentBytes += response.getMaxSizeBytes();
                connection.send(response);
            }
            registry.recycleExchange(exchange);
        }
        connection.flushResponses();
        return sentBytes;
    }

    private void addUnansweredBytes(long deltaBytes) {
        unansweredBytes += deltaBytes;
        context.budget().requests().addBytes(deltaBytes);
    }

    private void setUnsentBytes(long sizeBytes) {
        context.budget().responses().addBytes(sizeBytes - unsentBytes);
        // Adding first grants no reservation for bytes that are still unsent.
        context.budget().selectResponseAccount(sizeBytes).addBytes(sizeBytes);
        context.budget().selectResponseAccount(unsentBytes).addBytes(-unsentBytes);
        unsentBytes = sizeBytes;
    }

    private void startWaitingExchanges() {
        while (!waitingExchanges.isEmpty()
                && canStart(waitingExchanges.getFirst().getStartMode())) {
            Exchange exchange = waitingExchanges.removeFirst();
            startedExchanges.addLast(exchange);
            exchange.startHandler();
        }
    }

    private void releaseState() {
        closed = true;
        addUnansweredBytes(-unansweredBytes);
        setUnsentBytes(0);
        registry.removeSession(this);
        startedExchanges.clear();
        waitingExchanges.clear();
        diskReads.handleClose();
        consumerState.handleClose();
        if (admission != null) {
            admission.releaseBytes();
            admission = null;
        }
    }
}
