package io.epochlog.raft;

import io.microraft.RaftEndpoint;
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
import java.util.stream.IntStream;

/** Converts between this module's records and MicroRaft's model objects. */
final class RaftModels {
    static final String GROUP_ID = "metadata";
    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    /** Opens a term or pads the log. Every other operation in the log is a {@link ByteBuffer}. */
    static final Object NO_OPERATION = "no operation";

    private RaftModels() {}

    static ByteBuffer copyBuffer(ByteBuffer source) {
        return ByteBuffer.allocate(source.remaining()).put(source.duplicate()).flip();
    }

    static LogPosition getPosition(BaseLogEntry entry) {
        return new LogPosition(entry.getTerm(), entry.getIndex());
    }

    static FileRecord.Entry toRecord(LogEntry entry) {
        return new FileRecord.Entry(
                getPosition(entry), entry.getOperation() instanceof ByteBuffer payload ? payload : null);
    }

    static LogEntry toLogEntry(FileRecord.Entry record) {
        return FACTORY.createLogEntryBuilder()
                .setTerm(record.position().term())
                .setIndex(record.position().index())
                .setOperation(record.payload() == null ? NO_OPERATION : record.payload())
                .build();
    }

    static RaftGroupMembersView createMembersView(QuorumConfig config) {
        List<RaftEndpoint> members =
                config.getVoterIds().stream().<RaftEndpoint>map(VoterId::new).toList();
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(0)
                .setMembers(members)
                .setVotingMembers(members)
                .build();
    }

    static SnapshotChunk createChunk(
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

    /** Returns MicroRaft's initial state: {@code recovered}, in {@code fenceTerm}, whose vote is already cast. */
    static RestoredRaftState createRestoredState(QuorumConfig config, RecoveredState recovered, int fenceTerm) {
        VoterId localId = new VoterId(config.localId());
        RaftGroupMembersView members = createMembersView(config);
        LogPosition position = recovered.snapshot().position();
        List<SnapshotSlice> slices = SnapshotSlice.createEmptySlices();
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
                        .setTerm(fenceTerm)
                        .setVotedFor(localId)
                        .build(),
                snapshot,
                recovered.entries().stream().map(RaftModels::toLogEntry).toList());
    }
}
