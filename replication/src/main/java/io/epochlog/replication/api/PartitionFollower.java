package io.epochlog.replication.api;

import java.util.function.Consumer;

/**
 * This broker's follower of one partition in one epoch, as consumers see it. A request may read it only after its own call of
 * {@link #requestLease} has succeeded. Once {@link #isServing} is false, it stays so.
 */
public interface PartitionFollower extends ReadableReplica {
    /**
     * F4: reports whether a request that arrived before this call may read from {@code offset}. The callback runs exactly once, possibly
     * inside the call.
     */
    void requestLease(long offset, Consumer<Boolean> callback);

    void addListener(Listener listener);

    void removeListener(Listener listener);

    /** A listener may add and remove listeners during a call. */
    interface Listener {
        /** The high watermark advanced. */
        void handleFollowerCommit(PartitionFollower follower);

        /** {@link #isServing} became false. */
        void handleFollowerEnd();
    }
}
