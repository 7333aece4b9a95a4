package io.epochlog.raft.common;

import io.microraft.RaftEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A voter's node ID as MicroRaft's endpoint. */
public record VoterId(int nodeId) implements RaftEndpoint {
    /** Returns the node ID of {@code endpoint}, or -1 for null. */
    public static int toNodeId(@Nullable RaftEndpoint endpoint) {
        return endpoint instanceof VoterId voter ? voter.nodeId : -1;
    }

    public static List<RaftEndpoint> toEndpoints(List<Integer> nodeIds) {
        return nodeIds.stream().<RaftEndpoint>map(VoterId::new).toList();
    }

    @Override
    public Object getId() {
        return nodeId;
    }
}
