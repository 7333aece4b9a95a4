package io.epochlog.raft;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a voter found on its disk. Any of it may be older than what the voter once acknowledged.
 *
 * @param flagged whether the log lacks {@link FileRecord.CaughtUp}
 * @param possiblyRestored see {@link MetadataLog#isPossiblyRestored}
 * @param initialMembership applies until the snapshot or an entry names a membership
 */
record RecoveredState(
        int term,
        Snapshot snapshot,
        List<FileRecord.Entry> entries,
        boolean damaged,
        boolean flagged,
        boolean possiblyRestored,
        Membership initialMembership,
        int featureVersion,
        @Nullable UUID clusterId) {
    Membership getSnapshotMembership() {
        return Objects.requireNonNullElse(snapshot.membership(), initialMembership);
    }

    LogPosition getLastPosition() {
        return entries.isEmpty() ? snapshot.position() : entries.getLast().position();
    }
}
