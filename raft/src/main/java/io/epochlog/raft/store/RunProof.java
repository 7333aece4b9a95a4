package io.epochlog.raft.store;

import io.epochlog.raft.common.RunIds;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.disk.ProofFile;
import java.nio.ByteBuffer;

/**
 * R13: the run IDs in a {@link ProofFile}. It is written before the log, so a disk with a local run that the file lacks has been on
 * another host.
 *
 * @param caughtUpRunId the last local run that caught up, or {@link RunIds#NONE} if a later run on another host is possible
 */
public record RunProof(RunIds runIds, long caughtUpRunId) {
    static final String STORE_NAME = "raft-runs";
    private static final int SIZE_BYTES = 4096;
    private static final Codec<RunProof> CODEC = Codec.deriveFrom(RunProof.class);

    /** Returns the content of {@code file} if it describes the disk with {@code diskRunIds}, and otherwise only those IDs. */
    static RunProof recoverProof(ProofFile file, int localId, RunIds diskRunIds, boolean logProven) {
        ByteBuffer content = file.readContent();
        if (logProven && content.remaining() == SIZE_BYTES) {
            RunProof stored = CODEC.decode(content.slice(Integer.BYTES, content.getInt(0)));
            if (!stored.runIds.lacksRun(localId, diskRunIds)) {
                return new RunProof(stored.runIds.mergeIds(diskRunIds), stored.caughtUpRunId);
            }
        }
        return new RunProof(diskRunIds, RunIds.NONE);
    }

    void writeTo(ProofFile file) {
        ByteBuffer encoded = CODEC.encode(this);
        file.writeContent(ByteBuffer.allocate(SIZE_BYTES)
                .putInt(encoded.remaining())
                .put(encoded)
                .clear());
    }
}
