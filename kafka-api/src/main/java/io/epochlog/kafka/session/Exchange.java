package io.epochlog.kafka.session;

import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.Metrics;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response. Created on a network thread, then confined to the state thread. Its handler completes it
 * exactly once, also if the connection has closed meanwhile.
 */
public final class Exchange implements Runnable {
    private final Session session;
    private final RequestHeaderData header;
    private final int sizeBytes;
    private final StartMode startMode;
    private @Nullable Consumer<Exchange> handler;
    private @Nullable Runnable wakeUpTask;
    private @Nullable Consumer<ApiMessage> responseEditor;
    private @Nullable ResponseFrame response;
    private Metrics.@Nullable Histogram latency;
    private long startNanos;
    private boolean completed;
    private boolean delayable;

    public Exchange(
            Session session, RequestHeaderData header, int sizeBytes, StartMode startMode, Consumer<Exchange> handler) {
        this.session = session;
        this.header = header;
        this.sizeBytes = sizeBytes;
        this.startMode = startMode;
        this.handler = handler;
    }

    /** Hands the request to its session, as the task that {@link ClientSession#decodeRequest} returns. */
    @Override
    public void run() {
        session.addExchange(this);
    }

    public Session getSession() {
        return session;
    }

    public short getVersion() {
        return header.requestApiVersion();
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    StartMode getStartMode() {
        return startMode;
    }

    boolean isFetch() {
        return header.requestApiKey() == ApiKeys.FETCH.id;
    }

    boolean isDelayable() {
        return delayable;
    }

    /** Lets the response wait for later ones of the connection, as {@link AcknowledgementDelay} decides. */
    public void allowDelay() {
        delayable = true;
    }

    boolean isCompleted() {
        return completed;
    }

    public @Nullable ResponseFrame getResponse() {
        return response;
    }

    /** Describes the sender for a log line. */
    public String describeClient() {
        return "client.id=" + header.clientId() + " at "
                + session.getClientAddress().getHostAddress();
    }

    void startHandler() {
        Consumer<Exchange> startedHandler = Objects.requireNonNull(handler);
        handler = null;
        latency = session.getContext().latencies().findHistogram(header.requestApiKey());
        startNanos = latency == null ? 0 : session.getContext().getLoop().getMonotonicNanos();
        startedHandler.accept(this);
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

    public void sendResponse(ApiMessage message) {
        sendResponse(message, getVersion());
    }

    public void sendResponse(ApiMessage message, short version) {
        if (responseEditor != null) {
            responseEditor.accept(message);
        }
        ResponseFrame frame = null;
        try {
            frame = new MessageFrame(header.correlationId(), message, version);
        } catch (RuntimeException e) {
            // Responses repeat the client's strings, which can exceed the protocol's length limit once encoded again.
            session.closeForBadRequest("the response to " + ApiKeys.forId(message.apiKey()).name
                    + " cannot be encoded: " + e.getMessage());
        }
        completeWith(frame);
    }

    public void sendBytes(ByteBuffer body) {
        completeWith(new BytesFrame(header.correlationId(), body));
    }

    public void completeWithoutResponse() {
        completeWith(null);
    }

    public void completeWith(@Nullable ResponseFrame frame) {
        Invariants.checkState(!completed, "a request was completed twice");
        completed = true;
        wakeUpTask = null;
        response = frame;
        if (latency != null) {
            latency.recordNanos(session.getContext().getLoop().getMonotonicNanos() - startNanos);
        }
        session.handleCompletion(this);
    }

    /** A response with a version 0 header and an encoded body. */
    private record BytesFrame(int correlationId, ByteBuffer body) implements ResponseFrame {
        @Override
        public int getSizeBytes() {
            return 2 * Integer.BYTES + body.remaining();
        }

        @Override
        public void writeTo(ByteBuffer target) {
            target.putInt(getSizeBytes() - Integer.BYTES).putInt(correlationId).put(body.duplicate());
        }
    }
}
