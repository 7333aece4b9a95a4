package io.epochlog.raft;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The log that the three controllers replicate. Entries are opaque bytes. All calls and callbacks happen on the state
 * thread, and no callback runs inside a call.
 */
public interface MetadataLog {
    /**
     * Appends {@code entry}, if this node is still active. Entries appended during one activation commit in order, and
     * those that commit form a prefix. The only results are {@link Listener#applyEntry} and {@link
     * Listener#handleDeactivation}; after the latter the entry may or may not commit.
     */
    void appendEntry(ByteBuffer entry);

    /**
     * Runs {@code callback} once a quorum has confirmed, after this call, that this node leads, and everything committed
     * before this call is applied. The callback is dropped on deactivation.
     */
    void confirmLeadership(Runnable callback);

    /** Returns the node ID of the presumed leader, or -1. */
    int getLeaderId();

    /** Returns whether this node has caught up since it started (R13), and so may answer brokers. */
    boolean isCaughtUp();

    /** Returns the other voters that do not answer this one, or have not joined the quorum since they started. */
    List<Integer> listFailedPeerIds();

    /** Returns the other voters that have failed, or that negotiated a version below {@code protocolVersion}. */
    List<Integer> listPeerIdsWithoutVersion(int protocolVersion);

    /** The replicated state machine. */
    interface Listener {
        /** Applies a committed entry. Indexes increase, with gaps, and are equal on all nodes. */
        void applyEntry(long index, ByteBuffer entry);

        /** Returns the state after the last applied entry. The supplier is called once, on another thread. */
        Supplier<ByteBuffer> captureSnapshot();

        /** Replaces the state with a snapshot that covers all entries through {@code index}. */
        void restoreSnapshot(long index, ByteBuffer snapshot);

        /** This node leads, and has applied every entry of earlier terms. */
        void handleActivation();

        void handleDeactivation();

        /** The entry just applied was appended after this process started, so it is not one from a restored disk. */
        default void handleNewEntry() {}

        /** Returns the cluster ID in the applied state, or null if it has none yet. It never changes once set. */
        default @Nullable UUID getClusterId() {
            return null;
        }
    }
}
