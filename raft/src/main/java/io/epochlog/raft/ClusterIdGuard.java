package io.epochlog.raft;

import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.runtime.OperatorException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a voter with another cluster's data directory out of the quorum. Raft compares only terms and indexes, so such
 * a log could win an election, or pass as a matching prefix. Confined to the state thread.
 *
 * <p>A voter stores its cluster ID once that ID is committed, and reports it in every status. Voters with different IDs
 * ignore each other, so the foreign one never gets the reports that it needs to join (R13).
 */
final class ClusterIdGuard {
    private final QuorumConfig config;
    private final Map<Integer, UUID> peerClusterIds = new TreeMap<>();
    private @Nullable UUID clusterId;

    ClusterIdGuard(QuorumConfig config) {
        this.config = config;
    }

    /** Returns null while this voter has applied no cluster ID, as after a start on an empty disk. */
    @Nullable
    UUID getClusterId() {
        return clusterId;
    }

    void setClusterId(@Nullable UUID committedId) {
        clusterId = committedId;
    }

    /** Throws {@link OperatorException} once a majority of the configured controllers agrees on an ID that is not this voter's. */
    void recordReport(int peerId, @Nullable UUID reportedId) {
        if (reportedId == null) {
            peerClusterIds.remove(peerId);
            return;
        }
        peerClusterIds.put(peerId, reportedId);
        if (isForeignPeer(peerId)
                && Collections.frequency(peerClusterIds.values(), reportedId)
                        > config.endpoints().size() / 2) {
            throw new OperatorException("the data directory of nodeId=" + config.localId() + " belongs to clusterId="
                    + clusterId + ", but the other controllers serve clusterId=" + reportedId);
        }
    }

    boolean isForeignPeer(int peerId) {
        UUID peerClusterId = peerClusterIds.get(peerId);
        return clusterId != null && peerClusterId != null && !peerClusterId.equals(clusterId);
    }
}
