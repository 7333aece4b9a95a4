package io.epochlog.raft.common;

import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;

/** The validated configuration of one controller. Its voters are those of a new cluster; later the log names them. */
public record QuorumConfig(int localId, SortedMap<Integer, Endpoint> endpoints, RaftSettings settings) {
    public QuorumConfig {
        if (endpoints.size() != 1
                && endpoints.size() != Membership.SMALL_SIZE
                && endpoints.size() != Membership.LARGE_SIZE) {
            throw new OperatorException("a quorum has 1, 3 or 5 controllers, but voterIds=" + endpoints.keySet());
        }
        if (!endpoints.containsKey(localId)) {
            throw new OperatorException("nodeId=" + localId + " is not in voterIds=" + endpoints.keySet());
        }
        Set<Integer> lostIds = settings.lostVoterIds();
        if (!endpoints.keySet().containsAll(lostIds) || lostIds.size() > endpoints.size() / 2) {
            throw new OperatorException(
                    "lostVoterIds=" + lostIds + " is not a minority of voterIds=" + endpoints.keySet());
        }
    }

    public List<Integer> getVoterIds() {
        return List.copyOf(endpoints.keySet());
    }

    public List<Integer> getPeerIds() {
        return endpoints.keySet().stream().filter(id -> id != localId).toList();
    }

    public Endpoint getEndpoint(int voterId) {
        return Objects.requireNonNull(endpoints.get(voterId));
    }
}
