package io.epochlog.kafka.session;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.common.ImageRefresher;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.common.TimerWheel;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.retention.RetentionChannel;
import io.epochlog.replication.transaction.Participants;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.storage.LogStore;
import java.util.function.Consumer;

/** What the request handlers share. Except for {@code settings}, everything is confined to the state thread. */
public record BrokerContext(
        NodeRuntime runtime,
        KafkaApiSettings settings,
        ControllerChannel controller,
        LogStore store,
        ImageRefresher refresher,
        LeaderResolver leaders,
        Participants participants,
        RetentionChannel retentionChannel,
        MemoryBudget budget,
        RefusalLog refusals,
        RequestLatencies latencies,
        TimerWheel timers) {
    private static final long MAX_CONTROLLER_TIMEOUT_MS = 120_000;

    public EventLoop getLoop() {
        return runtime.loop();
    }

    public MetadataImage getImage() {
        return controller.getImage();
    }

    /** Like {@link #sendToController}, as a part of {@code barrier}, for a reply that is a success or an error. */
    public void forwardToController(
            ControllerRequest request, int clientTimeoutMs, CompletionBarrier barrier, Consumer<ApiError> onError) {
        barrier.addPart();
        sendToController(request, clientTimeoutMs, reply -> {
            if (reply instanceof ControllerReply.Failure failure) {
                onError.accept(ApiError.convertFailure(failure));
            }
            barrier.completePart();
        });
    }

    /** Sends a request on a client's behalf. A {@code clientTimeoutMs} that is not positive selects the default. */
    public void sendToController(ControllerRequest request, int clientTimeoutMs, Consumer<ControllerReply> callback) {
        long timeoutMs = clientTimeoutMs > 0
                ? Math.min(clientTimeoutMs, MAX_CONTROLLER_TIMEOUT_MS)
                : settings.controllerTimeoutMs();
        controller.sendRequest(request, timeoutMs, callback);
    }
}
