package io.epochlog.storage.api;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.WalPosition;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * All replicas of one shard, behind one group-committed WAL. Confined to the state thread; no method blocks. A change
 * to a log is visible at once and becomes durable later, in the order of the calls across all logs. The store commits
 * by itself: at once when idle, and on a tick of a few milliseconds when busy. A failed fsync stops the process.
 */
public interface LogStore {
    void setListener(StorageListener listener);

    /** Returns the evidence for the next registration. Damage stays in the report, across restarts, until discarded. */
    DiskReport getDiskReport();

    /**
     * Follows the committed registration of {@code report}: durably records the cluster ID and the incarnation, and cuts
     * the logs that {@code report} names as damaged to their verified prefix, moving the rest to quarantine. The caller
     * modifies no log from {@link #getDiskReport} until {@code onDurable}, and then obtains its logs again.
     */
    void beginIncarnation(UUID clusterId, long incarnation, DiskReport report, Runnable onDurable);

    /** Persists both no later than the next change to a log (R13, R16). */
    void recordMetadataIndex(long metadataIndex, ActivationStamp activation);

    /** Returns the {@link FeatureVersion} whose formats the store writes. It survives restarts. */
    int getFeatureVersion();

    /**
     * Raises the feature version, if {@code featureVersion} is higher. Operations of that version are accepted at once. The
     * version becomes durable before any of them, and earlier releases then refuse the directory.
     */
    void raiseFeatureVersion(int featureVersion);

    /** Returns a position that this disk will be at or past after any crash. */
    WalPosition getDurableWalPosition();

    /** Returns the log, which is empty if the store has not seen it. */
    PartitionLog getOrCreateLog(PartitionId partitionId);

    @Nullable
    PartitionLog findLog(PartitionId partitionId);

    /** Returns a copy, in a deterministic order. */
    List<PartitionId> listPartitions();

    /** Deletes a log and its files, if it exists. The same partition can be created again at once. */
    void deleteLog(PartitionId partitionId);

    /** Deletes the files of the deleted logs without the usual delay, and then runs {@code callback}. */
    void reclaimSpace(Runnable callback);

    /**
     * Runs {@code callback}, possibly inside the call, once the files that the log had at start-up are verified, and its
     * damage is repaired as far as broker {@code sourceId} has the records. It can be dropped once a later call for the log is made.
     *
     * @param readsAllRecords whether to verify every record, and not only the end of the newest files
     * @param required whether the partition refuses writes without this replica, which bounds a wait without evidence of damage
     */
    void awaitVerifiedLog(
            PartitionId partitionId,
            boolean readsAllRecords,
            int sourceId,
            BooleanSupplier required,
            Runnable callback);

    QuarantineDirectory getQuarantine();

    /** Runs {@code callback} once every change made before this call is durable; never inside the call. */
    void awaitDurable(Runnable callback);

    /**
     * Returns whether the disk is behind, so that callers should delay appends. Appends still succeed, and callers bound
     * the excess to some tens of MiB. A backlog clears without further calls, even if no high watermark advances.
     */
    boolean isBacklogged();

    /** Returns the unsynced bytes above which the store is backlogged. It is lower while the disk is slow. */
    long getBacklogLimitBytes();

    /** Like {@link #isBacklogged}, but true sooner, so that appends that no client waits for never cause a backlog. */
    boolean isBusy();

    /** Returns whether the disk is nearly full, so that callers must not append records. */
    boolean isDiskFull();

    /** Returns whether the disk is full, or soon will be. While it is, calls renew the measurement. */
    boolean isSpaceLow();

    /** Returns how many more free bytes would end {@link #isSpaceLow} after the removal of deleted logs, unless inodes are short too. */
    long getSpaceShortageBytes();

    /** Returns the free space after the last write. */
    long getUsableDiskBytes();

    /** Returns whether so little of a full disk's reserve is left that consumer groups must not append either. */
    boolean isReserveExhausted();

    /** Returns how much of a full disk's reserve the records that new epochs need may take, or -1 if it lacks the inodes for them. */
    long getBacklogSpaceBytes();

    /** Returns how long the WAL write in progress has taken, or 0 if there is none. */
    long getWalStallMs();

    /** Returns for how long the store has been unable to append, for any cause but a full disk, or 0. Call it regularly. */
    long getAppendStallMs();
}
