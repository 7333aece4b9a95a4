package io.epochlog.runtime;

/**
 * Whether a process has recently used nearly all of its cores. The {@link BatchingDelay} holds the utilization lower, so this
 * means an overload or a backlog of background work. The JIT compiler of a new process is such work: it takes all idle time
 * until its queue is empty. Confined to the state thread.
 */
public final class CpuSaturation {
    private static final double SATURATED_UTILIZATION = 0.85;

    /** Averages over the bursts of a checkpoint, and over the resolution of the process's CPU time. */
    private static final double TIME_CONSTANT_NANOS = 500e6;

    private double utilization;
    private boolean sampled;

    /** Takes the CPU time per core that the process has used in the last {@code elapsedNanos}. */
    public void recordSample(long elapsedNanos, long usedNanosPerCore) {
        double weight = sampled ? Math.min(1, elapsedNanos / TIME_CONSTANT_NANOS) : 1;
        utilization += weight * ((double) usedNanosPerCore / Math.max(1, elapsedNanos) - utilization);
        sampled = true;
    }

    public boolean isSaturated() {
        return utilization > SATURATED_UTILIZATION;
    }
}
