package io.epochlog.replication.replica;

import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.protocol.PartitionEntry;
import io.epochlog.storage.api.PartitionLog;

/**
 * A snapshot gives an offsets log its start before it holds the compaction's copy of the deleted records. Until it does, its high
 * watermark stays at the log start, which marks the log as incomplete across restarts.
 */
public final class OffsetsLogRebuild {
    private OffsetsLogRebuild() {}

    /** Returns whether {@code log} is an offsets log that may lack live records from below its start. */
    public static boolean isIncomplete(ReplicationContext context, PartitionLog log) {
        return log.getLogStartOffset() > 0
                && log.getHighWatermark() == log.getLogStartOffset()
                && context.isOffsetsLog(log.getPartitionId());
    }

    /** Returns whether {@code log} is an offsets log whose copy can extend past {@code offset}. */
    public static boolean mayTruncateCopy(ReplicationContext context, PartitionLog log, long offset) {
        return log.getLogStartOffset() > 0
                && offset < log.getHighWatermark()
                && context.isOffsetsLog(log.getPartitionId());
    }

    /**
     * Returns whether {@code log} holds the copy once it has appended {@code entry}: the leader says so with {@code
     * Leader.getLogStartForFollower}, or the log has every committed record.
     */
    public static boolean hasReceivedCopy(PartitionLog log, PartitionEntry entry, int leaderEpoch) {
        return entry.getLogStartOffset() >= log.getLogStartOffset()
                || (log.getEpochHistory().getLastEpoch() == leaderEpoch
                        && log.getLogEndOffset() >= entry.getHighWatermark());
    }
}
