package io.epochlog.kafka.common;

import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.common.MetadataRefresher;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FailureGuard;
import java.util.function.Consumer;

/**
 * Brings the image up to date for clients that may know more than this broker, such as a topic that was just created
 * through another one. Confined to the state thread.
 */
public final class ImageRefresher {
    /** After this much silence the controllers count as unreachable, and clients no longer wait for them. */
    private static final long MAX_SILENCE_MS = 3_000;

    private final EventLoop loop;
    private final ControllerChannel controller;
    private final MetadataRefresher refresher;
    private final FailureGuard failureGuard;

    public ImageRefresher(EventLoop loop, ControllerChannel controller, FailureGuard failureGuard) {
        this.failureGuard = failureGuard;
        this.loop = loop;
        this.controller = controller;
        refresher = new MetadataRefresher(controller);
    }

    /** Reports whether the image holds everything that was committed before this call; possibly inside the call. */
    public void refreshImage(Consumer<Boolean> callback) {
        if (controller.getLastConfirmationMs() < loop.getMonotonicMs() - MAX_SILENCE_MS) {
            callback.accept(false);
        } else {
            refresher.refreshMetadata(failureGuard.guardCallback("answer a request", callback));
        }
    }

    /** Runs {@code task} at once, or after an attempt to refresh if {@code imageMayBeStale}. */
    public void runAfterRefreshIf(boolean imageMayBeStale, Runnable task) {
        if (imageMayBeStale) {
            refreshImage(_ -> task.run());
        } else {
            task.run();
        }
    }
}
