package io.epochlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.connection.InProcessConnection;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.EventLoop;
import io.epochlog.testkit.Simulation;
import io.epochlog.wire.EncodedRequest;
import io.epochlog.wire.ResponseDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * A connection that exchanges serialized frames with a simulated broker, and checks their size and order. The simulator's scenarios
 * use it too, through this module's test jar.
 */
public class TestClient extends InProcessConnection {
    private static final String CLIENT_ID = "test";

    private final Simulation simulation;
    private final long timeoutMs;
    private final @Nullable ClientListener listener;
    private final ArrayDeque<ResponseDecoder> decoders = new ArrayDeque<>();
    private final ArrayDeque<ByteBuffer> responses = new ArrayDeque<>();
    private int sentFrameCount;

    public String clientId = CLIENT_ID;
    public int nextCorrelationId;

    /** Runs after each response has arrived. */
    public Runnable responseListener = () -> {};

    public @Nullable String certificateSubject;

    /** Stands for {@link #deferIfTransportIsBehind}. */
    public Predicate<Runnable> transportBehind = _ -> false;

    /** Those of the latest response. */
    public @Nullable List<byte[]> sharedBlocks;

    /** Stands for {@link #admitPrincipal}. */
    public Predicate<String> principalAdmission = _ -> true;

    public BooleanSupplier inputPending = () -> false;
    public boolean discardsResponses;
    public boolean outputStalled;
    public int inPlaceCount;
    public boolean closed;
    public boolean resetOnClose;
    public boolean readingPaused;

    @SuppressWarnings("this-escape") // The session calls only findListener and the like, whose fields are set.
    protected TestClient(
            Simulation simulation,
            long timeoutMs,
            EventLoop loop,
            Function<ClientConnection, ClientSession> acceptor,
            @Nullable ClientListener listener) {
        super(loop);
        this.listener = listener;
        this.simulation = simulation;
        this.timeoutMs = timeoutMs;
        openSession(acceptor);
    }

    public static ByteBuffer encodeRequest(ApiMessage request, int version, int correlationId) {
        return EncodedRequest.encodeRequest(request, version, CLIENT_ID, correlationId)
                .payload();
    }

    public void sendFrame(ByteBuffer frame) {
        // Requests take both paths in turn: that of a network thread, and that of a broker with one core.
        if (sentFrameCount++ % 3 == 0) {
            submitDecodedRequest(frame);
        } else {
            sendFrameInPlace(frame);
        }
    }

    /** Runs {@code onAdmitted} once the broker would read a request of {@code sizeBytes}. */
    public void announceLargeRequest(int sizeBytes, boolean resumed, Runnable onAdmitted) {
        submitInput(session -> session.admitLargeRequest(sizeBytes, resumed, onAdmitted));
    }

    public void suspendLargeRequest() {
        submitInput(ClientSession::suspendLargeRequest);
    }

    public void sendRequest(ApiMessage request) {
        sendRequest(request, ApiKeys.forId(request.apiKey()).latestVersion(false));
    }

    public void sendRequest(ApiMessage request, int version) {
        sendFrame(encodeNextRequest(request, version));
    }

    /** Like {@link #sendRequest}, from a read buffer that is overwritten afterwards. */
    public void sendInPlace(ApiMessage request, int version) {
        sendFrameInPlace(encodeNextRequest(request, version));
    }

    /** Only {@link #callOperator} decodes the response, so no later one can be received. */
    public void sendOperatorRequest(OperatorRequest request) {
        sendFrame(OperatorProtocol.encodeRequest(request, clientId, nextCorrelationId++));
    }

    /** Waits for a response or for the connection's end, and returns whether there is a response. */
    public boolean awaitResponse() {
        simulation.runUntil(() -> hasResponse() || isClosed(), timeoutMs);
        return hasResponse();
    }

    public boolean hasResponse() {
        return !responses.isEmpty();
    }

    @Override
    public void enableResetOnClose() {
        resetOnClose = true;
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns the next response from its correlation ID on. */
    public ByteBuffer receiveFrame() {
        assertThat(awaitResponse())
                .as("a response before the connection closed")
                .isTrue();
        return responses.removeFirst();
    }

    public <T extends ApiMessage> T receiveResponse(Class<T> type) {
        ByteBuffer frame = receiveFrame();
        return type.cast(decoders.removeFirst().decodeResponse(frame));
    }

    public <T extends ApiMessage> T callApi(ApiMessage request, Class<T> type) {
        sendRequest(request);
        return receiveResponse(type);
    }

    public ApiMessage callApi(ApiMessage request, int version) {
        sendRequest(request, version);
        return receiveResponse(ApiMessage.class);
    }

    public OperatorResponse callOperator(OperatorRequest request) {
        sendOperatorRequest(request);
        return OperatorProtocol.decodeResponse(receiveFrame(), nextCorrelationId - 1);
    }

    public PartitionProduceResponse receiveProduceResponse() {
        return receiveResponse(ProduceResponseData.class)
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst();
    }

    public PartitionProduceResponse produceBatch(Topic topic, int index, MemoryRecords batch) {
        sendRequest(Requests.createProduce(topic, index, batch));
        return receiveProduceResponse();
    }

    /** Appends one-record batches with the given sequences, and requires success. */
    public void produceRecords(Topic topic, int index, int firstSequence, int endSequence, int valueBytes) {
        for (int sequence = firstSequence; sequence < endSequence; sequence++) {
            assertThat(produceBatch(topic, index, Requests.createBatch(sequence, 1, valueBytes))
                            .errorCode())
                    .isZero();
        }
    }

    public List<FetchResponseData.PartitionData> receiveFetchResults() {
        return receiveResponse(FetchResponseData.class).responses().getFirst().partitions();
    }

    public FetchResponseData.PartitionData fetchPartition(Topic topic, FetchPartition partition) {
        sendRequest(Requests.createFetch(topic, partition));
        return receiveFetchResults().getFirst();
    }

    public int getResponseCount() {
        return responses.size();
    }

    public void setUnsentSharedBytes(long sizeBytes) {
        submitInput(session -> session.handleUnsentSharedBytes(sizeBytes));
    }

    public void setUnsentBytes(long sizeBytes) {
        submitInput(session -> session.handleUnsentBytes(sizeBytes));
    }

    @Override
    public @Nullable ClientListener findListener() {
        return listener;
    }

    @Override
    public @Nullable String getCertificateSubject() {
        return certificateSubject;
    }

    @Override
    public boolean admitPrincipal(String principal) {
        return principalAdmission.test(principal);
    }

    @Override
    public void send(ResponseFrame response) {
        assertThat(closed).isFalse();
        if (discardsResponses) {
            return;
        }
        ByteBuffer frame = serializeResponse(response);
        sharedBlocks = response.encodeSharedBlocks();
        if (sharedBlocks != null) {
            ByteBuffer joinedBlocks = ByteBuffer.allocate(frame.limit());
            sharedBlocks.forEach(joinedBlocks::put);
            assertThat(joinedBlocks.flip()).isEqualTo(frame.duplicate().rewind());
        }

        responses.addLast(frame);
        responseListener.run();
    }

    @Override
    public boolean deferIfTransportIsBehind(Runnable retryTask) {
        return transportBehind.test(retryTask);
    }

    @Override
    public boolean hasPendingInput() {
        return inputPending.getAsBoolean();
    }

    @Override
    public void closeIfOutputStalled() {
        if (outputStalled) {
            close();
        }
    }

    @Override
    public void setReadingPaused(boolean paused) {
        readingPaused = paused;
    }

    @Override
    public void close() {
        submitInput(_ -> closed = true);
        super.close();
    }

    private void sendFrameInPlace(ByteBuffer frame) {
        submitInput(_ -> inPlaceCount += handleRequest(frame) ? 1 : 0);
    }

    private ByteBuffer encodeNextRequest(ApiMessage request, int version) {
        EncodedRequest encoded = EncodedRequest.encodeRequest(request, version, clientId, nextCorrelationId++);
        if (!(request instanceof ProduceRequestData produce && produce.acks() == 0)) {
            decoders.addLast(encoded.decoder());
        }
        return encoded.payload();
    }
}
