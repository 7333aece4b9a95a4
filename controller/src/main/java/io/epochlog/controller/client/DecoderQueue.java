package io.epochlog.controller.client;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.codec.MalformedDataException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs computations on the decoder thread, one at a time and in order. Each is prepared on the state thread after the previous
 * one's callback, so its inputs are current until its own callback. Confined to the state thread.
 */
final class DecoderQueue {
    private final EventLoop stateLoop;
    private final EventLoop decoderLoop;
    private final ArrayDeque<Job<?>> jobs = new ArrayDeque<>();
    private boolean running;

    /** {@code onMalformed} and {@code onComplete} run on the state thread; exactly one does. */
    record Completion(Runnable onComplete, Consumer<MalformedDataException> onMalformed) {}

    DecoderQueue(EventLoop stateLoop, EventLoop decoderLoop) {
        this.stateLoop = stateLoop;
        this.decoderLoop = decoderLoop;
    }

    int getWaitingCount() {
        return jobs.size();
    }

    /** {@code preparation} returns the computation, or null if there is nothing to compute. */
    <T> void submitJob(Supplier<@Nullable Supplier<T>> preparation, Consumer<T> callback, Completion completion) {
        jobs.add(new Job<>(preparation, callback, completion));
        startJobs();
    }

    private void startJobs() {
        while (!running && !jobs.isEmpty()) {
            startJob(jobs.remove());
        }
    }

    private <T> void startJob(Job<T> job) {
        Supplier<T> computation = job.preparation().get();
        if (computation == null) {
            job.completion().onComplete().run();
            return;
        }
        running = true;
        decoderLoop.execute(() -> {
            try {
                T result = computation.get();
                finishJob(() -> {
                    job.callback().accept(result);
                    job.completion().onComplete().run();
                });
            } catch (MalformedDataException failure) {
                finishJob(() -> job.completion().onMalformed().accept(failure));
            }
        });
    }

    private void finishJob(Runnable callback) {
        stateLoop.execute(() -> {
            callback.run();
            running = false;
            startJobs();
        });
    }

    private record Job<T>(Supplier<@Nullable Supplier<T>> preparation, Consumer<T> callback, Completion completion) {}
}
