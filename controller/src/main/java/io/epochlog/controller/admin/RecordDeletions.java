package io.epochlog.controller.admin;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.PartitionTransitions;
import io.epochlog.metadata.HiddenRange;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Raises the log starts of partitions. They are part of the metadata, so they hold for whichever replica leads later. R17: records that
 * an operator deletes, or that expire soon after a limit was lowered, are first only hidden. Confined to the state thread.
 */
public final class RecordDeletions {
    /** R15: deletions within this fraction of {@code undelete.retention.ms} share a range, and the time of the last. */
    private static final int RANGES_PER_RETENTION = 4;

    private static final int MAX_RANGE_COUNT = 8;

    private final LongSupplier retentionTimeMs;

    /** {@code retentionTimeMs} is 0 until the retention time has begun. */
    public RecordDeletions(LongSupplier retentionTimeMs) {
        this.retentionTimeMs = retentionTimeMs;
    }

    public void deleteRecords(WriteBatch batch, ControllerRequest.DeleteRecords request) {
        Topic topic = RequestException.requireTopic(
                batch.getImage(), request.partitionId().topicId());
        if (!raisesLogStart(batch, topic, request)) {
            return;
        }
        if (batch.getImage().getFeatureVersion() >= FeatureVersion.V4
                && topic.config().getUndeleteRetentionMs() > 0) {
            hideRecords(batch, topic, request, retentionTimeMs.getAsLong());
        } else {
            purgeBelow(batch, request.partitionId(), request.offset());
        }
    }

    /** Ignores an expiry whose epoch, limits or protected groups are outdated. */
    public void expireRecords(WriteBatch batch, ControllerRequest.Expiry expiry) {
        ControllerRequest.DeleteRecords deletion = expiry.deletion();
        batch.runAtomically(() -> {
            Topic topic = RequestException.requireTopic(
                    batch.getImage(), deletion.partitionId().topicId());
            if (hasCurrentLimits(topic, expiry) && raisesLogStart(batch, topic, deletion)) {
                long loweredTimeMs = topic.getUndeleteState().limitLoweredTimeMs();
                long ageMs = HiddenDataRelease.computeAgeMs(loweredTimeMs, retentionTimeMs.getAsLong());
                if (loweredTimeMs > 0 && ageMs < topic.config().getUndeleteRetentionMs()) {
                    hideRecords(batch, topic, deletion, loweredTimeMs);
                } else {
                    purgeBelow(batch, deletion.partitionId(), deletion.offset());
                }
            }
            return new ControllerReply.Success();
        });
    }

    /**
     * A delayed request must not undo a later deletion, so each log start must be the one that its sender saw. Each epoch ends, since a
     * leader without the change would confirm the previous log start (see {@link WriteFencing}).
     */
    public static void undeleteRecords(WriteBatch batch, ControllerRequest.UndeleteRecords request) {
        long topicCount = request.startOffsets().keySet().stream()
                .map(PartitionId::topicId)
                .distinct()
                .count();
        RequestException.requireWithinLimit("topicCount", Math.toIntExact(topicCount), 1);
        request.startOffsets().forEach((partitionId, startOffset) -> undeleteBelow(batch, partitionId, startOffset));
    }

    private static void undeleteBelow(WriteBatch batch, PartitionId partitionId, long startOffset) {
        RequestException.requireTopic(batch.getImage(), partitionId.topicId());
        PartitionState state = RequestException.requirePartition(batch.getImage(), partitionId);
        if (state.hiddenRanges().isEmpty()) {
            // A resend finds a lower log start.
            if (startOffset > 0 && state.minLogStartOffset() >= startOffset) {
                throw new RequestException(
                        ControllerError.INVALID_REQUEST,
                        "the records of partition=" + partitionId.index() + " below offset=" + startOffset
                                + " have been purged; repeat the command for any other partitions");
            }
            return;
        }
        if (state.getVisibleStartOffset() != startOffset) {
            throw new RequestException(
                    ControllerError.INVALID_REQUEST,
                    "the log start of partition=" + partitionId.index() + " has moved from " + startOffset + " to "
                            + state.getVisibleStartOffset()
                            + "; raise the topic's retention limits if they were lowered, and repeat the command");
        }
        batch.putPartition(partitionId, PartitionTransitions.endEpoch(PartitionTransitions.undeleteRecords(state)));
    }

    /** Deletion evidence: an operator names records that are deleted for clients. */
    public static void purgeRecords(WriteBatch batch, ControllerRequest.PurgeRecords request) {
        request.startOffsets().forEach((partitionId, startOffset) -> {
            PartitionState state = RequestException.requirePartition(batch.getImage(), partitionId);
            purgeBelow(batch, partitionId, Math.min(startOffset, state.getVisibleStartOffset()));
        });
    }

    static void purgeBelow(WriteBatch batch, PartitionId partitionId, long offset) {
        PartitionState state = batch.getPartition(partitionId);
        if (offset > state.minLogStartOffset()) {
            batch.putPartition(partitionId, PartitionTransitions.deleteRecords(state, offset));
        }
    }

    private static boolean hasCurrentLimits(Topic topic, ControllerRequest.Expiry expiry) {
        return expiry.hasLimitsOf(topic.config());
    }

    /** Throws if the epoch is outdated, or a protected group has not released the records. */
    private static boolean raisesLogStart(WriteBatch batch, Topic topic, ControllerRequest.DeleteRecords request) {
        PartitionState partition = RequestException.requirePartition(batch.getImage(), request.partitionId());
        if (request.epoch() != partition.epoch()) {
            throw new RequestException(
                    ControllerError.STALE_EPOCH,
                    "epoch=" + request.epoch() + " is not the partition's epoch=" + partition.epoch());
        }
        if (request.offset() <= partition.getVisibleStartOffset()) {
            return false;
        }
        GroupProtections.checkReleased(topic, request.releasingGroupIds());
        return true;
    }

    private static void hideRecords(
            WriteBatch batch, Topic topic, ControllerRequest.DeleteRecords request, long timeMs) {
        PartitionState state = batch.getPartition(request.partitionId());
        List<HiddenRange> ranges = new ArrayList<>(state.hiddenRanges());
        long intervalMs = Math.max(1, topic.config().getUndeleteRetentionMs() / RANGES_PER_RETENTION);
        long rangeTimeMs =
                ranges.isEmpty() ? timeMs : Math.max(timeMs, ranges.getLast().deletionTimeMs());
        if (ranges.size() >= MAX_RANGE_COUNT
                || (!ranges.isEmpty() && ranges.getLast().deletionTimeMs() / intervalMs == rangeTimeMs / intervalMs)) {
            ranges.removeLast();
        }
        ranges.add(new HiddenRange(request.offset(), rangeTimeMs));
        batch.putPartition(request.partitionId(), PartitionTransitions.changeHiddenRanges(state, List.copyOf(ranges)));
    }
}
