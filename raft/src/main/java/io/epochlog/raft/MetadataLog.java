package io.epochlog.raft;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.Endpoint;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The log that the controllers replicate. Entries are opaque bytes. All calls and callbacks happen on the state
 * thread, and no callback runs inside a call.
 */
public interface MetadataLog {
    /**
     * Appends {@code entry}, which is not empty, if this node is still active. Entries appended during one activation commit in order, and
     * those that commit form a prefix. The only results are {@link Listener#applyEntry} and {@link
     * Listener#handleDeactivation}; after the latter the entry may or may not commit.
     */
    void appendEntry(ByteBuffer entry);

    /**
     * Runs {@code callback} once a quorum has confirmed, after this call, that this node leads, and everything committed
     * before this call is applied. The callback is dropped on deactivation.
     */
    void confirmLeadership(Runnable callback);

    /**
     * Begins to grow a quorum of three by two voters, if this node is still active. {@link #listVoterIds} shows the result.
     * A deactivation can drop the request, and repeating it is harmless. The cluster must have feature version 2.
     *
     * @throws io.epochlog.runtime.OperatorException if the quorum cannot grow by {@code addedVoters}
     */
    void addVoters(Map<Integer, Endpoint> addedVoters);

    /** Steps down, so that {@code peerId} most likely wins the next election. No-op unless this node leads and that voter has caught up. */
    void transferLeadership(int peerId);

    /** Returns the voters as of the last entry that is known to be committed. */
    List<Integer> listVoterIds();

    /** Returns the peer endpoints of the voters, and of the controllers that are being added. */
    Map<Integer, Endpoint> getControllerEndpoints();

    /** Returns the cause and the remedy if the quorum has no leader while this node waits for others (R13), or if it leads a follower that is ahead of its log; otherwise null. */
    @Nullable
    String findWaitReason();

    /** Returns the node ID of the presumed leader, or -1. */
    int getLeaderId();

    /** Returns whether this node has caught up since it started (R13), and so may answer brokers. */
    boolean isCaughtUp();

    /** R16: returns whether this node has started on copied files or an empty directory since the last {@link #clearRestore} became durable. */
    boolean isPossiblyRestored();

    /** Begins to record on the disk that this node's log is not that of a backup. */
    void clearRestore();

    /** Returns the other voters that have caught up, and do not report {@link #isPossiblyRestored}. */
    List<Integer> listPeerIdsOnOriginalFiles();

    /** Returns the other voters that do not answer this one, or have not joined the quorum since they started, and any voter whose disk is hung. */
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

        /** R16: applies a committed marker, before which the log may lack entries that had committed. */
        default void applyRollbackMarker(long index) {}

        /** Returns the feature version of the applied state. It never decreases. */
        default int getFeatureVersion() {
            return FeatureVersion.V1;
        }

        /** Returns the feature version that a release needs to decode {@code entry}. */
        default int readFormatVersion(ByteBuffer entry) {
            return FeatureVersion.V1;
        }

        /** Returns the cluster ID in the applied state, or null if it has none yet. It never changes once set. */
        default @Nullable UUID getClusterId() {
            return null;
        }
    }
}
