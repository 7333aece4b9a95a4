package io.epochlog.kafka.session;

import io.epochlog.groups.api.GroupClient;
import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.runtime.EventLoop;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A request can have been delayed for as long as its connection has existed. A Java client that still waits repeats a refused
 * one on a new connection. Other clients repeat none, so theirs is confirmed if no disconnect follows it.
 */
public final class SessionGroupClient implements GroupClient {
    private final Session session;
    private final EventLoop loop;
    private long confirmationNanos;
    private boolean reconnectRequired;

    /** A lower bound of the arrival of each unanswered request, which can have been queued behind others. */
    private long busySinceNanos = Long.MIN_VALUE;

    /** Runs on the network thread. */
    SessionGroupClient(Session session, EventLoop loop) {
        this.session = session;
        this.loop = loop;
        confirmationNanos = loop.getMonotonicNanos();
    }

    @Override
    public long getConfirmationNanos() {
        return confirmationNanos;
    }

    @Override
    public void confirmRequest(Consumer<Boolean> callback) {
        if (session.getProfile().hasBehavior(ClientBehavior.REPEATS_AFTER_DISCONNECT)) {
            reconnectRequired = true;
            callback.accept(false);
            return;
        }
        long startNanos = busySinceNanos;
        loop.scheduleMs(ChangeForwarder.DISCONNECT_WAIT_MS, () -> {
            if (!session.isClosed()) {
                confirmationNanos = Math.max(confirmationNanos, startNanos);
            }
            callback.accept(!session.isClosed());
        });
    }

    @Override
    public boolean followsCoordinator() {
        return session.getProfile().hasBehavior(ClientBehavior.FOLLOWS_COORDINATOR);
    }

    @Override
    public String getClientKey() {
        return session.getClientAddress().getHostAddress() + "/" + Objects.hashCode(session.getClientId());
    }

    @Override
    public boolean listsConcurrently() {
        return session.getProfile().hasBehavior(ClientBehavior.LISTS_CONCURRENTLY);
    }

    @Override
    public boolean mergesListings() {
        return session.getProfile().hasBehavior(ClientBehavior.MERGES_LISTINGS);
    }

    @Override
    public boolean acceptsClusterListing() {
        return session.getProfile().hasBehavior(ClientBehavior.ACCEPTS_CLUSTER_LISTING);
    }

    /** Call when a request arrives while no other is unanswered. */
    void recordBusyStart() {
        busySinceNanos = loop.getMonotonicNanos();
    }

    /** Continues after a move. The requests that caused it arrived before it. */
    void copyFrom(SessionGroupClient previous) {
        confirmationNanos = previous.confirmationNanos;
        busySinceNanos = previous.busySinceNanos;
    }

    /** Call after each response. */
    public void closeIfReconnectRequired() {
        if (reconnectRequired) {
            session.closeConnection();
        }
    }
}
