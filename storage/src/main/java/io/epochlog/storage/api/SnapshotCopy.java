package io.epochlog.storage.api;

import io.epochlog.runtime.codec.Since;
import io.epochlog.storage.snapshot.LogSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * One replica's state as of another replica's log start.
 *
 * @param snapshot null if the replica cannot create it now
 * @param lost whether the reason is that its own producer state is damaged, or that its log does not reach the offset
 * @param uncorrectable whether it has also failed to correct that damage
 * @param evidenceDamaged whether {@code snapshot} can lack digests, or have a higher timestamp bound, because of damaged batches
 */
public record SnapshotCopy(
        @Nullable LogSnapshot snapshot,
        boolean lost,
        @Since(3) boolean uncorrectable,
        @Since(4) boolean evidenceDamaged) {
    public static final SnapshotCopy UNAVAILABLE = new SnapshotCopy(null, false);
    public static final SnapshotCopy LOST = new SnapshotCopy(null, true);
    public static final SnapshotCopy UNCORRECTABLE = new SnapshotCopy(null, true, true, false);

    public SnapshotCopy(@Nullable LogSnapshot snapshot, boolean lost) {
        this(snapshot, lost, false, false);
    }
}
