package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ChangeForwarder;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** AlterPartitionReassignments and ListPartitionReassignments. Confined to the state thread. */
public final class ReassignmentHandler {
    private final BrokerContext context;

    public ReassignmentHandler(BrokerContext context) {
        this.context = context;
    }

    public void handleAlterRequest(Exchange exchange, AlterPartitionReassignmentsRequestData request) {
        context.refresher().refreshImage(imageCurrent -> {
            AlterPartitionReassignmentsResponseData response = new AlterPartitionReassignmentsResponseData()
                    .setAllowReplicationFactorChange(request.allowReplicationFactorChange())
                    .setErrorMessage(null);
            ChangeForwarder forwarder = new ChangeForwarder(exchange, request.timeoutMs());
            CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
            DuplicateEntries<TopicPartition> entries = new DuplicateEntries<>(
                    request.topics().stream()
                            .flatMap(topic -> topic.partitions().stream()
                                    .map(partition -> new TopicPartition(topic.name(), partition.partitionIndex())))
                            .toList(),
                    partition -> partition);
            for (ReassignableTopic requested : request.topics()) {
                ReassignableTopicResponse topicResult = new ReassignableTopicResponse().setName(requested.name());
                response.responses().add(topicResult);
                Topic topic = context.getImage().findTopicByQualifiedName(requested.name());
                for (ReassignablePartition partition : requested.partitions()) {
                    ReassignablePartitionResponse result = new ReassignablePartitionResponse()
                            .setPartitionIndex(partition.partitionIndex())
                            .setErrorMessage(null);
                    topicResult.partitions().add(result);
                    Consumer<ApiError> onError =
                            error -> result.setErrorCode(error.getCode()).setErrorMessage(error.message());
                    if (entries.isDuplicate(new TopicPartition(requested.name(), partition.partitionIndex()))) {
                        onError.accept(DuplicateEntries.ERROR);
                    } else if (topic == null) {
                        onError.accept(ApiError.reportUnknownTopic(requested.name(), imageCurrent));
                    } else {
                        alterPartition(
                                request,
                                new PartitionId(topic.id(), partition.partitionIndex()),
                                partition.replicas(),
                                forwarder,
                                barrier,
                                onError);
                    }
                }
            }
            barrier.completePart();
        });
    }

    public void handleListRequest(Exchange exchange, ListPartitionReassignmentsRequestData request) {
        context.sendToController(new ControllerRequest.ListReassignments(), request.timeoutMs(), reply -> {
            ListPartitionReassignmentsResponseData response =
                    new ListPartitionReassignmentsResponseData().setErrorMessage(null);
            if (reply instanceof ControllerReply.Failure failure) {
                ApiError error = ApiError.convertFailure(failure);
                response.setErrorCode(error.getCode()).setErrorMessage(error.message());
            } else {
                response.setTopics(describeReassignments(
                        request, ((ControllerReply.OriginalAssignments) reply).replicasByPartition()));
            }
            exchange.sendResponse(response);
        });
    }

    /** A null {@code targetReplicas} cancels the partition's reassignment. */
    private void alterPartition(
            AlterPartitionReassignmentsRequestData request,
            PartitionId partitionId,
            @Nullable List<Integer> targetReplicas,
            ChangeForwarder forwarder,
            CompletionBarrier barrier,
            Consumer<ApiError> onError) {
        PartitionState state = context.getImage().findPartition(partitionId);
        if (targetReplicas != null
                && state != null
                && !request.allowReplicationFactorChange()
                && targetReplicas.size() != state.getFinalReplicas().size()) {
            onError.accept(new ApiError(
                    Errors.INVALID_REPLICATION_FACTOR,
                    "replicas=" + targetReplicas + " would change replicationFactor="
                            + state.getFinalReplicas().size() + ", which the request forbids"));
            return;
        }
        forwarder.forwardChange(
                targetReplicas == null
                        ? new ControllerRequest.CancelReassignment(partitionId)
                        : new ControllerRequest.Reassign(partitionId, targetReplicas),
                barrier,
                onError);
    }

    private List<OngoingTopicReassignment> describeReassignments(
            ListPartitionReassignmentsRequestData request, Map<PartitionId, List<Integer>> originalAssignments) {
        MetadataImage image = context.getImage();
        Set<PartitionId> partitionIds =
                request.topics() == null ? originalAssignments.keySet() : resolvePartitions(image, request);
        Map<String, OngoingTopicReassignment> topicsByName = new TreeMap<>();
        for (PartitionId partitionId : partitionIds) {
            List<Integer> originalReplicas = originalAssignments.get(partitionId);
            Topic topic = image.findTopic(partitionId.topicId());
            PartitionState state = image.findPartition(partitionId);
            if (originalReplicas != null
                    && topic != null
                    && !topic.isHidden()
                    && state != null
                    && !state.targetReplicas().isEmpty()) {
                topicsByName
                        .computeIfAbsent(topic.name(), name -> new OngoingTopicReassignment().setName(name))
                        .partitions()
                        .add(new OngoingPartitionReassignment()
                                .setPartitionIndex(partitionId.index())
                                .setReplicas(state.getCombinedReplicas())
                                .setAddingReplicas(subtractReplicas(state.targetReplicas(), originalReplicas))
                                .setRemovingReplicas(subtractReplicas(state.replicas(), state.targetReplicas())));
            }
        }
        return List.copyOf(topicsByName.values());
    }

    private static Set<PartitionId> resolvePartitions(
            MetadataImage image, ListPartitionReassignmentsRequestData request) {
        Set<PartitionId> partitionIds = new TreeSet<>();
        request.topics().forEach(requested -> {
            Topic topic = image.findTopic(requested.name());
            if (topic != null) {
                requested.partitionIndexes().forEach(index -> partitionIds.add(new PartitionId(topic.id(), index)));
            }
        });
        return partitionIds;
    }

    private static List<Integer> subtractReplicas(List<Integer> replicas, List<Integer> excludedIds) {
        return replicas.stream()
                .filter(brokerId -> !excludedIds.contains(brokerId))
                .toList();
    }
}
