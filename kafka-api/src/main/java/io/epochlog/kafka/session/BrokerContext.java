package io.epochlog.kafka.session;

import io.epochlog.kafka.common.ImageRefresher;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.common.RefusedDeletions;
import io.epochlog.kafka.common.TimerWheel;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.RemoteStorage;
import io.epochlog.replication.retention.RetentionChannel;
import io.epochlog.replication.transaction.Participants;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FailureGuard;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.LogStore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the request handlers of one shard share. Except for {@code settings}, everything is confined to that shard's state thread. */
public record BrokerContext(
        NodeRuntime runtime,
        KafkaApiSettings settings,
        ControllerChannel controller,
        LogStore store,
        ImageRefresher refresher,
        LeaderResolver leaders,
        Participants participants,
        RetentionChannel retentionChannel,
        @Nullable RemoteStorage remoteStorage,
        MemoryBudget budget,
        RefusalLog refusals,
        RefusedDeletions refusedDeletions,
        FailureGuard failureGuard,
        RequestLatencies latencies,
        TimerWheel timers,
        ShardRouter shards) {
    private static final long MAX_CONTROLLER_TIMEOUT_MS = 120_000;

    /** The FIN behind a retransmitted request follows within a round trip or one retransmission timeout. */
    private static final long FIN_WAIT_MS = 500;

    public EventLoop getLoop() {
        return runtime.loop();
    }

    /**
     * Refreshes the image for a request that can delete data, and drops the request if its client has disconnected by then.
     * A broker that was paused reads requests that have timed out, and their topic's name may belong to a new topic.
     */
    public void refreshImageIfAwaited(Exchange exchange, Consumer<Boolean> callback) {
        refresher.refreshImage(imageCurrent -> {
            if (!exchange.getSession().isClosed()) {
                callback.accept(imageCurrent);
            }
        });
    }

    /**
     * Like {@link #refreshImageIfAwaited}, for a request that can delete later records without conflicting with any change. On an
     * idle connection, its client may have given up on it, so its disconnect is awaited.
     */
    public void confirmRequestAndRefreshImage(Exchange exchange, Consumer<Boolean> callback) {
        if (!exchange.getSession().mayHaveTimedOut(exchange)) {
            refreshImageIfAwaited(exchange, callback);
        } else {
            getLoop().scheduleMs(FIN_WAIT_MS, () -> refreshImageIfAwaited(exchange, callback));
        }
    }

    public MetadataImage getImage() {
        return controller.getImage();
    }

    /** Sends a query on a client's behalf. Changes go through a {@link ChangeForwarder}. */
    public void sendToController(ControllerRequest request, int clientTimeoutMs, Consumer<ControllerReply> callback) {
        controller.sendRequest(
                request,
                selectControllerTimeoutMs(clientTimeoutMs),
                failureGuard.guardCallback("answer a request", callback));
    }

    /** Closes the connection on which {@code failure} has occurred, unless that must stop the process. Call on the connection's shard. */
    public void failConnection(Session session, RuntimeException failure) {
        failureGuard.containUnlessStateIsAffected("answer " + session.describeClient(), failure);
        session.closeConnection();
    }

    /** A {@code clientTimeoutMs} that is not positive selects the default. */
    long selectControllerTimeoutMs(int clientTimeoutMs) {
        return clientTimeoutMs > 0
                ? Math.min(clientTimeoutMs, MAX_CONTROLLER_TIMEOUT_MS)
                : settings.controllerTimeoutMs();
    }
}
