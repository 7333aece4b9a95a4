package io.epochlog.kafka.common;

/**
 * Runs a task once all parts of a request have completed. It starts with one open part, which the code that starts the
 * others completes last, so that callbacks may run inside the calls that start them. Confined to the state thread.
 */
public final class CompletionBarrier {
    private final Runnable task;
    private int openPartCount = 1;

    public CompletionBarrier(Runnable task) {
        this.task = task;
    }

    /** Restores the one open part, so that the barrier can be used again after its task has run. */
    public void resetParts() {
        openPartCount = 1;
    }

    public void addPart() {
        openPartCount++;
    }

    public void completePart() {
        if (--openPartCount == 0) {
            task.run();
        }
    }
}
