package io.epochlog.raft.common;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The records of the log file and the snapshot file. */
public sealed interface FileRecord {
    Codec<FileRecord> CODEC = Codec.deriveFrom(FileRecord.class);

    /** First record of the log file. The entries follow {@code base}. {@code voterIds} apply until a membership replaces them. */
    @WireTag(1)
    record LogStart(int nodeId, List<Integer> voterIds, LogPosition base) implements FileRecord {}

    /** The current term. The vote is not stored, because a voter never votes in a term from before its start. */
    @WireTag(2)
    record Term(int term) implements FileRecord {}

    /** Replaces the entries from its index on. An entry that opens a term or pads the log has no payload. */
    @WireTag(3)
    record Entry(
            LogPosition position,
            @Nullable ByteBuffer payload,
            @Since(2) @Nullable Membership membership) implements FileRecord {}

    /** First record of the snapshot file. */
    @WireTag(4)
    record SnapshotStart(LogPosition position, int sizeBytes) implements FileRecord {}

    @WireTag(5)
    record SnapshotBytes(ByteBuffer bytes) implements FileRecord {}

    /** The committed cluster ID, in the log file. */
    @WireTag(6)
    record ClusterId(UUID clusterId) implements FileRecord {}

    /**
     * Files are encoded in the first version, which omits {@link Entry#membership}, so this record stands for such an
     * entry. In the snapshot file it holds the membership at the snapshot.
     */
    @WireTag(160)
    record MembershipEntry(LogPosition position, Membership membership) implements FileRecord {}

    /** R13: the controller has caught up on this log file. An empty disk is flagged by the absence of this record. */
    @WireTag(161)
    record CaughtUp() implements FileRecord {}

    /** The highest feature version of any entry, from 2 on. It is also the log file's format version, which stops an earlier release. */
    @WireTag(162)
    record Version(int featureVersion) implements FileRecord {}

    /** R13: the known runs of all voters. Written from feature version 4. */
    @WireTag(163)
    record Runs(RunIds runIds) implements FileRecord {}
}
