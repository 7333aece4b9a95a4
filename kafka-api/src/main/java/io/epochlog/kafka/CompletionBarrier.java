package io.epochlog.kafka;

/**
 * Runs a task once all parts of a request have completed. It starts with one open part, which the code that starts the
 * others completes last, so that callbacks may run inside the calls that start them. Confined to the state thread.
 */
final class CompletionBarrier {
    private final Runnable task;
    private int openPartCount = 1;

    CompletionBarrier(Runnable task) {
        this.task = task;
    }

    void addPart() {
        openPartCount++;
    }

    void completePart() {
        if (--openPartCount == 0) {
            task.run();
        }
    }
}
