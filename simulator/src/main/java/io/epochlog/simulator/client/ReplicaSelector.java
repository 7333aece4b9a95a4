package io.epochlog.simulator.client;

import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.jspecify.annotations.Nullable;

/**
 * KIP-392: selects the broker for one consumer's Fetch requests. Like librdkafka, it keeps its follower until an error, also across epochs.
 * During faults it sometimes moves to any broker's rack and asks that broker, so that safety does not depend on the leader's redirection.
 */
final class ReplicaSelector {
    private final RandomGenerator random;
    private final List<Integer> brokerIds;
    private String rack = "";
    private int followerId = -1;

    ReplicaSelector(SimulatedCluster cluster) {
        random = cluster.getSimulation().getRandom();
        brokerIds = cluster.getBrokerIds();
    }

    void assignRack() {
        rack = NodeSettings.getRack(pickBrokerId());
    }

    /** Adds the rack and the leader epoch to {@code request} if the consumer has a rack, and returns the ID of the broker to ask. */
    int routeRequest(FetchRequestData request, SimulatedClient.KnownLeader leader, boolean faultsActive) {
        if (rack.isEmpty()) {
            return leader.brokerId();
        }
        if (faultsActive && random.nextInt(followerId < 0 ? 3 : 30) == 0) {
            followerId = pickBrokerId();
            rack = NodeSettings.getRack(followerId);
        }
        request.setRackId(rack).topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(leader.epoch());
        return followerId < 0 ? leader.brokerId() : followerId;
    }

    /** {@code partition} is null after a disconnect. */
    void handleResponse(FetchResponseData.@Nullable PartitionData partition) {
        if (partition == null || partition.errorCode() != 0) {
            followerId = -1;
        } else if (partition.preferredReadReplica() >= 0) {
            followerId = partition.preferredReadReplica();
        }
    }

    private int pickBrokerId() {
        return brokerIds.get(random.nextInt(brokerIds.size()));
    }
}
