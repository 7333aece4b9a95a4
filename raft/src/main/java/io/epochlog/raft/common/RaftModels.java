package io.epochlog.raft.common;

import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Converts between this module's records and MicroRaft's model objects. */
public final class RaftModels {
    public static final String GROUP_ID = "metadata";
    public static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    /** Opens a term or pads the log. Every other operation in the log is a {@link ByteBuffer} or a {@link Membership}. */
    public static final Object NO_OPERATION = "no operation";

    private RaftModels() {}

    public static ByteBuffer copyBuffer(ByteBuffer source) {
        return ByteBuffer.allocate(source.remaining()).put(source.duplicate()).flip();
    }

    public static LogPosition getPosition(BaseLogEntry entry) {
        return new LogPosition(entry.getTerm(), entry.getIndex());
    }

    public static FileRecord.Entry toRecord(LogEntry entry) {
        return new FileRecord.Entry(
                getPosition(entry),
                entry.getOperation() instanceof ByteBuffer payload ? payload : null,
                entry.getOperation() instanceof Membership membership ? membership : null);
    }

    public static LogEntry toLogEntry(FileRecord.Entry record) {
        return FACTORY.createLogEntryBuilder()
                .setTerm(record.position().term())
                .setIndex(record.position().index())
                .setOperation(
                        record.payload() == null
                                ? Objects.requireNonNullElse(record.membership(), NO_OPERATION)
                                : record.payload())
                .build();
    }

    public static SnapshotChunk createChunk(
            LogPosition position, int index, SnapshotSlice slice, RaftGroupMembersView members) {
        return FACTORY.createSnapshotChunkBuilder()
                .setTerm(position.term())
                .setIndex(position.index())
                .setOperation(slice)
                .setSnapshotChunkIndex(index)
                .setSnapshotChunkCount(SnapshotSlice.SLICE_COUNT)
                .setGroupMembersView(members)
                .build();
    }

    /** Returns MicroRaft's initial state: {@code recovered}, in {@code term}, whose vote is already cast. */
    public static RestoredRaftState createRestoredState(
            VoterId localId, RaftGroupMembersView members, RecoveredState recovered, int term) {
        LogPosition position = recovered.snapshot().position();
        List<SnapshotSlice> slices = SnapshotSlice.createEmptySlices(recovered.getSnapshotMembership());
        SnapshotSlice.fillSlices(slices, recovered.snapshot().bytes());
        SnapshotEntry snapshot = FACTORY.createSnapshotEntryBuilder()
                .setTerm(position.term())
                .setIndex(position.index())
                .setGroupMembersView(members)
                .setSnapshotChunks(IntStream.range(0, slices.size())
                        .mapToObj(index -> createChunk(position, index, slices.get(index), members))
                        .toList())
                .build();
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(localId)
                        .setVoting(true)
                        .build(),
                members,
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(term)
                        .setVotedFor(localId)
                        .build(),
                snapshot,
                recovered.entries().stream().map(RaftModels::toLogEntry).toList());
    }
}
