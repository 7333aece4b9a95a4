package io.epochlog.raft;

import io.epochlog.raft.common.Membership;
import io.epochlog.raft.peer.PeerMessage;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import java.util.Collections;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's steps from three voters to five: it adds two learners, and then promotes one at a time, so that the
 * majorities before and after each step intersect. Any later leader continues from the log. Confined to the state thread.
 */
final class QuorumGrowth {
    private static final int ADDED_COUNT = Membership.LARGE_SIZE - Membership.SMALL_SIZE;

    private final VoterContext context;
    private Map<Integer, Endpoint> requestedLearners = Map.of();
    private int requestTerm = -1;

    QuorumGrowth(VoterContext context) {
        this.context = context;
    }

    /** Throws {@link OperatorException} if the quorum cannot grow by {@code addedVoters}. */
    void requestGrowth(int term, Map<Integer, Endpoint> addedVoters) {
        Membership membership = context.memberships().getLatest();
        if (addedVoters.size() != ADDED_COUNT || addedVoters.keySet().stream().anyMatch(id -> id < 0)) {
            throw new OperatorException("expected " + ADDED_COUNT
                    + " new controllers with non-negative IDs, but got controllerIds=" + addedVoters.keySet());
        }
        int voterCount = membership.voterIds().size();
        if (voterCount > Membership.SMALL_SIZE && membership.listMemberIds().containsAll(addedVoters.keySet())) {
            return;
        }
        if (voterCount != Membership.SMALL_SIZE) {
            throw new OperatorException(
                    "only a quorum of 3 controllers can grow, but voterIds=" + membership.voterIds());
        }
        if (!Collections.disjoint(membership.voterIds(), addedVoters.keySet())) {
            throw new OperatorException(
                    "controllerIds=" + addedVoters.keySet() + " overlaps voterIds=" + membership.voterIds());
        }
        requestedLearners = Map.copyOf(addedVoters);
        requestTerm = term;
    }

    /** Returns the membership that the active leader of {@code term} appends next, or null. */
    @Nullable
    Membership pollNextMembership(int term, long commitIndex) {
        if (context.memberships().getLatestIndex() > commitIndex) {
            return null;
        }
        Membership membership = context.memberships().getLatest();
        if (requestTerm == term) {
            requestTerm = -1;
            Membership requested = membership.replaceLearners(requestedLearners);
            if (!requested.equals(membership)) {
                return requested;
            }
        }
        int voterCount = membership.voterIds().size();
        // Four voters tolerate no more failures than three, so the second promotion does not wait.
        return voterCount < membership.endpoints().size()
                        && (voterCount > Membership.SMALL_SIZE || areAllCaughtUp(membership))
                ? membership.promoteFirstLearner()
                : null;
    }

    private boolean areAllCaughtUp(Membership membership) {
        return membership.listMemberIds().stream()
                .allMatch(id -> id == context.config().localId()
                        || context.links().hasStatus(id, PeerMessage.Status::isCaughtUp));
    }
}
