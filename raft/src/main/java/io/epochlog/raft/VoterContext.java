package io.epochlog.raft;

import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.raft.peer.PeerLink;
import io.epochlog.raft.peer.PeerLinks;
import io.epochlog.raft.store.AsyncStore;
import io.epochlog.raft.store.MembershipHistory;
import io.epochlog.runtime.node.NodeRuntime;

/** What the parts of one voter share once it has read its disk. */
record VoterContext(
        NodeRuntime runtime,
        QuorumConfig config,
        MetadataLog.Listener listener,
        AsyncStore store,
        CatchUpGuard guard,
        MembershipHistory memberships,
        PeerLinks links) {
    PeerLink getLink(int peerId) {
        return links.getLink(peerId);
    }
}
