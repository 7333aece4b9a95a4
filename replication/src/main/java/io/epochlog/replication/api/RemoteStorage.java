package io.epochlog.replication.api;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What replication needs of tiered storage. Confined to the state thread. */
public interface RemoteStorage {
    /** Begins to upload for a leader of a topic with {@code remote.storage.enable}, until that leadership ends. */
    RemoteLog openLog(PartitionLeader leader);

    /** S6: commits the bucket's newest pointer in {@code epoch}, if a recovery of the metadata has lost it. The callback gets false after a failure. */
    void adoptLostPointer(PartitionLog log, int epoch, BooleanSupplier canceled, Consumer<Boolean> callback);

    /**
     * S11: fetches the state of {@code log} as of the end of {@code pointer}, once that pointer is durable. The callback is as for {@link
     * PartitionLog#downloadSnapshot}, but a recovery of the metadata can drop it.
     */
    void downloadState(
            PartitionLog log,
            RemotePointer pointer,
            BooleanSupplier canceled,
            Consumer<@Nullable LogSnapshot> callback);

    /** Returns what keeps this shard from using the bucket, with the remedies. */
    List<String> listProblems();

    /**
     * S18: deletes the claims of other copies of the cluster if they are silent. The callback gets 0 then, and otherwise the milliseconds for
     * which they must still be.
     */
    void claimBucket(LongConsumer callback, Consumer<String> onFailure);
}
