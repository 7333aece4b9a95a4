package io.epochlog.raft;

import java.util.List;

/** What a voter found on its disk. Any of it may be older than what the voter once acknowledged. */
record RecoveredState(int term, Snapshot snapshot, List<FileRecord.Entry> entries, boolean damaged) {
    LogPosition getLastPosition() {
        return entries.isEmpty() ? snapshot.position() : entries.getLast().position();
    }
}
