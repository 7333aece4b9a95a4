package io.epochlog.kafka.fetch;

import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.session.DivergedPositions;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.PartitionLeader;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.GapBatches;
import io.epochlog.storage.PartitionLog;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** One partition of a Fetch request. Confined to the state thread. */
final class PartitionFetch {
    private final LeaderResolver leaders;
    private final @Nullable Topic topic;
    private final FetchPartition request;
    private final FetchResponseData.PartitionData result;
    /** Null once the result is an error or a divergence. */
    private @Nullable PartitionLeader leader;

    /** The gaps against which the position was checked. */
    private OffsetGaps gaps = OffsetGaps.NONE;

    private boolean withheld;
    private boolean caughtUp = true;

    PartitionFetch(LeaderResolver leaders, @Nullable Topic topic, FetchPartition request) {
        this.leaders = leaders;
        this.topic = topic;
        this.request = request;
        result = new FetchResponseData.PartitionData()
                .setPartitionIndex(request.partition())
                .setHighWatermark(-1)
                .setRecords(MemoryRecords.EMPTY);
        leader = leaders.findServingLeader(topic, request.partition(), request.currentLeaderEpoch());
        if (leader == null) {
            refuseAsNotServing();
        }
    }

    FetchResponseData.PartitionData getResult() {
        return result;
    }

    /** Returns the offset to read from: a Fetch in a gap continues with the first record after it. */
    long getOffset() {
        return gaps.skipForward(request.fetchOffset());
    }

    int getMaxBytes() {
        return Math.max(1, request.partitionMaxBytes());
    }

    boolean isCaughtUp() {
        return caughtUp;
    }

    boolean isClientAhead() {
        return leader == null && leaders.isClientAhead(topic, request.partition(), request.currentLeaderEpoch());
    }

    /** Returns null if the result is final, which it becomes when the leadership stops serving (R1, R10). */
    @Nullable
    PartitionLeader findServingLeader() {
        if (leader != null && !leader.isServing()) {
            refuseAsNotServing();
        }
        return leader;
    }

    /** P2: returns the log if it has records at the fetch offset below the high watermark, and null otherwise. */
    @Nullable
    PartitionLog findReadableLog() {
        PartitionLeader servingLeader = findServingLeader();
        PartitionLog log = servingLeader == null || withheld || !gaps.equals(servingLeader.getGaps())
                ? null
                : servingLeader.getLog();
        return log != null && getOffset() >= log.getLogStartOffset() && getOffset() < log.getHighWatermark()
                ? log
                : null;
    }

    /** Returns the size of the readable batches. Those that have left the cache count as {@code sufficientBytes}: they are overdue. */
    long countReadableBytes(int sufficientBytes) {
        PartitionLog log = findReadableLog();
        if (log == null) {
            return 0;
        }
        long sizeBytes = sufficientBytes <= 1 ? sufficientBytes : log.countCommittedBytes(getOffset());
        return sizeBytes < 0 ? sufficientBytes : sizeBytes;
    }

    /** P3: decides, as a part of {@code barrier}, whether the consumer has diverged or is out of range. */
    void checkPosition(CompletionBarrier barrier, DivergedPositions divergedPositions) {
        PartitionLeader checkedLeader = leader;
        if (checkedLeader == null) {
            return;
        }
        gaps = checkedLeader.getGaps();
        if (request.lastFetchedEpoch() < 0) {
            withholdIfDiverged(checkedLeader, divergedPositions);
            checkRange(checkedLeader, barrier);
            return;
        }
        barrier.addPart();
        checkedLeader.findDivergence(request.lastFetchedEpoch(), divergence -> {
            if (!checkedLeader.isServing()) {
                refuseAsNotServing();
            } else if (divergence == null) {
                setError(Errors.OFFSET_NOT_AVAILABLE);
            } else if (divergence.offset() < request.fetchOffset()) {
                setLogBounds(checkedLeader);
                result.divergingEpoch().setEpoch(divergence.epoch()).setEndOffset(divergence.offset());
                leader = null;
            } else {
                checkRange(checkedLeader, barrier);
            }
            barrier.completePart();
        });
    }

    /** Leaves out gap batches, which would move a client's position into the gap. */
    void setRecords(ByteBuffer readBatches, long highWatermark) {
        ByteBuffer batches = gaps.isEmpty() ? readBatches : GapBatches.sliceBeforeGap(readBatches);
        result.setRecords(MemoryRecords.readableRecords(batches));
        caughtUp = BatchHeader.findEndOffset(batches) >= highWatermark;
    }

    /** Notes that readable records were left out of the response. */
    void markAsLagging() {
        caughtUp = false;
    }

    void setError(Errors error) {
        leader = null;
        result.setErrorCode(error.code()).setRecords(MemoryRecords.EMPTY);
    }

    /** Checks the leadership once more, since reading can take time, and fills in the log's bounds. */
    void completeResult() {
        PartitionLeader servingLeader = findServingLeader();
        if (servingLeader != null) {
            setLogBounds(servingLeader);
        }
    }

    LeaderResolver.@Nullable LeaderHint findLeaderHint() {
        boolean moved = result.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code()
                || result.errorCode() == Errors.FENCED_LEADER_EPOCH.code();
        return moved ? leaders.findHint(topic, request.partition()) : null;
    }

    /** A client that names no leader epoch never validates its position, so it has nothing to wait for. */
    private void withholdIfDiverged(PartitionLeader checkedLeader, DivergedPositions divergedPositions) {
        withheld = request.currentLeaderEpoch() >= 0
                && gaps.isDiverged(request.fetchOffset())
                && divergedPositions.recordFetch(
                        checkedLeader.getPartitionId(), request.fetchOffset(), checkedLeader.getEpoch());
        if (withheld) {
            checkedLeader.requestNextEpoch();
        }
    }

    /** R10: default clients skip to the log end on OFFSET_OUT_OF_RANGE, so only a confirmed leader answers it. */
    private void checkRange(PartitionLeader checkedLeader, CompletionBarrier barrier) {
        if (!isOutOfRange(checkedLeader)) {
            return;
        }
        barrier.addPart();
        checkedLeader.confirmLeadership(confirmed -> {
            if (!confirmed || !checkedLeader.isServing()) {
                refuseAsNotServing();
            } else if (isOutOfRange(checkedLeader)) {
                setLogBounds(checkedLeader);
                setError(Errors.OFFSET_OUT_OF_RANGE);
            }
            barrier.completePart();
        });
    }

    /** H23: an offset above the high watermark is in range up to the log end, and nothing is out of range in a new epoch. */
    private boolean isOutOfRange(PartitionLeader checkedLeader) {
        PartitionLog log = checkedLeader.getLog();
        return getOffset() < log.getLogStartOffset()
                || (getOffset() > Math.max(log.getLogEndOffset(), gaps.getMinRecordOffset())
                        && checkedLeader.isEpochCommitted());
    }

    private void setLogBounds(PartitionLeader servingLeader) {
        long latestOffset = servingLeader.getLatestOffset();
        // Without transactions, everything below the high watermark is stable.
        result.setHighWatermark(latestOffset)
                .setLastStableOffset(latestOffset)
                .setLogStartOffset(servingLeader.getEarliestOffset());
    }

    private void refuseAsNotServing() {
        setError(leaders.explainRefusal(topic, request.partition(), request.currentLeaderEpoch()));
    }
}
