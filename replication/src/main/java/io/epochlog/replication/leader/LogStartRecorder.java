package io.epochlog.replication.leader;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * R11: commits the log starts that the metadata lacks, because a release before 0.4.0 expired the records by itself. Uploads and
 * undeletions take the metadata's log start for the first record. Confined to the state thread.
 */
final class LogStartRecorder {
    private static final long ROUND_INTERVAL_MS = 250;
    private static final int MAX_LEADERS_PER_ROUND = 256;

    private final ReplicationContext context;
    private final SequencedSet<Leader> pendingLeaders = new LinkedHashSet<>();
    private long nextRoundMs;

    LogStartRecorder(ReplicationContext context) {
        this.context = context;
    }

    /** Call once for each leadership. */
    void addLeader(Leader leader) {
        if (leader.getLog().getLogStartOffset() > leader.getDeletedOffset()) {
            pendingLeaders.add(leader);
        }
    }

    void handleTick() {
        MetadataImage image = context.controller().getImage();
        long nowMs = context.getLoop().getMonotonicMs();
        if (pendingLeaders.isEmpty() || nowMs < nextRoundMs) {
            return;
        }
        nextRoundMs = nowMs + ROUND_INTERVAL_MS;
        List<ControllerRequest.Expiry> expiries = new ArrayList<>();
        for (int count = Math.min(pendingLeaders.size(), MAX_LEADERS_PER_ROUND); count > 0; count--) {
            Leader leader = pendingLeaders.removeFirst();
            Topic topic = image.findTopic(leader.getPartitionId().topicId());
            PartitionState state = image.findPartition(leader.getPartitionId());
            if (topic == null || state == null || !isUnrecorded(leader, topic, state)) {
                continue;
            }
            pendingLeaders.add(leader);
            if (image.getFeatureVersion() >= FeatureVersion.V4 && leader.isEpochCommitted() && !topic.isHidden()) {
                requestDeletion(leader, state, expiries);
            }
        }
        if (!expiries.isEmpty()) {
            sendRequest(new ControllerRequest.ExpireRecords(0, expiries));
        }
    }

    /** With remote storage, the records below the local start can be in the bucket. */
    private static boolean isUnrecorded(Leader leader, Topic topic, PartitionState state) {
        return !leader.hasEnded()
                && !topic.isInternal()
                && !topic.config().isRemoteStorageEnabled()
                && leader.getLog().getLogStartOffset() > state.minLogStartOffset();
    }

    /** Deletion evidence: the leader of a committed epoch has deleted these records already, so no group can release them either. */
    private void requestDeletion(Leader leader, PartitionState state, List<ControllerRequest.Expiry> expiries) {
        PartitionId partitionId = leader.getPartitionId();
        long offset = leader.getLog().getLogStartOffset();
        if (offset <= state.getVisibleStartOffset()) {
            sendRequest(new ControllerRequest.PurgeRecords(Map.of(partitionId, offset)));
            return;
        }
        TopicConfig config = leader.getConfig();
        expiries.add(new ControllerRequest.Expiry(
                new ControllerRequest.DeleteRecords(
                        partitionId, leader.getEpoch(), offset, false, config.protectedGroupIds()),
                config.getRetentionMs(),
                config.getRetentionBytes()));
    }

    private void sendRequest(ControllerRequest request) {
        context.controller().sendRequest(request, RetentionTask.REQUEST_TIMEOUT_MS, _ -> {});
    }
}
