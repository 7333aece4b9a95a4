package io.epochlog.kafka.produce;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.common.LegacyErrors;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.AppendResult;
import io.epochlog.replication.PartitionLeader;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.storage.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One Produce request, which is answered once every batch is committed or has failed (R5), whatever its {@code acks}. Built
 * on a network thread, then confined to the state thread.
 */
final class ProduceOperation {
    private static final short FIRST_VERSION_WITH_HINTS = 10;

    private final BrokerContext context;
    private final boolean responseExpected;
    private final ProduceResponseData response = new ProduceResponseData();
    private final List<Batch> batches = new ArrayList<>();
    private boolean failed;

    private record Batch(
            TopicProduceResponse topicResponse,
            PartitionProduceResponse result,
            ByteBuffer bytes,
            @Nullable ApiError validationError) {}

    ProduceOperation(BrokerContext context, boolean responseExpected) {
        this.context = context;
        this.responseExpected = responseExpected;
    }

    TopicProduceResponse addTopic(String name, Uuid topicId) {
        TopicProduceResponse topicResponse =
                new TopicProduceResponse().setName(name).setTopicId(topicId);
        response.responses().add(topicResponse);
        return topicResponse;
    }

    void addBatch(
            TopicProduceResponse topicResponse,
            int partitionIndex,
            ByteBuffer bytes,
            @Nullable ApiError validationError) {
        // Some clients read an error with offset 0 as a success.
        PartitionProduceResponse result =
                new PartitionProduceResponse().setIndex(partitionIndex).setBaseOffset(-1);
        topicResponse.partitionResponses().add(result);
        batches.add(new Batch(topicResponse, result, bytes, validationError));
    }

    int getBatchCount() {
        return batches.size();
    }

    void appendBatches(Exchange exchange, Runnable onCompletion) {
        CompletionBarrier barrier = new CompletionBarrier(() -> {
            onCompletion.run();
            completeExchange(exchange);
        });
        MetadataImage image = context.getImage();
        for (Batch batch : batches) {
            Topic topic = KafkaIds.findTopic(
                    image, batch.topicResponse().name(), batch.topicResponse().topicId());
            ApiError refusal = batch.validationError() != null || topic == null
                    ? batch.validationError()
                    : ProduceErrors.findPolicyError(topic, batch.bytes(), responseExpected);
            if (refusal != null) {
                logRefusal(exchange, batch, refusal);
                setError(batch, refusal);
                if (refusal.error().exception() instanceof RetriableException) {
                    // The leader has not seen this batch, and must not skip it when its successors are repeated.
                    exchange.getSession().renewConnectionId();
                }
            } else if (topic == null) {
                boolean deleted = image.isTopicDeleted(
                        KafkaIds.toUuid(batch.topicResponse().topicId()));
                setError(batch, deleted ? ProduceErrors.DELETED_TOPIC : ProduceErrors.UNKNOWN_PARTITION);
            } else {
                appendBatch(exchange, topic, batch, barrier);
            }
        }
        barrier.completePart();
    }

    private void appendBatch(Exchange exchange, Topic topic, Batch batch, CompletionBarrier barrier) {
        int partitionIndex = batch.result().index();
        PartitionLeader leader = context.leaders().findServingLeader(topic, partitionIndex, LeaderResolver.NO_EPOCH);
        if (leader == null) {
            boolean known =
                    partitionIndex >= 0 && partitionIndex < topic.partitions().size();
            setError(batch, known ? ProduceErrors.NOT_LEADER : ProduceErrors.UNKNOWN_PARTITION);
            addLeaderHint(exchange, topic, batch.result());
            return;
        }
        barrier.addPart();
        leader.appendFromClient(batch.bytes(), exchange.getSession().getConnectionId(), appendResult -> {
            if (appendResult.sequenceReused()) {
                logSequenceReuse(exchange, topic, batch);
            }
            String limitViolation = ProduceErrors.describeLimitViolation(appendResult.status(), topic, batch.bytes());
            ApiError error = ProduceErrors.convertStatus(appendResult.status());
            if (error == null) {
                batch.result()
                        .setBaseOffset(appendResult.baseOffset())
                        .setLogStartOffset(leader.getLog().getLogStartOffset());
            } else if (limitViolation != null) {
                ApiError refusal = new ApiError(error.error(), limitViolation);
                logRefusal(exchange, batch, refusal);
                setError(batch, refusal);
            } else {
                setError(batch, error);
                batch.result().setErrorCode(LegacyErrors.adaptProduceCode(error.getCode(), exchange.getVersion()));
            }
            if (appendResult.status() == AppendResult.Status.NOT_LEADER) {
                addLeaderHint(exchange, topic, batch.result());
            }
            barrier.completePart();
        });
    }

    private void setError(Batch batch, ApiError error) {
        failed = true;
        batch.result().setErrorCode(error.getCode()).setErrorMessage(error.message());
    }

    private void logRefusal(Exchange exchange, Batch batch, ApiError refusal) {
        context.refusals()
                .recordRefusal(
                        refusal.error() == Errors.POLICY_VIOLATION
                                ? RefusalLog.Kind.MISSING_IDEMPOTENCE
                                : RefusalLog.Kind.INVALID_BATCH,
                        () -> "refused a batch for partition=" + batch.result().index() + " from "
                                + exchange.describeClient() + ": " + refusal.message());
    }

    private void logSequenceReuse(Exchange exchange, Topic topic, Batch batch) {
        context.refusals()
                .recordRefusal(
                        RefusalLog.Kind.SEQUENCE_REUSE,
                        () -> "upgrade this producer's library (sarama to 1.62.0 or later): it reused sequence="
                                + BatchHeader.getFirstSequence(batch.bytes(), 0)
                                + " for other records, and equal ones would be lost"
                                + " as a retry; producerId=" + BatchHeader.getProducerId(batch.bytes(), 0) + " topic="
                                + topic.name()
                                + " partition=" + batch.result().index() + " " + exchange.describeClient());
    }

    private void addLeaderHint(Exchange exchange, Topic topic, PartitionProduceResponse result) {
        LeaderResolver.LeaderHint hint = context.leaders().findHint(topic, result.index());
        if (hint == null || exchange.getVersion() < FIRST_VERSION_WITH_HINTS) {
            return;
        }
        result.currentLeader().setLeaderId(hint.getBrokerId()).setLeaderEpoch(hint.epoch());
        if (response.nodeEndpoints().find(hint.getBrokerId()) == null) {
            Endpoint endpoint = hint.broker().profile().kafkaEndpoint();
            response.nodeEndpoints()
                    .add(new ProduceResponseData.NodeEndpoint()
                            .setNodeId(hint.getBrokerId())
                            .setHost(endpoint.host())
                            .setPort(endpoint.port())
                            .setRack(KafkaIds.findRack(hint.broker())));
        }
    }

    private void completeExchange(Exchange exchange) {
        if (responseExpected) {
            if (!failed) {
                exchange.allowDelay();
            }
            exchange.sendResponse(response);
            return;
        }
        if (failed) {
            // With acks=0, a disconnect is the only way to make the client refresh its metadata.
            exchange.getSession().closeConnection();
        }
        exchange.completeWithoutResponse();
    }
}
