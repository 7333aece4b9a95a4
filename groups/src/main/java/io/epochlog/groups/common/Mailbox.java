package io.epochlog.groups.common;

import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.PacedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Passes tasks from one loop to another in order, in batches under load. Confined to the sending loop. */
public final class Mailbox implements Executor {
    private final EventLoop receiver;
    private final PacedTask sendTask;
    private List<Runnable> tasks = new ArrayList<>();

    /** The interval follows that of commits up to {@code maxIntervalMs}, so a quiet broker adds no wait. */
    public Mailbox(EventLoop sender, EventLoop receiver, BatchingDelay delay, int maxIntervalMs) {
        this.receiver = receiver;
        this.sendTask = new PacedTask(
                sender,
                () -> Math.min(delay.getCommitIntervalNanos(), TimeUnit.MILLISECONDS.toNanos(maxIntervalMs)),
                this::sendTasks);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        sendTask.requestRun();
    }

    private void sendTasks() {
        List<Runnable> batch = tasks;
        tasks = new ArrayList<>();
        receiver.execute(() -> batch.forEach(Runnable::run));
    }
}
