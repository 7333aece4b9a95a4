package io.epochlog.groups;

import io.epochlog.groups.api.GroupClient;
import io.epochlog.groups.common.Responses;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.call.CallChannel;
import io.epochlog.replication.call.CallProtocol;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Serves ListGroups. A client asks the brokers that it knows, each at another time, so all responses can lack a partition that
 * has moved. A response therefore omits such a partition only if its coordinator has just listed it to that client. Otherwise it
 * includes the partition, or fails if the client would report those groups twice. Confined to the state thread.
 */
final class ClusterListing {
    /** Bounds how often a client receives each group. */
    private static final int MAX_GATHERING_BROKER_COUNT = 9;

    /** How long a request waits for the same listing to reach a coordinator. */
    private static final long COORDINATOR_WAIT_MS = 2_000;

    private static final long POLL_INTERVAL_MS = 100;

    private static final CallProtocol<PartitionQuery, PartitionListing> PROTOCOL = new CallProtocol<>(
            PeerService.GROUP_LISTING,
            Codec.deriveFrom(PartitionQuery.class),
            Codec.deriveFrom(PartitionListing.class),
            new PartitionListing(Status.UNREACHABLE));

    private final int brokerId;
    private final EventLoop loop;
    private final ControllerChannel controller;
    private final CoordinatorPartitionRouter router;
    private final CoordinatorMoves moves;
    private final RecentListings recentListings;
    private final CallChannel<PartitionQuery, PartitionListing> calls;

    /** Requests a partition's groups if {@code includesGroups}, and otherwise whether they were listed to the client. */
    record PartitionQuery(PartitionId partitionId, String clientKey, boolean includesGroups) {}

    /** Ordinals are sent between brokers: append only. */
    enum Status {
        /** The listing has the groups of the partition: in this reply, or from the coordinator. */
        LISTED,
        NOT_LISTED,
        UNAVAILABLE,
        UNREACHABLE
    }

    record PartitionListing(Status status, List<GroupSummary> groups) {
        PartitionListing(Status status) {
            this(status, List.of());
        }
    }

    /** The fields of a {@link ListedGroup}. */
    record GroupSummary(String groupId, String protocolType, String state, String type) {}

    ClusterListing(
            NodeRuntime runtime,
            ControllerChannel controller,
            CoordinatorPartitionRouter router,
            CoordinatorMoves moves) {
        this.brokerId = runtime.nodeId();
        this.loop = runtime.loop();
        this.controller = controller;
        this.router = router;
        this.moves = moves;
        recentListings = new RecentListings(loop);
        calls = new CallChannel<>(
                runtime,
                controller,
                PROTOCOL,
                query -> CallChannel.findLiveLeader(controller.getImage(), query.partitionId()),
                this::answerQuery);
    }

    void listGroups(ListGroupsRequestData request, GroupClient client, Consumer<ApiMessage> callback) {
        Topic topic = controller.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME);
        if (topic == null) {
            callback.accept(new ListGroupsResponseData());
        } else if (router.hasUnservedPartition()) {
            callback.accept(new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code()));
        } else {
            boolean gathersAll = client.acceptsClusterListing() && isFinalized() && isGatheringBroker(topic);
            Responses.<PartitionId, PartitionListing>gatherResponses(
                    IntStream.range(0, topic.partitions().size())
                            .mapToObj(index -> new PartitionId(topic.id(), index))
                            .toList(),
                    (partitionId, onListing) -> listPartition(partitionId, client, gathersAll, onListing),
                    listings -> callback.accept(createResponse(request, client, listings)));
        }
    }

    private void listPartition(
            PartitionId partitionId, GroupClient client, boolean gathersAll, Consumer<PartitionListing> callback) {
        if (CallChannel.findLiveLeader(controller.getImage(), partitionId) == brokerId) {
            RecentListings.Entry entry = createEntry(client.getClientKey(), partitionId);
            readGroups(partitionId, gathersAll, listing -> {
                if (listing.status() == Status.LISTED) {
                    recentListings.recordListing(entry);
                }
                callback.accept(listing);
            });
        } else if (gathersAll) {
            calls.sendRequest(new PartitionQuery(partitionId, client.getClientKey(), true), callback);
        } else if (moves.mayLackPartition(client, partitionId.index())) {
            pollCoordinator(partitionId, client, loop.getMonotonicMs() + COORDINATOR_WAIT_MS, callback);
        } else {
            callback.accept(new PartitionListing(Status.LISTED));
        }
    }

    private void pollCoordinator(
            PartitionId partitionId, GroupClient client, long deadlineMs, Consumer<PartitionListing> callback) {
        calls.sendRequest(new PartitionQuery(partitionId, client.getClientKey(), false), listing -> {
            if (listing.status() == Status.NOT_LISTED && loop.getMonotonicMs() < deadlineMs) {
                loop.scheduleMs(POLL_INTERVAL_MS, () -> pollCoordinator(partitionId, client, deadlineMs, callback));
            } else if (listing.status() == Status.NOT_LISTED && client.mergesListings()) {
                calls.sendRequest(new PartitionQuery(partitionId, client.getClientKey(), true), callback);
            } else if (listing.status() == Status.UNREACHABLE && !isFinalized()) {
                // A broker of an earlier release answers no query, so this applies the rule of those releases.
                boolean justMoved = moves.hasMovedWithin(partitionId.index(), COORDINATOR_WAIT_MS);
                callback.accept(new PartitionListing(justMoved ? Status.NOT_LISTED : Status.LISTED));
            } else {
                callback.accept(listing);
            }
        });
    }

    private ListGroupsResponseData createResponse(
            ListGroupsRequestData request, GroupClient client, List<PartitionListing> listings) {
        if (listings.stream().anyMatch(listing -> listing.status() == Status.NOT_LISTED)) {
            // After the other errors, a client repeats only this broker's request. This one fails its whole listing.
            moves.recordRefusal(client);
            return new ListGroupsResponseData().setErrorCode(Errors.NOT_COORDINATOR.code());
        }
        if (listings.stream().anyMatch(listing -> listing.status() != Status.LISTED)) {
            return new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        }
        Predicate<String> states = createFilter(request.statesFilter());
        Predicate<String> types = createFilter(request.typesFilter());
        return new ListGroupsResponseData()
                .setGroups(listings.stream()
                        .flatMap(listing -> listing.groups().stream())
                        .filter(group -> states.test(group.state()) && types.test(group.type()))
                        .map(group -> new ListedGroup()
                                .setGroupId(group.groupId())
                                .setProtocolType(group.protocolType())
                                .setGroupState(group.state())
                                .setGroupType(group.type()))
                        .toList());
    }

    private void answerQuery(PartitionQuery query, Consumer<PartitionListing> callback) {
        if (query.includesGroups()) {
            readGroups(query.partitionId(), true, callback);
        } else {
            boolean listed = recentListings.containsListing(createEntry(query.clientKey(), query.partitionId()));
            callback.accept(new PartitionListing(listed ? Status.LISTED : Status.NOT_LISTED));
        }
    }

    private RecentListings.Entry createEntry(String clientKey, PartitionId partitionId) {
        PartitionState state = controller.getImage().findPartition(partitionId);
        return new RecentListings.Entry(clientKey, partitionId.index(), state == null ? -1 : state.epoch());
    }

    /** R10: a deposed coordinator lacks the groups that its successor has created, so a reply in its place is confirmed. */
    private void readGroups(PartitionId partitionId, boolean confirmed, Consumer<PartitionListing> callback) {
        CoordinatorPartition.Operation<PartitionListing> operation =
                (coordinatorPartition, reply) -> reply.complete(new PartitionListing(
                        Status.LISTED,
                        coordinatorPartition.listGroups().stream()
                                .map(group -> new GroupSummary(
                                        group.groupId(), group.protocolType(), group.groupState(), group.groupType()))
                                .toList()));
        PendingRequest<PartitionListing> request =
                new PendingRequest<>(operation, _ -> new PartitionListing(Status.UNAVAILABLE), callback);
        router.submitToPartition(partitionId, confirmed ? request.requireConfirmation() : request);
    }

    private boolean isFinalized() {
        return controller.getImage().getFeatureVersion() >= FeatureVersion.V4;
    }

    /** The first replicas of the offsets topic list all groups to a client that accepts it, since they span the racks. */
    private boolean isGatheringBroker(Topic topic) {
        return topic.partitions().stream()
                .flatMap(state -> state.replicas().stream())
                .distinct()
                .limit(MAX_GATHERING_BROKER_COUNT)
                .anyMatch(replicaId -> replicaId == brokerId);
    }

    private static Predicate<String> createFilter(List<String> values) {
        Set<String> normalizedValues = values.stream()
                .map(value -> value.trim().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        return value -> normalizedValues.isEmpty() || normalizedValues.contains(value.toLowerCase(Locale.ROOT));
    }
}
