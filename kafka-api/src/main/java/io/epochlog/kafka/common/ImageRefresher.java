package io.epochlog.kafka.common;

import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.common.MetadataRefresher;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FailureGuard;
import io.epochlog.runtime.Timer;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Brings the image up to date for clients that may know more than this broker, such as a topic that was just created
 * through another one. Confined to the state thread.
 */
public final class ImageRefresher {
    /** After this much silence the controllers count as unreachable, and clients no longer wait for them. */
    private static final long MAX_SILENCE_MS = 3_000;

    /** Below the request timeout of the files in {@code config/clients}. */
    private static final long MAX_WAIT_MS = 1_000;

    /** Controllers whose disks stall answer heartbeats, but no refresh. Recovered ones answer within this time. */
    private static final long MAX_WAIT_AFTER_FAILURE_MS = 100;

    private final EventLoop loop;
    private final ControllerChannel controller;
    private final MetadataRefresher refresher;
    private final FailureGuard failureGuard;
    private boolean lastRefreshFailed;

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
            refresher.refreshMetadata(failureGuard.guardCallback("answer a request", imageCurrent -> {
                lastRefreshFailed = !imageCurrent;
                callback.accept(imageCurrent);
            }));
        }
    }

    /** Like {@link #refreshImage}, for requests that also concern healthy partitions. Reports false once the wait would delay those. */
    public void refreshImageWithTimeout(Consumer<Boolean> callback) {
        AtomicBoolean answered = new AtomicBoolean();
        Consumer<Boolean> firstAnswer = failureGuard.guardCallback("answer a request", imageCurrent -> {
            if (!answered.getAndSet(true)) {
                callback.accept(imageCurrent);
            }
        });
        Timer timeout = loop.scheduleMs(
                lastRefreshFailed ? MAX_WAIT_AFTER_FAILURE_MS : MAX_WAIT_MS, () -> firstAnswer.accept(false));
        refreshImage(imageCurrent -> {
            timeout.cancel();
            firstAnswer.accept(imageCurrent);
        });
    }

    /** Runs {@code task} at once, or after an attempt to refresh if {@code imageMayBeStale}. */
    public void runAfterRefreshIf(boolean imageMayBeStale, Runnable task) {
        if (imageMayBeStale) {
            refreshImageWithTimeout(_ -> task.run());
        } else {
            task.run();
        }
    }
}
