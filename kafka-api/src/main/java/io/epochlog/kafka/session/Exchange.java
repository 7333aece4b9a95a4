package io.epochlog.kafka.session;

import io.epochlog.kafka.codec.RequestHeaderReader;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.connection.MessageFrame;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.MemoryAccount;
import io.epochlog.runtime.Prefetchable;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response. Created on a network thread, then confined to the state thread. Its handler completes it
 * at most once, also if the connection has closed meanwhile. Those of Produce and Fetch can then be reused.
 */
public final class Exchange implements Runnable, Prefetchable {
    /** The heap that a request takes beyond its bytes and entries. */
    public static final int HEAP_BYTES = 256;

    private Session session;
    private short apiKey;
    private short version;
    private int correlationId;
    private @Nullable String clientId;
    private int sizeBytes;
    private int frameBytes;
    private int releasedBytes;
    private StartMode startMode = StartMode.PIPELINED;
    private @Nullable Consumer<Exchange> handler;
    private @Nullable Runnable wakeUpTask;
    private @Nullable Runnable responseBuilder;
    private @Nullable Consumer<Exchange> responseGuard;
    private @Nullable Consumer<ApiMessage> responseEditor;
    private @Nullable ResponseFrame response;
    private @Nullable ResponseFrame reusableFrame;

    /** The session's next request, or the next idle exchange of the pool. */
    private @Nullable Exchange next;

    private MemoryAccount.@Nullable Reservation reservation;
    private long arrivalNanos;
    private long startNanos;
    private boolean completed;
    private boolean delayable;
    private boolean pooled;
    private boolean closesConnection;
    private boolean responseDropped;
    private boolean responseExpected = true;

    public Exchange(
            Session session, RequestHeaderData header, int sizeBytes, StartMode startMode, Consumer<Exchange> handler) {
        this.session = session;
        this.sizeBytes = sizeBytes;
        frameBytes = sizeBytes;
        this.startMode = startMode;
        this.handler = handler;
        apiKey = header.requestApiKey();
        version = header.requestApiVersion();
        correlationId = header.correlationId();
        clientId = header.clientId();
    }

    /** Creates an exchange that returns to the pool of the {@link SessionRegistry} after each response. */
    Exchange(Session session) {
        this.session = session;
        pooled = true;
    }

    /** Prepares a pooled exchange for its next request. */
    void assignRequest(Session newSession, RequestHeaderReader header) {
        session = newSession;
        apiKey = header.getApiKey();
        version = header.getVersion();
        correlationId = header.getCorrelationId();
        sizeBytes = header.getRequestBytes();
        frameBytes = sizeBytes;
        releasedBytes = 0;
        completed = false;
        delayable = false;
        closesConnection = false;
        responseDropped = false;
    }

    /** Hands the request to its session, as the task that {@link ClientSession#decodeRequest} returns. */
    @Override
    public void run() {
        session.addExchange(this);
    }

    @Override
    public int prefetchState() {
        return sizeBytes + (response == null ? 0 : response.prefetchState());
    }

    /** Returns what {@link #setReusableFrame} has set during an earlier request. */
    public @Nullable ResponseFrame getReusableFrame() {
        return reusableFrame;
    }

    /** Keeps {@code frame} for the requests that reuse this exchange, so that the two stay adjacent in memory. */
    public void setReusableFrame(@Nullable ResponseFrame frame) {
        reusableFrame = frame;
    }

    @Nullable
    Exchange getNext() {
        return next;
    }

    void setNext(@Nullable Exchange exchange) {
        next = exchange;
    }

    @Nullable
    Exchange takeNext() {
        Exchange exchange = next;
        next = null;
        return exchange;
    }

    public Session getSession() {
        return session;
    }

    short getApiKey() {
        return apiKey;
    }

    public short getVersion() {
        return version;
    }

    public int getCorrelationId() {
        return correlationId;
    }

    @Nullable
    String getClientId() {
        return clientId;
    }

    public long getStartMs() {
        return TimeUnit.NANOSECONDS.toMillis(startNanos);
    }

    /** A request starts only after the connection's earlier ones. Not for a pooled exchange. */
    long getArrivalMs() {
        return TimeUnit.NANOSECONDS.toMillis(arrivalNanos);
    }

    /** Like {@link #getArrivalMs}. */
    long getArrivalNanos() {
        return arrivalNanos;
    }

    boolean isPooled() {
        return pooled;
    }

    boolean isOperatorRequest() {
        return apiKey == OperatorProtocol.API_KEY;
    }

    boolean hasApiKey(ApiKeys key) {
        return apiKey == key.id;
    }

    /**
     * Returns the first LeaveGroup from this request on. A member that closes during a rebalance sends it behind its JoinGroup,
     * and disconnects without a response, so it is executed after the disconnect.
     */
    @Nullable
    Exchange findLeaveGroup() {
        Exchange exchange = this;
        while (exchange != null && !exchange.hasApiKey(ApiKeys.LEAVE_GROUP)) {
            exchange = exchange.next;
        }
        return exchange;
    }

    /** Returns whether this request and the connection's later ones are those that a group's member sends periodically. */
    boolean areAllHeartbeatsOrCommits() {
        Exchange exchange = this;
        while (exchange != null
                && (exchange.hasApiKey(ApiKeys.HEARTBEAT)
                        || exchange.hasApiKey(ApiKeys.CONSUMER_GROUP_HEARTBEAT)
                        || exchange.hasApiKey(ApiKeys.OFFSET_COMMIT))) {
            exchange = exchange.next;
        }
        return exchange == null;
    }

    /** Only an operator is told. An unregistered broker knows no users, so with authentication the reason is only in the logs. */
    @Nullable
    String findUnavailabilityReason() {
        BrokerContext context = session.getContext();
        return isOperatorRequest() && !context.settings().security().authenticationRequired()
                ? context.controller().findInactiveReason()
                : null;
    }

    boolean isProduce() {
        return apiKey == ApiKeys.PRODUCE.id;
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    int getHeldBytes() {
        return sizeBytes - releasedBytes;
    }

    /** Call at most once, before the completion, if only the results of {@code entryCount} entries stay in memory. */
    public void releaseRequestBytes(int entryCount) {
        releasedBytes = Math.max(0, sizeBytes - (1 + entryCount) * HEAP_BYTES);
        session.releaseHeldBytes(releasedBytes);
    }

    /** Returns the request's size on the wire. {@link #getSizeBytes} also counts the heap of its decoded entries. */
    int getFrameBytes() {
        return frameBytes;
    }

    public void setFrameBytes(int newFrameBytes) {
        frameBytes = newFrameBytes;
    }

    /** Returns false for a Produce request with {@code acks=0}. Not for a pooled exchange. */
    boolean isResponseExpected() {
        return responseExpected;
    }

    public void setResponseExpected(boolean expected) {
        responseExpected = expected;
    }

    StartMode getStartMode() {
        return startMode;
    }

    boolean isFetch() {
        return apiKey == ApiKeys.FETCH.id;
    }

    boolean isDelayable() {
        return delayable;
    }

    /** Lets the response wait for later ones of the connection, as {@link AcknowledgementTimer} decides. */
    public void allowDelay() {
        delayable = true;
    }

    boolean isCompleted() {
        return completed;
    }

    public @Nullable ResponseFrame getResponse() {
        return response;
    }

    @Nullable
    ResponseFrame takeResponse() {
        ResponseFrame frame = response;
        response = null;
        return frame;
    }

    /** Returns {@code frame} with {@code throttle_time_ms} set. Decoding it is slow, but the quota bounds how often that happens. */
    ResponseFrame addThrottleTime(ResponseFrame frame, int throttleTimeMs) {
        ResponseFrame throttledFrame = frame.tryAddThrottleTime(throttleTimeMs);
        if (throttledFrame != null) {
            return throttledFrame;
        }
        // ApiVersions can be answered in another version, and SASL in raw tokens.
        if (!ApiKeys.hasId(apiKey)
                || apiKey == ApiKeys.API_VERSIONS.id
                || !(frame instanceof MessageFrame || ((isProduce() || isFetch()) && version > 0))) {
            return frame;
        }
        ApiKeys key = ApiKeys.forId(apiKey);
        AbstractResponse message =
                AbstractResponse.parseResponse(key, MessageFrame.readBody(frame, key, version), version);
        message.maybeSetThrottleTimeMs(throttleTimeMs);
        return new MessageFrame(correlationId, message.data(), version);
    }

    /** Earlier requests are still answered. No later one is, and none starts from now on. */
    void closeConnectionAfterCompletion(boolean sendsResponse) {
        closesConnection = true;
        responseDropped = !sendsResponse;
        session.stopStartingRequests();
    }

    boolean closesConnection() {
        return closesConnection;
    }

    /** Describes the sender for a log line. */
    public String describeClient() {
        return pooled
                ? session.describeClient()
                : "client.id=" + clientId + " at " + session.getClientAddress().getHostAddress();
    }

    void startHandler() {
        Consumer<Exchange> startedHandler = Objects.requireNonNull(handler);
        handler = null;
        recordStart();
        try {
            startedHandler.accept(this);
        } catch (RuntimeException e) {
            session.getContext().failConnection(session, e);
        }
    }

    void recordArrival() {
        arrivalNanos = session.getContext().getLoop().getEventNanos();
    }

    void recordStart() {
        startNanos = session.getContext().getLoop().getEventNanos();
    }

    /** Has {@code requestReservation} released on completion. */
    void holdReservation(MemoryAccount.Reservation requestReservation) {
        reservation = requestReservation;
    }

    /**
     * Queues the connection for a response, and runs {@code builder} when it is dequeued. The builder completes the
     * exchange, whose frame is then serialized at once, or defers it again later. For {@link StartMode#SERIAL} requests.
     */
    public void deferResponse(Runnable builder) {
        responseBuilder = builder;
        session.enqueueResponses();
    }

    /** Sets what runs before a deferred response is built, and can prevent it by closing the connection. */
    public void setResponseGuard(Consumer<Exchange> guard) {
        responseGuard = guard;
    }

    boolean hasDeferredResponse() {
        return responseBuilder != null;
    }

    void buildDeferredResponse() {
        Runnable builder = Objects.requireNonNull(responseBuilder);
        responseBuilder = null;
        if (responseGuard != null) {
            responseGuard.accept(this);
        }
        if (!session.isClosed()) {
            builder.run();
        }
    }

    /** Like {@link #sendResponse}, for a response that encodes itself. */
    public void sendFrame(ResponseFrame frame) {
        if (responseEditor == null) {
            completeWith(frame);
        } else {
            sendResponse(MessageFrame.decodeMessage(frame, ApiKeys.forId(apiKey), version));
        }
    }

    /** Sets what {@link #endLongPoll} runs. */
    public void setWakeUpTask(@Nullable Runnable task) {
        wakeUpTask = task;
    }

    /** Asks a request that only waits for data to complete soon. */
    void endLongPoll() {
        if (wakeUpTask != null) {
            wakeUpTask.run();
        }
    }

    /** Adds what inspects or changes the handler's response before it is sent. */
    public void addResponseEditor(Consumer<ApiMessage> editor) {
        responseEditor = responseEditor == null ? editor : responseEditor.andThen(editor);
    }

    public boolean hasResponseEditor() {
        return responseEditor != null;
    }

    /** For a response that is encoded in parts, and then passed to {@link #completeWith}. Call it with each part. */
    public void editResponse(ApiMessage message) {
        if (responseEditor != null) {
            responseEditor.accept(message);
        }
    }

    public void sendResponse(ApiMessage message) {
        sendResponse(message, getVersion());
    }

    public void sendResponse(ApiMessage message, short responseVersion) {
        editResponse(message);
        ResponseFrame frame = null;
        try {
            frame = new MessageFrame(correlationId, message, responseVersion);
        } catch (RuntimeException e) {
            // Responses repeat the client's strings, which can exceed the protocol's length limit once encoded again.
            session.closeForBadRequest("the response to " + ApiKeys.forId(message.apiKey()).name
                    + " cannot be encoded: " + e.getMessage());
        }
        completeWith(frame);
    }

    public void sendBytes(ByteBuffer body) {
        completeWith(new BytesFrame(correlationId, body));
    }

    public void completeWithoutResponse() {
        completeWith(null);
    }

    public void completeWith(@Nullable ResponseFrame frame) {
        Invariants.checkState(!completed, "a request was completed twice");
        completed = true;
        wakeUpTask = null;
        responseGuard = null;
        response = responseDropped ? null : frame;
        if (reservation != null) {
            reservation.releaseBytes();
        }
        session.getContext()
                .latencies()
                .recordLatency(apiKey, session.getContext().getLoop().getEventNanos() - startNanos);
        session.handleCompletion(this);
    }

    /** A response with a version 0 header and an encoded body. */
    private record BytesFrame(int correlationId, ByteBuffer body) implements ResponseFrame {
        @Override
        public int getMaxSizeBytes() {
            return 2 * Integer.BYTES + body.remaining();
        }

        @Override
        public void writeTo(ByteBuffer target) {
            target.putInt(getMaxSizeBytes() - Integer.BYTES)
                    .putInt(correlationId)
                    .put(body.duplicate());
        }
    }
}
