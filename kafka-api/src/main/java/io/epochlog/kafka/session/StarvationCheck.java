package io.epochlog.kafka.session;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.replication.replica.LocalReplicas;

/**
 * Decides when a broker without CPU time disconnects its clients. Once it leads nothing, it can only refuse their queued
 * requests, which would take it many seconds. Confined to the state thread.
 */
final class StarvationCheck {
    private static final long STARVED_TICK_INTERVAL_MS = 400;

    /** Clients that have reconnected, for metadata only, are not disconnected on every tick. */
    private static final long DISCONNECT_INTERVAL_MS = 3_000;

    private final BrokerContext context;
    private final LocalReplicas replicas;
    private long lastTickMs;
    private long nextDisconnectMs;

    StarvationCheck(BrokerContext context, LocalReplicas replicas) {
        this.replicas = replicas;
        this.context = context;
    }

    /** Call every 100 ms. Returns whether to disconnect all clients now. */
    boolean handleTick() {
        long nowMs = context.getLoop().getMonotonicMs();
        boolean starved = nowMs - lastTickMs >= STARVED_TICK_INTERVAL_MS;
        lastTickMs = nowMs;
        if (!starved || nowMs < nextDisconnectMs || !hasLostAllLeaderships()) {
            return false;
        }
        nextDisconnectMs = nowMs + DISCONNECT_INTERVAL_MS;
        return true;
    }

    private boolean hasLostAllLeaderships() {
        BrokerIncarnation identity = context.controller().getIdentity();
        MetadataImage image = context.getImage();
        return identity != null && (!image.isLive(identity) || (image.isSlow(identity) && !replicas.hasLeadership()));
    }
}
