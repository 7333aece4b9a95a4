package io.epochlog.server.loop;

/** Compares the CPU time of a broker's busiest loop with what it should use. Confined to the state thread. */
final class UtilizationTarget {
    /** Leaves a loop enough time to absorb a burst. */
    private static final double MAX_LOOP_UTILIZATION = 0.8;

    /**
     * The target for the CPU time plus the wait for a core, which other processes can cause. A loop that gets half of a
     * core is then as busy at 40% as it would otherwise be at 80%.
     */
    private static final double MAX_RUNNABLE_FRACTION = 0.8;

    /** Below this, a delay saves too little to be worth its latency, whatever a scrub or the JIT compiler uses. */
    private static final double MIN_LOOP_UTILIZATION = 0.4;

    /** The target over all cores. On one core, the disk, group and JVM threads thus lower the loop's target. */
    private static final double PROCESS_UTILIZATION = 0.72;

    /** Averages the other threads over about a second, since the process's CPU time has a resolution of 10 ms. */
    private static final double SMOOTHING_FACTOR = 0.05;

    /** The shard's share of the process's cores. */
    private final double coreCount;

    /** The cores that all threads except the busiest loop use. */
    private double otherUtilization;

    UtilizationTarget(double coreCount) {
        this.coreCount = coreCount;
    }

    /**
     * Takes the CPU times of one sample, and returns the argument of {@link BatchingDelay#addExcessCpuNanos}. {@code
     * runnableNanos} is the largest sum of a loop's CPU time and its wait for a core.
     */
    long computeExcessNanos(
            long elapsedNanos, long loopNanos, long runnableNanos, long processNanos, boolean readsLarge) {
        otherUtilization += SMOOTHING_FACTOR
                * (Math.min(coreCount, (double) (processNanos - loopNanos) / elapsedNanos) - otherUtilization);
        double targetUtilization = Math.clamp(
                PROCESS_UTILIZATION * coreCount - otherUtilization, MIN_LOOP_UTILIZATION, MAX_LOOP_UTILIZATION);
        // With large requests there are few system calls to save, and a delay only limits the producers' throughput.
        long targetNanos = (long) (targetUtilization * elapsedNanos);
        return readsLarge
                ? -targetNanos
                : Math.max(loopNanos - targetNanos, runnableNanos - (long) (MAX_RUNNABLE_FRACTION * elapsedNanos));
    }
}
