package io.epochlog.groups;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.PacedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Passes tasks from one loop to another in order, in batches under load. Confined to the sending loop. */
final class Mailbox implements Executor {
    private final EventLoop receiver;
    private final PacedTask sendTask;
    private List<Runnable> tasks = new ArrayList<>();

    Mailbox(EventLoop sender, EventLoop receiver, int intervalMs) {
        this.receiver = receiver;
        this.sendTask = new PacedTask(sender, TimeUnit.MILLISECONDS.toNanos(intervalMs), this::sendTasks);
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
