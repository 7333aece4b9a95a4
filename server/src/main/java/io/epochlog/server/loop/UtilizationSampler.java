package io.epochlog.server.loop;

import io.epochlog.runtime.BatchingDelay;
import java.util.List;
import java.util.stream.Stream;

/** Drives a broker's {@link BatchingDelay} with the CPU time of its busiest loop. Confined to the state thread. */
public final class UtilizationSampler {
    /** Leaves a single core enough for the disk, group and JVM threads, and the loops enough to absorb a burst. */
    private static final double TARGET_UTILIZATION = 0.62;

    private static final long SAMPLE_INTERVAL_MS = 50;

    private final BatchingDelay delay;
    private final List<IoLoop> loops;
    private final long[] cpuTimesNanos;
    private long sampleNanos;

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
        delay.addExcessCpuNanos(maxUsedNanos - (long) (TARGET_UTILIZATION * (nowNanos - sampleNanos)));
        sampleNanos = nowNanos;
    }
}
