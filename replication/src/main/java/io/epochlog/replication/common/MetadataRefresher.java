package io.epochlog.replication.common;

import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Brings the image up to date for any number of callers, with one controller request in flight. */
public final class MetadataRefresher {
    private final ControllerChannel controller;
    private List<Consumer<Boolean>> nextCallbacks = new ArrayList<>();
    private boolean requestInFlight;

    public MetadataRefresher(ControllerChannel controller) {
        this.controller = controller;
    }

    /** Reports true once the image holds everything that was committed before this call. */
    public void refreshMetadata(Consumer<Boolean> callback) {
        nextCallbacks.add(callback);
        sendRequest();
    }

    private void sendRequest() {
        if (requestInFlight || nextCallbacks.isEmpty()) {
            return;
        }
        requestInFlight = true;
        List<Consumer<Boolean>> callbacks = nextCallbacks;
        nextCallbacks = new ArrayList<>();
        controller.sendRequest(new ControllerRequest.RefreshMetadata(), 1_000, reply -> {
            requestInFlight = false;
            callbacks.forEach(callback -> callback.accept(reply instanceof ControllerReply.Success));
            sendRequest();
        });
    }
}
