package io.epochlog.groups;

import io.epochlog.groups.api.DeletedOffset;
import io.epochlog.groups.api.GroupClient;
import io.epochlog.groups.api.GroupService;
import io.epochlog.groups.api.GroupSettings;
import io.epochlog.groups.api.RequestSource;
import io.epochlog.groups.api.TopicFilter;
import io.epochlog.groups.api.TransactionService;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.groups.partition.GroupThread;
import io.epochlog.groups.partition.PendingRequest;
import io.epochlog.groups.transaction.MarkerSender;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.replication.retention.RetentionReply;
import io.epochlog.replication.transaction.TransactionChannel;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestContext;

/**
 * The group coordinator of one broker. Confined to the state thread, which owns the offsets log; the groups themselves live
 * on the {@link GroupThread}. Create it before the broker applies its first metadata.
 */
public final class GroupCoordinator implements GroupService {
    private final CoordinatorPartitionRouter router;
    private final CoordinatorFinder finder;
    private final ClassicGroupApi classicGroups;
    private final ConsumerGroupApi consumerGroups;
    private final OffsetCommitApi offsetCommits;
    private final OffsetFetchApi offsetFetches;
    private final OffsetFetchForwarder offsetFetchForwarder;
    private final GroupAdminApi admin;
    private final ClusterListing listing;
    private final TransactionApi transactions;

    public GroupCoordinator(
            NodeRuntime runtime, GroupSettings settings, ControllerChannel controller, LocalReplicas replicas) {
        TransactionChannel channel = replicas.getTransactionParticipants().getChannel();
        router = new CoordinatorPartitionRouter(
                runtime,
                settings,
                controller,
                new MarkerSender(runtime, controller, channel),
                replicas.getRetentionChannel());
        replicas.getRetentionChannel()
                .setReleaseHandler((request, callback) -> router.submitRequest(
                        request.groupId(),
                        new PendingRequest<RetentionReply>(
                                (coordinatorPartition, reply) -> reply.complete(coordinatorPartition
                                        .getReleasedOffsets()
                                        .raiseOffsets(request)),
                                _ -> RetentionReply.FAILURE,
                                callback)));
        transactions = new TransactionApi(controller, router, channel);
        finder = new CoordinatorFinder(runtime, settings, controller);
        classicGroups = new ClassicGroupApi(settings, router);
        consumerGroups = new ConsumerGroupApi(runtime.random(), router);
        offsetCommits = new OffsetCommitApi(router);
        offsetFetches = new OffsetFetchApi(runtime.loop(), controller, router);
        offsetFetchForwarder = new OffsetFetchForwarder(runtime, controller, offsetFetches);
        CoordinatorMoves moves = new CoordinatorMoves(runtime);
        admin = new GroupAdminApi(router);
        listing = new ClusterListing(runtime, controller, router, moves);
        moves.observeLeaders(controller.getImage());
        controller.addMetadataListener(_ -> moves.observeLeaders(controller.getImage()));
        controller.addMetadataListener(router::handleMetadata);
        replicas.addLeadershipListener(router::handleLeadership);
    }

    /** Returns the transaction coordinator, which keeps its state in the same offsets partitions. */
    public TransactionService getTransactionService() {
        return transactions;
    }

    /** Passes the member count of each loaded offsets partition that has members to {@code callback}, possibly inside the call. */
    public void countMembers(Consumer<Map<PartitionId, Integer>> callback) {
        router.countMembers(callback);
    }

    @Override
    public void listDeletedOffsets(String groupId, Consumer<Optional<List<DeletedOffset>>> callback) {
        admin.listDeletedOffsets(groupId, callback);
    }

    @Override
    public void handleRequest(
            RequestContext context,
            ApiMessage request,
            TopicFilter filter,
            GroupClient client,
            RequestSource source,
            Consumer<ApiMessage> callback) {
        switch (request) {
            case ConsumerGroupHeartbeatRequestData data ->
                consumerGroups.handleHeartbeat(context, data, filter, source, callback);
            case HeartbeatRequestData data -> classicGroups.handleHeartbeat(context, data, callback);
            case OffsetCommitRequestData data -> offsetCommits.commitOffsets(context, data, client, source, callback);
            case OffsetFetchRequestData data
            when !client.followsCoordinator() ->
                offsetFetchForwarder.fetchOffsets(context.apiVersion(), data, callback);
            case OffsetFetchRequestData data -> offsetFetches.fetchOffsets(context.apiVersion(), data, callback);
            case OffsetDeleteRequestData data -> offsetCommits.deleteOffsets(context, data, source, callback);
            case FindCoordinatorRequestData data -> finder.findCoordinators(context, data, callback);
            case JoinGroupRequestData data -> classicGroups.joinGroup(context, data, source, callback);
            case SyncGroupRequestData data -> classicGroups.syncGroup(context, data, source, callback);
            case LeaveGroupRequestData data -> classicGroups.leaveGroup(context, data, source, callback);
            case ListGroupsRequestData data -> listing.listGroups(data, client, callback);
            case DescribeGroupsRequestData data -> admin.describeGroups(context, data, callback);
            case ConsumerGroupDescribeRequestData data -> admin.describeConsumerGroups(context, data, callback);
            case DeleteGroupsRequestData data -> admin.deleteGroups(context, data, source, callback);
            default -> throw new IllegalArgumentException("apiKey=" + request.apiKey() + " is not a group API");
        }
    }
}
