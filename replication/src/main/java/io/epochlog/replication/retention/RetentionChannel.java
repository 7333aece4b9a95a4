package io.epochlog.replication.retention;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.call.CallChannel;
import io.epochlog.replication.call.CallProtocol;
import io.epochlog.replication.call.ShardCalls;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Carries a broker's {@link RetentionRequest}s. Confined to the state thread. */
public final class RetentionChannel {
    private static final CallProtocol<RetentionRequest, RetentionReply> PROTOCOL = new CallProtocol<>(
            PeerService.RETENTION,
            Codec.deriveFrom(RetentionRequest.class),
            Codec.deriveFrom(RetentionReply.class),
            RetentionReply.FAILURE);

    private final NodeRuntime runtime;
    private final ShardCalls<RetentionRequest, RetentionReply> shardCalls;
    private final ControllerChannel controller;
    private final Function<RetentionRequest.Bound, Map<PartitionId, Long>> localBounds;
    private final CallChannel<RetentionRequest, RetentionReply> calls;
    private CallProtocol.Handler<RetentionRequest.Release, RetentionReply> releaseHandler =
            (_, callback) -> callback.accept(RetentionReply.FAILURE);

    public RetentionChannel(
            NodeRuntime runtime,
            ControllerChannel controller,
            ShardCalls<RetentionRequest, RetentionReply> shardCalls,
            Function<RetentionRequest.Bound, Map<PartitionId, Long>> localBounds) {
        this.runtime = runtime;
        this.shardCalls = shardCalls;
        this.controller = controller;
        this.localBounds = localBounds;
        calls = new CallChannel<>(runtime, controller, PROTOCOL, this::findDestinationBroker, this::passToShards);
        shardCalls.registerHandler(runtime, this::dispatchRequest);
    }

    public void setReleaseHandler(CallProtocol.Handler<RetentionRequest.Release, RetentionReply> handler) {
        releaseHandler = handler;
    }

    /** Gathers a bound of each partition from all live brokers; log starts only if a topic has ever had a retention limit. */
    public void collectBounds(RetentionRequest.Bound bound, Consumer<PartitionBounds> callback) {
        MetadataImage image = controller.getImage();
        Set<Integer> brokerIds = new TreeSet<>();
        if (image.getFeatureVersion() >= FeatureVersion.V4
                && (bound != RetentionRequest.Bound.LOG_START
                        || image.getTopics().stream()
                                .anyMatch(topic -> topic.config().mayHaveExpiredRecords()))) {
            image.getBrokers().forEach(broker -> brokerIds.add(broker.identity().brokerId()));
        }
        PartitionBounds bounds = new PartitionBounds();
        mergeReplies(
                brokerIds,
                (brokerId, onReply) -> calls.sendRequest(new RetentionRequest.ListBounds(brokerId, bound), onReply),
                bounds::putOffset,
                () -> callback.accept(bounds));
    }

    /** Runs {@code sender} for each of {@code destinationIds}, {@code offsetSink} for each offset of their replies, and then {@code onComplete}. */
    private static void mergeReplies(
            Collection<Integer> destinationIds,
            BiConsumer<Integer, Consumer<RetentionReply>> sender,
            BiConsumer<PartitionId, Long> offsetSink,
            Runnable onComplete) {
        Set<Integer> awaitedIds = new HashSet<>(destinationIds);
        if (awaitedIds.isEmpty()) {
            onComplete.run();
        }
        destinationIds.forEach(id -> sender.accept(id, reply -> {
            reply.offsets().forEach(offsetSink);
            awaitedIds.remove(id);
            if (awaitedIds.isEmpty()) {
                onComplete.run();
            }
        }));
    }

    /** Asks one protected group. See {@link RetentionRequest.Release}. */
    public void requestRelease(
            String groupId, Map<PartitionId, Long> offsets, boolean partial, Consumer<RetentionReply> callback) {
        calls.sendRequest(createRelease(groupId, offsets, partial, false), callback);
    }

    private RetentionRequest createRelease(
            String groupId, Map<PartitionId, Long> offsets, boolean partial, boolean validatesOnly) {
        return new RetentionRequest.Release(
                groupId, offsets, partial, controller.getImage().getIndex(), validatesOnly);
    }

    /**
     * Lowers each of {@code offsets} to what all groups that protect its topic in the current image have released, or to -1 if
     * one did not answer. Without such groups, the callback runs inside the call.
     */
    public void limitToReleased(
            Map<PartitionId, Long> offsets, boolean partial, Consumer<Map<PartitionId, Long>> callback) {
        Map<PartitionId, Long> sharedOffsets = new TreeMap<>(offsets);
        sharedOffsets
                .keySet()
                .removeIf(partitionId -> listProtectedGroups(partitionId).size() < 2);
        // A group cannot be reset below its release, so none releases records that another group keeps.
        askGroups(sharedOffsets, partial, true, sharedLimits -> {
            Map<PartitionId, Long> limits = new TreeMap<>(offsets);
            limits.putAll(sharedLimits);
            Map<PartitionId, Long> releasable = new TreeMap<>(limits);
            releasable
                    .entrySet()
                    .removeIf(entry ->
                            partial ? entry.getValue() < 0 : !entry.getValue().equals(offsets.get(entry.getKey())));
            askGroups(releasable, partial, false, released -> {
                limits.putAll(released);
                callback.accept(limits);
            });
        });
    }

    private List<String> listProtectedGroups(PartitionId partitionId) {
        Topic topic = controller.getImage().findTopic(partitionId.topicId());
        return topic == null ? List.of() : topic.config().protectedGroupIds();
    }

    private void askGroups(
            Map<PartitionId, Long> offsets,
            boolean partial,
            boolean validatesOnly,
            Consumer<Map<PartitionId, Long>> callback) {
        Map<String, Map<PartitionId, Long>> offsetsByGroupId = new TreeMap<>();
        offsets.forEach((partitionId, offset) -> listProtectedGroups(partitionId)
                .forEach(groupId -> offsetsByGroupId
                        .computeIfAbsent(groupId, _ -> new TreeMap<>())
                        .put(partitionId, offset)));
        Map<PartitionId, Long> limits = new TreeMap<>(offsets);
        Set<String> awaitedGroupIds = new HashSet<>(offsetsByGroupId.keySet());
        if (awaitedGroupIds.isEmpty()) {
            callback.accept(limits);
        }
        offsetsByGroupId.forEach((groupId, requested) ->
                calls.sendRequest(createRelease(groupId, requested, partial, validatesOnly), reply -> {
                    requested
                            .keySet()
                            .forEach(partitionId -> limits.merge(
                                    partitionId, reply.offsets().getOrDefault(partitionId, -1L), Math::min));
                    awaitedGroupIds.remove(groupId);
                    if (awaitedGroupIds.isEmpty()) {
                        callback.accept(limits);
                    }
                }));
    }

    private int findDestinationBroker(RetentionRequest request) {
        MetadataImage image = controller.getImage();
        return switch (request) {
            case RetentionRequest.Release release ->
                CallChannel.findLiveLeader(
                        image, image.findOffsetsPartition(release.groupId().hashCode()));
            case RetentionRequest.ListBounds listing -> {
                int brokerId = listing.brokerId();
                BrokerState broker = image.findBroker(brokerId);
                yield broker != null && broker.live() ? brokerId : -1;
            }
        };
    }

    /** The coordinators are on shard 0, and leaders on all shards. */
    private void passToShards(RetentionRequest request, Consumer<RetentionReply> callback) {
        if (request instanceof RetentionRequest.Release) {
            shardCalls.sendRequest(runtime, 0, request, callback);
        } else {
            Map<PartitionId, Long> offsets = new HashMap<>();
            mergeReplies(
                    shardCalls.listShardIndexes(),
                    (shardIndex, onReply) -> shardCalls.sendRequest(runtime, shardIndex, request, onReply),
                    offsets::put,
                    () -> callback.accept(new RetentionReply(offsets)));
        }
    }

    private void dispatchRequest(RetentionRequest request, Consumer<RetentionReply> callback) {
        if (request instanceof RetentionRequest.Release release) {
            releaseHandler.handleRequest(release, callback);
        } else {
            callback.accept(new RetentionReply(localBounds.apply(((RetentionRequest.ListBounds) request).bound())));
        }
    }
}
