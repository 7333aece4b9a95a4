package io.epochlog.storage.scrub;

import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Schedules every check of a log's files: in order of submission within each {@link VerificationPriority}, and up to its limit at a
 * time. {@link StartupVerifier}, {@link LostSegmentMonitor} and {@link Scrubber} submit them. Confined to the state thread.
 */
public final class VerificationQueue {
    private final StoreContext context;
    private final StoreJournal journal;
    private final Map<VerificationPriority, Lane> lanes = new EnumMap<>(VerificationPriority.class);
    private final List<IdleWaiter> idleWaiters = new ArrayList<>();
    private boolean blockingChecksEnabled;

    private record Submission(LogState log, Consumer<LogCheck> firstStep, Runnable onComplete) {}

    private record IdleWaiter(Set<VerificationPriority> priorities, Runnable callback) {}

    public VerificationQueue(StoreContext context, StoreJournal journal) {
        this.context = context;
        this.journal = journal;
        for (VerificationPriority priority : VerificationPriority.values()) {
            lanes.put(priority, new Lane(priority));
        }
    }

    /**
     * Passes a {@link LogCheck} to {@code firstStep} when it is due, possibly inside the call. {@code onComplete} runs in a later task
     * than {@link LogCheck#completeCheck}.
     */
    void submitCheck(LogState log, VerificationPriority priority, Consumer<LogCheck> firstStep, Runnable onComplete) {
        Lane lane = getLane(priority);
        lane.waitingChecks.add(new Submission(log, firstStep, onComplete));
        lane.startDueChecks();
    }

    /** Until this call, the checks that block a replica are only queued. */
    void enableBlockingChecks() {
        blockingChecksEnabled = true;
        lanes.values().forEach(Lane::startDueChecks);
    }

    boolean isIdle(Set<VerificationPriority> priorities) {
        return priorities.stream().allMatch(priority -> getLane(priority).runningCount == 0);
    }

    /** Runs {@code callback}, possibly inside the call, once no check of {@code priorities} is running. */
    void awaitIdle(Set<VerificationPriority> priorities, Runnable callback) {
        if (isIdle(priorities)) {
            callback.run();
        } else {
            idleWaiters.add(new IdleWaiter(priorities, callback));
        }
    }

    private Lane getLane(VerificationPriority priority) {
        return Objects.requireNonNull(lanes.get(priority));
    }

    private void reviewIdleWaiters() {
        List<IdleWaiter> waiters = List.copyOf(idleWaiters);
        idleWaiters.clear();
        waiters.forEach(waiter -> awaitIdle(waiter.priorities(), waiter.callback()));
    }

    private final class Lane {
        private final VerificationPriority priority;
        private final Deque<Submission> waitingChecks = new ArrayDeque<>();
        private int runningCount;

        Lane(VerificationPriority priority) {
            this.priority = priority;
        }

        void startDueChecks() {
            while ((blockingChecksEnabled || !priority.blocksReplica)
                    && runningCount < priority.maxRunningCount
                    && !waitingChecks.isEmpty()) {
                runningCount++;
                Submission submission = waitingChecks.removeFirst();
                Runnable onComplete = () -> context.loop().execute(() -> completeCheck(submission));
                submission.firstStep().accept(new LogCheck(context, journal, submission.log(), priority, onComplete));
            }
        }

        private void completeCheck(Submission submission) {
            runningCount--;
            startDueChecks();
            submission.onComplete().run();
            if (runningCount == 0) {
                reviewIdleWaiters();
            }
        }
    }
}
