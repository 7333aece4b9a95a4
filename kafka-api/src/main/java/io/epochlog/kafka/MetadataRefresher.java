package io.epochlog.kafka;

import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Brings the image up to date for requests that may know more than this broker, such as a topic that was just created
 * through another one. At most one controller request is in flight. Confined to the state thread.
 */
final class MetadataRefresher {
    private static final long TIMEOUT_MS = 1_000;
    /** After this much silence the controllers count as unreachable, and requests no longer wait for them. */
    private static final long MAX_SILENCE_MS = 3_000;

    private final EventLoop loop;
    private final ControllerChannel controller;
    /** A refresh in flight may predate these callers, so they wait for the next one. */
    private List<Consumer<Boolean>> waitingCallbacks = new ArrayList<>();

    private boolean inFlight;

    MetadataRefresher(EventLoop loop, ControllerChannel controller) {
        this.loop = loop;
        this.controller = controller;
    }

    /** Reports whether the image holds everything that was committed before this call; possibly inside the call. */
    void refreshImage(Consumer<Boolean> callback) {
        if (controller.getLastConfirmationMs() < loop.getMonotonicMs() - MAX_SILENCE_MS) {
            callback.accept(false);
            return;
        }
        waitingCallbacks.add(callback);
        sendRefreshIfIdle();
    }

    /** Runs {@code task} at once, or after an attempt to refresh if {@code imageMayBeStale}. */
    void runAfterRefreshIf(boolean imageMayBeStale, Runnable task) {
        if (imageMayBeStale) {
            refreshImage(_ -> task.run());
        } else {
            task.run();
        }
    }

    private void sendRefreshIfIdle() {
        if (inFlight || waitingCallbacks.isEmpty()) {
            return;
        }
        inFlight = true;
        List<Consumer<Boolean>> callbacks = waitingCallbacks;
        waitingCallbacks = new ArrayList<>();
        controller.sendRequest(new ControllerRequest.RefreshMetadata(), TIMEOUT_MS, reply -> {
            inFlight = false;
            sendRefreshIfIdle();
            boolean imageCurrent = reply instanceof ControllerReply.Success;
            callbacks.forEach(callback -> callback.accept(imageCurrent));
        });
    }
}
