package io.epochlog.groups;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.PartitionLeader;
import io.epochlog.replication.retention.RetentionChannel;
import io.epochlog.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Routes requests to the offsets partitions that this broker leads. The group thread starts once the broker holds a replica
 * of one. Confined to the state thread.
 */
final class ShardRouter {
    private final NodeRuntime runtime;
    private final GroupSettings settings;
    private final GroupMetrics metrics;
    private final ControllerChannel controller;
    private final MarkerSender markerSender;
    private final RetentionChannel retentionChannel;
    private final Map<PartitionId, OffsetsPartition> partitions = new TreeMap<>();
    private @Nullable GroupThread thread;

    ShardRouter(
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
    static @Nullable PartitionId findOffsetsPartition(MetadataImage image, String groupId) {
        return image.findOffsetsPartition(groupId.hashCode());
    }

    void handleLeadership(PartitionLeader leader) {
        Topic topic = controller.getImage().findTopic(leader.getPartitionId().topicId());
        if (topic != null && topic.isInternal()) {
            OffsetsPartition partition = new OffsetsPartition(runtime.loop(), getOrStartThread(), leader);
            partitions.put(leader.getPartitionId(), partition);
            partition.start();
        }
    }

    void handleMetadata(MetadataUpdate update) {
        Topic topic = update.image().findTopic(Topic.OFFSETS_TOPIC_NAME);
        if (thread == null
                && topic != null
                && topic.partitions().stream()
                        .anyMatch(state -> state.replicas().contains(runtime.nodeId()))) {
            getOrStartThread();
        }
        if (thread != null
                && update.records().stream()
                        .anyMatch(record -> record instanceof MetadataRecord.PutPartition put
                                && !put.state().offsetGaps().isEmpty())) {
            // The committed offset gauge subtracts the gaps, also while no request arrives.
            thread.postImage();
        }
    }

    void submitRequest(String groupId, PendingRequest<?> request) {
        submitToPartition(findOffsetsPartition(controller.getImage(), groupId), request);
    }

    @Nullable
    OffsetsPartition findLedPartition(String groupId) {
        return findPartition(findOffsetsPartition(controller.getImage(), groupId));
    }

    void submitToPartition(@Nullable PartitionId partitionId, PendingRequest<?> request) {
        OffsetsPartition partition = findPartition(partitionId);
        if (partition == null) {
            request.fail(Errors.NOT_COORDINATOR);
        } else {
            partition.submitRequest(request);
        }
    }

    List<OffsetsPartition> listLedPartitions() {
        partitions.values().removeIf(OffsetsPartition::hasEnded);
        return List.copyOf(partitions.values());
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
