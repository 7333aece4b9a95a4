package io.epochlog.storage.producer;

/**
 * Selects the batches that one producer may still send again, and of which compaction therefore keeps evidence. It is given the
 * producer's batches newest first. docs/internals/producers.md argues which batches can be the original of a retry.
 */
public final class RetryWindow {
    /** A client has five batches in flight, but four more can succeed each time that the retry of the first fails. */
    private static final int LATEST_BATCH_COUNT = 16;

    /** A client can wait for a former leader's answer while it writes to later ones. */
    private static final int LEADER_EPOCH_COUNT = 32;

    private int batchCount;
    private int leaderEpochCount;
    private int leaderEpochBatchCount;
    private int leaderEpoch;

    /** Adds the next older batch, and returns whether it is in the window. */
    public boolean addBatch(int batchLeaderEpoch) {
        if (batchCount == 0 || batchLeaderEpoch != leaderEpoch) {
            leaderEpoch = batchLeaderEpoch;
            leaderEpochCount++;
            leaderEpochBatchCount = 0;
        }
        batchCount++;
        leaderEpochBatchCount++;
        return batchCount <= LATEST_BATCH_COUNT
                || (leaderEpochCount <= LEADER_EPOCH_COUNT && leaderEpochBatchCount <= ProducerEntry.MAX_BATCH_COUNT);
    }

    /** Returns whether the batch before the last added one is in the window, whatever its leader epoch. */
    boolean includesPredecessor() {
        return batchCount < LATEST_BATCH_COUNT;
    }

    /** Returns whether the window has no leader epoch before that of the last added batch. */
    boolean isOldestLeaderEpochReached() {
        return leaderEpochCount >= LEADER_EPOCH_COUNT;
    }
}
