package io.epochlog.raft;

import io.microraft.RaftEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A voter's node ID as MicroRaft's endpoint. */
record VoterId(int nodeId) implements RaftEndpoint {
    /** Returns the node ID of {@code endpoint}, or -1 for null. */
    static int toNodeId(@Nullable RaftEndpoint endpoint) {
        return endpoint instanceof VoterId voter ? voter.nodeId : -1;
    }

    static List<RaftEndpoint> toEndpoints(List<Integer> nodeIds) {
        return nodeIds.stream().<RaftEndpoint>map(VoterId::new).toList();
    }

    @Override
    public Object getId() {
        return nodeId;
    }
}
