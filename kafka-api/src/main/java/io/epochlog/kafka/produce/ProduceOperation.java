package io.epochlog.kafka.produce;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.codec.CurrentLeader;
import io.epochlog.kafka.codec.ProduceRequestReader;
import io.epochlog.kafka.codec.ProduceResponseWriter;
import io.epochlog.kafka.codec.ProduceResult;
import io.epochlog.kafka.codec.TopicKey;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.AppendCallback;
import io.epochlog.replication.api.AppendResult;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RecordSummary;
import io.epochlog.replication.transaction.TransactionalBatch;
import io.epochlog.runtime.StageSampler;
import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One Produce request, which is answered once every batch is committed or has failed (R5), whatever its {@code acks}. It
 * keeps no reference to the request's bytes, and is reused with its exchange. Confined to the state thread.
 */
final class ProduceOperation implements ResponseFrame {
    /** An operation with more batches is not reused, which bounds the memory of the pool. */
    private static final int MAX_REUSED_BATCHES = 32;

    /** KIP-890: from this version on, a batch adds its partition to the transaction. */
    private static final short FIRST_VERSION_ADDING_PARTITIONS = 12;

    private final BrokerContext context;
    private final TopicCache topics;
    private final RetryOrder retryOrder;
    private final ProducerIdOwnership ownership;
    private final ProduceResponseWriter writer;
    private final Exchange exchange;
    private final StageSampler appendSampler;

    /** The current request uses the first {@code batchCount}. */
    private final List<BatchAppend> appends = new ArrayList<>(2);

    private int batchCount;

    /** The batches without a result, plus one while the request is being read. */
    private int openPartCount;

    private int requestTimeoutMs;
    private @Nullable String transactionalId;
    private boolean responseExpected;
    private boolean failed;
    private boolean sampled;
    private long sampledResultNanos;

    ProduceOperation(
            BrokerContext context,
            TopicCache topics,
            RetryOrder retryOrder,
            ProducerIdOwnership ownership,
            ProduceResponseWriter writer,
            Exchange exchange) {
        this.context = context;
        this.topics = topics;
        this.retryOrder = retryOrder;
        this.ownership = ownership;
        this.writer = writer;
        this.exchange = exchange;
        appendSampler = context.latencies().getAppendSampler();
    }

    /** Passes each batch without a validation error to its leader. Returns the number of batches. */
    int appendBatches(
            ProduceRequestReader request, Map<Integer, ApiError> errorsByBatchIndex, RecordSummaries summaries) {
        sampled = appendSampler.selectEvent();
        long startNanos = sampled ? context.getLoop().getMonotonicNanos() : 0;
        batchCount = 0;
        responseExpected = request.getAcks() != 0;
        requestTimeoutMs = request.getTimeoutMs();
        transactionalId = request.isTransactional() ? request.getTransactionalId() : null;
        openPartCount = 1;
        exchange.getSession().addProduceBytes(exchange.getSizeBytes());
        while (request.readNextTopic()) {
            TopicCache.Entry entry = topics.findEntry(request);
            TopicKey topicKey = entry == null ? request.getTopicKey() : entry.key();
            while (request.readNextPartition()) {
                ApiError validationError = errorsByBatchIndex.isEmpty() ? null : errorsByBatchIndex.get(batchCount);
                if (appends.size() == batchCount) {
                    appends.add(new BatchAppend());
                }
                BatchAppend append = appends.get(batchCount);
                append.records.copyFrom(summaries.getOrCreateSummary(batchCount++));
                append.resetResult(topicKey, request.getPartitionIndex());
                append.submitBatch(entry, request.selectBatch(), validationError);
            }
        }

        if (sampled) {
            appendSampler.recordNanos(context.getLoop().getMonotonicNanos() - startNanos);
        }
        completePart();
        return batchCount;
    }

    @Override
    public int getMaxSizeBytes() {
        return writer.computeMaxSizeBytes(appends, batchCount);
    }

    @Override
    public void writeTo(ByteBuffer target) {
        if (sampled) {
            context.latencies()
                    .getRespondStage()
                    .recordNanos(context.getLoop().getMonotonicNanos() - sampledResultNanos);
        }
        writer.writeResponse(target, exchange.getCorrelationId(), exchange.getVersion(), appends, batchCount);
    }

    @Override
    public int prefetchState() {
        int sum = 0;
        for (int index = 0; index < batchCount; index++) {
            sum += appends.get(index).sizeBytes;
        }
        return sum;
    }

    private void completePart() {
        if (--openPartCount > 0) {
            return;
        }
        if (failed || batchCount > MAX_REUSED_BATCHES) {
            // A failed operation is not reused, so the error fields of a result never need a reset.
            exchange.setReusableFrame(null);
        }
        exchange.getSession().addProduceBytes(-exchange.getSizeBytes());
        if (responseExpected) {
            if (!failed) {
                exchange.allowDelay();
            }
            if (sampled) {
                sampledResultNanos = context.getLoop().getMonotonicNanos();
            }
            exchange.sendFrame(this);
            return;
        }
        if (failed) {
            // With acks=0, a disconnect is the only way to make the client refresh its metadata.
            exchange.getSession().closeConnection();
        }
        exchange.completeWithoutResponse();
    }

    /** One batch of the request, with the header fields that a log line about it needs. */
    private final class BatchAppend extends ProduceResult implements AppendCallback {
        private final RecordSummary records = new RecordSummary();
        private @Nullable Topic topic;
        private @Nullable PartitionLeader leader;
        private int sizeBytes;
        private long maxTimestampMs;
        private long producerId;
        private short producerEpoch;
        private int firstSequence;
        private int recordCount;
        private long connectionId;
        private long arrivalIndex;

        void resetResult(TopicKey key, int index) {
            topicKey = key;
            partitionIndex = index;
            // Some clients read an error with offset 0 as a success.
            baseOffset = -1;
            logStartOffset = -1;
        }

        void submitBatch(TopicCache.@Nullable Entry entry, ByteBuffer batch, @Nullable ApiError validationError) {
            ApiError refusal =
                    validationError != null || entry == null ? validationError : findRefusal(entry.topic(), batch);
            if (refusal != null) {
                refuseBatch(entry == null ? null : entry.topic(), refusal);
                if (refusal.error().exception() instanceof RetriableException) {
                    // The leader has not seen this batch, and must not skip it when its successors are repeated.
                    exchange.getSession().renewConnectionId();
                }
            } else if (entry == null) {
                boolean deleted = context.getImage().isTopicDeleted(topicKey.getId());
                setError(deleted ? ProduceErrors.DELETED_TOPIC : ApiError.UNKNOWN_PRODUCE_PARTITION);
            } else {
                appendBatch(entry, batch);
            }
        }

        private void appendBatch(TopicCache.Entry entry, ByteBuffer batch) {
            sizeBytes = batch.remaining();
            maxTimestampMs = BatchHeader.getMaxTimestampMs(batch, batch.position());
            producerId = BatchHeader.getProducerId(batch, batch.position());
            firstSequence = BatchHeader.getFirstSequence(batch, batch.position());
            producerEpoch = BatchHeader.getProducerEpoch(batch, batch.position());
            recordCount = BatchHeader.getOffsetCount(batch, batch.position());
            arrivalIndex = retryOrder.allocateArrivalIndex();
            connectionId = exchange.getSession().getConnectionId();
            PartitionLeader servingLeader = topics.findServingLeader(entry, partitionIndex);
            if (servingLeader == null) {
                boolean known = partitionIndex >= 0
                        && partitionIndex < entry.topic().partitions().size();
                // This broker can become the leader before the next batch arrives.
                applyRetryOrder(entry.topic(), AppendResult.Status.NOT_LEADER);
                setError(known ? ProduceErrors.NOT_LEADER : ApiError.UNKNOWN_PRODUCE_PARTITION);
                addLeaderHint(entry.topic());
                return;
            }
            topic = entry.topic();
            leader = servingLeader;
            openPartCount++;
            if (transactionalId != null && TransactionBatches.isTransactional(batch, batch.position())) {
                exchange.getSession().getMetadataRequestState().markCoordinatorClient();
                context.participants()
                        .submitBatch(
                                servingLeader,
                                new TransactionalBatch(
                                        ByteBuffer.allocate(sizeBytes).put(0, batch, batch.position(), sizeBytes),
                                        transactionalId,
                                        exchange.getVersion() >= FIRST_VERSION_ADDING_PARTITIONS,
                                        connectionId,
                                        this));
            } else {
                servingLeader.appendInPlace(batch, connectionId, this);
            }
        }

        @Override
        public RetryBehavior getRetryBehavior() {
            return exchange.getSession().getProfile().getRetryBehavior(requestTimeoutMs);
        }

        @Override
        public GapEvidence getGapEvidence() {
            return ProducerIdTags.removeTag(producerId) < context.getImage().getFirstFlaggedProducerId()
                    ? GapEvidence.NONE
                    : GapEvidence.FLAGGED;
        }

        @Override
        public RecordSummary getRecordSummary() {
            return records;
        }

        @Override
        public void handleResult(AppendResult.Status leaderStatus, long resultOffset, boolean sequenceReused) {
            AppendResult.Status status = applyRetryOrder(Objects.requireNonNull(topic), leaderStatus);
            if (sequenceReused) {
                logSequenceReuse(Objects.requireNonNull(topic).name());
            }
            if (status == AppendResult.Status.COMMITTED) {
                baseOffset = resultOffset;
                logStartOffset = Objects.requireNonNull(leader).getLog().getLogStartOffset();
            } else {
                handleFailure(status, Objects.requireNonNull(topic));
            }
            // An idle operation must not keep a deleted topic in memory.
            topic = null;
            leader = null;
            completePart();
        }

        @CanIgnoreReturnValue
        private AppendResult.Status applyRetryOrder(Topic targetTopic, AppendResult.Status status) {
            ApiError error = ProduceErrors.convertStatus(status);
            boolean retriable = error != null && error.error().exception() instanceof RetriableException;
            if (producerId == BatchHeader.NO_PRODUCER_ID || (!retriable && retryOrder.isEmpty())) {
                return status;
            }
            PartitionId partitionId = new PartitionId(targetTopic.id(), partitionIndex);
            boolean followsRetry = retryOrder.recordResult(
                    new RetryOrder.Key(connectionId, partitionId, producerId),
                    new RetryOrder.Attempt(
                            arrivalIndex, new ProducerBatch(producerEpoch, firstSequence, recordCount, -1)),
                    retriable,
                    exchange.getSession().getProfile().hasBehavior(ClientBehavior.RETRIES_EVERY_BATCH));
            return followsRetry && !retriable ? AppendResult.Status.NOT_ENOUGH_REPLICAS_AFTER_APPEND : status;
        }

        private @Nullable ApiError findRefusal(Topic targetTopic, ByteBuffer batch) {
            ApiError refusal =
                    ownership.findRefusal(BatchHeader.getProducerId(batch, batch.position()), exchange.getSession());
            return refusal != null ? refusal : ProduceErrors.findPolicyError(targetTopic, batch, responseExpected);
        }

        private void handleFailure(AppendResult.Status status, Topic appendedTopic) {
            ApiError error = Objects.requireNonNull(ProduceErrors.convertStatus(status));
            String limitViolation =
                    ProduceErrors.describeLimitViolation(status, appendedTopic, sizeBytes, maxTimestampMs);
            if (limitViolation != null) {
                refuseBatch(appendedTopic, new ApiError(error.error(), limitViolation));
            } else if (error.error() == Errors.INVALID_RECORD || error.error() == Errors.INVALID_TIMESTAMP) {
                refuseBatch(appendedTopic, error);
            } else {
                setError(error);
            }
            if (status == AppendResult.Status.NOT_LEADER) {
                addLeaderHint(appendedTopic);
            }
        }

        private void setError(ApiError error) {
            failed = true;
            errorCode = error.getCode();
            errorMessage = error.message();
        }

        private void refuseBatch(@Nullable Topic targetTopic, ApiError refusal) {
            setError(refusal);
            if (targetTopic != null && !(refusal.error().exception() instanceof RetriableException)) {
                context.refusals()
                        .recordRefusedProducer(exchange.describeClient(), targetTopic.name(), refusal.message());
            }
            context.refusals()
                    .recordRefusal(
                            refusal.error() == Errors.POLICY_VIOLATION
                                    ? RefusalLog.Kind.MISSING_IDEMPOTENCE
                                    : RefusalLog.Kind.INVALID_BATCH,
                            () -> "refused a batch for partition=" + partitionIndex + " from "
                                    + exchange.describeClient() + ": " + refusal.message());
        }

        private void logSequenceReuse(String topicName) {
            context.refusals()
                    .recordRefusal(
                            RefusalLog.Kind.SEQUENCE_REUSE,
                            () -> "upgrade this producer's library (sarama to 1.62.0 or later): it reused sequence="
                                    + firstSequence
                                    + " for other records, and equal ones would be lost"
                                    + " as a retry; producerId=" + producerId + " topic=" + topicName
                                    + " partition=" + partitionIndex + " "
                                    + exchange.describeClient());
        }

        private void addLeaderHint(Topic hintedTopic) {
            currentLeader = CurrentLeader.convertHint(
                    context.leaders().findHint(hintedTopic, partitionIndex),
                    exchange.getSession().getListener().name());
        }
    }
}
