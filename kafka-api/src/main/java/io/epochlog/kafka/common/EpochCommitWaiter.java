package io.epochlog.kafka.common;

import io.epochlog.replication.api.LeaderListener;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;

/**
 * Delays a lookup while a new leader commits its epoch start. That takes milliseconds, whereas an error costs the client
 * a retry backoff of 100 to 500 ms. Confined to the state thread.
 */
public final class EpochCommitWaiter implements LeaderListener {
    private static final long TIMEOUT_MS = 500;

    private final PartitionLeader leader;
    private final Runnable task;
    private final Timer timer;

    private EpochCommitWaiter(EventLoop loop, PartitionLeader leader, long timeoutMs, Runnable task) {
        this.leader = leader;
        this.task = task;
        timer = loop.scheduleMs(timeoutMs, this::endWait);
    }

    /** Runs {@code task} once the epoch is committed, the leadership is interrupted or the timeout has passed. */
    public static void awaitEpochCommit(EventLoop loop, PartitionLeader leader, Runnable task) {
        awaitEpochCommit(loop, leader, TIMEOUT_MS, task);
    }

    public static void awaitEpochCommit(EventLoop loop, PartitionLeader leader, long timeoutMs, Runnable task) {
        if (leader.isEpochCommitted() || !leader.isServing()) {
            task.run();
        } else {
            leader.addListener(new EpochCommitWaiter(loop, leader, timeoutMs, () -> loop.execute(task)));
        }
    }

    @Override
    public void handleCommit(PartitionLeader committedLeader) {
        if (leader.isEpochCommitted()) {
            endWait();
        }
    }

    @Override
    public void handleInterruption(PartitionLeader interruptedLeader) {
        endWait();
    }

    private void endWait() {
        timer.cancel();
        leader.removeListener(this);
        task.run();
    }
}
