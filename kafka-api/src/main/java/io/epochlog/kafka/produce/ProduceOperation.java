package io.epochlog.kafka.produce;

import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.client.ClientProfile;
import io.epochlog.kafka.client.LateRequestAnswer;
import io.epochlog.kafka.client.ProducerPacer;
import io.epochlog.kafka.codec.CurrentLeader;
import io.epochlog.kafka.codec.ProduceRequestReader;
import io.epochlog.kafka.codec.ProduceResponseWriter;
import io.epochlog.kafka.codec.ProduceResult;
import io.epochlog.kafka.codec.TopicKey;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.LeaderResolver.LeaderHint;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.OrderedRequest;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.kafka.session.Session;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.AppendCallback;
import io.epochlog.replication.api.AppendResult;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RecordSummary;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionalBatch;
import io.epochlog.runtime.StageSampler;
import io.epochlog.runtime.order.OrderKey;
import io.epochlog.runtime.order.RequestSender;
import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One Produce request, which is answered once every batch is committed or has failed (R5), whatever its {@code acks}. It
 * keeps no reference to a reused request buffer, and is reused with its exchange. Confined to the connection's shard, except that each
 * batch belongs to its partition's owner from {@code appendToLeader} to {@code handleResult}.
 */
final class ProduceOperation implements ResponseFrame {
    /** An operation with more batches is not reused, which bounds the memory of the pool. */
    private static final int MAX_REUSED_BATCHES = 32;

    /** A waiting batch keeps its whole request in memory, so one below this part of it is copied. */
    private static final int RETAINED_REQUEST_DIVISOR = 4;

    private final BrokerContext context;
    private final ProduceShard origin;
    private final Int2ObjectMap<ProduceShard> shardsByIndex;
    private final int originIndex;
    private final RetryOrder retryOrder;
    private final ProduceResponseWriter writer;
    private final Exchange exchange;
    private final StageSampler appendSampler;

    /** The current request uses the first {@code batchCount}. */
    private final List<BatchAppend> appends = new ArrayList<>(2);

    private int batchCount;

    /** The batches without a result, plus one while the request is being read. */
    private int openPartCount;

    private short produceVersion;
    private int requestTimeoutMs;
    private @Nullable String transactionalId;
    private ClientProfile profile = ClientProfile.UNKNOWN;
    private boolean epochPerTransaction;
    private boolean bytesReused;
    private boolean responseExpected;
    private boolean failed;
    private boolean sampled;
    private long sampledResultNanos;

    ProduceOperation(ProduceShard origin, Int2ObjectMap<ProduceShard> shardsByIndex, Exchange exchange) {
        this.origin = origin;
        this.shardsByIndex = shardsByIndex;
        this.exchange = exchange;
        context = origin.context();
        originIndex = context.runtime().shardIndex();
        retryOrder = origin.retryOrder();
        writer = origin.writer();
        appendSampler = context.latencies().getAppendSampler();
    }

    /** Passes each batch without a validation error to its leader. Returns the number of batches. With {@code reused}, the caller overwrites the request afterwards. */
    int appendBatches(
            ProduceRequestReader request,
            Map<Integer, ApiError> errorsByBatchIndex,
            RecordSummaries summaries,
            boolean reused) {
        sampled = appendSampler.selectEvent();
        long startNanos = sampled ? context.getLoop().getMonotonicNanos() : 0;
        batchCount = 0;
        responseExpected = request.getAcks() != 0;
        requestTimeoutMs = request.getTimeoutMs();
        transactionalId = request.isTransactional() ? request.getTransactionalId() : null;
        profile = exchange.getSession().getProfile();
        produceVersion = exchange.getVersion();
        epochPerTransaction = produceVersion >= TransactionalBatch.FIRST_VERSION_ADDING_PARTITIONS;
        bytesReused = reused;
        openPartCount = 1;
        exchange.getSession().addProduceBytes(exchange.getSizeBytes());
        while (request.readNextTopic()) {
            TopicCache.Entry entry = origin.topics().findEntry(request);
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
        if (context.shards().isSharded()) {
            exchange.getSession().getPlacement().recordProduce();
        }
        exchange.getSession().recordProduceRequest(produceVersion, exchange.getSizeBytes(), isPremature());
        // An editor adds the errors of the topics that the access check has removed from the request.
        if (batchCount == 0
                && !exchange.hasResponseEditor()
                && !profile.hasBehavior(ClientBehavior.SENDS_EMPTY_PRODUCE)) {
            refuseEmptyRequest();
        }
        completePart();
        return batchCount;
    }

    /**
     * KafkaJS sends a request without batches after it has confused two brokers, and would take the response for the acknowledgement
     * of the records that it left out. That response has no field for an error.
     */
    private void refuseEmptyRequest() {
        context.refusals()
                .recordClose(
                        exchange.getSession(),
                        RefusalLog.Kind.BAD_REQUEST,
                        "its Produce request has no batch; if this repeats, replace the producer");
        responseExpected = false;
        failed = true;
    }

    private boolean isPremature() {
        long minTimestampMs = Long.MAX_VALUE;
        long maxTimestampMs = Long.MIN_VALUE;
        for (int index = 0; index < batchCount; index++) {
            minTimestampMs = Math.min(minTimestampMs, appends.get(index).maxTimestampMs);
            maxTimestampMs = Math.max(maxTimestampMs, appends.get(index).maxTimestampMs);
        }
        return ProducerPacer.isPremature(batchCount, exchange.getSizeBytes(), maxTimestampMs - minTimestampMs);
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
        writer.setThrottleTimeMs(exchange.getSession().computeProduceThrottleTimeMs(exchange.getStartMs()));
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
        exchange.releaseRequestBytes(batchCount);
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
            // Without a response, a disconnect is the only way to make the client refresh its metadata.
            exchange.getSession().closeConnection();
        }
        exchange.completeWithoutResponse();
    }

    private static ByteBuffer copyBatch(ByteBuffer batch) {
        return ByteBuffer.allocate(batch.remaining()).put(0, batch, batch.position(), batch.remaining());
    }

    /** One batch of the request, with the header fields that a log line about it needs. */
    private final class BatchAppend extends ProduceResult implements AppendCallback, Runnable {
        private final RecordSummary records = new RecordSummary();
        private ProduceShard owner = origin;
        private TopicCache.@Nullable Entry topicEntry;

        /** Set while the batch counts as active there. */
        private @Nullable BatchRoutes routes;

        /** The batch on its way to another shard. */
        private @Nullable ByteBuffer forwardedBatch;

        private AppendResult.Status leaderStatus = AppendResult.Status.NOT_LEADER;
        private boolean sequenceReused;
        private boolean transactional;
        private TransactionalBatch.@Nullable Request transactionalRequest;

        /** Only for a batch of transaction protocol 1. */
        private @Nullable OrderedRequest orderedRequest;

        private boolean late;
        private boolean retainable;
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
                boolean corruptInTransaction = transactionalId != null && refusal.error() == Errors.CORRUPT_MESSAGE;
                refuseBatch(
                        entry == null ? null : entry.topic(),
                        corruptInTransaction ? ProduceErrors.convertToRetriable(refusal) : refusal);
                ProducerIdentity producer = transactionalId == null ? null : TransactionalBatch.findProducer(batch);
                if (producer != null || refusal.error().exception() instanceof RetriableException) {
                    // The leader has not seen this batch, and must not skip it when its successors are repeated.
                    exchange.getSession().renewConnectionId();
                }
                if (producer != null) {
                    recordCount = BatchHeader.getOffsetCount(batch, batch.position());
                    reportFinalError(producer);
                }
            } else if (entry == null) {
                boolean deleted = context.getImage().isDeletedForClients(topicKey.getId());
                setError(deleted ? ProduceErrors.DELETED_TOPIC : ApiError.UNKNOWN_PRODUCE_PARTITION);
                ProducerIdentity producer = transactionalId == null ? null : TransactionalBatch.findProducer(batch);
                if (producer != null) {
                    failBatchIfTopicIsDeleted(producer);
                }
            } else {
                appendBatch(entry, batch);
            }
        }

        private void appendBatch(TopicCache.Entry entry, ByteBuffer batch) {
            sizeBytes = batch.remaining();
            retainable = !bytesReused && sizeBytes >= exchange.getSizeBytes() / RETAINED_REQUEST_DIVISOR;
            maxTimestampMs = BatchHeader.getMaxTimestampMs(batch, batch.position());
            producerId = BatchHeader.getProducerId(batch, batch.position());
            firstSequence = BatchHeader.getFirstSequence(batch, batch.position());
            producerEpoch = BatchHeader.getProducerEpoch(batch, batch.position());
            recordCount = BatchHeader.getOffsetCount(batch, batch.position());
            arrivalIndex = retryOrder.allocateArrivalIndex();
            connectionId = exchange.getSession().getConnectionId();
            topicEntry = entry;
            owner = origin;
            openPartCount++;
            transactional = transactionalId != null && TransactionBatches.isTransactional(batch, batch.position());
            if (transactional) {
                transactionalRequest = new TransactionalBatch.Request(
                        connectionId, exchange.getCorrelationId(), exchange.getSizeBytes());
                exchange.getSession().getMetadataRequestState().markTransactionalClient();
                orderedRequest =
                        epochPerTransaction || !LateRequestAnswer.mayRefuseBatch(exchange.getVersion(), profile)
                                ? null
                                : new OrderedRequest(exchange, ApiKeys.PRODUCE, findRetryKey(entry.topic()));
            }
            if (entry.routes() != null && entry.routes().hasPartition(partitionIndex)) {
                routeBatch(entry.routes(), batch);
            } else {
                appendToLeader(batch);
            }
        }

        private @Nullable OrderKey findRetryKey(Topic topic) {
            if (!profile.hasBehavior(ClientBehavior.DISCONNECTS_AFTER_TIMEOUT)) {
                return null;
            }
            return OrderKey.createKey(ApiKeys.PRODUCE)
                    .addPart(topic.name())
                    .addPart(partitionIndex)
                    .addPart(producerId)
                    .addPart(producerEpoch)
                    .addPart(firstSequence);
        }

        private void routeBatch(BatchRoutes topicRoutes, ByteBuffer batch) {
            int ownerIndex = topicRoutes.acquireOwner(partitionIndex);
            if (ownerIndex == BatchRoutes.CHANGING) {
                handleResult(AppendResult.Status.NOT_LEADER, -1, false);
                return;
            }
            routes = topicRoutes;
            exchange.getSession().getPlacement().recordBatch(ownerIndex);
            if (ownerIndex == context.shards().getOwnIndex()) {
                appendToLeader(batch);
                return;
            }
            owner = shardsByIndex.get(ownerIndex);
            forwardedBatch = bytesReused ? copyBatch(batch) : batch.duplicate();
            origin.forwardedBatches().increment();
            context.shards().submitWork(ownerIndex, exchange.getSession(), sizeBytes, this);
        }

        /** Runs on the owner for a forwarded batch, and on the connection's shard for a result. */
        @Override
        public void run() {
            ByteBuffer batch = forwardedBatch;
            if (batch == null) {
                applyResult();
            } else {
                forwardedBatch = null;
                appendToLeader(batch);
            }
        }

        private void appendToLeader(ByteBuffer batch) {
            PartitionLeader servingLeader =
                    owner.topics().findServingLeader(Objects.requireNonNull(topicEntry), partitionIndex);
            leader = servingLeader;
            if (servingLeader == null) {
                // This broker can become the leader before the next batch arrives, so the retry order applies.
                handleResult(AppendResult.Status.NOT_LEADER, -1, false);
            } else if (transactional) {
                owner.context()
                        .participants()
                        .submitBatch(
                                servingLeader,
                                new TransactionalBatch(
                                        copyBatch(batch),
                                        Objects.requireNonNull(transactionalId),
                                        epochPerTransaction,
                                        Objects.requireNonNull(transactionalRequest),
                                        this));
            } else {
                servingLeader.appendInPlace(batch, connectionId, this);
            }
        }

        @Override
        public RetryBehavior getRetryBehavior() {
            return profile.getRetryBehavior(produceVersion, requestTimeoutMs);
        }

        @Override
        public boolean hasEpochPerTransaction() {
            return epochPerTransaction;
        }

        @Override
        public @Nullable RequestSender findSender() {
            return orderedRequest == null ? null : orderedRequest.getSender();
        }

        @Override
        public void handleLateBatch() {
            late = true;
        }

        @Override
        public GapEvidence getGapEvidence() {
            return ProducerIdTags.removeTag(producerId)
                            < owner.context().getImage().getFirstFlaggedProducerId()
                    ? GapEvidence.NONE
                    : GapEvidence.FLAGGED;
        }

        @Override
        public boolean isBatchRetainable() {
            return retainable;
        }

        @Override
        public RecordSummary getRecordSummary() {
            return records;
        }

        @Override
        public void handleResult(AppendResult.Status status, long resultOffset, boolean reused) {
            leaderStatus = status;
            sequenceReused = reused;
            if (status == AppendResult.Status.COMMITTED) {
                baseOffset = resultOffset;
                logStartOffset = Objects.requireNonNull(leader).getVisibleStartOffset();
            }
            leader = null;
            owner.context().shards().executeOn(originIndex, this);
        }

        private void applyResult() {
            Topic topic = Objects.requireNonNull(topicEntry).topic();
            if (routes != null) {
                routes.releaseOwner(partitionIndex);
            }
            // An idle operation must not keep a deleted topic in memory.
            topicEntry = null;
            routes = null;
            if (orderedRequest != null) {
                if (late && leaderStatus != AppendResult.Status.COMMITTED) {
                    orderedRequest.refuseLateRequest();
                }
                orderedRequest = null;
                late = false;
            }
            AppendResult.Status status = applyRetryOrder(topic, leaderStatus);
            if (sequenceReused) {
                logSequenceReuse(topic.name());
            }
            if (status != AppendResult.Status.COMMITTED) {
                resetResult(topicKey, partitionIndex);
                handleFailure(status, topic);
                // In protocol version 1, a batch outside the transaction can be a delayed one, which the coordinator
                // has judged.
                if (transactional && (epochPerTransaction || status != AppendResult.Status.NO_TRANSACTION)) {
                    ProducerIdentity producer = new ProducerIdentity(producerId, producerEpoch);
                    reportFinalError(producer);
                    failBatchIfTopicIsDeleted(producer);
                }
            }
            completePart();
        }

        /**
         * Makes the retriable error of a transactional batch final if a refreshed image lacks its topic, which is also when Metadata
         * reports it as unknown. Outside a transaction, a final error would make the client renumber its retries for other topics.
         */
        private void failBatchIfTopicIsDeleted(ProducerIdentity producer) {
            if (!profile.hasBehavior(ClientBehavior.HANGS_AFTER_TOPIC_DELETION)
                    || !(Errors.forCode(errorCode).exception() instanceof RetriableException)
                    || topicKey.findTopic(context.getImage()) != null) {
                return;
            }
            openPartCount++;
            context.refresher().refreshImageWithTimeout(imageCurrent -> {
                if (imageCurrent && topicKey.findTopic(context.getImage()) == null) {
                    setError(ProduceErrors.DELETED_TOPIC_OF_TRANSACTION);
                    reportFinalError(producer);
                }
                completePart();
            });
        }

        /** Holds a final error until the batch's transaction cannot commit, and replaces it if the coordinator does not answer. */
        private void reportFinalError(ProducerIdentity producer) {
            Errors error = Errors.forCode(errorCode);
            if (error.exception() instanceof RetriableException
                    || (error == Errors.MESSAGE_TOO_LARGE
                            && recordCount > 1
                            && profile.hasBehavior(ClientBehavior.SPLITS_OVERSIZED_BATCHES))) {
                return;
            }
            openPartCount++;
            context.participants()
                    .reportRefusal(
                            producer, Objects.requireNonNull(transactionalId), epochPerTransaction, rollbackOnly -> {
                                if (!rollbackOnly) {
                                    setError(ProduceErrors.UNREPORTED_REFUSAL);
                                }
                                completePart();
                            });
        }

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
                    profile.hasBehavior(ClientBehavior.RETRIES_EVERY_BATCH));
            return followsRetry && !retriable ? AppendResult.Status.NOT_ENOUGH_REPLICAS_AFTER_APPEND : status;
        }

        private @Nullable ApiError findRefusal(Topic targetTopic, ByteBuffer batch) {
            ApiError refusal = origin.ownership()
                    .findRefusal(BatchHeader.getProducerId(batch, batch.position()), exchange.getSession());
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
                if (status == AppendResult.Status.MISSING_KEY) {
                    invalidRecordIndexes = records.listKeylessIndexes();
                }
            } else {
                boolean known = partitionIndex >= 0
                        && partitionIndex < appendedTopic.partitions().size();
                setError(known ? error : ApiError.UNKNOWN_PRODUCE_PARTITION);
            }
            if (status == AppendResult.Status.NOT_LEADER) {
                addLeaderHint(appendedTopic);
            }
        }

        private void setError(ApiError error) {
            failed = true;
            errorCode = error.getCode();
            errorMessage = error.message();
            invalidRecordIndexes = NO_INDEXES;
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
            Session session = exchange.getSession();
            LeaderHint hint = context.leaders().findHint(hintedTopic, partitionIndex);
            BrokerState self = context.getImage().findBroker(context.runtime().nodeId());
            if (hint != null
                    && self != null
                    && session.getProfile().hasBehavior(ClientBehavior.MAY_STAY_AT_FORMER_LEADER)
                    && session.getOrCreateLeaderHints()
                            .recordHint(
                                    new PartitionId(hintedTopic.id(), partitionIndex),
                                    hint.epoch(),
                                    context.getLoop().getMonotonicMs())) {
                // The client's next Metadata or hint is then a change of the leader ID, which it follows.
                hint = new LeaderHint(self, hint.epoch());
            }
            currentLeader =
                    CurrentLeader.convertHint(hint, session.getListener().name());
        }
    }
}
