package io.epochlog.storage.wal;

import io.epochlog.runtime.disk.ProofFile;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.file.WalCursor;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R8: finds that a WAL ends before its {@link WalProof}, and remembers that until a registration has reported it. Its own
 * {@link ProofFile} holds that finding, and names the directory and the process of the proof, since another directory can have been
 * at the same path. Confined to the state thread.
 */
public final class RollbackEvidence {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackEvidence.class);
    private static final String STORE_NAME = "wal-rollback";
    private static final int CONTENT_BYTES = 4 * Long.BYTES + 1;

    private final ProofFile file;
    private final UUID directoryId;
    private final UUID processId;
    private boolean behindProof;

    /** Call before {@link WalProof} rewrites {@code proofFile}. {@code end} is that of the replayed WAL. Blocks. */
    public RollbackEvidence(NodeRuntime runtime, UUID directoryId, ProofFile proofFile, WalCursor end) {
        this.directoryId = directoryId;
        processId = runtime.processId();
        file = runtime.proofDirectory().openFile(STORE_NAME);
        ByteBuffer stored = file.readContent();
        if (stored.remaining() == CONTENT_BYTES && directoryId.equals(new UUID(stored.getLong(), stored.getLong()))) {
            UUID writerId = new UUID(stored.getLong(), stored.getLong());
            behindProof = stored.get() != 0 || WalProof.isAheadOf(proofFile, writerId, end);
        }
        if (behindProof) {
            LOG.error(
                    "The WAL ends at {}, before the last write that this host synced: the disk was restored, or has lost writes",
                    end.toPosition());
        }
        writeFile();
    }

    public boolean isBehindProof() {
        return behindProof;
    }

    /** Call once the incarnation whose registration included {@link #isBehindProof} is durable. */
    public void recordRegistration() {
        if (behindProof) {
            behindProof = false;
            writeFile();
        }
    }

    private void writeFile() {
        file.writeContent(ByteBuffer.allocate(CONTENT_BYTES)
                .putLong(directoryId.getMostSignificantBits())
                .putLong(directoryId.getLeastSignificantBits())
                .putLong(processId.getMostSignificantBits())
                .putLong(processId.getLeastSignificantBits())
                .put((byte) (behindProof ? 1 : 0))
                .flip());
    }
}
