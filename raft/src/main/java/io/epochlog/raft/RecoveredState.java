package io.epochlog.raft;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a voter found on its disk. Any of it may be older than what the voter once acknowledged. */
record RecoveredState(
        int term,
        Snapshot snapshot,
        List<FileRecord.Entry> entries,
        boolean damaged,
        @Nullable UUID clusterId) {
    LogPosition getLastPosition() {
        return entries.isEmpty() ? snapshot.position() : entries.getLast().position();
    }
}
