package io.epochlog.raft;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.WireTag;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The records of the log file and the snapshot file. */
sealed interface FileRecord {
    Codec<FileRecord> CODEC = Codec.deriveFrom(FileRecord.class);

    /** First record of the log file. The entries follow {@code base}. */
    @WireTag(1)
    record LogStart(int nodeId, List<Integer> voterIds, LogPosition base) implements FileRecord {}

    /** The current term. The vote is not stored, because a voter never votes in a term from before its start. */
    @WireTag(2)
    record Term(int term) implements FileRecord {}

    /** Replaces the entries from its index on. An entry that opens a term or pads the log has no payload. */
    @WireTag(3)
    record Entry(LogPosition position, @Nullable ByteBuffer payload) implements FileRecord {}

    /** First record of the snapshot file. */
    @WireTag(4)
    record SnapshotStart(LogPosition position, int sizeBytes) implements FileRecord {}

    @WireTag(5)
    record SnapshotBytes(ByteBuffer bytes) implements FileRecord {}

    /** The committed cluster ID, in the log file. */
    @WireTag(6)
    record ClusterId(UUID clusterId) implements FileRecord {}
}
