package io.epochlog.kafka.produce;

import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Session;
import io.epochlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Validates Produce requests that expand to many megabytes on a worker, one at a time. Later requests of their connections
 * wait meanwhile. Confined to the state thread.
 */
final class ValidationQueue {
    private final BrokerContext context;

    /** The first job is on the worker. */
    private final Queue<Job> jobs = new ArrayDeque<>();

    private @Nullable EventLoop worker;

    private record Job(Session session, Supplier<Runnable> validation) {}

    ValidationQueue(BrokerContext context) {
        this.context = context;
    }

    /** Runs {@code validation} on the worker, and its result on the state thread, unless {@code session} has closed. */
    void submitValidation(Session session, Supplier<Runnable> validation) {
        session.suspendRequests();
        Job runningJob = jobs.peek();
        // The memory limit no longer counts the requests of closed connections.
        jobs.removeIf(job -> !job.equals(runningJob) && job.session().isClosed());
        jobs.add(new Job(session, validation));
        if (runningJob == null) {
            startNextJob();
        }
    }

    private void startNextJob() {
        jobs.removeIf(job -> job.session().isClosed());
        Job job = jobs.peek();
        if (job == null) {
            return;
        }
        if (worker == null) {
            worker = context.runtime().threads().startBackgroundLoop("batch-validation");
        }
        worker.execute(() -> {
            Runnable continuation = job.validation().get();
            context.getLoop().execute(() -> {
                if (!job.session().isClosed()) {
                    continuation.run();
                    job.session().resumeRequests();
                }
                jobs.remove();
                startNextJob();
            });
        });
    }
}
