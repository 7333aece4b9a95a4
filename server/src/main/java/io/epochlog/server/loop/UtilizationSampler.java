package io.epochlog.server.loop;

import com.sun.management.OperatingSystemMXBean;
import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.CpuSaturation;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;

/** Drives a shard's {@link BatchingDelay} with its busiest loop's CPU time and wait for a core. Confined to the state thread. */
public final class UtilizationSampler {

    private static final long SAMPLE_INTERVAL_MS = 50;

    private final BatchingDelay delay;
    private final CpuSaturation saturation;
    private final List<IoLoop> loops;
    private final long[] cpuTimesNanos;
    private final long[] runQueueTimesNanos;
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int coreCount = system.getAvailableProcessors();
    private final int shardCount;
    private final UtilizationTarget target;
    private long processTimeNanos = system.getProcessCpuTime();
    private long sampleNanos;
    private long readSurplusBytes;
    private long sparseReadCount;

    private UtilizationSampler(BatchingDelay delay, CpuSaturation saturation, List<IoLoop> loops, int shardCount) {
        this.shardCount = shardCount;
        target = new UtilizationTarget((double) coreCount / shardCount);
        this.delay = delay;
        this.saturation = saturation;
        this.loops = loops;
        cpuTimesNanos = loops.stream().mapToLong(IoLoop::getCpuTimeNanos).toArray();
        runQueueTimesNanos = loops.stream().mapToLong(IoLoop::readRunQueueNanos).toArray();
        sampleNanos = System.nanoTime();
    }

    /** Also makes all these loops poll at the interval of {@code delay}. */
    public static void startSampling(
            BatchingDelay delay,
            CpuSaturation saturation,
            IoLoop stateLoop,
            List<IoLoop> networkLoops,
            int shardCount) {
        List<IoLoop> loops =
                Stream.concat(Stream.of(stateLoop), networkLoops.stream()).toList();
        loops.forEach(loop -> loop.setBatchingDelay(delay));
        UtilizationSampler sampler = new UtilizationSampler(delay, saturation, loops, shardCount);
        stateLoop.execute(() -> stateLoop.repeatEveryMs(SAMPLE_INTERVAL_MS, sampler::recordSample));
    }

    private void recordSample() {
        long maxUsedNanos = 0;
        long maxRunnableNanos = 0;
        for (int index = 0; index < loops.size(); index++) {
            long cpuTimeNanos = loops.get(index).getCpuTimeNanos();
            long runQueueNanos = loops.get(index).readRunQueueNanos();
            long usedNanos = cpuTimeNanos - cpuTimesNanos[index];
            maxUsedNanos = Math.max(maxUsedNanos, usedNanos);
            maxRunnableNanos = Math.max(maxRunnableNanos, usedNanos + runQueueNanos - runQueueTimesNanos[index]);
            runQueueTimesNanos[index] = runQueueNanos;
            cpuTimesNanos[index] = cpuTimeNanos;
        }
        long nowNanos = System.nanoTime();
        long elapsedNanos = nowNanos - sampleNanos;
        long processUsedNanos = system.getProcessCpuTime() - processTimeNanos;
        processTimeNanos += processUsedNanos;
        saturation.recordSample(elapsedNanos, processUsedNanos / coreCount);

        long previousSurplusBytes = readSurplusBytes;
        readSurplusBytes = loops.stream()
                .mapToLong(loop -> loop.getReadStatistics().getSurplusBytes())
                .sum();
        delay.addExcessCpuNanos(target.computeExcessNanos(
                elapsedNanos,
                maxUsedNanos,
                maxRunnableNanos,
                processUsedNanos / shardCount,
                readSurplusBytes > previousSurplusBytes));
        long previousSparseCount = sparseReadCount;
        sparseReadCount = loops.stream()
                .mapToLong(loop -> loop.getReadStatistics().getSparseReadCount())
                .sum();
        delay.setSparseReadRate((sparseReadCount - previousSparseCount) * 1_000_000_000 / elapsedNanos);
        sampleNanos = nowNanos;
    }
}
