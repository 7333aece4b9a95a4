package io.epochlog.metadata.control;

import io.epochlog.metadata.PartitionId;
import java.util.List;

/**
 * The work of a broker's leaderships in one window. Windows are aligned to the wall clock, so that a change of the whole
 * cluster's traffic does not look like a difference between brokers.
 *
 * @param leaderCount the partitions that the broker leads, idle ones included
 * @param partitions those of them that are not idle
 */
public record LoadReport(int leaderCount, List<PartitionLoad> partitions) {
    public static final long WINDOW_MS = 10_000;

    /** {@code load} is in estimated microseconds of CPU time per second. */
    public record PartitionLoad(PartitionId partitionId, long load) {}

    public long computeTotalLoad() {
        return partitions.stream().mapToLong(PartitionLoad::load).sum();
    }
}
