package io.epochlog.raft;

import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.VoterId;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells MicroRaft whom to replicate to and whose responses count. Confined to the state thread.
 *
 * <p>MicroRaft's own membership changes are not used. Once a set of four voters has committed, it commits entries on two
 * of them, which a majority of an uncommitted set of five need not include. It uses the majority while it considers a
 * change uncommitted, so this class leaves every change in that state.
 *
 * <p>Snapshots carry this mutable view, so that installing one changes no member before {@link #updateNode} does.
 */
@SuppressWarnings("serial")
final class MemberView implements RaftGroupMembersView {
    private final VoterContext context;
    private List<Integer> voterIds = List.of();
    private List<Integer> memberIds = List.of();
    private long version;

    MemberView(VoterContext context) {
        this.context = context;
        readMembers();
    }

    /** Call after anything that can have changed the log or the links. */
    void updateNode(RaftNodeImpl node) {
        RaftState state = node.state();
        if (readMembers() || hasMinorityQuorum(state)) {
            // The first call also puts the members into the committed set, in which MicroRaft looks up the leader.
            proposeMembers(node);
            proposeMembers(node);
        }
    }

    @Override
    public long getLogIndex() {
        return version;
    }

    @Override
    public Collection<RaftEndpoint> getMembers() {
        return VoterId.toEndpoints(memberIds);
    }

    @Override
    public Collection<RaftEndpoint> getVotingMembers() {
        return VoterId.toEndpoints(voterIds);
    }

    /** Returns whether the members or voters have changed. Links are never removed, so their count identifies them. */
    private boolean readMembers() {
        Membership membership = context.memberships().getLatest();
        context.links().addLinks(membership.endpoints());
        if (voterIds.equals(membership.voterIds())
                && memberIds.size() == context.links().getPeerIds().size() + 1) {
            return false;
        }
        voterIds = membership.voterIds();
        memberIds = Stream.concat(Stream.of(context.config().localId()), context.links().getPeerIds().stream())
                .sorted()
                .toList();
        return true;
    }

    private static boolean hasMinorityQuorum(RaftState state) {
        return state.logReplicationQuorumSize() < state.leaderElectionQuorumSize();
    }

    private void proposeMembers(RaftNodeImpl node) {
        if (node.getCommittedMembers().getLogIndex() < version) {
            node.state().commitGroupMembers();
        }
        node.updateGroupMembers(++version, getMembers(), getVotingMembers());
    }
}
