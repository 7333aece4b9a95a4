package io.epochlog.kafka.fetch;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.kafka.client.ConsumerState;
import io.epochlog.kafka.codec.FetchRequestReader;
import io.epochlog.kafka.codec.FetchResponseWriter;
import io.epochlog.kafka.codec.FetchResult;
import io.epochlog.kafka.codec.RequestReader;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.InPlaceHandler;
import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.Metrics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;

/** Fetch: passes each request to its connection's {@link FetchOperation}, and encodes the responses. Confined to the state thread, except for {@link #decodeBody}. */
public final class FetchHandler implements InPlaceHandler {
    private final BrokerContext context;
    private final CongestionDetector congestionDetector;
    private final ReplayThrottle replayThrottle;
    private final RemoteWindow.Shard remoteWindows = new RemoteWindow.Shard();
    private final FetchRequestReader stateReader = new FetchRequestReader();
    private final FetchFrame frame = new FetchFrame();
    private final Metrics.Counter responseCounter;
    private final Metrics.Counter incrementalCounter;
    private final Metrics.Counter byteCounter;
    private final Metrics.Counter remoteCounter;
    private final Map<Integer, FetchHandler> handlersByShardIndex = new HashMap<>();

    public FetchHandler(BrokerContext context) {
        this.context = context;
        BatchingDelay delay = context.runtime().batchingDelay();
        congestionDetector = new CongestionDetector(context.getLoop(), delay);
        replayThrottle = new ReplayThrottle(context.getLoop(), delay);
        Metrics metrics = context.runtime().metrics();
        responseCounter = metrics.createCounter("kafka_fetch_responses_total", "Fetch responses to consumers");
        incrementalCounter = metrics.createCounter(
                "kafka_incremental_fetch_responses_total", "Fetch responses that continued a fetch session");
        remoteCounter = metrics.createCounter(
                "kafka_forwarded_fetches_total",
                "Fetch responses with partitions of another shard than their connection's");
        byteCounter = metrics.createCounter("kafka_fetch_bytes_total", "Record bytes sent to consumers");
        metrics.registerGauge(
                "kafka_fetch_pacing_milliseconds",
                "How long a record may wait for others to share a Fetch response",
                delay::getFetchDelayMs);
    }

    /** {@code handlers} are those of all online shards. */
    public void linkShards(List<FetchHandler> handlers) {
        handlers.forEach(
                handler -> handlersByShardIndex.put(handler.context.runtime().shardIndex(), handler));
    }

    @Override
    public Consumer<Exchange> decodeBody(RequestHeaderData header, ByteBuffer body) {
        FetchRequestReader reader = new FetchRequestReader();
        reader.openRequest(body, header.requestApiVersion());
        reader.skipToEnd();
        return exchange -> {
            openRequest(body, exchange.getVersion());
            startRequest(exchange);
        };
    }

    @Override
    public RequestReader getReader() {
        return stateReader;
    }

    @Override
    public boolean validateRequest() {
        return true;
    }

    @Override
    public void startRequest(Exchange exchange) {
        ConsumerState consumer = exchange.getSession().getConsumerState();
        FetchOperation operation = (FetchOperation) consumer.getFetchState();
        if (operation == null) {
            operation = new FetchOperation(context, this, exchange.getSession());
            consumer.setFetchState(operation);
        }
        operation.startRequest(exchange, stateReader);
    }

    RemoteWindow.Shard getRemoteWindows() {
        return remoteWindows;
    }

    ReplayThrottle getReplayThrottle() {
        return replayThrottle;
    }

    CongestionDetector getCongestionDetector() {
        return congestionDetector;
    }

    BrokerContext getContext() {
        return context;
    }

    FetchHandler getShardHandler(int shardIndex) {
        return Objects.requireNonNull(handlersByShardIndex.get(shardIndex));
    }

    /** Returns this shard's reader, which is valid until the next request. It does not change {@code body}. */
    @CanIgnoreReturnValue
    FetchRequestReader openRequest(ByteBuffer body, short version) {
        stateReader.openRequest(body, version);
        return stateReader;
    }

    void countRemoteResponse() {
        remoteCounter.increment();
    }

    /** Returns the empty list of the results that {@link #sendResponse} sends. */
    List<FetchResult> beginResponse() {
        frame.results.clear();
        return frame.results;
    }

    /** Called while the connection is being dequeued. */
    void sendResponse(Exchange exchange, int sessionId, boolean incremental, long recordBytes) {
        frame.writer.setSessionId(sessionId);
        frame.correlationId = exchange.getCorrelationId();
        frame.version = exchange.getVersion();
        responseCounter.increment();
        byteCounter.add(recordBytes);
        if (incremental) {
            incrementalCounter.increment();
        }
        exchange.sendFrame(frame);
    }

    /** All connections share one frame, because each response is serialized before the next is built. */
    private static final class FetchFrame implements ResponseFrame {
        final FetchResponseWriter writer = new FetchResponseWriter();
        final List<FetchResult> results = new ArrayList<>();
        int correlationId;
        short version;

        @Override
        public int getMaxSizeBytes() {
            return writer.computeMaxSizeBytes(results, results.size());
        }

        @Override
        public void writeTo(ByteBuffer target) {
            writer.writeResponse(target, correlationId, version, results, results.size());
        }
    }
}
