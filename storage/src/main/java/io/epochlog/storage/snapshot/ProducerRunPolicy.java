package io.epochlog.storage.snapshot;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.common.StorageSettings;
import java.util.List;

/**
 * Which runs of a snapshot are merged. A flush merges only the small runs at the end, so its work is proportional to the
 * changes. {@code ProducerMerger} merges the large ones, which keeps their number logarithmic in that of the producers.
 */
public record ProducerRunPolicy(StorageSettings settings, int featureVersion) {
    private static final int LARGE_RUN_FACTOR = 8;
    private static final int SIZE_RATIO = 2;

    /** Release 0.1.0 reads a snapshot from one file, and receives it in one message. */
    public boolean allowsSeveralRuns() {
        return featureVersion >= FeatureVersion.V2;
    }

    /** Returns the entry count from which a run is large. It also bounds the changes that are sorted in memory. */
    public int getLargeEntryCount() {
        return settings.producerSnapshotIntervalBatches() * LARGE_RUN_FACTOR;
    }

    public boolean isLarge(ProducerRun run) {
        return run.entryCount() >= getLargeEntryCount();
    }

    /** Returns the entry count up to which a replica gets a snapshot in a message and not as a file. */
    long getMaxInlineEntryCount() {
        return allowsSeveralRuns() ? settings.producerSnapshotIntervalBatches() : Long.MAX_VALUE;
    }

    /** Returns how many of {@code runs} stay unchanged when {@code changeCount} entries are added. */
    int countKeptRuns(List<ProducerRun> runs, long changeCount) {
        int keptCount = allowsSeveralRuns() ? runs.size() : 0;
        for (long mergedCount = changeCount; keptCount > 0; keptCount--) {
            ProducerRun run = runs.get(keptCount - 1);
            long maxCount = Math.max(settings.producerSnapshotIntervalBatches(), SIZE_RATIO * mergedCount);
            if (run.content() == null && (isLarge(run) || run.entryCount() > maxCount)) {
                break;
            }
            mergedCount += run.entryCount();
        }
        return keptCount;
    }

    /** Returns the runs that are due for a background merge, if any. No flush merges one of them. */
    public List<ProducerRun> selectMergeInputs(List<ProducerRun> runs) {
        int endIndex = runs.size();
        while (endIndex > 0 && !isLarge(runs.get(endIndex - 1))) {
            endIndex--;
        }
        int firstIndex = endIndex;
        long laterCount = 0;
        for (int index = endIndex - 1; index >= 0; index--) {
            if (laterCount >= SIZE_RATIO * runs.get(index).entryCount()) {
                firstIndex = index;
            }
            laterCount += runs.get(index).entryCount();
        }
        return runs.subList(firstIndex, endIndex);
    }
}
