package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ChangeForwarder;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData.TopicPartitions;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData.PartitionResult;
import org.apache.kafka.common.message.ElectLeadersResponseData.ReplicaElectionResult;
import org.apache.kafka.common.protocol.Errors;

/** ElectLeaders: preferred elections, and unclean ones as forced elections (R9). Confined to the state thread. */
public final class ElectLeadersHandler {
    private static final ApiError UNNAMED_OFFSETS_PARTITION = new ApiError(
            Errors.POLICY_VIOLATION,
            "an unclean election of topic=" + Topic.OFFSETS_TOPIC_NAME
                    + " returns groups to earlier commits, so the request must name its partitions");

    private final BrokerContext context;

    public ElectLeadersHandler(BrokerContext context) {
        this.context = context;
    }

    public void handleRequest(Exchange exchange, ElectLeadersRequestData request) {
        boolean forced = request.electionType() == ElectionType.UNCLEAN.value;
        if (!forced && request.electionType() != ElectionType.PREFERRED.value) {
            exchange.sendResponse(new ElectLeadersResponseData().setErrorCode(Errors.INVALID_REQUEST.code()));
            return;
        }
        context.refresher().refreshImage(imageCurrent -> {
            ElectLeadersResponseData response = new ElectLeadersResponseData();
            ChangeForwarder forwarder = new ChangeForwarder(exchange, request.timeoutMs());
            CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
            Collection<TopicPartitions> requestedTopics =
                    request.topicPartitions() == null ? findElectablePartitions(forced) : request.topicPartitions();
            DuplicateEntries<TopicPartition> entries = new DuplicateEntries<>(
                    requestedTopics.stream()
                            .flatMap(topic ->
                                    topic.partitions().stream().map(index -> new TopicPartition(topic.topic(), index)))
                            .toList(),
                    partition -> partition);
            for (TopicPartitions requested : requestedTopics) {
                ReplicaElectionResult topicResult = new ReplicaElectionResult().setTopic(requested.topic());
                response.replicaElectionResults().add(topicResult);
                Topic topic = context.getImage().findTopic(requested.topic());
                for (int index : new LinkedHashSet<>(requested.partitions())) {
                    PartitionResult result =
                            new PartitionResult().setPartitionId(index).setErrorMessage(null);
                    topicResult.partitionResult().add(result);
                    if (entries.isDuplicate(new TopicPartition(requested.topic(), index))) {
                        setError(result, DuplicateEntries.ERROR);
                    } else if (topic == null) {
                        setError(result, ApiError.reportUnknownTopic(requested.topic(), imageCurrent));
                    } else if (index < 0 || index >= topic.partitions().size()) {
                        setError(
                                result,
                                new ApiError(
                                        Errors.UNKNOWN_TOPIC_OR_PARTITION,
                                        "topic=" + topic.name() + " has no partition=" + index));
                    } else if (forced && topic.isInternal() && request.topicPartitions() == null) {
                        setError(result, UNNAMED_OFFSETS_PARTITION);
                    } else {
                        electLeader(new PartitionId(topic.id(), index), forced, forwarder, result, barrier);
                    }
                }
            }
            barrier.completePart();
        });
    }

    private void electLeader(
            PartitionId partitionId,
            boolean forced,
            ChangeForwarder forwarder,
            PartitionResult result,
            CompletionBarrier barrier) {
        barrier.addPart();
        ControllerRequest election = forced
                ? new ControllerRequest.ForceElection(
                        partitionId, ControllerRequest.ForceElection.HIGHEST_WITHOUT_IN_SYNC_REPLICA)
                : new ControllerRequest.ElectPreferredLeader(partitionId);
        forwarder.sendChange(election, reply -> {
            if (reply instanceof ControllerReply.Failure failure) {
                ApiError error = ApiError.convertFailure(failure);
                boolean preferredUnavailable = !forced && failure.error() == ControllerError.NO_ELIGIBLE_LEADER;
                setError(
                        result,
                        preferredUnavailable
                                ? new ApiError(Errors.PREFERRED_LEADER_NOT_AVAILABLE, error.message())
                                : error);
            }
            barrier.completePart();
        });
    }

    /** A request that names no partitions applies to those that the election would change. */
    private List<TopicPartitions> findElectablePartitions(boolean forced) {
        List<TopicPartitions> electableTopics = new ArrayList<>();
        for (Topic topic : context.getImage().listVisibleTopics()) {
            TopicPartitions electable = new TopicPartitions().setTopic(topic.name());
            int index = 0;
            for (PartitionState state : topic.partitions()) {
                if (state.leader() == null
                        || (!forced
                                && state.leader().brokerId() != state.replicas().getFirst())) {
                    electable.partitions().add(index);
                }
                index++;
            }
            if (!electable.partitions().isEmpty()) {
                electableTopics.add(electable);
            }
        }
        return electableTopics;
    }

    private static void setError(PartitionResult result, ApiError error) {
        result.setErrorCode(error.getCode()).setErrorMessage(error.message());
    }
}
