package io.epochlog.server.loop;

import com.sun.management.OperatingSystemMXBean;
import io.epochlog.runtime.BatchingDelay;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;

/** Drives a broker's {@link BatchingDelay} with the CPU time of its busiest loop. Confined to the state thread. */
public final class UtilizationSampler {
    /** Leaves a loop enough time to absorb a burst. */
    private static final double MAX_LOOP_UTILIZATION = 0.8;

    /** Below this, a delay saves too little to be worth its latency, whatever a scrub or the JIT compiler uses. */
    private static final double MIN_LOOP_UTILIZATION = 0.4;

    /** The target over all cores. On one core, the disk, group and JVM threads thus lower the loop's target. */
    private static final double PROCESS_UTILIZATION = 0.72;

    /** Averages the other threads over about a second, since the process's CPU time has a resolution of 10 ms. */
    private static final double SMOOTHING_FACTOR = 0.05;

    private static final long SAMPLE_INTERVAL_MS = 50;

    private final BatchingDelay delay;
    private final List<IoLoop> loops;
    private final long[] cpuTimesNanos;
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int coreCount = system.getAvailableProcessors();
    private long processTimeNanos = system.getProcessCpuTime();
    private long sampleNanos;
    private long readSurplusBytes;

    /** The cores that all threads except the busiest loop use. */
    private double otherUtilization;

    private UtilizationSampler(BatchingDelay delay, List<IoLoop> loops) {
        this.delay = delay;
        this.loops = loops;
        cpuTimesNanos = loops.stream().mapToLong(IoLoop::getCpuTimeNanos).toArray();
        sampleNanos = System.nanoTime();
    }

    /** Also makes all these loops poll at the interval of {@code delay}. */
    public static void startSampling(BatchingDelay delay, IoLoop stateLoop, List<IoLoop> networkLoops) {
        List<IoLoop> loops =
                Stream.concat(Stream.of(stateLoop), networkLoops.stream()).toList();
        loops.forEach(loop -> loop.setBatchingDelay(delay));
        UtilizationSampler sampler = new UtilizationSampler(delay, loops);
        stateLoop.execute(() -> stateLoop.repeatEveryMs(SAMPLE_INTERVAL_MS, sampler::recordSample));
    }

    private void recordSample() {
        long maxUsedNanos = 0;
        for (int index = 0; index < loops.size(); index++) {
            long cpuTimeNanos = loops.get(index).getCpuTimeNanos();
            maxUsedNanos = Math.max(maxUsedNanos, cpuTimeNanos - cpuTimesNanos[index]);
            cpuTimesNanos[index] = cpuTimeNanos;
        }
        long nowNanos = System.nanoTime();
        long elapsedNanos = nowNanos - sampleNanos;
        long processUsedNanos = system.getProcessCpuTime() - processTimeNanos;
        processTimeNanos += processUsedNanos;
        otherUtilization += SMOOTHING_FACTOR
                * (Math.min(coreCount, (double) (processUsedNanos - maxUsedNanos) / elapsedNanos) - otherUtilization);
        double targetUtilization = Math.clamp(
                PROCESS_UTILIZATION * coreCount - otherUtilization, MIN_LOOP_UTILIZATION, MAX_LOOP_UTILIZATION);
        // With large requests there are few system calls to save, and a delay only limits the producers' throughput.
        long previousSurplusBytes = readSurplusBytes;
        readSurplusBytes = loops.stream().mapToLong(IoLoop::getReadSurplusBytes).sum();
        long reducibleNanos = readSurplusBytes > previousSurplusBytes ? 0 : maxUsedNanos;
        delay.addExcessCpuNanos(reducibleNanos - (long) (targetUtilization * elapsedNanos));
        sampleNanos = nowNanos;
    }
}
