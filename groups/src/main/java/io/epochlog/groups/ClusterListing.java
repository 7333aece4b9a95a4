package io.epochlog.groups;

import io.epochlog.groups.api.GroupClient;
import io.epochlog.groups.api.LargeListing;
import io.epochlog.groups.common.Responses;
import io.epochlog.groups.partition.CoordinatorPartition;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.EncodedGroups;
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
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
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

    /** A larger listing is not gathered, since its client would receive it from each gathering broker. About 100,000 groups. */
    private static final long MAX_GATHERED_BYTES = 4 << 20;

    /** The most that a coordinator sends to another broker for one partition. */
    private static final long MAX_REPLY_BYTES = PeerNetwork.MAX_MESSAGE_BYTES / 2;

    /** The largest listing that one task decodes and serializes. */
    private static final int MAX_INLINE_GROUP_COUNT = 1_000;

    /** How long a request waits for the same listing to reach a coordinator. */
    private static final long COORDINATOR_WAIT_MS = 2_000;

    private static final long POLL_INTERVAL_MS = 100;

    private static final CallProtocol<PartitionQuery, PartitionListing> PROTOCOL = new CallProtocol<>(
            PeerService.GROUP_LISTING,
            Codec.deriveFrom(PartitionQuery.class),
            new PartitionListingCodec(),
            new PartitionListing(Status.UNREACHABLE));

    private final int brokerId;
    private final EventLoop loop;
    private final ControllerChannel controller;
    private final CoordinatorPartitionRouter router;
    private final CoordinatorMoves moves;
    private final RecentListings recentListings;
    private final ListingMemory memory = new ListingMemory();
    private final CallChannel<PartitionQuery, PartitionListing> calls;

    /** Requests a partition's groups if {@code includesGroups}, and otherwise whether they were listed to the client. */
    record PartitionQuery(PartitionId partitionId, String clientKey, boolean includesGroups) {}

    /** Ordinals are sent between brokers: append only. */
    enum Status {
        /** The listing has the groups of the partition: in this reply, or from the coordinator. */
        LISTED,
        /** The coordinator has not listed them to the client, or they are too large for this listing. */
        NOT_LISTED,
        UNAVAILABLE,
        UNREACHABLE
    }

    record PartitionListing(Status status, EncodedGroups groups) {
        PartitionListing(Status status) {
            this(status, EncodedGroups.EMPTY);
        }
    }

    static final class PartitionListingCodec implements Codec<PartitionListing> {
        private static final Codec<Status> STATUS_CODEC = Codec.deriveFrom(Status.class);

        @Override
        public void write(WireWriter writer, PartitionListing listing) {
            STATUS_CODEC.write(writer, listing.status());
            EncodedGroups.CODEC.write(writer, listing.groups());
        }

        @Override
        public PartitionListing read(WireReader reader) {
            return new PartitionListing(STATUS_CODEC.read(reader), EncodedGroups.CODEC.read(reader));
        }
    }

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
            List<PartitionId> partitionIds = IntStream.range(
                            0, topic.partitions().size())
                    .mapToObj(index -> new PartitionId(topic.id(), index))
                    .toList();
            if (client.acceptsClusterListing() && isFinalized() && isGatheringBroker(topic)) {
                samplePartition(partitionIds, client, sample -> {
                    if (sample.status() == Status.UNAVAILABLE || sample.status() == Status.UNREACHABLE) {
                        callback.accept(
                                new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
                    } else {
                        boolean isSmall = sample.status() == Status.LISTED
                                && sample.groups().getSizeBytes() * partitionIds.size() <= MAX_GATHERED_BYTES;
                        gatherListing(request, client, partitionIds, isSmall, callback);
                    }
                });
            } else {
                gatherListing(request, client, partitionIds, false, callback);
            }
        }
    }

    /** Group IDs are hashed, so the size of one partition's groups represents all. */
    private void samplePartition(
            List<PartitionId> partitionIds, GroupClient client, Consumer<PartitionListing> callback) {
        PartitionId sampledId =
                partitionIds.stream().filter(this::isLocal).findFirst().orElse(partitionIds.getFirst());
        calls.sendRequest(new PartitionQuery(sampledId, client.getClientKey(), true), callback);
    }

    private void gatherListing(
            ListGroupsRequestData request,
            GroupClient client,
            List<PartitionId> partitionIds,
            boolean gathersAll,
            Consumer<ApiMessage> callback) {
        ListingMemory.Account account = memory.openAccount();
        Responses.<PartitionId, PartitionListing>gatherResponses(
                partitionIds,
                (partitionId, onListing) -> listPartition(
                        partitionId,
                        client,
                        gathersAll,
                        listing -> onListing.accept(admitListing(partitionId, listing, account))),
                listings -> {
                    ListGroupsResponseData response = createResponse(request, client, listings, account);
                    if (!(response instanceof LargeListing)) {
                        account.releaseBytes();
                    }
                    callback.accept(response);
                });
    }

    /** A listing that cannot hold another broker's groups even alone has to start again, at all brokers. */
    private PartitionListing admitListing(
            PartitionId partitionId, PartitionListing listing, ListingMemory.Account account) {
        long sizeBytes = listing.groups().getSizeBytes();
        if (sizeBytes > 0 && !isLocal(partitionId) && account.getSizeBytes() + sizeBytes > ListingMemory.MAX_BYTES) {
            return new PartitionListing(Status.NOT_LISTED);
        }
        return account.tryAddBytes(sizeBytes) ? listing : new PartitionListing(Status.UNAVAILABLE);
    }

    private boolean isLocal(PartitionId partitionId) {
        return CallChannel.findLiveLeader(controller.getImage(), partitionId) == brokerId;
    }

    private void listPartition(
            PartitionId partitionId, GroupClient client, boolean gathersAll, Consumer<PartitionListing> callback) {
        if (isLocal(partitionId)) {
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
            ListGroupsRequestData request,
            GroupClient client,
            List<PartitionListing> listings,
            ListingMemory.Account account) {
        if (listings.stream().anyMatch(listing -> listing.status() == Status.NOT_LISTED)) {
            // After the other errors, a client repeats only this broker's request. This one fails its whole listing.
            moves.recordRefusal(client);
            return new ListGroupsResponseData().setErrorCode(Errors.NOT_COORDINATOR.code());
        }
        if (listings.stream().anyMatch(listing -> listing.status() != Status.LISTED)) {
            return new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        }
        List<EncodedGroups> parts =
                listings.stream().map(PartitionListing::groups).toList();
        LargeListing listing = new GatheredListing(request, parts, account);
        return parts.stream().mapToLong(EncodedGroups::groupCount).sum() > MAX_INLINE_GROUP_COUNT
                ? listing
                : new ListGroupsResponseData().setGroups(listing.readGroups(MAX_INLINE_GROUP_COUNT));
    }

    private void answerQuery(PartitionQuery query, Consumer<PartitionListing> callback) {
        if (query.includesGroups()) {
            readGroups(
                    query.partitionId(),
                    true,
                    listing -> callback.accept(
                            listing.groups().getSizeBytes() > MAX_REPLY_BYTES
                                    ? new PartitionListing(Status.NOT_LISTED)
                                    : listing));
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
        CoordinatorPartition.Operation<PartitionListing> operation = (coordinatorPartition, reply) ->
                coordinatorPartition.listGroups(groups -> reply.complete(new PartitionListing(Status.LISTED, groups)));
        PendingRequest<PartitionListing> request = new PendingRequest<>(
                        operation, _ -> new PartitionListing(Status.UNAVAILABLE), callback)
                .acceptEarlierTopics(CoordinatorPartition.TopicCondition.ALWAYS);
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
}
