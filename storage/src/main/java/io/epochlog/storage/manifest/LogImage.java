package io.epochlog.storage.manifest;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Since;
import io.epochlog.storage.CompactionState;
import io.epochlog.storage.EpochArchive;
import io.epochlog.storage.EpochEntry;
import io.epochlog.storage.log.EpochList;
import io.epochlog.storage.segment.StoredLog;
import io.epochlog.storage.transaction.TransactionImage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One log in a {@link Checkpoint}. Its log end offset is the end of {@code storedLog}.
 *
 * @param history the entries that follow {@code epochArchive}
 */
public record LogImage(
        PartitionId partitionId,
        long logStartOffset,
        long highWatermark,
        List<EpochEntry> history,
        StoredLog storedLog,
        @Since(2) @Nullable EpochArchive epochArchive,
        @Since(2) @Nullable TransactionImage transactions,
        @Since(2) @Nullable CompactionState compaction) {
    public LogImage {
        history = EpochList.copyOf(history);
    }

    public LogImage(
            PartitionId partitionId,
            long logStartOffset,
            long highWatermark,
            List<EpochEntry> history,
            StoredLog storedLog) {
        this(partitionId, logStartOffset, highWatermark, history, storedLog, null, null, null);
    }

    public LogImage withContent(List<EpochEntry> newHistory, StoredLog newStoredLog) {
        return new LogImage(
                partitionId,
                logStartOffset,
                highWatermark,
                newHistory,
                newStoredLog,
                epochArchive,
                transactions,
                compaction);
    }

    public LogImage withCompaction(CompactionState state) {
        return new LogImage(
                partitionId, logStartOffset, highWatermark, history, storedLog, epochArchive, transactions, state);
    }

    LogImage withHistory(@Nullable EpochArchive newArchive, List<EpochEntry> newHistory) {
        return new LogImage(
                partitionId,
                logStartOffset,
                highWatermark,
                newHistory,
                storedLog,
                newArchive,
                transactions,
                compaction);
    }

    public @Nullable String findEpochArchivePath() {
        return epochArchive == null ? null : EpochArchiveFiles.getPath(partitionId, epochArchive.fileId());
    }
}
