package io.epochlog.replication.follower;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.common.ReplicationContext;

/**
 * S7: checks a follower's uploaded records in the bucket, one object at a time. A forced leader can lack records without having checked their
 * objects, so this follower can hold their last copy. Confined to the state thread.
 */
final class DropCheck {
    private static final long RETRY_INTERVAL_MS = 5_000;

    private final ReplicationContext context;
    private final PartitionId partitionId;
    private final Runnable onIdle;
    private long intactEndOffset;
    private boolean running;

    /** {@code onIdle} runs when {@link #pollIntactEndOffset} has a new result, or can repeat a failed check. */
    DropCheck(ReplicationContext context, PartitionId partitionId, Runnable onIdle) {
        this.context = context;
        this.partitionId = partitionId;
        this.onIdle = onIdle;
    }

    /** Returns the end of the object that contains {@code offset} if that is intact. Otherwise it returns {@code offset}, and checks that object. */
    long pollIntactEndOffset(long offset) {
        if (offset < intactEndOffset) {
            return intactEndOffset;
        }
        if (!running) {
            running = true;
            context.getRemoteStorage().checkObject(partitionId, offset, endOffset -> {
                intactEndOffset = endOffset;
                context.getLoop().scheduleMs(endOffset > offset ? 0 : RETRY_INTERVAL_MS, this::completeCheck);
            });
        }
        return offset;
    }

    private void completeCheck() {
        running = false;
        onIdle.run();
    }
}
