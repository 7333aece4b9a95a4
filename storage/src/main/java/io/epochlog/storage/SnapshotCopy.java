package io.epochlog.storage;

import org.jspecify.annotations.Nullable;

/**
 * One replica's state as of another replica's log start.
 *
 * @param snapshot null if the replica cannot create it now
 * @param lost whether the reason is that its own producer state is damaged, or that its log does not reach the offset
 */
public record SnapshotCopy(@Nullable LogSnapshot snapshot, boolean lost) {
    public static final SnapshotCopy UNAVAILABLE = new SnapshotCopy(null, false);
    public static final SnapshotCopy LOST = new SnapshotCopy(null, true);
}
