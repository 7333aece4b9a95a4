package io.epochlog.replication.follower;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.protocol.PartitionEntry;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.snapshot.LogSnapshot;

/**
 * Checks each field from a leader that makes a follower delete records, against the follower's own log and metadata.
 * Message checksums do not cover the leader's memory, and protocol version 1 has none. The {@code validate} methods
 * throw {@link MalformedDataException}, which closes the connection before the log has changed.
 */
final class DeletionValidator {
    private DeletionValidator() {}

    static void validateBounds(PartitionEntry entry) {
        if (entry.getLogStartOffset() < 0
                || entry.getLogStartOffset() > entry.getHighWatermark()
                || entry.getAppendTimeMs() < 0) {
            throw new MalformedDataException("logStartOffset=" + entry.getLogStartOffset() + ", highWatermark="
                    + entry.getHighWatermark() + " and appendTimeMs=" + entry.getAppendTimeMs() + " describe no log");
        }
    }

    /**
     * Returns the highest log start for which the metadata shows a cause. Without retention that is an operator's
     * deletion alone. The offsets log has its own rule, {@code Leader.getLogStartForFollower}.
     */
    static long getLogStartLimit(MetadataImage image, PartitionLog log) {
        Topic topic = image.findTopic(log.getPartitionId().topicId());
        PartitionState state = image.findPartition(log.getPartitionId());
        if (topic == null || state == null) {
            return 0;
        }
        if (topic.config().isRemoteStorageEnabled()) {
            // S7. Such a topic needs feature version 4, at which the metadata has every expiry.
            return Math.max(state.minLogStartOffset(), image.getDroppableEndOffset(log.getPartitionId()));
        }
        return topic.isInternal() || topic.config().mayHaveExpiredRecords()
                ? Long.MAX_VALUE
                : state.minLogStartOffset();
    }

    /**
     * Returns the highest end of a log that a snapshot may replace without a quarantine. S7: also without a local retention, a leader lacks
     * uploaded records only after it has checked their objects, as after a restore or under an earlier setting.
     */
    static long getReplacementLimit(MetadataImage image, PartitionLog log) {
        long uncheckedOffset = findUncheckedOffset(image, log);
        RemotePointer pointer = image.getRemote().getPointer(log.getPartitionId());
        return uncheckedOffset >= 0 ? uncheckedOffset : Math.max(getLogStartLimit(image, log), pointer.endOffset());
    }

    /**
     * S7: returns the first retained offset of {@code log} if it is uploaded and precedes a forced election, and otherwise -1. A forced leader
     * has not checked the objects of the records that it never had.
     */
    static long findUncheckedOffset(MetadataImage image, PartitionLog log) {
        PartitionState state = image.findPartition(log.getPartitionId());
        if (state == null || state.lastForcedEpoch() < 0) {
            return -1;
        }
        long offset = Math.max(log.getLogStartOffset(), state.minLogStartOffset());
        return offset < log.getLogEndOffset()
                        && image.getRemote().getPointer(log.getPartitionId()).containsOffset(offset)
                        && log.getEpochHistory().findEpochAt(offset) < state.lastForcedEpoch()
                ? offset
                : -1;
    }

    /**
     * Returns whether the leader of {@code leaderEpoch} can have answered that the logs diverge at {@code position}. It
     * holds all records of its own epoch, and those of the parent epoch up to the start that the controller committed.
     */
    static boolean isTruncationPossible(MetadataImage image, PartitionLog log, int leaderEpoch, LogPosition position) {
        if (log.getEndPosition().epoch() == leaderEpoch) {
            return false;
        }
        PartitionState state = image.findPartition(log.getPartitionId());
        LineageEntry start = state == null ? null : state.lastStart();
        if (start == null || start.epoch() != leaderEpoch) {
            return true;
        }
        LogPosition parentEnd = log.getEpochHistory().findEpochEnd(start.parentEpoch(), log.getLogEndOffset());
        return parentEnd.epoch() != start.parentEpoch()
                || position.equals(
                        new LogPosition(parentEnd.epoch(), Math.min(parentEnd.offset(), start.startOffset())));
    }

    /** The follower's log is a prefix of the leader's, so the snapshot's history must continue the follower's. */
    static void validateSnapshot(LogSnapshot snapshot, PartitionLog log, int leaderEpoch) {

        if (!snapshot.isWellFormed()
                || snapshot.history().isEmpty()
                || snapshot.history().getLast().epoch() > leaderEpoch
                || !EpochHistory.isPrefix(log.getEpochHistory().getEntries(), snapshot.history())) {
            throw new MalformedDataException(
                    "a snapshot at offset=" + snapshot.offset() + " does not continue partition="
                            + log.getPartitionId() + " at position=" + log.getEndPosition() + " under leaderEpoch="
                            + leaderEpoch);
        }
    }
}
