package io.epochlog.storage.checkpoint;

import io.epochlog.storage.executor.DiskThreads;
import io.epochlog.storage.executor.StoreContext;
import java.util.function.DoubleSupplier;

/**
 * Runs the writes and then the syncs of one {@link CheckpointJob} in small slices, each when its first log is due. At a
 * moderate rate one writer thread works briefly at intervals, instead of all competing with the state thread and
 * the WAL at once. Further writers join only when that falls behind. Confined to the state thread.
 */
public final class CheckpointPacer {
    /** The part of the schedule that the writes take. */
    private static final double WRITE_SHARE = 0.875;

    private static final int MAX_SLICE_COUNT_PER_PHASE = 64;
    private static final long IDLE_INTERVAL_MS = 10;

    /** A saturated state thread takes longer to start a slice than a writer takes to run it. */
    public static final int MAX_PENDING_SLICES_PER_WRITER = 8;

    private final StoreContext context;
    private final CheckpointJob job;
    private final QueueDepthLimiter depthLimiter;
    private final DoubleSupplier dueFraction;
    private final Runnable onComplete;
    private final int[] pendingSliceCounts;
    private final int logCount;
    private final int maxSliceSize;

    /** Step {@code n} writes log {@code n}, and step {@code logCount + n} syncs it. */
    private int startedStepCount;

    private int completedStepCount;
    private boolean timerPending;
    private boolean completed;

    /** {@code dueFraction} never decreases, and reaches 1 in time even without appends. */
    CheckpointPacer(
            StoreContext context,
            CheckpointJob job,
            QueueDepthLimiter depthLimiter,
            DoubleSupplier dueFraction,
            Runnable onComplete) {
        this.context = context;
        this.job = job;
        this.depthLimiter = depthLimiter;
        this.dueFraction = dueFraction;
        this.onComplete = onComplete;
        pendingSliceCounts = new int[context.threads().getWriters().size()];
        logCount = job.getCapturedLogs().size();
        // A slice with fewer bytes than a writer's buffer holds would only add system calls.
        maxSliceSize = Math.ceilDiv(
                logCount,
                Math.clamp(job.getBatchBytes() / context.settings().cacheBlockBytes(), 1, MAX_SLICE_COUNT_PER_PHASE));
    }

    double getCompletedFraction() {
        if (completedStepCount < logCount) {
            return WRITE_SHARE * completedStepCount / logCount;
        }
        return completedStepCount == 2 * logCount
                ? 1
                : WRITE_SHARE + (1 - WRITE_SHARE) * (completedStepCount - logCount) / logCount;
    }

    void startDueSlices() {
        if (completedStepCount == 2 * logCount) {
            if (!completed) {
                completed = true;
                onComplete.run();
            }
            return;
        }
        int dueStepCount = countDueSteps();
        while (dueStepCount - startedStepCount >= (startedStepCount == completedStepCount ? 1 : maxSliceSize)) {
            int writerIndex = findLeastLoadedWriter();
            if (pendingSliceCounts[writerIndex] == MAX_PENDING_SLICES_PER_WRITER) {
                break;
            }
            // A whole slice shares its system calls and the wake-up of its writer.
            int phaseEndStep = startedStepCount < logCount ? logCount : 2 * logCount;
            startSlice(writerIndex, startedStepCount, Math.min(phaseEndStep, startedStepCount + maxSliceSize));
        }
        if (startedStepCount == completedStepCount && !timerPending) {
            timerPending = true;
            context.loop().scheduleMs(IDLE_INTERVAL_MS, () -> {
                timerPending = false;
                startDueSlices();
            });
        }
    }

    /** Syncs follow all writes, so that the file system commits its journal once and not for each file. */
    private int countDueSteps() {
        double fraction = Math.min(1, dueFraction.getAsDouble());
        if (completedStepCount < logCount) {
            return Math.min(logCount, 1 + (int) (logCount * fraction / WRITE_SHARE));
        }
        return logCount + Math.clamp(1 + (long) (logCount * (fraction - WRITE_SHARE) / (1 - WRITE_SHARE)), 1, logCount);
    }

    private int findLeastLoadedWriter() {
        int bestIndex = 0;
        for (int index = 1; index < pendingSliceCounts.length; index++) {
            if (pendingSliceCounts[index] < pendingSliceCounts[bestIndex]) {
                bestIndex = index;
            }
        }
        return bestIndex;
    }

    private void startSlice(int writerIndex, int firstStep, int endStep) {
        DiskThreads.Worker writer = context.threads().getWriters().get(writerIndex);
        pendingSliceCounts[writerIndex]++;
        startedStepCount = endStep;
        context.writeWithRetry(
                writer.thread(),
                () -> {
                    if (firstStep < logCount) {
                        depthLimiter.runTask(firstStep, endStep, (first, end) -> job.writeLogs(writer, first, end));
                    } else {
                        depthLimiter.runSyncTask(firstStep - logCount, endStep - logCount, job::syncLogs);
                    }
                    return endStep - firstStep;
                },
                stepCount -> {
                    completedStepCount += stepCount;
                    pendingSliceCounts[writerIndex]--;
                    startDueSlices();
                });
    }
}
