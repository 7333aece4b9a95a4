package io.epochlog.simulator.check;

import org.apache.kafka.common.message.FetchResponseData;

/** F2 to F4: checks a follower's answer to one Fetch request against what had succeeded before the request was sent. */
public final class FollowerReadCheck {
    private final CommittedLog committed;
    private final long fetchOffset;
    private final int requestEpoch;
    private final long previousEndOffset;
    private final long previousDeletionOffset;
    private final int previousForcedEpoch;

    public FollowerReadCheck(CommittedLog committed, long fetchOffset, int requestEpoch) {
        this.committed = committed;
        this.fetchOffset = fetchOffset;
        this.requestEpoch = requestEpoch;
        previousEndOffset = committed.getEndOffset();
        previousDeletionOffset = committed.getAcknowledgedDeletionOffset();
        previousForcedEpoch = committed.getForcedEpoch();
    }

    /** {@code partition} has no retriable error. */
    public void checkAnswer(int brokerId, FetchResponseData.PartitionData partition) {
        String subject = "follower=" + brokerId + " answered fetchOffset=" + fetchOffset + " in epoch=" + requestEpoch;
        if (partition.errorCode() != 0) {
            throw committed.createViolation("P3", subject + " with errorCode=" + partition.errorCode());
        }
        if (requestEpoch < previousForcedEpoch) {
            throw committed.createViolation("deletion", subject + " after forcedEpoch=" + previousForcedEpoch);
        }
        if (fetchOffset < Math.min(previousDeletionOffset, committed.getAcknowledgedDeletionOffset())) {
            throw committed.createViolation("deletion", subject + ", below deletedOffset=" + previousDeletionOffset);
        }
        long minHighWatermark = previousForcedEpoch == committed.getForcedEpoch()
                ? Math.max(fetchOffset, previousEndOffset)
                : fetchOffset;
        if (partition.highWatermark() < minHighWatermark) {
            throw committed.createViolation(
                    "P3", subject + " with highWatermark=" + partition.highWatermark() + ", below " + minHighWatermark);
        }
    }
}
