package io.epochlog.bench.report;

import io.epochlog.bench.measure.LatencySummary;
import io.epochlog.bench.verify.Verification;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The evaluated result of a run. Times count from the end of the warm-up, and all figures except {@code verification}
 * exclude the warm-up.
 *
 * @param failures why the run failed; empty if it passed
 * @param rate acknowledged messages per second
 * @param sendDelay how late records were passed to their producer: high if the clients are overloaded or blocked
 * @param worstWindowP99Ms the highest end-to-end p99 of the windows that no fault affects; null if there is none
 * @param seconds the timeline, in windows of one second
 */
public record BenchReport(
        boolean isPassed,
        List<String> failures,
        Map<String, String> workload,
        String clients,
        Verification verification,
        double rate,
        double megabytesPerSecond,
        LatencySummary endToEnd,
        LatencySummary acknowledgement,
        LatencySummary sendDelay,
        @Nullable Double worstWindowP99Ms,
        double longestStallMs,
        List<Window> windows,
        List<FaultEffect> faults,
        @Nullable ReplayResult replay,
        @Nullable CatchUpResult catchUp,
        @Nullable Double scrubMegabytesPerSecondPerBroker,
        @Nullable BrokerUsage brokers,
        double clientCpuCores,
        List<Window> seconds) {

    /** The records intended in one interval, and the light consumers' commits. {@code hasFault} exempts it from {@code max_p99_ms}. */
    public record Window(
            int startSecond,
            int endSecond,
            LatencySummary endToEnd,
            LatencySummary acknowledgement,
            LatencySummary offsetCommit,
            double longestStallMs,
            boolean hasFault) {}

    /**
     * What happened between a fault and the next one.
     *
     * @param stalledPartitionCount the partitions that delivered nothing to some group for more than a second
     * @param longestWriteStallMs the longest stall of acknowledgements
     * @param longestStockStallMs the longest stall in the shards that have only stock clients; null if there is none
     * @param newLeadersMs until other brokers served the partitions of a killed or paused broker; null if not measured
     * @param recoverySeconds until the last second whose p99 exceeds the limit has ended; null if the interval's final
     *     second still exceeds it
     * @param unaffectedP99Ms the worst second of the partitions without a replica on a broker that has a fault; null if
     *     there is no such partition
     */
    public record FaultEffect(
            double atSeconds,
            String description,
            double longestStallMs,
            long stalledPartitionCount,
            double longestWriteStallMs,
            @Nullable Double longestStockStallMs,
            @Nullable Double newLeadersMs,
            @Nullable Double recoverySeconds,
            @Nullable Double unaffectedP99Ms) {}

    /** How fast the replay group read the records that existed when it started, and the other groups' p99 meanwhile. */
    public record ReplayResult(
            double backlogMegabytes, double seconds, double megabytesPerSecondPerBroker, double liveP99Ms) {}

    /** What all leaders sent to emptied or added replicas, in the whole seconds from the first to the last, and the p99 of those seconds. */
    public record CatchUpResult(double megabytes, int seconds, double megabytesPerSecond, double liveP99Ms) {}

    /** CPU and heap allocation of all brokers per acknowledged message, mean cores per broker, and the largest broker's peak RSS. */
    public record BrokerUsage(
            double cpuMicrosPerMessage,
            double userCpuMicrosPerMessage,
            @Nullable Double allocatedBytesPerMessage,
            double coresPerBroker,
            double peakRssMebibytes,
            double controllerCores) {}
}
