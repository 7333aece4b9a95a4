package io.epochlog.storage.repair;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.common.OffsetRangeSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * R14: the known or suspected damage of one log. A mark only schedules work: every read verifies checksums, and a repair
 * first verifies the marked range again. Confined to the state thread.
 */
final class LogDamage {
    private static final long MIN_RETRY_DELAY_MS = 100;
    private static final long MAX_RETRY_DELAY_MS = 5_000;

    final OffsetRangeSet ranges = new OffsetRangeSet();

    /** The offsets that an {@link ExtentSearch} has not found. */
    final OffsetRangeSet searchedRanges = new OffsetRangeSet();

    /** Whether a producer snapshot is damaged, or a part of a segment below the log start. */
    boolean prefixDamaged;

    /** The log start up to which a repair has last replaced the prefix. Only the batch that contains it has lower offsets left. */
    long replacedPrefixOffset = -1;

    /** Consecutive repairs in which every replica had lost its producer state. */
    int lostPrefixCount;

    /** R2: the first batch that the next incarnation removes, as its epoch and base offset. */
    @Nullable
    LogPosition discardedBatch;

    /** The log's generation at the last finding or repair. After a truncation, a mark can cover new, intact batches. */
    long generation;

    boolean repairing;

    /** The brokers that were live at the start of the last repair, and have answered each of its requests for batches. */
    final Set<Integer> responsiveBrokerIds = new HashSet<>();

    @Nullable
    RepairWaiter waiter;

    @Nullable
    PrefixCopy copy;

    /** What follows the running repair. */
    @Nullable
    PrefixDiscard discard;

    private long retryDelayMs;
    private long dueMs;

    /** See {@link RepairScheduler#awaitRepair}. */
    record RepairWaiter(int sourceId, Runnable callback) {}

    boolean isEmpty() {
        return isLogIntact() && copy == null;
    }

    /** A pending {@link PrefixCopy} is no damage: the log stays readable. */
    boolean isLogIntact() {
        return ranges.getRangeCount() == 0 && !prefixDamaged;
    }

    /** Returns whether the last repair left damage behind and changed nothing. */
    boolean isStalled() {
        return retryDelayMs > 0;
    }

    /** Makes the next delay the shortest one. */
    void restartBackoff() {
        retryDelayMs = Math.min(retryDelayMs, MIN_RETRY_DELAY_MS / 2);
    }

    long getDueMs() {
        return dueMs;
    }

    /** Schedules the next repair: at once after {@code progress} or a new finding, and otherwise with exponential backoff. */
    void scheduleRepair(long nowMs, boolean progress) {
        retryDelayMs = progress ? 0 : Math.clamp(2 * retryDelayMs, MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
        dueMs = nowMs + retryDelayMs;
    }
}
