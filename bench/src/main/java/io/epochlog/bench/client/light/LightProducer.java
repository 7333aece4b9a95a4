package io.epochlog.bench.client.light;

import io.epochlog.bench.client.ProducerTask;
import io.epochlog.bench.client.RunContext;
import io.epochlog.bench.workload.ProducerSchedule;
import io.epochlog.bench.workload.RecordIdentity;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer with the Java client's batching rules: a broker is ready once any batch for it is full or has
 * lingered, and its request then takes the first unsent batch of each of its partitions. Retries keep their sequence
 * numbers. Where the Java client would renumber after an error, this one fails the run. Owned by its event loop.
 */
final class LightProducer implements LightClient {
    /** How often to look at the run's clock while its start time may still change. */
    private static final long MAX_SLEEP_US = 100_000;

    /** Records taken in one poll, so that a producer with a backlog cannot starve the others of its event loop. */
    private static final int MAX_RECORDS_PER_POLL = 1000;

    private record Attempt(BatchQueue queue, ProducerBatch batch, boolean wasFirst) {}

    private final ClientNetwork network;
    private final RunContext context;
    private final ProducerTask task;
    private final MetadataUpdater metadata;
    private final String topicName;
    private final Compression compression;
    private final long lingerUs;
    private final int batchSize;
    private final int maxRequestSize;
    private final int maxInFlightCount;
    private final @Nullable BatchQueue[] queues;
    /**
     * The queues that may have a batch to send, by leader ID, so that a poll skips a busy broker's backlog. An entry under
     * a former leader is dropped when it is next seen.
     */
    private final Map<Integer, Set<BatchQueue>> pendingQueuesByLeader = new LinkedHashMap<>();

    private long freeBufferSize;

    /** The record that waits for buffer memory. Meanwhile no batch lingers. */
    private @Nullable RecordIdentity blockedRecord;

    private boolean awaitingAcknowledgement;
    private @Nullable InitProducerIdResponseData producerId;
    private long producerIdRequestTimeUs;

    LightProducer(ClientNetwork network, MetadataCache cache, ProducerConfig config, ProducerTask task) {
        this.network = network;
        this.task = task;
        context = network.getContext();
        topicName = context.names().getTopicName(task.getTopicIndex());
        compression = Compression.of(config.getString("compression.type")).build();
        lingerUs = 1000 * config.getLong("linger.ms");
        batchSize = config.getInt("batch.size");
        maxRequestSize = config.getInt("max.request.size");
        maxInFlightCount = config.getInt("max.in.flight.requests.per.connection");
        freeBufferSize = config.getLong("buffer.memory");
        queues = new BatchQueue[context.workload().topology().getPartitionCount(task.getTopicIndex())];
        metadata = new MetadataUpdater(network, cache, new Semaphore(1), List.of(topicName), this::updateLeaders);
    }

    @Override
    public ClientNetwork getNetwork() {
        return network;
    }

    @Override
    public void poll() {
        if (metadata.hasAllTopics()) {
            if (producerId == null) {
                requestProducerId();
            } else {
                appendDueRecords();
                sendReadyBatches(producerId);
            }
        }
        metadata.poll();
    }

    @Override
    public CompletableFuture<Boolean> stop() {
        network.stop();
        return CompletableFuture.completedFuture(true);
    }

    private void requestProducerId() {
        BrokerConnection connection = network.isDue(producerIdRequestTimeUs) ? network.selectLeastLoaded() : null;
        if (connection == null) {
            return;
        }
        producerIdRequestTimeUs = ClientNetwork.NEVER;
        Runnable retry = () -> producerIdRequestTimeUs = network.computeRetryTimeUs(0);
        InitProducerIdRequestData request =
                new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(Integer.MAX_VALUE);
        connection.send(
                new InitProducerIdRequest.Builder(request),
                InitProducerIdResponse.class,
                response -> {
                    if (response.error() == Errors.NONE) {
                        producerId = response.data();
                    } else {
                        RequestErrors.requireRetriable("InitProducerId", response.error());
                        retry.run();
                    }
                },
                retry);
    }

    private void appendDueRecords() {
        long loadTimeUs = context.clock().getTimeUs();
        if (blockedRecord != null) {
            appendRecord(blockedRecord);
        }
        for (int count = 0;
                count < MAX_RECORDS_PER_POLL && canTakeRecord() && task.getNextTimeUs() <= loadTimeUs;
                count++) {
            appendRecord(task.takeNext());
            awaitingAcknowledgement = context.workload().traffic().synchronous();
        }
        if (canTakeRecord() && task.getNextTimeUs() != ProducerSchedule.FINISHED) {
            network.schedulePoll(ClientNetwork.getTimeUs()
                    + Math.min(task.getNextTimeUs() - context.clock().getTimeUs(), MAX_SLEEP_US));
        }
    }

    private boolean canTakeRecord() {
        return blockedRecord == null && !awaitingAcknowledgement;
    }

    /** Like the Java client, it blocks only for a record that needs a new batch. */
    private void appendRecord(RecordIdentity identity) {
        BatchQueue queue = getQueue(context.workload().topology().getIndexInTopic(identity.partitionIndex()));
        blockedRecord = null;
        if (freeBufferSize > 0) {
            freeBufferSize -= queue.append(identity, batchSize);
            markPending(queue);
        } else if (!queue.tryAppend(identity)) {
            blockedRecord = identity;
        }
    }

    private void markPending(BatchQueue queue) {
        if (queue.findNextBatch() != null) {
            pendingQueuesByLeader
                    .computeIfAbsent(queue.getLeader().getNodeId(), _ -> new LinkedHashSet<>())
                    .add(queue);
        }
    }

    private void sendReadyBatches(InitProducerIdResponseData producer) {
        // A send that fails at once marks its queues as pending again, hence the copy.
        for (Map.Entry<Integer, Set<BatchQueue>> entry : new ArrayList<>(pendingQueuesByLeader.entrySet())) {
            BrokerConnection connection = network.findConnection(entry.getKey());
            Set<BatchQueue> pendingQueues = entry.getValue();
            while ((connection == null || connection.getInFlightCount() < maxInFlightCount)
                    && hasReadyBatch(entry.getKey(), pendingQueues)) {
                if (connection == null) {
                    metadata.requestUpdate();
                }
                if (connection == null || !connection.ensureReady()) {
                    break;
                }
                sendRequest(connection, pendingQueues, producer);
            }
            if (pendingQueues.isEmpty()) {
                pendingQueuesByLeader.remove(entry.getKey(), pendingQueues);
            }
        }
    }

    private boolean hasReadyBatch(int leaderId, Set<BatchQueue> pendingQueues) {
        long nowUs = ClientNetwork.getTimeUs();
        long nextReadyTimeUs = ClientNetwork.NEVER;
        for (Iterator<BatchQueue> iterator = pendingQueues.iterator(); iterator.hasNext(); ) {
            BatchQueue queue = iterator.next();
            ProducerBatch batch = queue.getLeader().getNodeId() == leaderId ? queue.findNextBatch() : null;
            if (batch == null) {
                iterator.remove();
                continue;
            }
            boolean skipsLinger = blockedRecord != null || awaitingAcknowledgement || queue.isFull(batch, batchSize);
            long readyTimeUs = batch.getReadyTimeUs(
                    skipsLinger ? 0 : lingerUs, queue.getLeader().getEpoch());
            if (readyTimeUs <= nowUs) {
                return true;
            }
            nextReadyTimeUs = Math.min(nextReadyTimeUs, readyTimeUs);
        }
        network.schedulePoll(nextReadyTimeUs);
        return false;
    }

    private void sendRequest(
            BrokerConnection connection, Set<BatchQueue> pendingQueues, InitProducerIdResponseData producer) {
        long nowUs = ClientNetwork.getTimeUs();
        Map<Integer, Attempt> attempts = new LinkedHashMap<>();
        List<ProduceRequestData.PartitionProduceData> partitions = new ArrayList<>();
        int requestSize = 0;
        for (BatchQueue queue : pendingQueues) {
            ProducerBatch batch =
                    queue.getLeader().getNodeId() == connection.getNodeId() ? queue.findNextBatch() : null;
            if (batch == null || batch.getReadyTimeUs(0, queue.getLeader().getEpoch()) > nowUs) {
                continue;
            }
            requestSize += batch.getSize();
            if (requestSize > maxRequestSize && !attempts.isEmpty()) {
                break;
            }
            if (batch.getAttemptCount() == 0) {
                batch.encode(
                        context.codec(),
                        compression,
                        producer,
                        queue.takeSequences(batch.getRecords().size()));
            }
            attempts.put(queue.getPartition(), new Attempt(queue, batch, queue.isFirst(batch)));
            partitions.add(new ProduceRequestData.PartitionProduceData()
                    .setIndex(queue.getPartition())
                    .setRecords(batch.startAttempt(queue.getLeader().getEpoch())));
        }
        // The served queues move to the end, so that the size limit starves none.
        for (Attempt attempt : attempts.values()) {
            pendingQueues.remove(attempt.queue());
            pendingQueues.add(attempt.queue());
        }
        ProduceRequestData request = new ProduceRequestData()
                .setAcks((short) -1)
                .setTimeoutMs(network.getSettings().requestTimeoutMs());
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topicName)
                        .setTopicId(metadata.getSnapshot().getTopicId(task.getTopicIndex()))
                        .setPartitionData(partitions));
        connection.send(
                ProduceRequest.builder(request),
                ProduceResponse.class,
                response -> {
                    connection.throttleRequests(response.throttleTimeMs());
                    handleResponse(response.data(), attempts);
                },
                () -> attempts.values().forEach(this::scheduleRetry));
    }

    private void handleResponse(ProduceResponseData response, Map<Integer, Attempt> attempts) {
        response.nodeEndpoints().forEach(node -> network.addBroker(new Node(node.nodeId(), node.host(), node.port())));
        for (ProduceResponseData.TopicProduceResponse topic : response.responses()) {
            for (ProduceResponseData.PartitionProduceResponse partition : topic.partitionResponses()) {
                handlePartition(
                        partition,
                        Objects.requireNonNull(
                                attempts.remove(partition.index()), "Produce answered a partition that was not sent"));
            }
        }
        if (!attempts.isEmpty()) {
            throw new IllegalStateException("the Produce response omits partitions " + attempts.keySet());
        }
    }

    private void handlePartition(ProduceResponseData.PartitionProduceResponse response, Attempt attempt) {
        Errors error = Errors.forCode(response.errorCode());
        if (error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER) {
            List<RecordIdentity> records = attempt.batch().getRecords();
            for (int index = 0; index < records.size(); index++) {
                task.handleAcknowledgement(
                        records.get(index),
                        response.baseOffset() < 0 ? response.baseOffset() : response.baseOffset() + index);
            }
            attempt.queue().remove(attempt.batch());
            markPending(attempt.queue());
            freeBufferSize += attempt.batch().getCapacity();
            if (awaitingAcknowledgement) {
                awaitingAcknowledgement = false;
                task.resumeSchedule();
            }
            return;
        }
        if (error != Errors.OUT_OF_ORDER_SEQUENCE_NUMBER || attempt.wasFirst()) {
            RequestErrors.requireRetriable("Produce", error);
        }
        if (error.exception() instanceof InvalidMetadataException) {
            attempt.queue()
                    .getLeader()
                    .applyHint(
                            response.currentLeader().leaderId(),
                            response.currentLeader().leaderEpoch());
            metadata.requestUpdate();
        }
        scheduleRetry(attempt);
    }

    private void scheduleRetry(Attempt attempt) {
        attempt.batch().scheduleRetry(network.computeRetryTimeUs(attempt.batch().getAttemptCount() - 1));
        markPending(attempt.queue());
    }

    private BatchQueue getQueue(int partition) {
        BatchQueue queue = queues[partition];
        if (queue == null) {
            queue = new BatchQueue(partition);
            metadata.getSnapshot().updateLeader(task.getTopicIndex(), partition, queue.getLeader());
            queues[partition] = queue;
        }
        return queue;
    }

    private boolean updateLeaders() {
        boolean hasChanged = false;
        for (BatchQueue queue : queues) {
            if (queue != null) {
                int previousEpoch = queue.getLeader().getEpoch();
                metadata.getSnapshot().updateLeader(task.getTopicIndex(), queue.getPartition(), queue.getLeader());
                hasChanged |= queue.getLeader().getEpoch() != previousEpoch;
                markPending(queue);
            }
        }
        return hasChanged;
    }
}
