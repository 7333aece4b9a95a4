package io.epochlog.storage.wal;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change in the WAL other than an append, which {@link WalFrames} encodes in a fixed layout for speed. */
public sealed interface WalEntry {
    /** Adds a history entry at the log end. */
    @WireTag(1)
    record StartEpoch(PartitionId partitionId, int epoch, long highWatermark) implements WalEntry {}

    /** Cuts records, history and producer state together (H10). */
    @WireTag(2)
    record Truncate(PartitionId partitionId, LogPosition position) implements WalEntry {}

    /** Raises the log start. A {@code highWatermark} that equals the new log start replaces a higher one. */
    @WireTag(3)
    record AdvanceLogStart(PartitionId partitionId, long offset, long highWatermark) implements WalEntry {}

    /** Replaces a whole log (R11). */
    @WireTag(4)
    record InstallSnapshot(PartitionId partitionId, LogSnapshot snapshot) implements WalEntry {}

    /** Replaces a log's compaction state. */
    @WireTag(400)
    @Since(4)
    record SetCompaction(PartitionId partitionId, CompactionState state, long highWatermark) implements WalEntry {}

    /**
     * Directly follows an append whose last batch has fewer records than offsets. It changes nothing, and lets {@link WalFrameSalvage}
     * verify the offset count of that batch.
     */
    @WireTag(401)
    @Since(4)
    record EndAppend(long endOffset) implements WalEntry {}

    /** Removes a log. */
    @WireTag(5)
    record DeleteLog(PartitionId partitionId) implements WalEntry {}

    /** Raises the persisted metadata index (R13), and names the history that it belongs to (R16). A null {@code activation} is unchanged. */
    @WireTag(6)
    record RecordMetadataIndex(
            long metadataIndex, @Since(4) @Nullable ActivationStamp activation) implements WalEntry {}

    /** Adds a partition to the disk report (R2). */
    @WireTag(7)
    record MarkDamaged(PartitionId partitionId) implements WalEntry {}

    /** Starts an incarnation, and clears the damage that its registration named (R2). */
    @WireTag(8)
    record BeginIncarnation(long incarnation, boolean allPartitionsReported, List<PartitionId> reportedPartitions)
            implements WalEntry {}

    /** Precedes every entry and file of {@code featureVersion}. Release 0.1.0 refuses to replay it. */
    @WireTag(60)
    record RaiseFeatureVersion(int featureVersion) implements WalEntry {}
}
