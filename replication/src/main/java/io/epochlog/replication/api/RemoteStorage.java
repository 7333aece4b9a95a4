package io.epochlog.replication.api;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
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

    /**
     * S11: finds out how {@code log} may lead in the epoch of {@code state}. With {@code readsMarkers}, the metadata may have lost the bucket's
     * newest pointer. The callback gets null after a failure, and must install a state that it gets. A recovery of the metadata can drop it.
     */
    void prepareLeader(
            PartitionLog log,
            PartitionState state,
            boolean readsMarkers,
            BooleanSupplier canceled,
            Consumer<@Nullable Preparation> callback);

    /**
     * S7: reads the object that contains {@code startOffset} without the cache, for a follower. The callback gets the end of that object, or
     * {@code startOffset} if it is lost or unreadable. It never runs inside the call.
     */
    void checkObject(PartitionId partitionId, long startOffset, LongConsumer callback);

    /** Returns what keeps this shard from using the bucket, with the remedies. */
    List<String> listProblems();

    /**
     * S18: deletes the claims of other copies of the cluster if they are silent. The callback gets 0 then, and otherwise the milliseconds for
     * which they must still be.
     */
    void claimBucket(LongConsumer callback, Consumer<String> onFailure);

    /** The result of {@link #prepareLeader}. */
    sealed interface Preparation {
        record KeepLog() implements Preparation {}

        /** {@code quarantine} is false only if the bucket has intact copies of all the log's retained records. */
        record InstallState(LogSnapshot snapshot, boolean quarantine) implements Preparation {}

        /** A forced election has resolved a {@link Conflict} in favor of the uploads. */
        record ReplaceLog(LogSnapshot snapshot) implements Preparation {}

        /** Both the log and the bucket hold something that the other would remove, so an operator must choose. */
        record Conflict(String cause, long retryDelayMs) implements Preparation {}
    }
}
