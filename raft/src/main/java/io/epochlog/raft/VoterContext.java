package io.epochlog.raft;

import io.epochlog.runtime.NodeRuntime;
import java.util.Map;
import java.util.Objects;

/** What the parts of one voter share from its start. {@code links} is keyed by peer ID. */
record VoterContext(
        NodeRuntime runtime,
        QuorumConfig config,
        MetadataLog.Listener listener,
        AsyncStore store,
        CatchUpGuard guard,
        Map<Integer, PeerLink> links) {
    PeerLink getLink(int peerId) {
        return Objects.requireNonNull(links.get(peerId));
    }
}
