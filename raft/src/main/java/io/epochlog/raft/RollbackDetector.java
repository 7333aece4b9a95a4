package io.epochlog.raft;

import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.RaftModels;
import io.epochlog.raft.peer.PeerMessage;
import io.epochlog.runtime.FeatureVersion;
import java.nio.ByteBuffer;
import java.util.function.IntSupplier;

/**
 * R16: makes a leader open its term with a <i>rollback marker</i> if one of its votes lacks proof. The marker is an entry with an
 * empty payload. It is the term's first entry, so that every log which descends from that election has it, whoever leads later.
 * Confined to the state thread.
 */
final class RollbackDetector {
    private final CatchUpGuard guard;
    private final IntSupplier featureVersion;
    private LogPosition requesterPosition = LogPosition.EMPTY;
    private int unprovenVoteTerm;

    RollbackDetector(CatchUpGuard guard, IntSupplier featureVersion) {
        this.guard = guard;
        this.featureVersion = featureVersion;
    }

    static boolean isMarker(Object operation) {
        return operation instanceof ByteBuffer payload && !payload.hasRemaining();
    }

    /** Call just before MicroRaft handles {@code message}. */
    void recordInbound(PeerMessage message) {
        if (message instanceof PeerMessage.Ballot ballot) {
            requesterPosition = ballot.lastPosition();
        } else if (message instanceof PeerMessage.BallotResult result && result.rollbackPossible()) {
            unprovenVoteTerm = Math.max(unprovenVoteTerm, result.term());
        }
    }

    /** Returns {@code message}, which is marked if it is a vote without proof. */
    PeerMessage markOutbound(PeerMessage message) {
        return message instanceof PeerMessage.BallotResult result && result.granted() && !result.preVote()
                ? new PeerMessage.BallotResult(false, result.term(), true, !guard.isSupportProven(requesterPosition))
                : message;
    }

    /** Returns the first operation of a leader that was elected in {@code term} with a log at {@code lastPosition}. */
    Object createOpeningOperation(int term, LogPosition lastPosition) {
        return featureVersion.getAsInt() >= FeatureVersion.V4
                        && (unprovenVoteTerm == term || !guard.isSupportProven(lastPosition))
                ? ByteBuffer.allocate(0)
                : RaftModels.NO_OPERATION;
    }
}
