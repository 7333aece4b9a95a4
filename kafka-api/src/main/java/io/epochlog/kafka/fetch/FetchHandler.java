package io.epochlog.kafka.fetch;

import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.common.DeadlineQueue;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.common.LegacyErrors;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ConsumerState;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.ResponsePacer;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.network.Endpoint;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.Errors;

/**
 * Fetch, without sessions. A request passes through {@link PartitionFetch#checkPosition}, waits in a {@link LongPoll} and
 * possibly in the {@link FetchQueue}, and gets its records from a {@link FetchReader}. Confined to the state thread.
 */
public final class FetchHandler {
    private static final short FIRST_VERSION_WITH_HINTS = 16;
    private static final long MAX_WAIT_MS = 30_000;
    /**
     * A consumer that looked up a position is about to add a partition to its requests, as after a failover, and cannot
     * until its long poll returns. For this long after a lookup, polls last {@link #WAIT_AFTER_LOOKUP_MS} at most.
     */
    private static final long LOOKUP_WINDOW_MS = 100;

    private static final long WAIT_AFTER_LOOKUP_MS = 20;
    /** A response of this size is worth its socket calls, so the next one is not paced. */
    private static final int UNPACED_RESPONSE_BYTES = 256 * 1024;

    /** About this many partitions in a request cost as much as its socket calls. */
    private static final double PARTITIONS_PER_REQUEST = 32;

    private final BrokerContext context;
    private final DeadlineQueue deadlines;
    private final ResponsePacer pacer;
    private final FetchQueue queue;
    private final ResponseSizeLimit sizeLimit = new ResponseSizeLimit();
    private final Metrics.Counter responseCounter;
    private final Metrics.Counter byteCounter;

    public FetchHandler(BrokerContext context) {
        this.context = context;
        deadlines = context.deadlines();
        queue = new FetchQueue(context.getLoop());
        pacer = new ResponsePacer(
                context.settings().pacedResponseRate(), context.settings().maxFetchPacingMs());
        Metrics metrics = context.runtime().metrics();
        responseCounter = metrics.createCounter("kafka_fetch_responses_total", "Fetch responses to consumers");
        byteCounter = metrics.createCounter("kafka_fetch_bytes_total", "Record bytes sent to consumers");
        metrics.registerGauge(
                "kafka_fetch_pacing_milliseconds",
                "How long a record may wait for others to share a Fetch response",
                pacer::getIntervalMs);
    }

    public void handleRequest(Exchange exchange, FetchRequestData request) {
        if (request.sessionEpoch() > 0) {
            exchange.sendResponse(new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code()));
            return;
        }
        FetchResponseData response = new FetchResponseData();
        List<PartitionFetch> partitions = resolvePartitions(request, response);
        for (PartitionFetch partition : partitions) {
            if (partition.isClientAhead()) {
                context.refresher().refreshImage(_ -> {
                    FetchResponseData newResponse = new FetchResponseData();
                    checkPositions(exchange, request, newResponse, resolvePartitions(request, newResponse));
                });
                return;
            }
        }
        checkPositions(exchange, request, response, partitions);
    }

    /** Adds an entry for each requested partition to {@code response}, in request order. */
    private List<PartitionFetch> resolvePartitions(FetchRequestData request, FetchResponseData response) {
        List<PartitionFetch> partitions = new ArrayList<>();
        for (FetchTopic requestedTopic : request.topics()) {
            Topic topic = KafkaIds.findTopic(context.getImage(), requestedTopic.topic(), requestedTopic.topicId());
            FetchableTopicResponse topicResponse = new FetchableTopicResponse()
                    .setTopic(requestedTopic.topic())
                    .setTopicId(requestedTopic.topicId());
            response.responses().add(topicResponse);
            for (FetchPartition requestedPartition : requestedTopic.partitions()) {
                PartitionFetch partition = new PartitionFetch(context.leaders(), topic, requestedPartition);
                if (topic == null && !requestedTopic.topicId().equals(Uuid.ZERO_UUID)) {
                    partition.setError(Errors.UNKNOWN_TOPIC_ID);
                }
                topicResponse.partitions().add(partition.getResult());
                partitions.add(partition);
            }
        }
        return partitions;
    }

    private void checkPositions(
            Exchange exchange, FetchRequestData request, FetchResponseData response, List<PartitionFetch> partitions) {
        Runnable readTask = () -> submitRead(exchange, request, response, partitions);
        CompletionBarrier barrier = new CompletionBarrier(() -> {
            long nowMs = context.getLoop().getMonotonicMs();
            ConsumerState consumer = exchange.getSession().getConsumerState();
            long maxWaitMs =
                    consumer.getPositionLookupMs() > nowMs - LOOKUP_WINDOW_MS ? WAIT_AFTER_LOOKUP_MS : MAX_WAIT_MS;
            new LongPoll(deadlines, exchange, partitions, request.minBytes(), readTask)
                    .startWaiting(nowMs, Math.min(request.maxWaitMs(), maxWaitMs));
        });
        for (PartitionFetch partition : partitions) {
            partition.checkPosition(
                    barrier, exchange.getSession().getConsumerState().getDivergedPositions());
        }
        barrier.completePart();
    }

    private void submitRead(
            Exchange exchange, FetchRequestData request, FetchResponseData response, List<PartitionFetch> partitions) {
        if (queue.isEmpty() && !exchange.getSession().isTransportBacklogged()) {
            readRecords(exchange, request, response, partitions);
            return;
        }
        long estimatedBytes = 0;
        for (PartitionFetch partition : partitions) {
            estimatedBytes += partition.countReadableBytes(FetchQueue.LARGE_READ_BYTES);
        }
        queue.enqueueRead(
                estimatedBytes,
                exchange.getSession()::isTransportBacklogged,
                () -> readRecords(exchange, request, response, partitions));
    }

    private void readRecords(
            Exchange exchange, FetchRequestData request, FetchResponseData response, List<PartitionFetch> partitions) {
        int maxBytes = Math.clamp(
                request.maxBytes(), 1, Math.min(context.settings().maxFetchBytes(), sizeLimit.getLimitBytes()));
        new FetchReader(
                        context.diskReads(),
                        exchange.getSession(),
                        partitions,
                        maxBytes,
                        sizeBytes -> sendResponse(exchange, response, partitions, sizeBytes))
                .readRecords();
    }

    private void sendResponse(
            Exchange exchange, FetchResponseData response, List<PartitionFetch> partitions, long sizeBytes) {
        boolean caughtUp = true;
        for (PartitionFetch partition : partitions) {
            caughtUp &= partition.isCaughtUp();
            partition.completeResult();
            FetchResponseData.PartitionData result = partition.getResult();
            result.setErrorCode(LegacyErrors.adaptFetchCode(result.errorCode(), exchange.getVersion()));
            if (exchange.getVersion() >= FIRST_VERSION_WITH_HINTS) {
                addLeaderHint(response, partition);
            }
        }
        long nowMs = context.getLoop().getMonotonicMs();
        pacer.recordResponse(
                nowMs,
                1 + (partitions.size() - 1) / PARTITIONS_PER_REQUEST,
                exchange.getSession().getFetchQueueDelayNanos());
        boolean paced = caughtUp && sizeBytes > 0 && sizeBytes < UNPACED_RESPONSE_BYTES;
        exchange.getSession().getConsumerState().recordResponse(nowMs, paced ? pacer.getIntervalMs() : 0);
        sizeLimit.recordResponse(exchange.getSession().getConsumerState(), sizeBytes, nowMs);
        responseCounter.increment();
        byteCounter.add(sizeBytes);
        exchange.sendResponse(response);
    }

    private static void addLeaderHint(FetchResponseData response, PartitionFetch partition) {
        LeaderResolver.LeaderHint hint = partition.findLeaderHint();
        if (hint == null) {
            return;
        }
        partition.getResult().currentLeader().setLeaderId(hint.getBrokerId()).setLeaderEpoch(hint.epoch());
        if (response.nodeEndpoints().find(hint.getBrokerId()) == null) {
            Endpoint endpoint = hint.broker().profile().kafkaEndpoint();
            response.nodeEndpoints()
                    .add(new FetchResponseData.NodeEndpoint()
                            .setNodeId(hint.getBrokerId())
                            .setHost(endpoint.host())
                            .setPort(endpoint.port())
                            .setRack(KafkaIds.findRack(hint.broker())));
        }
    }
}
