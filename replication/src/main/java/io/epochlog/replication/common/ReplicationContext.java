package io.epochlog.replication.common;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.api.RemoteStorage;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.replication.clock.HeartbeatSchedule;
import io.epochlog.replication.clock.MedianClock;
import io.epochlog.replication.clock.RetentionClock;
import io.epochlog.replication.retention.RetentionChannel;
import io.epochlog.runtime.ActiveClock;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.LogStore;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the roles of one shard in one incarnation share.
 *
 * @param continuousIds R16: the partitions in whose ISR this process has been during a started epoch, in any incarnation
 */
public record ReplicationContext(
        BrokerIncarnation identity,
        NodeRuntime runtime,
        ReplicationSettings settings,
        ControllerChannel controller,
        MetadataRefresher refresher,
        LogStore store,
        ActiveClock clock,
        HeartbeatSchedule heartbeats,
        MedianClock medianClock,
        RetentionClock retentionClock,
        ProposalSender proposals,
        PlannedLosses plannedLosses,
        Set<PartitionId> continuousIds,
        RetentionChannel retentionChannel,
        @Nullable RemoteStorage remoteStorage,
        ReplicationMetrics metrics,
        ShardActivities activities,
        LogHolders logHolders) {
    public EventLoop getLoop() {
        return runtime.loop();
    }

    /** Returns whether the metadata names this shard for the broker's replica. */
    public boolean isAssignedHere(PartitionState state) {
        return state.getShardIndex(identity.brokerId()) == runtime.shardIndex();
    }

    /** Only topics with remote storage need it. */
    public RemoteStorage getRemoteStorage() {
        return Objects.requireNonNull(remoteStorage);
    }

    public boolean isConfirmedByController() {
        return getLoop().getMonotonicMs() - controller.getLastConfirmationMs()
                < ReplicationSettings.CONFIRMATION_TIMEOUT_MS;
    }

    /** Returns whether the partition is an offsets log, whose later records replace the deleted ones. */
    public boolean isOffsetsLog(PartitionId partitionId) {
        Topic topic = controller.getImage().findTopic(partitionId.topicId());
        return topic != null && topic.isInternal();
    }

    /** R11: returns the time against which record timestamps are validated. */
    public long getAppendTimeMs() {
        return medianClock.getAppendTimeMs();
    }

    /** P4: a marker from the future would make each new batch a possible retry once the marker has expired. */
    public long getMarkerTimestampMs() {
        return Math.min(getAppendTimeMs(), retentionClock.getUpperBoundMs());
    }

    /** A stopping broker drains first, and the controller then fails it without any delay. */
    public boolean isDraining() {
        BrokerState broker = controller.getImage().findBroker(identity.brokerId());
        return broker != null && broker.draining();
    }
}
