package io.epochlog.kafka.produce;

import io.epochlog.kafka.codec.ProduceRequestReader;
import io.epochlog.kafka.codec.ProduceResponseWriter;
import io.epochlog.kafka.codec.RequestReader;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.InPlaceHandler;
import io.epochlog.runtime.Metrics;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Produce: validates batches on the thread that read them, and hands them to a pooled {@link ProduceOperation}. */
public final class ProduceHandler implements InPlaceHandler {
    private static final ApiError MISSING_TRANSACTIONAL_ID = new ApiError(
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
            "a transactional batch needs a request with a transactional ID");

    /** A request that expands further is validated on a worker, because it would stall the other connections of its thread. */
    private static final int MAX_INLINE_DECOMPRESSED_BYTES = 4 << 20;

    private final BrokerContext context;
    private final TopicCache topics;
    private final RetryOrder retryOrder;
    private final ProducerIdOwnership ownership;
    private final Metrics.Counter batchCounter;
    private final ProduceRequestReader stateReader = new ProduceRequestReader();
    private final RecordSummaries stateSummaries = new RecordSummaries();
    private final BatchValidator stateValidator;
    private final BatchValidator workerValidator;
    private final ValidationQueue validationQueue;
    private final ProduceResponseWriter writer = new ProduceResponseWriter();

    /** Grows to one validator per network thread. */
    private final Queue<BatchValidator> idleValidators = new ConcurrentLinkedQueue<>();

    public ProduceHandler(BrokerContext context, ProducerIdOwnership ownership) {
        this.ownership = ownership;
        this.context = context;
        topics = new TopicCache(context);
        retryOrder = new RetryOrder(context.getLoop());
        stateValidator = createInlineValidator();
        validationQueue = new ValidationQueue(context);
        workerValidator = new BatchValidator(context.settings().maxDecompressedBytes());
        batchCounter = context.runtime()
                .metrics()
                .createCounter("kafka_produce_batches_total", "Batches received from producers");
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
        startOperation(exchange, Map.of(), stateSummaries);
    }

    private BatchValidator createInlineValidator() {
        return new BatchValidator(
                Math.min(MAX_INLINE_DECOMPRESSED_BYTES, context.settings().maxDecompressedBytes()));
    }

    private void startDecodedOperation(
            Exchange exchange, ByteBuffer body, Map<Integer, ApiError> errorsByBatchIndex, RecordSummaries summaries) {
        stateReader.openRequest(body, exchange.getVersion());
        startOperation(exchange, errorsByBatchIndex, summaries);
    }

    private void startOperation(
            Exchange exchange, Map<Integer, ApiError> errorsByBatchIndex, RecordSummaries summaries) {
        ProduceOperation operation = (ProduceOperation) exchange.getReusableFrame();
        if (operation == null) {
            operation = new ProduceOperation(context, topics, retryOrder, ownership, writer, exchange);
            exchange.setReusableFrame(operation);
        }
        batchCounter.add(operation.appendBatches(stateReader, errorsByBatchIndex, summaries));
    }

    /** Returns the errors by the batch's index within the request. */
    private static Map<Integer, ApiError> validateBatches(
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

    private static @Nullable ApiError findBatchError(BatchValidator validator, ProduceRequestReader request) {
        ByteBuffer batch = request.selectBatch();
        try {
            validator.validateBatch(batch);
            return TransactionBatches.isTransactional(batch, batch.position()) && !request.isTransactional()
                    ? MISSING_TRANSACTIONAL_ID
                    : null;
        } catch (InvalidBatchException e) {
            return e.toApiError();
        }
    }
}
