package io.epochlog.storage.wal;

import io.epochlog.runtime.disk.ProofFile;
import io.epochlog.storage.file.WalCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * R8: proves that a WAL holds every frame that earlier processes have synced. The {@link ProofFile} holds the cursor after the
 * last synced frame, and the IDs of the processes that led to it. Frame checksums form a chain, so a cursor also distinguishes
 * two copies of a disk that have diverged. After its construction, only the WAL thread writes.
 */
public final class WalProof {
    public static final String STORE_NAME = "wal";

    /** A store is unproven after this many starts without a registration. */
    static final int MAX_PROCESS_COUNT = 30;

    private static final int CURSOR_BYTES = 3 * Long.BYTES + Integer.BYTES;
    private static final int PROCESS_ID_BYTES = 2 * Long.BYTES;
    private static final int CONTENT_BYTES = CURSOR_BYTES + MAX_PROCESS_COUNT * PROCESS_ID_BYTES;
    private static final UUID NO_PROCESS_ID = new UUID(0, 0);

    private final ProofFile file;
    private final ByteBuffer content = ByteBuffer.allocate(CONTENT_BYTES);
    private final List<UUID> processIds;

    /** Compares the file with the WAL that {@code reader} has replayed up to {@code end}, and then rewrites it. Blocks. */
    public WalProof(ProofFile file, UUID processId, WalReader reader, WalCursor end) {
        this.file = file;
        List<UUID> provenIds = new ArrayList<>(List.of(processId));
        ByteBuffer stored = file.readContent();
        if (stored.remaining() == content.capacity()) {
            WalCursor cursor = readCursor(stored);
            // A process can end between the write of a frame and that of the file.
            while (stored.hasRemaining() && (cursor.equals(end) || cursor.equals(reader.getLastFrameStart()))) {
                provenIds.add(new UUID(stored.getLong(), stored.getLong()));
            }
        } else {
            file.clearContent();
        }
        processIds = provenIds.stream()
                .filter(id -> !id.equals(NO_PROCESS_ID))
                .limit(MAX_PROCESS_COUNT)
                .toList();
        content.position(CURSOR_BYTES);
        processIds.forEach(id -> content.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits()));
        recordSync(end);
    }

    /** Returns whether the process {@code writerId} wrote {@code file} last, and synced a frame after {@code end}. */
    static boolean isAheadOf(ProofFile file, UUID writerId, WalCursor end) {
        ByteBuffer stored = file.readContent();
        return stored.remaining() == CONTENT_BYTES
                && readCursor(stored).toPosition().compareTo(end.toPosition()) > 0
                && writerId.equals(new UUID(stored.getLong(), stored.getLong()));
    }

    private static WalCursor readCursor(ByteBuffer stored) {
        return new WalCursor(stored.getLong(), stored.getLong(), stored.getInt(), stored.getLong());
    }

    /** Returns this process and then its predecessors, newest first, as far as each restart was proven. */
    public List<UUID> getProcessIds() {
        return processIds;
    }

    /** Call after the frame that ends at {@code end} is synced, and before it counts as durable. */
    void recordSync(WalCursor end) {
        content.clear()
                .putLong(end.address())
                .putLong(end.sequence())
                .putInt(end.checksum())
                .putLong(end.incarnation());
        file.writeContent(content.clear());
    }
}
