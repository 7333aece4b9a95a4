package io.epochlog.controller.membership;

import io.epochlog.metadata.PartitionId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Slows the hand-overs of a partition once each ISR member has had a turn, since none of them is then known to be
 * healthier. Confined to the state thread.
 */
final class HandOverBackoff {
    private static final long MIN_DELAY_MS = 4_000;
    private static final long MAX_DELAY_MS = 16_000;
    /** A leader that has not asked this long after the delay has worked. One that cannot commit asks within 3 s. */
    private static final long RESET_TIMEOUT_MS = 4_000;

    /** In the order of their last hand-overs. */
    private final SequencedMap<PartitionId, Series> seriesByPartition = new LinkedHashMap<>();

    boolean isDelayed(PartitionId partitionId, long nowMs) {
        Series series = seriesByPartition.get(partitionId);
        return series != null && nowMs < series.lastMs() + series.delayMs();
    }

    void recordHandOver(PartitionId partitionId, int memberCount, long nowMs) {
        while (!seriesByPartition.isEmpty()
                && seriesByPartition.firstEntry().getValue().hasEnded(nowMs)) {
            seriesByPartition.pollFirstEntry();
        }
        Series previous = seriesByPartition.remove(partitionId);
        if (previous == null || previous.hasEnded(nowMs)) {
            previous = new Series(0, nowMs, 0);
        }
        int handOverCount = previous.handOverCount() + 1;
        long delayMs = handOverCount < memberCount ? 0 : Math.clamp(2 * previous.delayMs(), MIN_DELAY_MS, MAX_DELAY_MS);
        seriesByPartition.put(partitionId, new Series(handOverCount, nowMs, delayMs));
    }

    private record Series(int handOverCount, long lastMs, long delayMs) {
        boolean hasEnded(long nowMs) {
            return nowMs >= lastMs + delayMs + RESET_TIMEOUT_MS;
        }
    }
}
