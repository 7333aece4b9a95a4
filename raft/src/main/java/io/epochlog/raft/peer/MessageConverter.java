package io.epochlog.raft.peer;

import static io.epochlog.raft.common.RaftModels.FACTORY;
import static io.epochlog.raft.common.RaftModels.GROUP_ID;

import io.epochlog.raft.common.FileRecord;
import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.RaftModels;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.raft.common.SnapshotSlice;
import io.epochlog.raft.common.VoterId;
import io.epochlog.raft.peer.PeerMessage.Append;
import io.epochlog.raft.peer.PeerMessage.AppendAccepted;
import io.epochlog.raft.peer.PeerMessage.AppendRejected;
import io.epochlog.raft.peer.PeerMessage.Ballot;
import io.epochlog.raft.peer.PeerMessage.BallotResult;
import io.epochlog.raft.peer.PeerMessage.ChunkRequest;
import io.epochlog.raft.peer.PeerMessage.Sequences;
import io.epochlog.raft.peer.PeerMessage.SnapshotOffer;
import io.epochlog.runtime.codec.MalformedDataException;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between {@link PeerMessage} and MicroRaft's messages. */
public final class MessageConverter {
    private final RaftGroupMembersView members;
    private final int maxBatchBytes;
    private final Membership initialMembership;

    public MessageConverter(RaftSettings settings, RaftGroupMembersView members, Membership initialMembership) {
        this.members = members;
        this.initialMembership = initialMembership;
        maxBatchBytes = settings.maxBatchBytes();
    }

    /** Returns null for a snapshot chunk that is not yet serialized. The leader offers the snapshot again later. */
    public @Nullable PeerMessage toPeerMessage(RaftMessage message, long lastIndex) {
        int term = message.getTerm();
        return switch (message) {
            case PreVoteRequest request ->
                new Ballot(true, term, new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
            case VoteRequest request ->
                new Ballot(false, term, new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
            case PreVoteResponse response -> new BallotResult(true, term, response.isGranted());
            case VoteResponse response -> new BallotResult(false, term, response.isGranted());
            case AppendEntriesRequest request -> toAppend(request);
            case AppendEntriesSuccessResponse response ->
                new AppendAccepted(
                        term,
                        response.getLastLogIndex(),
                        new Sequences(response.getQuerySequenceNumber(), response.getFlowControlSequenceNumber()));
            case AppendEntriesFailureResponse response ->
                new AppendRejected(
                        term,
                        response.getExpectedNextIndex(),
                        lastIndex,
                        new Sequences(response.getQuerySequenceNumber(), response.getFlowControlSequenceNumber()));
            case InstallSnapshotRequest request -> toSnapshotOffer(request);
            case InstallSnapshotResponse response ->
                new ChunkRequest(
                        term,
                        response.getSnapshotIndex(),
                        response.getRequestedSnapshotChunkIndex(),
                        new Sequences(response.getQuerySequenceNumber(), response.getFlowControlSequenceNumber()));
            default -> throw new IllegalStateException("unsupported message=" + message);
        };
    }

    public RaftMessage toRaftMessage(VoterId sender, PeerMessage message) {
        return switch (message) {
            case Ballot ballot -> toVoteRequest(sender, ballot);
            case BallotResult result
            when result.preVote() ->
                FACTORY.createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(result.term())
                        .setGranted(result.granted())
                        .build();
            case BallotResult result ->
                FACTORY.createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(result.term())
                        .setGranted(result.granted())
                        .build();
            case Append append -> toAppendRequest(sender, append);
            case AppendAccepted accepted ->
                FACTORY.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(accepted.term())
                        .setLastLogIndex(accepted.lastIndex())
                        .setQuerySequenceNumber(accepted.sequences().query())
                        .setFlowControlSequenceNumber(accepted.sequences().flowControl())
                        .build();
            case AppendRejected rejected ->
                FACTORY.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(rejected.term())
                        .setExpectedNextIndex(rejected.rejectedIndex())
                        .setQuerySequenceNumber(rejected.sequences().query())
                        .setFlowControlSequenceNumber(rejected.sequences().flowControl())
                        .build();
            case SnapshotOffer offer -> toSnapshotRequest(sender, offer);
            case ChunkRequest request ->
                FACTORY.createInstallSnapshotResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(request.term())
                        .setSnapshotIndex(request.snapshotIndex())
                        .setRequestedSnapshotChunkIndex(request.chunkIndex())
                        .setQuerySequenceNumber(request.sequences().query())
                        .setFlowControlSequenceNumber(request.sequences().flowControl())
                        .build();
            default -> throw new MalformedDataException("unexpected message=" + message);
        };
    }

    /** MicroRaft limits a batch by entry count only, so this cuts it to {@code maxBatchBytes}. */
    private Append toAppend(AppendEntriesRequest request) {
        List<FileRecord.Entry> entries = new ArrayList<>();
        long batchBytes = 0;
        for (LogEntry entry : request.getLogEntries()) {
            batchBytes += entry.getOperation() instanceof ByteBuffer payload ? payload.remaining() : 0;
            if (batchBytes > maxBatchBytes && !entries.isEmpty()) {
                break;
            }
            FileRecord.Entry record = RaftModels.toRecord(entry);
            // A follower with an empty log cannot tell from its configuration with which voters the cluster began.
            entries.add(
                    entry.getIndex() == 1 && record.membership() == null
                            ? new FileRecord.Entry(record.position(), null, initialMembership)
                            : record);
        }
        return new Append(
                request.getTerm(),
                new LogPosition(request.getPreviousLogTerm(), request.getPreviousLogIndex()),
                request.getCommitIndex(),
                entries,
                new Sequences(request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber()));
    }

    private static @Nullable SnapshotOffer toSnapshotOffer(InstallSnapshotRequest request) {
        SnapshotChunk chunk = request.getSnapshotChunk();
        SnapshotSlice slice = chunk == null ? null : (SnapshotSlice) chunk.getOperation();
        ByteBuffer bytes = slice == null ? null : slice.getBytes();
        if (chunk != null && bytes == null) {
            return null;
        }
        return new SnapshotOffer(
                request.getTerm(),
                new LogPosition(request.getSnapshotTerm(), request.getSnapshotIndex()),
                chunk == null ? 0 : chunk.getSnapshotChunkIndex(),
                bytes,
                new Sequences(request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber()),
                slice == null ? null : slice.getMembership());
    }

    private static RaftMessage toVoteRequest(VoterId sender, Ballot ballot) {
        LogPosition last = ballot.lastPosition();
        if (ballot.preVote()) {
            return FACTORY.createPreVoteRequestBuilder()
                    .setGroupId(GROUP_ID)
                    .setSender(sender)
                    .setTerm(ballot.term())
                    .setLastLogTerm(last.term())
                    .setLastLogIndex(last.index())
                    .build();
        }
        // A candidate has won a pre-vote, so a recent heartbeat is no reason to reject it.
        return FACTORY.createVoteRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(ballot.term())
                .setLastLogTerm(last.term())
                .setLastLogIndex(last.index())
                .setSticky(false)
                .build();
    }

    private static RaftMessage toAppendRequest(VoterId sender, Append append) {
        return FACTORY.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(append.term())
                .setPreviousLogTerm(append.previous().term())
                .setPreviousLogIndex(append.previous().index())
                .setCommitIndex(append.commitIndex())
                .setLogEntries(
                        append.entries().stream().map(RaftModels::toLogEntry).toList())
                .setQuerySequenceNumber(append.sequences().query())
                .setFlowControlSequenceNumber(append.sequences().flowControl())
                .build();
    }

    private RaftMessage toSnapshotRequest(VoterId sender, SnapshotOffer offer) {
        SnapshotChunk chunk = offer.chunk() == null
                ? null
                : RaftModels.createChunk(
                        offer.position(),
                        offer.chunkIndex(),
                        new SnapshotSlice(offer.chunk(), offer.membership()),
                        members);
        return FACTORY.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(offer.term())
                .setSenderLeader(true)
                .setSnapshotTerm(offer.position().term())
                .setSnapshotIndex(offer.position().index())
                .setTotalSnapshotChunkCount(SnapshotSlice.SLICE_COUNT)
                .setSnapshotChunk(chunk)
                .setSnapshottedMembers(List.of(sender))
                .setGroupMembersView(members)
                .setQuerySequenceNumber(offer.sequences().query())
                .setFlowControlSequenceNumber(offer.sequences().flowControl())
                .build();
    }
}
