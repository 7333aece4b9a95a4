package io.epochlog.runtime;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;

/**
 * Runs work whose size depends on clients, so that it delays neither the other tasks of its loop nor those of its destination.
 * Steps start in order, in time slices at low priority, and at most {@code windowSize} are unfinished. Confined to its loop.
 *
 * <p>Any other task can run between two steps, so each step checks its own preconditions.
 */
public final class StepQueue {
    /** The window for steps that wait for nothing, or whose senders have a window. */
    public static final int NO_WINDOW = Integer.MAX_VALUE;

    /** Also ends a slice in a simulation, where a task takes no time. */
    static final int MAX_SLICE_STEP_COUNT = 256;

    static final long MAX_SLICE_NANOS = 1_000_000;

    private final EventLoop loop;
    private final int windowSize;
    private final Queue<Step> waitingSteps = new ArrayDeque<>();
    private final Runnable finishTask = this::finishStep;
    private int unfinishedCount;
    private boolean sliceScheduled;

    /** A short piece of work. It runs {@code onFinished} exactly once, inside the call or later. */
    public interface Step {
        void startStep(Runnable onFinished);
    }

    public StepQueue(EventLoop loop, int windowSize) {
        this.loop = loop;
        this.windowSize = windowSize;
    }

    /** Returns a step that is finished when {@code task} returns. */
    public static Step createStep(Runnable task) {
        return onFinished -> {
            task.run();
            onFinished.run();
        };
    }

    /** Never starts {@code step} inside the call. */
    public void submitStep(Step step) {
        waitingSteps.add(step);
        scheduleSlice();
    }

    /**
     * Takes each step from {@code steps} only when it can start, alternating with the other submissions. Runs {@code onComplete}
     * once all are finished, and never inside the call.
     */
    public void submitSteps(Iterator<? extends Step> steps, Runnable onComplete) {
        submitStep(new Sequence(steps, onComplete));
    }

    private void scheduleSlice() {
        if (!sliceScheduled && canStartStep()) {
            sliceScheduled = true;
            loop.executeAtLowPriority(this::runSlice);
        }
    }

    private boolean canStartStep() {
        return !waitingSteps.isEmpty() && unfinishedCount < windowSize;
    }

    private void runSlice() {
        long deadlineNanos = loop.getMonotonicNanos() + MAX_SLICE_NANOS;
        int stepCount = 0;
        do {
            unfinishedCount++;
            waitingSteps.remove().startStep(finishTask);
        } while (canStartStep() && ++stepCount < MAX_SLICE_STEP_COUNT && loop.getMonotonicNanos() < deadlineNanos);
        sliceScheduled = false;
        scheduleSlice();
    }

    private void finishStep() {
        unfinishedCount--;
        scheduleSlice();
    }

    private final class Sequence implements Step {
        private final Iterator<? extends Step> steps;
        private final Runnable onComplete;

        /** The unfinished steps, plus one until {@code steps} is exhausted. */
        private int openPartCount = 1;

        Sequence(Iterator<? extends Step> steps, Runnable onComplete) {
            this.steps = steps;
            this.onComplete = onComplete;
        }

        @Override
        public void startStep(Runnable onFinished) {
            if (steps.hasNext()) {
                openPartCount++;
                waitingSteps.add(this);
                steps.next().startStep(() -> completePart(onFinished));
            } else {
                completePart(onFinished);
            }
        }

        private void completePart(Runnable onFinished) {
            onFinished.run();
            if (--openPartCount == 0) {
                onComplete.run();
            }
        }
    }
}
