package io.epochlog.groups;

import io.epochlog.groups.common.Responses;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.call.CallChannel;
import io.epochlog.replication.call.CallProtocol;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;

/**
 * Lists the groups of all offsets partitions. A client asks each broker at another time, so partial listings can all lack a
 * partition that moves; one complete listing suffices for a client that merges equal entries. Confined to the state thread.
 */
final class ClusterListing {
    /** Bounds how often a client receives each group. A client that knows none of these brokers gets only partial listings. */
    private static final int MAX_GATHERING_BROKER_COUNT = 9;

    private static final PartitionListing FAILURE = new PartitionListing(false, List.of());
    private static final CallProtocol<PartitionId, PartitionListing> PROTOCOL = new CallProtocol<>(
            PeerService.GROUP_LISTING,
            Codec.deriveFrom(PartitionId.class),
            Codec.deriveFrom(PartitionListing.class),
            FAILURE);

    private final int brokerId;
    private final ControllerChannel controller;
    private final CoordinatorPartitionRouter router;
    private final CallChannel<PartitionId, PartitionListing> calls;

    /** A coordinator's reply to another broker. */
    record PartitionListing(boolean complete, List<GroupSummary> groups) {}

    /** The fields of a {@link ListedGroup}. */
    record GroupSummary(String groupId, String protocolType, String state, String type) {}

    ClusterListing(NodeRuntime runtime, ControllerChannel controller, CoordinatorPartitionRouter router) {
        this.brokerId = runtime.nodeId();
        this.controller = controller;
        this.router = router;
        calls = new CallChannel<>(
                runtime,
                controller,
                PROTOCOL,
                partitionId -> CallChannel.findLiveLeader(controller.getImage(), partitionId),
                this::listPartition);
    }

    boolean isSupported() {
        MetadataImage image = controller.getImage();
        return image.getFeatureVersion() >= FeatureVersion.V4 && image.findTopic(Topic.OFFSETS_TOPIC_NAME) != null;
    }

    /** The first replicas of the offsets topic gather, since they span the racks. */
    boolean isGatheringBroker() {
        return isSupported()
                && Objects.requireNonNull(controller.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME))
                        .partitions()
                        .stream()
                        .flatMap(state -> state.replicas().stream())
                        .distinct()
                        .limit(MAX_GATHERING_BROKER_COUNT)
                        .anyMatch(replicaId -> replicaId == brokerId);
    }

    /** The listing is complete or a retriable error. Requires {@link #isSupported}. */
    void gatherGroups(Consumer<ListGroupsResponseData> callback) {
        Topic topic = Objects.requireNonNull(controller.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME));
        Responses.<PartitionId, PartitionListing>gatherResponses(
                IntStream.range(0, topic.partitions().size())
                        .mapToObj(index -> new PartitionId(topic.id(), index))
                        .toList(),
                calls::sendRequest,
                listings -> callback.accept(mergeListings(listings)));
    }

    private static ListGroupsResponseData mergeListings(List<PartitionListing> listings) {
        if (!listings.stream().allMatch(PartitionListing::complete)) {
            return new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        }
        return new ListGroupsResponseData()
                .setGroups(listings.stream()
                        .flatMap(listing -> listing.groups().stream())
                        .map(group -> new ListedGroup()
                                .setGroupId(group.groupId())
                                .setProtocolType(group.protocolType())
                                .setGroupState(group.state())
                                .setGroupType(group.type()))
                        .toList());
    }

    /** R10: a deposed coordinator lacks the groups that its successor has created. */
    private void listPartition(PartitionId partitionId, Consumer<PartitionListing> callback) {
        CoordinatorPartition.Operation<PartitionListing> operation =
                (coordinatorPartition, reply) -> reply.complete(new PartitionListing(
                        true,
                        coordinatorPartition.listGroups().stream()
                                .map(group -> new GroupSummary(
                                        group.groupId(), group.protocolType(), group.groupState(), group.groupType()))
                                .toList()));
        router.submitToPartition(
                partitionId, new PendingRequest<>(operation, _ -> FAILURE, callback).requireConfirmation());
    }
}
