package io.epochlog.kafka.produce;

import io.epochlog.kafka.codec.ProduceRequestReader;
import io.epochlog.kafka.codec.ProduceResponseWriter;
import io.epochlog.kafka.codec.RequestReader;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.InPlaceHandler;
import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.SessionPlacement;
import io.epochlog.runtime.Metrics;
import io.epochlog.storage.record.TransactionBatches;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Produce: validates batches on the thread that read them, and hands them to a pooled {@link ProduceOperation}. */
public final class ProduceHandler implements InPlaceHandler, SessionPlacement.MovableState {
    private static final ApiError MISSING_TRANSACTIONAL_ID = new ApiError(
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
            "a transactional batch needs a request with a transactional ID");

    /** A request that expands further is validated on a worker, because it would stall the other connections of its thread. */
    private static final int MAX_INLINE_DECOMPRESSED_BYTES = 4 << 20;

    private final BrokerContext context;
    private final ProduceShard shard;
    private final Int2ObjectMap<ProduceShard> shardsByIndex = new Int2ObjectOpenHashMap<>();
    private final Metrics.Counter batchCounter;
    private final ProduceRequestReader stateReader = new ProduceRequestReader();
    private final RecordSummaries stateSummaries = new RecordSummaries();
    private final BatchValidator stateValidator;
    private final BatchValidator workerValidator;
    private final ValidationQueue validationQueue;

    /** Grows to one validator per network thread. */
    private final Queue<BatchValidator> idleValidators = new ConcurrentLinkedQueue<>();

    public ProduceHandler(BrokerContext context, ProducerIdOwnership ownership) {

        this.context = context;
        shard = new ProduceShard(
                context,
                new TopicCache(context),
                new RetryOrder(context.getLoop()),
                ownership,
                new ProduceResponseWriter(),
                context.runtime()
                        .metrics()
                        .createCounter(
                                "kafka_forwarded_batches_total",
                                "Produced batches for another shard than their connection's"));
        stateValidator = createInlineValidator();
        validationQueue = new ValidationQueue(context);
        workerValidator = new BatchValidator(context.settings().maxDecompressedBytes());
        batchCounter = context.runtime()
                .metrics()
                .createCounter("kafka_produce_batches_total", "Batches received from producers");
    }

    /** {@code handlers} are those of all online shards. */
    public void linkShards(List<ProduceHandler> handlers) {
        handlers.forEach(handler -> shardsByIndex.put(handler.context.runtime().shardIndex(), handler.shard));
    }

    @Override
    public Runnable exportState(Session session, int targetIndex) {
        return shard.retryOrder()
                .exportConnection(
                        session.getConnectionId(),
                        shardsByIndex.get(targetIndex).retryOrder());
    }

    @Override
    public Consumer<Exchange> decodeBody(RequestHeaderData header, ByteBuffer body) {
        ProduceRequestReader reader = new ProduceRequestReader();
        reader.openRequest(body.duplicate(), header.requestApiVersion());
        reader.skipToEnd();
        reader.rewindTopics();
        BatchValidator validator = idleValidators.poll();
        if (validator == null) {
            validator = createInlineValidator();
        }
        RecordSummaries summaries = new RecordSummaries();
        Map<Integer, ApiError> errorsByBatchIndex = validateBatches(reader, validator, summaries);
        boolean limitExceeded = validator.isLimitExceeded();
        idleValidators.add(validator);
        if (!limitExceeded) {
            return exchange -> startDecodedOperation(exchange, body, errorsByBatchIndex, summaries);
        }
        reader.rewindTopics();
        return exchange -> validationQueue.submitValidation(exchange.getSession(), () -> {
            Map<Integer, ApiError> errors = validateBatches(reader, workerValidator, summaries);
            return () -> startDecodedOperation(exchange, body, errors, summaries);
        });
    }

    @Override
    public RequestReader getReader() {
        return stateReader;
    }

    @Override
    public boolean validateRequest() {
        return validateBatches(stateReader, stateValidator, stateSummaries).isEmpty();
    }

    @Override
    public void startRequest(Exchange exchange) {
        startOperation(exchange, Map.of(), stateSummaries, /* bytesReused= */ true);
    }

    private BatchValidator createInlineValidator() {
        return new BatchValidator(
                Math.min(MAX_INLINE_DECOMPRESSED_BYTES, context.settings().maxDecompressedBytes()));
    }

    private void startDecodedOperation(
            Exchange exchange, ByteBuffer body, Map<Integer, ApiError> errorsByBatchIndex, RecordSummaries summaries) {
        stateReader.openRequest(body, exchange.getVersion());
        startOperation(exchange, errorsByBatchIndex, summaries, /* bytesReused= */ false);
    }

    private void startOperation(
            Exchange exchange,
            Map<Integer, ApiError> errorsByBatchIndex,
            RecordSummaries summaries,
            boolean bytesReused) {
        ProduceOperation operation = (ProduceOperation) exchange.getReusableFrame();
        if (operation == null) {
            operation = new ProduceOperation(shard, shardsByIndex, exchange);
            exchange.setReusableFrame(operation);
        }
        batchCounter.add(operation.appendBatches(stateReader, errorsByBatchIndex, summaries, bytesReused));
    }

    /** Returns the errors by the batch's index within the request. */
    private Map<Integer, ApiError> validateBatches(
            ProduceRequestReader reader, BatchValidator validator, RecordSummaries summaries) {
        ApiError requestError = findRequestError(reader);
        Map<Integer, ApiError> errors = null;
        validator.beginRequest();
        for (int batchIndex = 0; reader.readNextTopic(); ) {
            for (; reader.readNextPartition(); batchIndex++) {
                ApiError error = requestError != null ? requestError : findBatchError(validator, reader);
                if (error != null) {
                    errors = errors == null ? new HashMap<>() : errors;
                    errors.put(batchIndex, error);
                } else {
                    summaries.getOrCreateSummary(batchIndex).copyFrom(validator.getRecordSummary());
                }
            }
        }
        return errors == null ? Map.of() : errors;
    }

    private static @Nullable ApiError findRequestError(ProduceRequestReader request) {
        if (request.getAcks() < -1 || request.getAcks() > 1) {
            return new ApiError(Errors.INVALID_REQUIRED_ACKS, "acks=" + request.getAcks() + " must be -1, 0 or 1");
        }
        return null;
    }

    private @Nullable ApiError findBatchError(BatchValidator validator, ProduceRequestReader request) {
        ByteBuffer batch = request.selectBatch();
        try {
            validator.validateBatch(batch);
            return TransactionBatches.isTransactional(batch, batch.position()) && !request.isTransactional()
                    ? MISSING_TRANSACTIONAL_ID
                    : null;
        } catch (InvalidBatchException e) {
            return e.toApiError();
        } catch (RuntimeException e) {
            context.failureGuard().containFailure("validate a batch", e);
            return new ApiError(Errors.INVALID_RECORD, "the broker cannot validate the batch; its log has the cause");
        }
    }
}
