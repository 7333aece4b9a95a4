package io.epochlog.storage.api;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.cache.CachedRun;
import io.epochlog.storage.common.Prefetch;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's records, epoch history and producer state. Confined to the state thread; no method blocks, and no
 * callback runs inside a call. Every callback runs exactly once.
 *
 * <p>Invariant: {@code logStartOffset <= highWatermark <= logEndOffset}. The high watermark and the log end lie on
 * batch boundaries. Batches are in Kafka's wire format, magic 2.
 */
public interface PartitionLog {
    PartitionId getPartitionId();

    long getLogStartOffset();

    /** Returns the highest offset known to be committed. After a restart it may be lower than before. */
    long getHighWatermark();

    long getLogEndOffset();

    /** Returns a batch boundary, at most the high watermark, below which every transaction has a committed marker. */
    long getStableOffset();

    LogTransactions getTransactions();

    LogCompaction getCompaction();

    /** Returns the last epoch of the history and the log end offset. */
    LogPosition getEndPosition();

    /**
     * Returns the longest prefix of the current log, history entries included, that survives a power loss. A truncation
     * lowers it at once, and completions of truncated writes never raise it (R1).
     */
    LogPosition getDurablePosition();

    /** Sets what runs, never inside a call to the store, as changes of this log become durable, earlier ones included. */
    void setDurabilityListener(@Nullable Runnable listener);

    /** Returns a live view. */
    EpochHistory getEpochHistory();

    /**
     * R15: removes the history entries that start below every stored batch, except for the last {@code keptCount}, which is
     * positive. Requires feature version 2. A restart before the log's next checkpoint restores the entries.
     */
    void pruneEpochHistory(int keptCount);

    long getSizeBytes();

    /** Returns the size of the batches from the one at {@code offset} to the high watermark, or -1 if that one is not in memory. */
    long countCommittedBytes(long offset);

    /** Appends a history entry at the log end. {@code epoch} is above the last one. */
    void startEpoch(int epoch);

    /** Classifies the next batch of a producer against the whole log, committed or not. */
    SequenceCheck checkSequence(long producerId, short producerEpoch, int firstSequence, int recordCount);

    /** Reads a spilled producer entry. Inside {@code onLoaded}, {@link #checkSequence} does not answer NotLoaded for it. */
    void loadProducer(long producerId, Runnable onLoaded);

    /** Sets the topic's {@code message.timestamp.after.max.ms}, which bounds deleted timestamps that the log has not stored. */
    void setMaxTimestampAheadMs(long aheadMs);

    /**
     * Compares a validated batch, which fills a heap buffer, with its producer's records in the whole log, committed or
     * not. Until the callback runs, the caller neither changes the buffer nor appends a batch of that producer.
     */
    void matchBatch(
            ByteBuffer batch, RetryBehavior retryBehavior, GapEvidence gapEvidence, Consumer<BatchMatch> callback);

    /**
     * Copies whole, validated batches to the log end, and updates the producer state. Their base offsets continue the
     * log, and their partition leader epoch is the last of the history. The buffer's position does not change.
     *
     * @param appendTimeMs the leader's stamp, from which retention measures age (R11); a stamp below the previous
     *     batch's is raised to it
     */
    void append(ByteBuffer batches, long appendTimeMs);

    /** Returns the objects that {@code access} uses, for {@link Prefetch}. They never change. */
    List<Object> listWorkingSet(LogAccess access);

    /** Loads the index entries that a read of the latest batches uses. Has no other effect. */
    void prefetchTail();

    /** Loads the table entries that appending a batch of {@code producerId} uses. Has no other effect. */
    void prefetchAppend(long producerId);

    /**
     * Removes, in one WAL entry, the history entries above {@code position.epoch()} and the records and producer state
     * from {@code position.offset()}, so that the end position equals {@code position}, a position of this log that is
     * not below the log start. The high watermark is lowered if necessary, which only a forced election needs.
     *
     * @param quarantine whether the removed records are first saved durably to a quarantine file (R9)
     * @param onApplied runs once the change is visible, not necessarily durable; the caller makes no other change to
     *     this log until then, except to delete it
     */
    void truncate(LogPosition position, boolean quarantine, Runnable onApplied);

    /** Copies the batches from {@code offset} on to quarantine, and keeps them. {@code onSaved} is as for {@link #truncate}. */
    void quarantineSuffix(long offset, Runnable onSaved);

    /**
     * Gives up the {@link #truncate}, {@link #quarantineSuffix} or {@link #installSnapshot} in progress if its copy to quarantine
     * has to wait for disk space. The log is then unchanged, and {@code onAbandoned} runs instead of that call's callback.
     */
    void abandonWaitingRewrite(Runnable onAbandoned);

    /** Raises the high watermark, if {@code offset} is higher. It may pass the durable position. */
    void advanceHighWatermark(long offset);

    /** Writes the high watermark to the WAL. Otherwise only the next change or checkpoint of this log stores it. */
    void persistHighWatermark();

    /** Raises the log start, if {@code offset} is higher; it is at most the high watermark, and can be inside a batch. */
    void advanceLogStart(long offset);

    /**
     * Returns the log start that the limits call for (-1 means no limit), at most the high watermark (R11). Age is
     * measured from the leader's stamp to {@code nowMs}, not by record timestamps.
     */
    long findRetentionOffset(long nowMs, long retentionMs, long retentionBytes);

    /** Returns whether retention must wait, because another replica needs the snapshot and the batches at the log start. */
    boolean isLogStartInUse();

    /** Returns the last stamp up to {@code maxTimeMs} after which {@link #findRetentionOffset} can end, or else the earliest one. */
    long findLastAppendTimeMs(long maxTimeMs);

    /**
     * Sets {@code run} to the batches that {@link #readCached} would return, up to the first with another append time.
     * Returns false if they are not in memory. {@link #copyCached} also accepts the size of a run.
     */
    boolean findCachedRun(long offset, long endOffset, int maxBytes, CachedRun run);

    /**
     * Returns a heap copy of whole batches, from the one that contains {@code offset} up to {@code endOffset} or {@code
     * maxBytes} but at least one, or null if the first is not in memory. Requires {@code logStartOffset <= offset <
     * endOffset <= logEndOffset}, with {@code endOffset} on a batch boundary.
     */
    @Nullable
    ByteBuffer readCached(long offset, long endOffset, int maxBytes);

    /** Returns the size of what {@link #readCached} would return, or -1 for null and where {@link LogCompaction#readRecords} is needed. */
    int measureCached(long offset, long endOffset, int maxBytes);

    /**
     * Copies the {@code sizeBytes} that {@link #measureCached} has just returned for {@code offset} to the position of
     * {@code target}, and advances that. Returns the offset after the last batch.
     */
    long copyCached(long offset, int sizeBytes, ByteBuffer target);

    /** Like {@link #readCached}, from wherever the batches are, with checksums verified. */
    void read(long offset, long endOffset, int maxBytes, ReadPriority priority, Consumer<ReadResult> callback);

    /** Like {@link #read}, but takes checkpointed batches from their files, also if they are cached. */
    void readStored(long offset, long endOffset, int maxBytes, ReadPriority priority, Consumer<ReadResult> callback);

    /**
     * Finds the first record from the log start and {@code minOffset} to the high watermark whose timestamp is at least {@code timestampMs},
     * or with {@link TimestampLookup#MAX_TIMESTAMP} the first with the largest timestamp.
     *
     * @param maxValidTimestampMs a search for a time up to this skips records with a higher timestamp, since one such
     *     record would otherwise be the answer for every later time
     */
    void findOffsetByTimestamp(
            long timestampMs, long maxValidTimestampMs, long minOffset, Consumer<TimestampLookup> callback);

    /** Searches the whole log. */
    default void findOffsetByTimestamp(long timestampMs, long maxValidTimestampMs, Consumer<TimestampLookup> callback) {
        findOffsetByTimestamp(timestampMs, maxValidTimestampMs, 0, callback);
    }

    /** Captures the state as of the log start (R11). The result is null if a concurrent change interfered, or while many expired segments await their drop. */
    void createSnapshot(Consumer<@Nullable LogSnapshot> callback);

    /**
     * Derives the state as of {@code offset}, a batch boundary below the log start, without the producer state if that is
     * damaged. The callback must install the result, which is null after a transient failure or if {@code canceled} is true.
     */
    void createSnapshotBelowStart(long offset, BooleanSupplier canceled, Consumer<@Nullable LogSnapshot> callback);

    /**
     * Copies the producer file of {@code snapshot} from {@code source}, the replica that created it. A snapshot with such a
     * file can be installed only in the form that {@code callback} gets, and the callback must install it. The result is
     * null after a failure, or if {@code canceled} has become true.
     */
    void downloadSnapshot(
            LogSnapshot snapshot,
            RepairSource source,
            BooleanSupplier canceled,
            Consumer<@Nullable LogSnapshot> callback);

    /**
     * Atomically replaces the whole log by an empty one whose start, high watermark and end are the snapshot's offset.
     * The parameters {@code quarantine} and {@code onApplied} are as in {@link #truncate}.
     */
    void installSnapshot(LogSnapshot snapshot, boolean quarantine, Runnable onApplied);

    /** S19: like {@link #installSnapshot} with a quarantine, whose file names show that uploads have replaced these records. */
    void replaceWithUploads(LogSnapshot snapshot, Runnable onApplied);
}
