package io.epochlog.replication.leader;

import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.storage.common.CompactionState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * Advances the compaction of a broker's leaders. As with {@link RetentionTask}, a round finds what is due, has the controller
 * confirm the settings and the time, and only then acts. Leaders of other topics cost nothing. Confined to the state thread.
 */
public final class CompactionTask {
    private final ReplicationContext context;
    private final Map<Leader, LeaderCompaction> compactions = new LinkedHashMap<>();
    private boolean confirming;

    CompactionTask(ReplicationContext context) {
        this.context = context;
    }

    /** Call when the leader's epoch starts, and when its settings change afterwards. */
    void reviewLeader(Leader leader, PartitionState partition) {
        if (leader.getConfig().isCompacted()
                || !leader.getLog().getCompaction().getState().equals(CompactionState.NONE)) {
            getOrCreateCompaction(leader, partition);
        }
    }

    void handleReport(Leader leader, CompactionState reported) {
        PartitionState partition = context.controller().getImage().findPartition(leader.getPartitionId());
        if (partition != null && !leader.hasEnded()) {
            getOrCreateCompaction(leader, partition).mergeReport(reported);
        }
    }

    void removeLeader(Leader leader) {
        LeaderCompaction compaction = compactions.remove(leader);
        if (compaction != null) {
            compaction.close();
        }
    }

    public void runRound() {
        OptionalLong nowMs = context.retentionClock().findExpiryTimeMs();
        if (confirming || nowMs.isEmpty()) {
            return;
        }
        List<Runnable> changes = compactions.values().stream()
                .map(compaction -> compaction.findDueChange(nowMs.getAsLong()))
                .filter(Objects::nonNull)
                .toList();
        if (!changes.isEmpty()) {
            confirming = true;
            ControllerRequest confirmation = new ControllerRequest.ExpireRecords(nowMs.getAsLong(), List.of());
            context.controller()
                    .awaitStableMetadata(() -> context.controller()
                            .sendRequest(confirmation, RetentionTask.REQUEST_TIMEOUT_MS, reply -> {
                                confirming = false;
                                if (reply instanceof ControllerReply.Success) {
                                    changes.forEach(Runnable::run);
                                }
                            }));
        }
    }

    private LeaderCompaction getOrCreateCompaction(Leader leader, PartitionState partition) {
        return compactions.computeIfAbsent(leader, _ -> new LeaderCompaction(context, leader, partition));
    }
}
