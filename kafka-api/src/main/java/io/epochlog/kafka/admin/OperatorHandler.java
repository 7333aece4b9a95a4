package io.epochlog.kafka.admin;

import io.epochlog.groups.api.GroupService;
import io.epochlog.kafka.audit.AuditLog;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.operator.CommandVersions;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ChangeForwarder;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RequestDecoder;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.RemoteStorage;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Release;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;

/** Serves the {@link OperatorProtocol}. Only decoding happens off the state thread. */
public final class OperatorHandler implements RequestDecoder {

    private static final int ELECTION_TIMEOUT_MS = 15_000;

    /** Bounds the task that answers {@link OperatorRequest.DescribeTopics}, apart from its last topic. */
    private static final int MAX_DESCRIBED_PARTITION_COUNT = 2_000;

    private final BrokerContext context;
    private final GroupService groups;

    public OperatorHandler(BrokerContext context, GroupService groups) {
        this.groups = groups;
        this.context = context;
    }

    @Override
    public Consumer<Exchange> decodeBody(RequestHeaderData header, ByteBuffer body) {
        OperatorRequest request = OperatorProtocol.REQUEST_CODEC.decode(body);
        int responseVersion = OperatorProtocol.negotiateVersion(header.clientId());
        OperatorResponse refusal = CommandVersions.findRefusal(request, responseVersion);
        if (refusal != null) {
            return exchange -> sendResponse(exchange, refusal, responseVersion);
        }
        return exchange ->
                handleRequest(request, exchange, response -> sendResponse(exchange, response, responseVersion));
    }

    private void sendResponse(Exchange exchange, OperatorResponse response, int version) {
        try {
            exchange.sendBytes(OperatorProtocol.encodeResponse(
                    CommandVersions.refuseIfMisread(
                            response, version, context.getImage().getFeatureVersion()),
                    version));
        } catch (RuntimeException e) {
            context.failConnection(exchange.getSession(), e);
        }
    }

    private void handleRequest(OperatorRequest request, Exchange exchange, Consumer<OperatorResponse> callback) {
        StoreQueries stores = new StoreQueries(exchange.getSession(), callback);
        switch (request) {
            case OperatorRequest.DescribeCluster _ ->
                context.refresher()
                        .refreshImage(imageCurrent -> callback.accept(describeCluster(
                                imageCurrent,
                                exchange.getSession().getListener().name())));
            case OperatorRequest.DescribeTopic(String name) ->
                context.refresher().refreshImage(imageCurrent -> callback.accept(describeTopic(name, imageCurrent)));
            case OperatorRequest.DescribeTopics(List<String> names) ->
                context.refresher().refreshImage(_ -> callback.accept(describeTopics(names)));
            case OperatorRequest.DescribeReplicas(List<PartitionId> partitionIds) ->
                stores.describeReplicas(partitionIds);
            case OperatorRequest.DescribeControllers(int timeoutMs) ->
                context.sendToController(
                        new ControllerRequest.DescribeControllers(),
                        timeoutMs,
                        reply -> callback.accept(describeControllers(reply)));
            case OperatorRequest.DescribeGaps(String name) ->
                context.refresher().refreshImage(imageCurrent -> callback.accept(describeGaps(name, imageCurrent)));
            case OperatorRequest.DescribeRelease _ -> callback.accept(new OperatorResponse.Release(Release.VERSION));
            case OperatorRequest.ListSlowBrokers _ ->
                callback.accept(new OperatorResponse.SlowBrokers(
                        context.controller().getImage().listSlowBrokerIds()));
            case OperatorRequest.ListRefusedProducers _ ->
                callback.accept(
                        new OperatorResponse.RefusedProducers(context.refusals().listRefusedProducers()));
            case OperatorRequest.ListBucketProblems _ -> stores.listBucketProblems();
            case OperatorRequest.ClaimBucket _ -> claimBucket(exchange, callback);
            case OperatorRequest.DescribeUsage _ -> stores.describeUsage();
            case OperatorRequest.ListQuarantineFiles _ -> stores.listQuarantineFiles();
            case OperatorRequest.ReadQuarantineFile(String name, long position) ->
                stores.readQuarantineFile(name, position);
            case OperatorRequest.PreviewSettings preview ->
                context.refresher().refreshImage(_ -> stores.previewSettings(preview));
            case OperatorRequest.SetProtection _
            when context.getImage().getFeatureVersion() < FeatureVersion.V4 ->
                callback.accept(new OperatorResponse.Failure(
                        "a protected group needs featureVersion=4; run `epochlog cluster finalize-upgrade`"));
            case OperatorRequest.SetProtection(UUID topicId, String groupId, boolean enabled) ->
                forwardRequest(new ControllerRequest.SetProtection(topicId, groupId, enabled), exchange, callback);
            case OperatorRequest.ReleaseOffsets release ->
                context.refresher().refreshImage(_ -> releaseOffsets(release, callback));
            case OperatorRequest.ChecksumRange range -> stores.checksumRange(range);
            case OperatorRequest.DeclareLost(BrokerIncarnation broker) ->
                forwardRequest(new ControllerRequest.DeclareLost(broker), exchange, callback);
            case OperatorRequest.DeclareStopped(BrokerIncarnation successor) ->
                forwardRequest(new ControllerRequest.DeclareStopped(successor), exchange, callback);
            case OperatorRequest.ForceElection(PartitionId partitionId, int brokerId) ->
                forwardRequest(new ControllerRequest.ForceElection(partitionId, brokerId), exchange, callback);
            case OperatorRequest.ForceElectionIgnoringUploads(PartitionId partitionId, int brokerId) ->
                forwardRequest(new ControllerRequest.ForceElection(partitionId, brokerId, true), exchange, callback);
            case OperatorRequest.SetDraining(int brokerId, boolean draining) ->
                forwardRequest(new ControllerRequest.SetDraining(brokerId, draining), exchange, callback);
            case OperatorRequest.Decommission(int brokerId) ->
                forwardRequest(new ControllerRequest.Decommission(brokerId), exchange, callback);
            case OperatorRequest.ReassignShards moves ->
                forwardRequest(new ControllerRequest.ReassignShards(moves.targetsByPartition()), exchange, callback);
            case OperatorRequest.CancelDecommission(int brokerId) ->
                forwardRequest(new ControllerRequest.CancelDecommission(brokerId), exchange, callback);
            case OperatorRequest.ListWritablePartitions _ -> stores.listWritablePartitions();
            case OperatorRequest.AddControllers add ->
                forwardRequest(new ControllerRequest.AddControllers(add.endpoints()), exchange, callback);
            case OperatorRequest.DescribeFeatureVersion _ ->
                callback.accept(
                        new OperatorResponse.ClusterVersion(context.getImage().getFeatureVersion()));
            case OperatorRequest.ListHiddenTopics _,
                    OperatorRequest.UndeleteTopic _,
                    OperatorRequest.PurgeTopic _,
                    OperatorRequest.UndeleteRecords _,
                    OperatorRequest.PurgeRecords _ ->
                context.refresher().refreshImage(_ -> handleUndeletion(request, exchange, callback));
            case OperatorRequest.ListDeletedOffsets _ ->
                context.refresher().refreshImage(imageCurrent -> {
                    if (imageCurrent) {
                        handleUndeletion(request, exchange, callback);
                    } else {
                        // The list would omit a topic whose undeletion this broker has missed.
                        callback.accept(
                                new OperatorResponse.Failure("no controller has confirmed this broker's metadata"));
                    }
                });
            case OperatorRequest.FinalizeUpgrade _ ->
                forwardRequest(new ControllerRequest.FinalizeUpgrade(), exchange, callback);
        }
    }

    /** R17. A controller of an earlier release cannot decode these requests. */
    private void handleUndeletion(OperatorRequest request, Exchange exchange, Consumer<OperatorResponse> callback) {
        if (context.getImage().getFeatureVersion() < FeatureVersion.V4) {
            callback.accept(
                    request instanceof OperatorRequest.ListHiddenTopics
                            ? new OperatorResponse.HiddenTopics(List.of())
                            : new OperatorResponse.Failure(
                                    "this command needs featureVersion=4; run `epochlog cluster finalize-upgrade`"));
            return;
        }
        switch (request) {
            case OperatorRequest.UndeleteTopic(UUID topicId, String name) ->
                forwardRequest(
                        new ControllerRequest.UndeleteTopic(
                                topicId,
                                name,
                                TopicIds.generateId(
                                        context.getImage(), context.runtime().random())),
                        exchange,
                        callback);
            case OperatorRequest.PurgeTopic(UUID topicId) ->
                forwardRequest(new ControllerRequest.DeleteTopic(topicId, true), exchange, callback);
            case OperatorRequest.UndeleteRecords undelete ->
                forwardRequest(new ControllerRequest.UndeleteRecords(undelete.startOffsets()), exchange, callback);
            case OperatorRequest.PurgeRecords purge ->
                forwardRequest(new ControllerRequest.PurgeRecords(purge.startOffsets()), exchange, callback);
            case OperatorRequest.ListDeletedOffsets(String groupId) ->
                groups.listDeletedOffsets(
                        groupId,
                        offsets -> callback.accept(
                                offsets.<OperatorResponse>map(OperatorResponse.DeletedOffsets::new)
                                        .orElseGet(
                                                () -> new OperatorResponse.Failure(
                                                        "this broker is not the group's coordinator, or a transaction with deleted offsets is still open"))));
            default ->
                context.sendToController(
                        new ControllerRequest.ListHiddenTopics(),
                        ELECTION_TIMEOUT_MS,
                        reply -> callback.accept(
                                reply instanceof ControllerReply.HiddenTopics hidden
                                        ? new OperatorResponse.HiddenTopics(hidden.topics())
                                        : new OperatorResponse.Failure(((ControllerReply.Failure) reply).message())));
        }
    }

    private void claimBucket(Exchange exchange, Consumer<OperatorResponse> callback) {
        String action = OperatorRequest.ClaimBucket.class.getSimpleName();
        AuditLog.logRequest(
                exchange,
                action,
                List.of("bucket=" + context.getImage().getRemote().bucketName()));
        Consumer<String> onFailure = message -> {
            AuditLog.logResult(exchange, action, message);
            callback.accept(new OperatorResponse.Failure(message));
        };
        RemoteStorage storage = context.remoteStorage();
        if (storage == null || context.getImage().getRemote().bucketName().isEmpty()) {
            onFailure.accept("this cluster has not used a bucket");
            return;
        }
        storage.claimBucket(
                remainingMs -> {
                    AuditLog.logResult(exchange, action, remainingMs == 0 ? "success" : "remainingMs=" + remainingMs);
                    callback.accept(
                            remainingMs == 0
                                    ? new OperatorResponse.Success()
                                    : new OperatorResponse.ClaimPending(remainingMs));
                },
                onFailure);
    }

    /** Gives each broker the endpoint of the caller's listener, if it has that. */
    private OperatorResponse describeCluster(boolean imageCurrent, String listenerName) {
        MetadataImage image = context.getImage();
        return new OperatorResponse.Cluster(
                imageCurrent,
                image.getBrokers().stream()
                        .map(broker -> broker.withProfile(broker.profile().selectListener(listenerName)))
                        .toList(),
                image.listVisibleTopics().stream().map(Topic::name).sorted().toList(),
                image.listHiddenTopics().stream()
                        .map(Topic::getQualifiedName)
                        .sorted()
                        .toList());
    }

    private static OperatorResponse describeControllers(ControllerReply reply) {
        return reply instanceof ControllerReply.ControllerStatus status
                ? new OperatorResponse.Controllers(
                        status.activeControllerId(),
                        status.controllers().keySet().stream().sorted().toList(),
                        status.failedControllerIds(),
                        status.diskFullBrokerIds(),
                        status.balancingLoad(),
                        status.declaredLostBrokerIds(),
                        status.movedBrokerIds(),
                        status.fullShardIndexesByBroker(),
                        status.lastEarlyRelease())
                : new OperatorResponse.Failure(((ControllerReply.Failure) reply).message());
    }

    private OperatorResponse describeTopic(String name, boolean imageCurrent) {
        Topic topic = context.getImage().findTopicByQualifiedName(name);
        return topic == null
                ? new OperatorResponse.Failure(
                        ApiError.reportUnknownTopic(name, imageCurrent).message())
                : new OperatorResponse.TopicState(topic.withQualifiedName());
    }

    private OperatorResponse describeTopics(List<String> names) {
        List<Topic> topics = new ArrayList<>();
        int partitionCount = 0;
        while (topics.size() < names.size() && partitionCount < MAX_DESCRIBED_PARTITION_COUNT) {
            Topic topic = context.getImage().findTopicByQualifiedName(names.get(topics.size()));
            if (topic == null) {
                break;
            }
            topics.add(topic.withQualifiedName());
            partitionCount += topic.partitions().size();
        }
        return new OperatorResponse.TopicStates(topics);
    }

    private void releaseOffsets(OperatorRequest.ReleaseOffsets request, Consumer<OperatorResponse> callback) {
        Topic topic = context.getImage().findTopic(request.topicId());
        if (topic == null || !topic.config().protectedGroupIds().contains(request.groupId())) {
            callback.accept(new OperatorResponse.Failure("the group does not protect topicId=" + request.topicId()));
            return;
        }
        Map<PartitionId, Long> offsets = new TreeMap<>();
        request.offsetsByPartition()
                .forEach((index, offset) -> offsets.put(new PartitionId(topic.id(), index), offset));
        context.retentionChannel()
                .requestRelease(
                        request.groupId(),
                        offsets,
                        false,
                        reply -> callback.accept(new OperatorResponse.ReleasedOffsets(reply.offsets())));
    }

    private OperatorResponse describeGaps(String name, boolean imageCurrent) {
        OperatorResponse response = describeTopic(name, imageCurrent);
        if (!(response instanceof OperatorResponse.TopicState(Topic topic))) {
            return response;
        }
        Map<Integer, OffsetGaps> gapsByPartition = new TreeMap<>();
        for (int index = 0; index < topic.partitions().size(); index++) {
            gapsByPartition.put(index, topic.partitions().get(index).getGaps());
        }
        gapsByPartition.values().removeIf(OffsetGaps::isEmpty);
        return new OperatorResponse.TopicGaps(gapsByPartition);
    }

    /** These requests can give up or move data, so each is logged. */
    private void forwardRequest(ControllerRequest request, Exchange exchange, Consumer<OperatorResponse> responder) {
        String action = request.getClass().getSimpleName();
        Topic topic = switch (request) {
            case ControllerRequest.ForceElection election ->
                context.getImage().findTopic(election.partitionId().topicId());
            case ControllerRequest.SetProtection protection ->
                context.getImage().findTopic(protection.topicId());
            case ControllerRequest.DeleteTopic delete -> context.getImage().findTopic(delete.topicId());
            case ControllerRequest.UndeleteTopic undelete -> context.getImage().findTopic(undelete.topicId());
            default -> null;
        };
        AuditLog.logRequest(exchange, action, List.of((topic == null ? "" : "topic=" + topic.name() + " ") + request));
        Consumer<OperatorResponse> callback = response -> {
            AuditLog.logResult(
                    exchange,
                    action,
                    response instanceof OperatorResponse.Failure failure ? failure.message() : "success");
            responder.accept(response);
        };
        new ChangeForwarder(exchange, ELECTION_TIMEOUT_MS)
                .sendChange(
                        request,
                        reply -> callback.accept(
                                reply instanceof ControllerReply.Failure failure
                                        ? new OperatorResponse.Failure(failure.message())
                                        : new OperatorResponse.Success()));
    }
}
