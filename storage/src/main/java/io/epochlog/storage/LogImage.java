package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import java.util.List;

/** One log in a {@link Checkpoint}. Its log end offset is the end of {@code storedLog}. */
public record LogImage(
        PartitionId partitionId,
        long logStartOffset,
        long highWatermark,
        List<EpochEntry> history,
        StoredLog storedLog) {
    public LogImage {
        history = EpochList.copyOf(history);
    }

    public LogImage withContent(List<EpochEntry> newHistory, StoredLog newStoredLog) {
        return new LogImage(partitionId, logStartOffset, highWatermark, newHistory, newStoredLog);
    }
}
