package io.epochlog.raft.store;

import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.ProofVersions;
import io.epochlog.raft.common.RecoveredState;
import io.epochlog.runtime.disk.ProofFile;
import java.nio.ByteBuffer;

/**
 * R16: proves that a voter's log has lost nothing since the voter was last caught up. The {@link ProofFile} holds the term and the
 * position of the last sync, and the {@link ProofVersions}, and is empty while the log is unproven. Owned by the log thread.
 */
final class LogProof {
    static final String STORE_NAME = "raft";

    private final ByteBuffer content = ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES + ProofVersions.SIZE_BYTES);
    private final ProofFile file;
    private final LogFile log;
    private boolean proven;
    private ProofVersions versions = ProofVersions.EMPTY;

    LogProof(ProofFile file, LogFile log) {
        this.file = file;
        this.log = log;
    }

    /** Returns whether the recovered log matches the file. */
    boolean verifyLog(RecoveredState state) {
        ByteBuffer stored = file.readContent();
        setProven(stored.remaining() == content.capacity()
                && !state.damaged()
                && stored.getInt() <= log.getTerm()
                && log.containsPosition(new LogPosition(stored.getInt(), stored.getLong())));
        if (proven) {
            versions = ProofVersions.readFrom(stored);
        }
        return proven;
    }

    ProofVersions getVersions() {
        return versions;
    }

    void setVersions(ProofVersions value) {
        versions = value;
    }

    void setProven(boolean value) {
        proven = value;
        if (!proven) {
            file.clearContent();
        }
    }

    /** Call after each sync, and before any message depends on it. */
    void recordSync() {
        if (proven) {
            LogPosition position = log.getLastPosition();
            versions.writeTo(content.clear()
                    .putInt(log.getTerm())
                    .putInt(position.term())
                    .putLong(position.index()));
            file.writeContent(content.clear());
        }
    }
}
