package io.epochlog.replication;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.retention.RetentionChannel;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.LogStore;

/** What the roles of one broker incarnation share. */
record ReplicationContext(
        BrokerIncarnation identity,
        NodeRuntime runtime,
        ReplicationSettings settings,
        ControllerChannel controller,
        MetadataRefresher refresher,
        LogStore store,
        ActiveClock clock,
        MedianClock medianClock,
        RetentionClock retentionClock,
        ProposalSender proposals,
        PlannedLosses plannedLosses,
        RetentionChannel retentionChannel,
        ReplicationMetrics metrics) {
    EventLoop getLoop() {
        return runtime.loop();
    }

    boolean isConfirmedByController() {
        return getLoop().getMonotonicMs() - controller.getLastConfirmationMs()
                < ReplicationSettings.CONFIRMATION_TIMEOUT_MS;
    }

    /** Returns whether the partition is an offsets log, whose later records replace the deleted ones. */
    boolean isOffsetsLog(PartitionId partitionId) {
        Topic topic = controller.getImage().findTopic(partitionId.topicId());
        return topic != null && topic.isInternal();
    }

    /** R11: returns the time against which record timestamps are validated. */
    long getAppendTimeMs() {
        return medianClock.getAppendTimeMs();
    }

    /** P4: a marker from the future would make each new batch a possible retry once the marker has expired. */
    long getMarkerTimestampMs() {
        return Math.min(getAppendTimeMs(), retentionClock.getUpperBoundMs());
    }

    /** A stopping broker drains first, and the controller then fails it without any delay. */
    boolean isDraining() {
        BrokerState broker = controller.getImage().findBroker(identity.brokerId());
        return broker != null && broker.draining();
    }
}
