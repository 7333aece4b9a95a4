package io.epochlog.kafka.fetch;

import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.client.ReplicaRedirects;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Session;
import io.epochlog.metadata.BrokerState;
import io.epochlog.replication.api.PartitionLeader;

/** KIP-392: compares the rack that a connection's Fetch requests name with the brokers'. Confined to the shard of its {@link FetchPart}. */
final class RackRouting {
    private final BrokerContext context;
    private final Session connection;
    private boolean local;
    private String rack = "";

    RackRouting(BrokerContext context, Session connection) {
        this.context = context;
        this.connection = connection;
    }

    /** {@code requestRack} is empty if the request names none. */
    void setRack(String requestRack) {
        rack = requestRack;
        BrokerState broker = rack.isEmpty()
                ? null
                : context.getImage().findBroker(context.runtime().nodeId());
        local = broker != null && broker.profile().rack().equals(rack);
    }

    /** Returns whether the request names this broker's rack. */
    boolean isLocal() {
        return local;
    }

    /** F1: returns the ID of the follower at which the consumer should continue from {@code offset}, or -1. */
    int selectFollowerId(PartitionLeader leader, long offset) {
        if (rack.isEmpty() || local || !connection.getProfile().hasBehavior(ClientBehavior.RETURNS_TO_LEADER)) {
            return -1;
        }
        ReplicaRedirects redirects = connection.getConsumerState().getReplicaRedirects();
        for (BrokerState broker : context.leaders().listReadReplicas(leader.getPartitionId(), rack, offset)) {
            if (broker.profile().findKafkaEndpoint(connection.getListener().name()) != null
                    && redirects.tryRedirect(
                            leader.getPartitionId(),
                            offset,
                            leader.getLog().getHighWatermark(),
                            context.getLoop().getMonotonicMs())) {
                return broker.identity().brokerId();
            }
        }
        return -1;
    }
}
