package io.epochlog.kafka.session;

import io.epochlog.kafka.codec.RequestHeaderReader;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorResponse;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one connection. They start in order of arrival, as their {@link StartMode} allows, and are answered in
 * that order, through the {@link ResponseQueue}. Only {@link #decodeRequest} runs on the network thread; all mutable state belongs to the state thread.
 */
public final class Session extends ClientState {
    /** With this many bytes unsent, no further request starts. */
    private static final int MAX_UNSENT_BYTES = 512 * 1024;

    /** Idempotent producers stop sending at five unanswered requests. */
    private static final int MAX_DELAYED_REQUESTS = 3;

    /** Requests of this size are worth a write each, and hold the producer's buffers. */
    private static final int MAX_DELAYED_REQUEST_BYTES = 64 * 1024;

    /** A producer that was silent for this long after a response was not waiting for it. */
    private static final long OPEN_LOOP_SILENCE_MS = 30;

    private static final long NOT_QUEUED = -1;

    /** Clients wait for each response until they have authenticated. */
    private static final int MAX_UNAUTHENTICATED_REQUESTS = 2;

    private final FrameDecoder decoder;

    private final AcknowledgementTimer acknowledgementTimer;
    private final DiskReadQueue diskReads;
    private final UnsentResponses unsentResponses;
    private final SessionGroupClient groupClient;

    /** The ends of the list of unanswered requests. It is linked through the exchanges, which saves cache misses. */
    private @Nullable Exchange oldestExchange;

    private @Nullable Exchange newestExchange;

    /** The first request of the list that has not started. No later one has. */
    private @Nullable Exchange waitingExchange;

    private int unansweredCount;
    private int startedCount;

    /** The reservation of the next request, if that is large. */
    private @Nullable LargeRequestAdmission admission;

    /** Exists only once the cluster has a quota. */
    private @Nullable SessionThrottle throttle;

    /** Exists from the first request that it measures. */
    private @Nullable FloodThrottle floodThrottle;

    /** Copies of its state, which save each small request a cache miss. */
    private boolean light = true;

    private boolean floodPaused;
    private long unansweredBytes;

    /** The part of {@code unansweredBytes} that is still in memory. */
    private long heldBytes;

    private long unsentBytes;
    private long unsentSharedBytes;
    private long previousResponseBytes;

    /** Completed exchanges whose responses must not wait for others. */
    private int urgentResponseCount;

    private long responseMs = Long.MAX_VALUE;
    private long acceptMs = Long.MAX_VALUE;
    private long queuedMs;
    private long lowPriorityStartMs = NOT_QUEUED;

    /** Whether the client's requests appear to be independent of its responses. */
    private boolean openLoop;

    private boolean registered;
    private boolean producer;
    private boolean readingPaused;
    private boolean suspended;

    /** Whether an exchange {@link Exchange#closesConnection}. */
    private boolean closing;

    private boolean lastExchangeAnswered;
    private boolean requestReceived;
    private boolean queued;
    private boolean placementPaused;

    /** Also after a move. Shard 0 reads it before it sends a change for another shard. */
    private volatile boolean closed;

    /** Exists from its first use on a broker with several shards. */
    private @Nullable SessionPlacement placement;

    /** Routes frames to their handlers. */
    public interface FrameDecoder {
        /** Runs on the network thread. Throws a runtime exception that says why the frame cannot be answered. */
        Exchange decodeFrame(Session session, ByteBuffer frame);

        /** See {@link ClientSession#tryHandleInPlace}. */
        boolean tryHandleInPlace(Session session, ByteBuffer frame);

        /** Returns whether this shard serves the API of {@code frame}. */
        boolean isServed(ByteBuffer frame);
    }

    public Session(BrokerContext context, SessionRegistry registry, FrameDecoder decoder, ClientConnection connection) {
        super(context, registry, connection);
        this.decoder = decoder;
        diskReads = new DiskReadQueue(context.budget().diskReads());
        unsentResponses = new UnsentResponses(context);
        groupClient = new SessionGroupClient(this);
        acknowledgementTimer = new AcknowledgementTimer(context, this::enqueueByPriority);
        acceptMs = context.getLoop().getMonotonicMs();
        registry.addSilentSession(this);
    }

    /** Continues from {@code previous}, which has ended on another shard. */
    Session(
            ShardRouter.Shard shard,
            ClientConnection connection,
            Session previous,
            SessionThrottle.@Nullable Pause pause) {
        super(shard, connection, previous);
        decoder = shard.decoder();
        diskReads = new DiskReadQueue(context.budget().diskReads());
        unsentResponses = new UnsentResponses(context);
        groupClient = new SessionGroupClient(this);
        acknowledgementTimer = new AcknowledgementTimer(context, this::enqueueByPriority);
        requestReceived = true;
        registered = true;
        registry.addSession(this);
        if (pause != null) {
            throttle = new SessionThrottle(this, registry.getQuotaMeters());
            throttle.importPause(pause);
        }
    }

    /** A shard above 0 decodes inside the task, since an earlier request can make the connection move. */
    @Override
    public Runnable decodeRequest(ByteBuffer frame) {
        return context.shards().getOwnIndex() == 0 ? decodeExchange(frame) : () -> decodeOrHold(frame);
    }

    private Exchange decodeExchange(ByteBuffer frame) {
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

    private void decodeOrHold(ByteBuffer frame) {
        if (closed) {
            return;
        }
        if (!isHoldingRequests() && decoder.isServed(frame)) {
            addExchange(decodeExchange(frame));
            return;
        }
        if (oldestExchange != null) {
            oldestExchange.endLongPoll();
        }
        if (throttle != null) {
            throttle.recordHeldRequest();
        }
        suspendLargeRequest();
        addUnansweredBytes(frame.remaining(), frame.remaining());
        getPlacement().holdRequest(frame);
        registry.enforceMemoryLimit();
    }

    @Override
    public boolean tryHandleInPlace(ByteBuffer frame) {
        return registered
                && !closed
                && waitingExchange == null
                && !isHoldingRequests()
                && (throttle == null || throttle.isAdmitted())
                && registry.isAcceptingRequests(getClientId())
                && decoder.tryHandleInPlace(this, frame);
    }

    @Override
    public int prefetchState() {
        if (!producer) {
            return (int) unsentBytes + getConsumerState().prefetchState();
        }
        return (int) unsentBytes
                + (oldestExchange == null || newestExchange == null
                        ? 0
                        : oldestExchange.getSizeBytes()
                                + newestExchange.getSizeBytes()
                                + acknowledgementTimer.prefetchState());
    }

    @Override
    public void admitLargeRequest(int sizeBytes, boolean resumed, Runnable onAdmitted) {
        if (!closed) {
            admission = new LargeRequestAdmission();
            admission.reserveBytes(context, sizeBytes, resumed, onAdmitted);
        }
    }

    @Override
    public void suspendLargeRequest() {
        if (admission != null) {
            admission.releaseBytes();
            admission = null;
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
    public void handleUnsentSharedBytes(long sizeBytes) {
        unsentSharedBytes = sizeBytes;
        if (sizeBytes == 0) {
            startWaitingExchanges();
        }
    }

    @Override
    public void recordAuthenticationFailure(String reason) {
        context.refusals().recordClose(this, RefusalLog.Kind.AUTHENTICATION, reason);
    }

    @Override
    public void handleClose() {
        Exchange leave = waitingExchange == null ? null : waitingExchange.findLeaveGroup();
        releaseState();
        if (leave != null) {
            leave.startHandler();
        }
    }

    /** Returns how much of {@code requestedBytes} the client's quota allows in the next Fetch response. */
    public int limitToFetchQuota(int requestedBytes) {
        return throttle == null ? requestedBytes : throttle.limitFetchBytes(requestedBytes);
    }

    long getHeldBytes() {
        return heldBytes;
    }

    void releaseHeldBytes(int sizeBytes) {
        addUnansweredBytes(0, closed ? 0 : -sizeBytes);
    }

    public DiskReadQueue getDiskReads() {
        return diskReads;
    }

    public SessionGroupClient getGroupClient() {
        return groupClient;
    }

    public boolean isClosed() {
        return closed;
    }

    public SessionPlacement getPlacement() {
        if (placement == null) {
            placement = new SessionPlacement(this);
        }
        return placement;
    }

    void setPlacementPaused(boolean paused) {
        placementPaused = paused;
        updateReadingPaused();
    }

    /** Returns the time of the last response or else of the accept, or {@link Long#MAX_VALUE} while a request is in progress or may be unread. */
    public long getIdleStartMs() {
        return isIdle() && admission == null && !readingPaused && !connection.hasPendingInput()
                ? (requestReceived ? responseMs : acceptMs)
                : Long.MAX_VALUE;
    }

    /** Returns whether the connection can move now. */
    boolean isIdle() {
        return !closed && unansweredCount == 0 && unsentBytes + unsentSharedBytes == 0;
    }

    SessionThrottle.@Nullable Pause exportPause() {
        return throttle == null ? null : throttle.exportPause();
    }

    private boolean isHoldingRequests() {
        return placementPaused && getPlacement().isHoldingRequests();
    }

    /** Counts a Produce request that starts (positive) or ends, and subjects the connection to the limit on all of them. */
    public void addProduceBytes(long deltaBytes) {
        if (!producer && !closed) {
            producer = true;
            registry.addProducer(this);
        }
        registry.addProduceBytes(deltaBytes);
    }

    /** Starts no further request until {@link #resumeRequests}. */
    public void suspendRequests() {
        suspended = true;
    }

    public void resumeRequests() {
        suspended = false;
        startWaitingExchanges();
    }

    /** The connection ends with the first exchange that {@link Exchange#closesConnection}. */
    void stopStartingRequests() {
        closing = true;
    }

    public boolean canStart(StartMode startMode) {
        return !suspended
                && !closing
                && unsentBytes + unsentSharedBytes < MAX_UNSENT_BYTES
                && (startMode == StartMode.PIPELINED || startedCount == 0);
    }

    /** Starts the request that is open on the reader of {@code handler}. Requires {@link #canStart}. */
    public void startInPlace(
            RequestHeaderReader header, InPlaceHandler handler, @Nullable Consumer<Exchange> responseGuard) {
        Exchange exchange = registry.acquireExchange(this);
        exchange.assignRequest(this, header);
        if (responseGuard != null) {
            exchange.setResponseGuard(responseGuard);
        }
        appendExchange(exchange);
        startedCount++;
        exchange.recordStart();
        handler.startRequest(exchange);
        enforceLimits();
    }

    void addExchange(Exchange exchange) {
        exchange.recordArrival();
        boolean firstRequest = !requestReceived && !closed;
        requestReceived = true;
        if (firstRequest && registry.getProbeFilter().isProbe(exchange)) {
            closeForBadRequest("its first request looks like kafka-python's probe for a broker without ApiVersions");
            return;
        }
        if (closed || !registry.isAcceptingRequests(exchange.getClientId())) {
            recordRefusedRequest(exchange, firstRequest);
            registry.getProbeFilter().recordUnansweredRequest(exchange);
            explainUnavailability(exchange);
            closeConnection();
            return;
        }
        if (throttle != null && throttle.mayHaveExpired(exchange)) {
            context.refusals().recordClose(this, RefusalLog.Kind.OUTDATED, "a quota delayed its change for too long");
            closeConnection();
            return;
        }
        if (!registered) {
            registered = true;
            recordFirstRequest(exchange);
            registry.addSession(this);
            throttle = registry.createThrottle(this);
        }
        if (context.shards().isSharded()) {
            getPlacement().recordRequest(exchange);
        }
        appendExchange(exchange);
        if (waitingExchange == null) {
            waitingExchange = exchange;
        }
        startWaitingExchanges();
        if (admission != null) {
            transferAdmission(admission, exchange);
        }
        enforceLimits();
    }

    /** Returns whether a request other than Fetch waits for the answer to the oldest one. */
    public boolean isLongPollBlockingRequests() {
        return startedCount > 1
                || isHoldingRequests()
                || (waitingExchange != null
                        && !Objects.requireNonNull(newestExchange).isFetch());
    }

    void handleCompletion(Exchange exchange) {
        if (exchange.isProduce()) {
            light = light || Objects.requireNonNull(floodThrottle).isLight();
            // Only a successful request is delayable. A refusal says nothing about queues.
            if (light && exchange.isDelayable() && !isProducerExhausted()) {
                long nowMs = context.getLoop().getEventMs();
                registry.getFloodControl().recordLatency(nowMs - exchange.getStartMs(), nowMs);
            }
        } else if (!exchange.isFetch() && exchange.getResponse() != null) {
            chargeLoad(exchange, exchange.getResponse().getMaxSizeBytes());
        }
        urgentResponseCount += exchange.isDelayable() ? 0 : 1;
        enqueueIfDue();
    }

    void enqueueResponses() {
        if (queued || closed) {
            return;
        }
        queued = true;
        if (oldestExchange != null && oldestExchange.areAllHeartbeatsOrCommits()) {
            registry.getResponseQueue().addMemberSession(this);
        } else {
            queuedMs = context.getLoop().getEventMs();
            registry.getResponseQueue().addSession(this, previousResponseBytes);
        }
    }

    long getQueuedMs() {
        return queuedMs;
    }

    long getLowPriorityStartMs() {
        return lowPriorityStartMs;
    }

    void endLowPriorityWait() {
        lowPriorityStartMs = NOT_QUEUED;
        if (oldestExchange != null && oldestExchange.isCompleted()) {
            enqueueResponses();
        }
    }

    boolean deferIfTransportIsBehind(Runnable retryTask) {
        return connection.deferIfTransportIsBehind(retryTask);
    }

    /** Like {@link #prefetchState}, for {@link #sendDueResponses}. */
    int prefetchResponses() {
        int sum = (int) unsentBytes + connection.prefetchState() + acknowledgementTimer.prefetchState();
        for (Exchange exchange = oldestExchange; exchange != null; exchange = exchange.getNext()) {
            sum += exchange.prefetchState();
        }
        return producer ? sum : sum + getConsumerState().prefetchState();
    }

    /** Called when the connection is dequeued. Returns an upper bound of the bytes sent. */
    long sendDueResponses() {
        while (oldestExchange != null && oldestExchange.hasDeferredResponse()) {
            oldestExchange.buildDeferredResponse();
        }
        queued = false;
        long sentBytes = sendCompletedResponses();
        if (lastExchangeAnswered) {
            closeConnection();
        }
        previousResponseBytes = sentBytes;
        responseMs = context.getLoop().getEventMs();
        startWaitingExchanges();
        updateReadingPaused();
        return sentBytes;
    }

    void updateReadingPaused() {
        boolean paused = unansweredCount
                        >= (isAuthenticated()
                                ? context.settings().maxConnectionRequests()
                                : MAX_UNAUTHENTICATED_REQUESTS)
                || unansweredBytes >= context.settings().maxConnectionBytes()
                || registry.exceedsMemoryShare(heldBytes)
                || (producer && registry.areProducersPaused())
                || floodPaused
                || placementPaused
                || (throttle != null && throttle.isPaused());
        if (paused != readingPaused && !closed) {
            readingPaused = paused;
            connection.setReadingPaused(paused);
        }
    }

    void closeForBadRequest(String reason) {
        context.refusals().recordClose(this, RefusalLog.Kind.BAD_REQUEST, reason);
        closeConnection();
    }

    void closeIfOutputStalled() {
        if (unsentResponses.isDelayingOthers()) {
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

    private void explainUnavailability(Exchange exchange) {
        String reason = closed || waitingExchange != null ? null : exchange.findUnavailabilityReason();
        if (reason != null) {
            appendExchange(exchange);
            startedCount++;
            exchange.recordStart();
            exchange.sendBytes(OperatorProtocol.RESPONSE_CODEC.encode(new OperatorResponse.Unavailable(reason)));
        }
    }

    private void appendExchange(Exchange exchange) {
        addUnansweredBytes(exchange.getSizeBytes(), exchange.getSizeBytes());
        chargeLoad(exchange, FloodThrottle.computeCostBytes(exchange));
        if (!exchange.isFetch() && startedCount > 0) {
            // After a failover, a consumer's Metadata or OffsetForLeaderEpoch must not wait out its own long poll.
            Objects.requireNonNull(oldestExchange).endLongPoll();
            acknowledgementTimer.recordPipelinedRequest();
        }
        if (newestExchange == null) {
            openLoop = context.getLoop().getEventMs() - responseMs >= OPEN_LOOP_SILENCE_MS;
            oldestExchange = exchange;
        } else {
            newestExchange.setNext(exchange);
        }
        newestExchange = exchange;
        unansweredCount++;
    }

    private void chargeLoad(Exchange exchange, long costBytes) {
        // After elections librdkafka queues many lookups, and a pause would hold its Fetch behind them.
        if (costBytes == 0 || (!exchange.isProduce() && getConsumerState().getFetchState() != null)) {
            return;
        }
        if (floodThrottle == null) {
            floodThrottle = new FloodThrottle(context.getLoop(), registry.getFloodControl(), () -> {
                floodPaused = false;
                updateReadingPaused();
            });
        }
        // A quota states the rate that the operator has chosen for this client.
        floodThrottle.chargeBytes(costBytes, !producer || throttle == null || !throttle.hasProducerQuota());
        light = floodThrottle.isLight();
        floodPaused = floodThrottle.isPaused();
    }

    /** Only a Produce request in progress keeps its reservation: a client chooses how long any other request takes. */
    private void transferAdmission(LargeRequestAdmission granted, Exchange exchange) {
        admission = null;
        if (exchange.isProduce() && waitingExchange == null && !exchange.isCompleted()) {
            granted.transferTo(exchange);
        } else {
            granted.releaseBytes();
        }
    }

    private void enforceLimits() {
        enqueueIfDue();
        updateReadingPaused();
        registry.enforceMemoryLimit();
    }

    private void enqueueIfDue() {
        Exchange oldest = queued ? null : oldestExchange;
        if (oldest != null
                && oldest.isCompleted()
                && !(canDelayResponses() && acknowledgementTimer.tryDelay(oldest.getStartMs()))) {
            enqueueByPriority();
        }
    }

    private void enqueueByPriority() {
        if (!openLoop || !canDelayResponses()) {
            enqueueResponses();
        } else if (lowPriorityStartMs == NOT_QUEUED) {
            lowPriorityStartMs = context.getLoop().getEventMs();
            registry.getResponseQueue().addLowPrioritySession(this);
        }
    }

    private boolean canDelayResponses() {
        return urgentResponseCount == 0
                && startedCount <= MAX_DELAYED_REQUESTS
                && waitingExchange == null
                && unansweredBytes < MAX_DELAYED_REQUEST_BYTES;
    }

    private long sendCompletedResponses() {
        acknowledgementTimer.endDelay();
        long sentBytes = 0;
        throttle = throttle != null ? throttle : registry.createThrottle(this);
        while (oldestExchange != null && oldestExchange.isCompleted() && !lastExchangeAnswered) {
            Exchange exchange = oldestExchange;
            oldestExchange = exchange.takeNext();
            if (oldestExchange == null) {
                newestExchange = null;
            }
            unansweredCount--;
            startedCount--;
            addUnansweredBytes(-exchange.getSizeBytes(), -exchange.getHeldBytes());
            recordAnswer(exchange);
            urgentResponseCount -= exchange.isDelayable() ? 0 : 1;
            ResponseFrame response = exchange.takeResponse();

            if (throttle != null) {
                response = throttle.chargeExchange(exchange, response);
            }
            if (response != null) {
                sentBytes += response.getMaxSizeBytes();
                connection.send(response);
            }
            lastExchangeAnswered = exchange.closesConnection();
            registry.recycleExchange(exchange);
        }
        addResponseBytes(sentBytes);
        connection.flushResponses();
        return sentBytes;
    }

    private void addUnansweredBytes(long deltaBytes, long heldDeltaBytes) {
        unansweredBytes += deltaBytes;
        heldBytes += heldDeltaBytes;
        context.budget().requests().addBytes(heldDeltaBytes);
    }

    private void setUnsentBytes(long sizeBytes) {
        unsentBytes = sizeBytes;
        unsentResponses.setSizeBytes(sizeBytes);
    }

    public UnsentResponses getUnsentResponses() {
        return unsentResponses;
    }

    void startWaitingExchanges() {
        while (waitingExchange != null
                && canStart(waitingExchange.getStartMode())
                && (throttle == null || throttle.tryStart(waitingExchange, startedCount == 0))) {
            Exchange exchange = waitingExchange;
            waitingExchange = exchange.getNext();
            startedCount++;
            exchange.startHandler();
        }
        if (placementPaused) {
            getPlacement().scheduleMove();
        }
    }

    void releaseState() {
        closed = true;
        addUnansweredBytes(-unansweredBytes, -heldBytes);
        setUnsentBytes(0);
        registry.removeSession(this);
        // A handler that still has a request must not keep the later ones in memory.
        while (oldestExchange != null) {
            oldestExchange = oldestExchange.takeNext();
        }
        newestExchange = null;
        waitingExchange = null;
        unansweredCount = 0;
        startedCount = 0;
        if (throttle != null) {
            throttle.handleClose();
        }
        diskReads.handleClose();
        getConsumerState().handleClose();
        suspendLargeRequest();
    }
}
