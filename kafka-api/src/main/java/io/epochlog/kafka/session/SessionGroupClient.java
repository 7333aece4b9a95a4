package io.epochlog.kafka.session;

import io.epochlog.groups.api.GroupClient;
import io.epochlog.kafka.client.ClientBehavior;
import java.util.Objects;

/** Derives the answers from the {@code ClientProfile} of a connection. */
public final class SessionGroupClient implements GroupClient {
    private final Session session;

    SessionGroupClient(Session session) {
        this.session = session;
    }

    @Override
    public boolean followsCoordinator() {
        return session.getProfile().hasBehavior(ClientBehavior.FOLLOWS_COORDINATOR);
    }

    @Override
    public boolean repeatsOffsetsWithoutEpoch() {
        return session.getProfile().hasBehavior(ClientBehavior.REPEATS_OFFSETS_WITHOUT_EPOCH);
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
}
