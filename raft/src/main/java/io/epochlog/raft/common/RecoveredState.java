package io.epochlog.raft.common;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a voter found on its disk. Any of it may be older than what the voter once acknowledged.
 *
 * @param flagged whether the log lacks {@link FileRecord.CaughtUp}
 * @param possiblyRestored see {@code MetadataLog.isPossiblyRestored}
 * @param initialMembership applies until the snapshot or an entry names a membership
 */
public record RecoveredState(
        int term,
        Snapshot snapshot,
        List<FileRecord.Entry> entries,
        boolean damaged,
        boolean flagged,
        boolean possiblyRestored,
        Membership initialMembership,
        int featureVersion,
        @Nullable UUID clusterId) {
    public Membership getSnapshotMembership() {
        return Objects.requireNonNullElse(snapshot.membership(), initialMembership);
    }

    public LogPosition getLastPosition() {
        return entries.isEmpty() ? snapshot.position() : entries.getLast().position();
    }
}
