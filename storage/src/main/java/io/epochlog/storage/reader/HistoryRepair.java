package io.epochlog.storage.reader;

import io.epochlog.storage.common.Search;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.epoch.EpochList;
import java.util.ArrayList;
import java.util.List;

/** H10: makes an epoch history agree with the epochs in the batch headers, which are authoritative. */
public final class HistoryRepair {
    /** From feature version 2, a log records only this many changes of the epoch in its batch headers: the newest. */
    public static final int MAX_BATCH_EPOCH_COUNT = 16;

    private HistoryRepair() {}

    /**
     * Returns a history that matches the stored batches, equal to {@code history} if that does. Empty epochs are kept
     * where they fit between the batches.
     */
    public static List<EpochEntry> reconcileHistory(List<EpochEntry> history, StoredLog log) {
        List<EpochEntry> runs = log.batchEpochs();
        long startOffset = runs.isEmpty() ? log.getEndOffset() : runs.getFirst().startOffset();
        int firstEpoch = runs.isEmpty() ? Integer.MAX_VALUE : runs.getFirst().epoch();
        EpochList entries = EpochList.copyOf(history);
        // Only the last entry below the runs is decoded, so that the time does not grow with the history.
        int earlierCount =
                entries.countPrefix(entry -> entry.startOffset() < startOffset && entry.epoch() <= firstEpoch);
        int unchangedCount = Math.max(0, earlierCount - 1);
        List<EpochEntry> result = new ArrayList<>(entries.subList(unchangedCount, earlierCount));
        List<EpochEntry> laterEntries = List.copyOf(entries.subList(earlierCount, entries.size()));
        for (EpochEntry run : runs) {
            addEmptyEpochs(result, laterEntries, run.startOffset(), run.epoch());
            addIfAscending(result, run);
        }
        addEmptyEpochs(result, laterEntries, log.getEndOffset(), Integer.MAX_VALUE);
        return entries.subList(0, unchangedCount).appendEntries(result);
    }

    /** Makes {@code epoch} the last of {@code history} for a batch at {@code offset}; returns whether it was not. */
    public static boolean reconcileWithBatch(EpochHistory history, int epoch, long offset) {
        if (history.getLastEpoch() == epoch) {
            return false;
        }
        history.removeEntriesAbove(epoch);
        if (history.getLastEpoch() < epoch) {
            history.addEntry(new EpochEntry(epoch, offset));
        }
        return true;
    }

    private static void addEmptyEpochs(List<EpochEntry> result, List<EpochEntry> history, long offset, int nextEpoch) {
        int index = Search.countPrefix(
                history.size(), candidate -> history.get(candidate).startOffset() < offset);
        for (; index < history.size() && history.get(index).startOffset() == offset; index++) {
            if (history.get(index).epoch() < nextEpoch) {
                addIfAscending(result, history.get(index));
            }
        }
    }

    private static void addIfAscending(List<EpochEntry> result, EpochEntry entry) {
        if (result.isEmpty()
                || (entry.epoch() > result.getLast().epoch()
                        && entry.startOffset() >= result.getLast().startOffset())) {
            result.add(entry);
        }
    }
}
