package io.epochlog.bench.measure;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The raw measurements of one process, in a form that can be stored and merged.
 *
 * @param clientDescription the kinds of client that ran
 * @param endToEndHistograms an encoded {@link LatencySeries}
 * @param unaffectedHistograms the end-to-end latency of partitions without a replica on a broker that has a fault
 * @param longestStallsUs by second of the load
 * @param longestWriteStallsUs the same for acknowledgements only
 * @param acknowledgedCount records whose acknowledgement arrived in the measured period, which excludes the drain
 * @param acknowledgedBytes the value bytes of those records
 * @param errors client and fault injection errors, each of which fails the run
 */
public record Measurements(
        String clientDescription,
        List<byte[]> endToEndHistograms,
        List<byte[]> unaffectedHistograms,
        List<byte[]> acknowledgementHistograms,
        List<byte[]> sendDelayHistograms,
        List<byte[]> offsetCommitHistograms,
        List<Long> longestStallsUs,
        List<LongStall> longStalls,
        List<Long> longestWriteStallsUs,
        List<NewLeaders> newLeaders,
        long acknowledgedCount,
        long acknowledgedBytes,
        @Nullable Replay replay,
        Resources resources,
        List<String> errors) {
    /** The {@code clientDescription} of a process without light clients. */
    public static final String STOCK_CLIENTS = "stock Java";

    /** A partition delivered nothing to a group for more than a second, beginning in {@code second} of the load. */
    public record LongStall(int second, int partitionIndex) {}

    /** The time from a fault until other brokers served the partitions that its broker led. */
    public record NewLeaders(double faultSeconds, int brokerIndex, double timeMs) {}

    /**
     * The records that existed when the replay group started, and the time from its first to its last.
     *
     * @param endSecond the first second of the load that follows the last of these records
     */
    public record Replay(long backlogBytes, double seconds, int endSecond) {}

    /**
     * Usage during the measured period. The lists are empty unless the cluster runs on this machine.
     *
     * @param brokerAllocatedBytes the heap allocation of all brokers; null if one restarted or does not export it
     * @param scrubbedBytes the same for the bytes that the scrub has verified
     * @param catchUpBytes what leaders sent to replicas outside the ISR, by second; empty without a rebuild or rebalance
     */
    public record Resources(
            List<ProcessUsage> brokers,
            List<ProcessUsage> controllers,
            ProcessUsage clients,
            @Nullable Double brokerAllocatedBytes,
            @Nullable Double scrubbedBytes,
            List<Double> catchUpBytes) {}
}
