package io.epochlog.controller.client;

import io.epochlog.metadata.Generations;
import io.epochlog.metadata.MetadataImage;
import java.util.ArrayDeque;
import java.util.Deque;

/** R16: the tasks of a broker that wait for a barrier to become stable. Confined to the state thread. */
final class StabilityWaiters {
    private final Deque<Waiter> waiters = new ArrayDeque<>();

    void awaitStability(MetadataImage image, Runnable task) {
        if (image.getHistory().isStable()) {
            task.run();
        } else {
            waiters.add(new Waiter(image.getHistory().lastBarrier(), task));
        }
    }

    /** Drops the tasks of earlier generations, whose cause the recovery may have undone. */
    void handleImage(MetadataImage image) {
        while (!waiters.isEmpty()
                && waiters.getFirst().barrier() <= image.getHistory().stableBarrier()) {
            Waiter waiter = waiters.removeFirst();
            if (Generations.extractFromIndex(waiter.barrier()) == image.getGeneration()) {
                waiter.task().run();
            }
        }
    }

    private record Waiter(long barrier, Runnable task) {}
}
