package io.epochlog.groups.partition;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.groups.common.GroupMetrics;
import io.epochlog.groups.transaction.MarkerSender;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.retention.RetentionChannel;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Routes requests to the offsets partitions that this broker leads. The group thread starts once the broker holds a replica
 * of one. Confined to the state thread.
 */
public final class CoordinatorPartitionRouter {
    private final NodeRuntime runtime;
    private final GroupSettings settings;
    private final GroupMetrics metrics;
    private final ControllerChannel controller;
    private final MarkerSender markerSender;
    private final RetentionChannel retentionChannel;
    private final Map<PartitionId, OffsetsPartition> partitions = new TreeMap<>();
    private @Nullable GroupThread thread;

    public CoordinatorPartitionRouter(
            NodeRuntime runtime,
            GroupSettings settings,
            ControllerChannel controller,
            MarkerSender markerSender,
            RetentionChannel retentionChannel) {
        this.retentionChannel = retentionChannel;
        this.markerSender = markerSender;
        this.runtime = runtime;
        this.settings = settings;
        this.metrics = GroupMetrics.createIn(runtime.metrics());
        this.controller = controller;
    }

    /** Returns the offsets partition of a group, or null while the offsets topic does not exist. */
    public static @Nullable PartitionId findOffsetsPartition(MetadataImage image, String groupId) {
        return image.findOffsetsPartition(groupId.hashCode());
    }

    public void handleLeadership(PartitionLeader leader) {
        Topic topic = controller.getImage().findTopic(leader.getPartitionId().topicId());
        if (topic != null && topic.isInternal()) {
            OffsetsPartition partition = new OffsetsPartition(runtime.loop(), getOrStartThread(), leader);
            partitions.put(leader.getPartitionId(), partition);
            partition.start();
        }
    }

    public void handleMetadata(MetadataUpdate update) {
        Topic topic = update.image().findTopic(Topic.OFFSETS_TOPIC_NAME);
        if (thread == null
                && topic != null
                && topic.partitions().stream()
                        .anyMatch(state -> state.replicas().contains(runtime.nodeId()))) {
            getOrStartThread();
        }
        if (thread != null
                && update.records().stream().anyMatch(CoordinatorPartitionRouter::affectsIdleCoordinatorPartitions)) {
            thread.postImage();
        }
    }

    /** A session must not expire before {@link SuccessorOffsets} sees a deletion or creation, {@link RestorableOffsets} releases memory, and the committed offset gauge subtracts gaps. */
    private static boolean affectsIdleCoordinatorPartitions(MetadataRecord record) {
        return record instanceof MetadataRecord.PutTopic
                || record instanceof MetadataRecord.PutDeletedName
                || record instanceof MetadataRecord.RemoveTopic
                || record instanceof MetadataRecord.SetRetentionCheckpoint
                || record instanceof MetadataRecord.SetBarriers
                || (record instanceof MetadataRecord.PutPartition put
                        && put.state().lastForcedEpoch() >= 0);
    }

    public void submitRequest(String groupId, PendingRequest<?> request) {
        request.setGroupId(groupId);
        submitToPartition(findOffsetsPartition(controller.getImage(), groupId), request);
    }

    public @Nullable OffsetsPartition findLedPartition(String groupId) {
        return findPartition(findOffsetsPartition(controller.getImage(), groupId));
    }

    public void submitToPartition(@Nullable PartitionId partitionId, PendingRequest<?> request) {
        OffsetsPartition partition = findPartition(partitionId);
        if (partition == null) {
            request.fail(Errors.NOT_COORDINATOR);
        } else {
            partition.submitRequest(request);
        }
    }

    public void countMembers(Consumer<Map<PartitionId, Integer>> callback) {
        if (thread == null || listLedPartitions().isEmpty()) {
            callback.accept(Map.of());
        } else {
            thread.countMembers(callback);
        }
    }

    public List<OffsetsPartition> listLedPartitions() {
        partitions.values().removeIf(OffsetsPartition::hasEnded);
        return List.copyOf(partitions.values());
    }

    /** Returns whether an offsets partition has no leader, or is assigned to this broker, which does not lead it yet. */
    public boolean hasUnservedPartition() {
        Topic topic = controller.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME);
        return topic != null
                && IntStream.range(0, topic.partitions().size()).anyMatch(index -> {
                    BrokerIncarnation leader = topic.partitions().get(index).leader();
                    OffsetsPartition partition = partitions.get(new PartitionId(topic.id(), index));
                    return leader == null
                            || !controller.getImage().isLive(leader)
                            || (leader.brokerId() == runtime.nodeId() && (partition == null || partition.hasEnded()));
                });
    }

    private @Nullable OffsetsPartition findPartition(@Nullable PartitionId partitionId) {
        OffsetsPartition partition = partitionId == null ? null : partitions.get(partitionId);
        return partition == null || partition.hasEnded() ? null : partition;
    }

    private GroupThread getOrStartThread() {
        if (thread == null) {
            thread = new GroupThread(runtime, settings, metrics, controller, markerSender, retentionChannel);
        }
        return thread;
    }
}
