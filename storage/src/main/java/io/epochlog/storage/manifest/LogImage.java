package io.epochlog.storage.manifest;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Since;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochList;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.transaction.TransactionImage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One log in a {@link Checkpoint}. Its log end offset is the end of {@code storedLog}.
 */
public record LogImage(
        PartitionId partitionId,
        long logStartOffset,
        long highWatermark,
        List<EpochEntry> history,
        StoredLog storedLog,

        @Since(4) @Nullable TransactionImage transactions,
        @Since(4) @Nullable CompactionState compaction) {
    public LogImage {
        history = EpochList.copyOf(history);
    }

    public LogImage(
            PartitionId partitionId,
            long logStartOffset,
            long highWatermark,
            List<EpochEntry> history,
            StoredLog storedLog) {
        this(partitionId, logStartOffset, highWatermark, history, storedLog, null, null);
    }

    public LogImage withContent(List<EpochEntry> newHistory, StoredLog newStoredLog) {
        return new LogImage(
                partitionId, logStartOffset, highWatermark, newHistory, newStoredLog, transactions, compaction);
    }

    public LogImage withCompaction(CompactionState state) {
        return new LogImage(partitionId, logStartOffset, highWatermark, history, storedLog, transactions, state);
    }
}
