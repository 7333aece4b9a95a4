package io.epochlog.storage.log;

import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.reader.StoredLog;

/**
 * Decides from a producer's batches, which it is given newest first, whether its client has had the answers to all older ones.
 * Confined to the state thread.
 */
final class AnswerEvidence {
    /** Twice the batches that a client has in flight. It has had the answer to a batch that so many follow at one leader. */
    private static final int MIN_SUCCESSOR_COUNT = 10;

    /** Covers the delay until a client notices a timeout, and a Produce request that states less than the client waits. */
    private static final long TIMEOUT_MARGIN_MS = 60_000;

    private final LogState log;

    /** Another client can send any number of batches while an earlier one waits for its retry. */
    private final boolean retriesInOrder;

    private final long maxRequestAgeMs;
    private int leaderEpoch = -1;
    private int successorCount;
    private long successorTimeMs;
    private boolean proven;

    AnswerEvidence(LogState log, RetryBehavior retryBehavior) {
        this.log = log;
        retriesInOrder = retryBehavior.ordered();
        maxRequestAgeMs = Math.max(0, retryBehavior.requestTimeoutMs()) + TIMEOUT_MARGIN_MS;
    }

    /** Returns true once, for the newest batch whose predecessors were all answered. */
    boolean addBatch(ProducerBatch batch) {
        int batchLeaderEpoch = log.getHistory().findEpochAt(batch.baseOffset());
        if (!retriesInOrder || proven || batchLeaderEpoch < 0) {
            return false;
        }
        successorCount = batchLeaderEpoch == leaderEpoch ? successorCount + 1 : 1;
        leaderEpoch = batchLeaderEpoch;
        if (successorCount == MIN_SUCCESSOR_COUNT) {
            successorTimeMs = findMinAppendTimeMs(batch);
        }
        // Java writes to a new leader while a request is open at a former one. It sent that request before this batch.
        proven = successorCount >= MIN_SUCCESSOR_COUNT
                && (leaderEpoch == log.getHistory().findEpochAt(0)
                        || (hasMeasuredAppendTime(batch)
                                && findMaxAppendTimeMs(batch) < successorTimeMs - maxRequestAgeMs));
        return proven;
    }

    /** Only the leader that appended the batches has compared their append times with its monotonic clock. */
    private boolean hasMeasuredAppendTime(ProducerBatch batch) {
        return leaderEpoch == log.getHistory().getLastEpoch()
                && batch.baseOffset() >= log.getClockJumps().getSteadyOffset();
    }

    private long findMinAppendTimeMs(ProducerBatch batch) {
        CachedBatches batches = log.getCachedBatches();
        return batch.baseOffset() >= batches.getBaseOffset(0)
                ? batches.getAppendTimeMs(batches.findIndex(batch.baseOffset()))
                : log.getStoredLog()
                        .findLastMark(mark -> mark.offset() <= batch.getEndOffset())
                        .appendTimeMs();
    }

    private long findMaxAppendTimeMs(ProducerBatch batch) {
        if (batch.baseOffset() >= log.getCachedBatches().getBaseOffset(0)) {
            return findMinAppendTimeMs(batch);
        }
        StoredLog storedLog = log.getStoredLog();
        long timeMs = batch.baseOffset() < storedLog.start().offset()
                ? storedLog.findMaxDroppedAppendTimeMs()
                : storedLog
                        .listAppendTimes(batch.baseOffset(), batch.getEndOffset())
                        .getLast()
                        .timeMs();
        return timeMs > 0 ? timeMs : Long.MAX_VALUE;
    }
}
