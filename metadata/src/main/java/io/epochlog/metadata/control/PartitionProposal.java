package io.epochlog.metadata.control;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.UnsettledTail;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's request to change a partition. It has no reply: the outcome appears in the metadata, and the sender
 * repeats the proposal until then. Proposals can be lost, delayed and duplicated.
 *
 * <p>{@link StartEpoch} and {@link ChangeIsr} are compare-and-set operations on the partition version. The controller
 * rejects one that names the current version by incrementing the version and changing nothing else. A proposal is
 * therefore settled exactly when its sender sees a higher version, and no delayed copy can succeed later (R5).
 */
public sealed interface PartitionProposal {
    PartitionId partitionId();

    /**
     * R3. {@code isr} is the leader's pair and at least one recorded pair of another broker.
     *
     * @param tail null unless a restore is pending, and the log's end is unsettled
     */
    @WireTag(1)
    record StartEpoch(
            PartitionId partitionId,
            int version,
            LineageEntry start,
            List<BrokerIncarnation> isr,
            @Since(5) @Nullable UnsettledTail tail)
            implements PartitionProposal {
        public StartEpoch(PartitionId partitionId, int version, LineageEntry start, List<BrokerIncarnation> isr) {
            this(partitionId, version, start, isr, null);
        }
    }

    /** R4. Members that are not in the recorded ISR must be live, assigned replicas. */
    @WireTag(2)
    record ChangeIsr(PartitionId partitionId, int epoch, int version, List<BrokerIncarnation> isr)
            implements PartitionProposal {}

    /**
     * R8. The sender's durable position, which cannot change while the leaderless {@code epoch} lasts.
     *
     * @param logLost whether the log lost data and has not rejoined the ISR since (R16)
     * @param continuous whether the sending process has been in the ISR of a started epoch, so that its log is not from a backup
     * @param copyingPrefix whether the log has followed a forced leader, but may lack a part of its compacted range
     */
    @WireTag(3)
    record ReportPosition(
            PartitionId partitionId,
            int epoch,
            LogPosition position,
            @Since(2) boolean logLost,
            @Since(5) boolean continuous,
            @Since(5) boolean copyingPrefix)
            implements PartitionProposal {
        public ReportPosition(
                PartitionId partitionId, int epoch, LogPosition position, boolean logLost, boolean continuous) {
            this(partitionId, epoch, position, logLost, continuous, false);
        }
    }

    /**
     * The leader of {@code epoch} reaches none of its followers or has a full disk, and asks that another live ISR member lead. In
     * a leaderless {@code epoch}, it precedes the {@link ReportPosition} of an incomplete offsets log, and asks that another
     * replica be elected; controllers before 0.3.2 ignore that.
     */
    @WireTag(4)
    record HandOver(PartitionId partitionId, int epoch, boolean diskFull) implements PartitionProposal {}

    /** R12. The sender's log ended at {@code endOffset} when it applied its topic's deletion, in the image at {@code imageIndex}.
     * It is sent only once. */
    @Since(4)
    @WireTag(500)
    record ReportDeletedEnd(PartitionId partitionId, long endOffset, long imageIndex) implements PartitionProposal {}

    /**
     * The leader of {@code epoch} asks to lead in a new epoch, which makes consumers validate their positions.
     *
     * @param minEpoch S19: if it is above {@code epoch}, the new epoch, which the leader can ask for before it has started
     */
    @Since(2)
    @WireTag(120)
    record IncrementEpoch(
            PartitionId partitionId, int epoch, @Since(5) int minEpoch) implements PartitionProposal {}
}
