package io.epochlog.raft.peer;

import io.epochlog.raft.common.FileRecord;
import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.ProofVersions;
import io.epochlog.raft.common.RunIds;
import io.epochlog.raft.common.SnapshotSlice;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.runtime.network.Endpoint;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages between voters. The sequence numbers are MicroRaft's, which a response copies from its request. */
public sealed interface PeerMessage {
    /** Opens a connection. {@code endpoint} is where the sender listens. */
    @WireTag(1)
    record Hello(List<Integer> memberIds, Endpoint endpoint) implements PeerMessage {}

    /** The heartbeat, and the report that a starting voter waits for. {@code leaderId} is -1 if unknown. */
    @WireTag(2)
    record Status(
            boolean joined,
            int term,
            LogPosition lastPosition,
            int leaderId,
            boolean syncing,
            @Nullable UUID clusterId,
            @Since(2) @Nullable CatchUpState catchUpState)
            implements PeerMessage {
        public boolean isCaughtUp() {
            return catchUpState != null && catchUpState.caughtUp();
        }

        /** Returns whether the sender waits for its disk, either to catch up or because a write is hung. */
        public boolean isBlockedOnDisk() {
            return syncing && catchUpState != null && !catchUpState.caughtUp();
        }

        /** Returns whether the sender has caught up, and its files are not known to be a copy. */
        public boolean isCaughtUpOnOriginalFiles() {
            return catchUpState != null && catchUpState.caughtUp() && !catchUpState.possiblyRestored();
        }

        public ProofVersions getProofVersions() {
            ProofVersions versions = catchUpState == null ? null : catchUpState.proofVersions();
            return versions == null ? ProofVersions.EMPTY : versions;
        }

        public @Nullable RunIds findRunIds() {
            return catchUpState == null ? null : catchUpState.runIds();
        }

        public int getFenceTerm() {
            return catchUpState == null ? 0 : catchUpState.fenceTerm();
        }
    }

    /**
     * The part of a status that R13 needs with more than three controllers.
     *
     * @param fenceTerm the term that the recipient must persist before its reports count, or 0
     * @param diskFlagged whether the sender's disk may have been empty or damaged since the sender last caught up
     * @param membership the last one in the sender's log, or the configured one if that log is empty
     * @param proven see {@code LogProof}
     * @param proofVersions null below protocol version 4
     * @param runIds those that the sender has persisted; null below protocol version 4
     * @param possiblyRestored whether the sender's files are a copy (R16); false below protocol version 5
     */
    record CatchUpState(
            int fenceTerm,
            int durableTerm,
            boolean caughtUp,
            boolean diskFlagged,
            Membership membership,
            boolean membershipDurable,
            @Since(4) boolean proven,
            @Since(4) @Nullable ProofVersions proofVersions,
            @Since(4) @Nullable RunIds runIds,
            @Since(5) boolean possiblyRestored) {}

    @WireTag(3)
    record Ballot(boolean preVote, int term, LogPosition lastPosition) implements PeerMessage {}

    /** {@code rollbackPossible} marks a vote whose sender cannot exclude that the candidate lacks a committed entry (R16). */
    @WireTag(4)
    record BallotResult(
            boolean preVote,
            int term,
            boolean granted,
            @Since(4) boolean rollbackPossible) implements PeerMessage {
        public BallotResult(boolean preVote, int term, boolean granted) {
            this(preVote, term, granted, false);
        }
    }

    @WireTag(5)
    record Append(int term, LogPosition previous, long commitIndex, List<FileRecord.Entry> entries, Sequences sequences)
            implements PeerMessage {
        public Append {
            LogPosition preceding = previous;
            for (FileRecord.Entry entry : entries) {
                LogPosition position = entry.position();
                if (position.index() != preceding.index() + 1
                        || position.isBehind(preceding)
                        || position.term() > term) {
                    throw new IllegalArgumentException(position + " cannot follow " + preceding + " in term=" + term);
                }
                preceding = position;
            }
        }
    }

    @WireTag(6)
    record AppendAccepted(int term, long lastIndex, Sequences sequences) implements PeerMessage {}

    /** {@code lastIndex} lets the leader skip the indexes that the follower lacks. */
    @WireTag(7)
    record AppendRejected(int term, long rejectedIndex, long lastIndex, Sequences sequences) implements PeerMessage {}

    /** Announces a snapshot, or carries one chunk of it with the membership at {@code position}. */
    @WireTag(8)
    record SnapshotOffer(
            int term,
            LogPosition position,
            int chunkIndex,
            @Nullable ByteBuffer chunk,
            Sequences sequences,
            @Since(2) @Nullable Membership membership)
            implements PeerMessage {
        public SnapshotOffer {
            Objects.checkIndex(chunkIndex, SnapshotSlice.SLICE_COUNT);
        }
    }

    @WireTag(9)
    record ChunkRequest(int term, long snapshotIndex, int chunkIndex, Sequences sequences) implements PeerMessage {
        public ChunkRequest {
            Objects.checkIndex(chunkIndex, SnapshotSlice.SLICE_COUNT);
        }
    }

    /** The leader steps down, and the others let {@code successorId} become a candidate first. */
    @WireTag(160)
    @Since(2)
    record Handover(int successorId) implements PeerMessage {}

    /** Another process has acted under the recipient's node ID and has stopped, so the recipient must repeat R13. */
    @WireTag(161)
    @Since(2)
    record Rejoin() implements PeerMessage {}

    record Sequences(long query, long flowControl) {}
}
