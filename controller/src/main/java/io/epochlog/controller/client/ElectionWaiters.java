package io.epochlog.controller.client;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tasks that wait until the image shows the failures that the active controller expects. Confined to the state thread. */
final class ElectionWaiters {
    private static final long TIMEOUT_MS = 500;

    /** After a wrong prediction, further ones are ignored for this long, so that a flapping link delays few tasks. */
    private static final long SUPPRESSION_MS = 5_000;

    private final EventLoop loop;
    private final Supplier<MetadataImage> image;
    private final Set<BrokerIncarnation> suspects = new HashSet<>();
    private final List<Runnable> waiters = new ArrayList<>();
    private @Nullable Timer timeout;
    private long suppressionEndMs;

    ElectionWaiters(EventLoop loop, Supplier<MetadataImage> image) {
        this.loop = loop;
        this.image = image;
    }

    void expectFailure(BrokerIncarnation broker) {
        if (loop.getMonotonicMs() < suppressionEndMs || !image.get().isLive(broker)) {
            return;
        }
        suspects.add(broker);
        if (timeout == null) {
            timeout = loop.scheduleMs(TIMEOUT_MS, () -> {
                suppressionEndMs = loop.getMonotonicMs() + SUPPRESSION_MS;
                suspects.clear();
                reviewWaiters();
            });
        }
    }

    void awaitElections(Runnable task) {
        if (suspects.isEmpty()) {
            task.run();
        } else {
            waiters.add(task);
        }
    }

    /** Call after each metadata update. Each waiter is a separate task, so that the new leaders' proposals are sent first. */
    void reviewWaiters() {
        suspects.removeIf(broker -> !image.get().isLive(broker));
        if (suspects.isEmpty() && timeout != null) {
            timeout.cancel();
            timeout = null;
            waiters.forEach(waiter -> loop.scheduleMs(0, waiter));
            waiters.clear();
        }
    }
}
