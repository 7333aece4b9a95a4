package io.epochlog.storage;

import java.util.ArrayList;
import java.util.List;

/** F3: makes an epoch history agree with the epochs in the batch headers, which are authoritative. */
final class HistoryRepair {
    private HistoryRepair() {}

    /**
     * Returns a history that matches the stored batches, equal to {@code history} if that does. Empty epochs are kept
     * where they fit between the batches.
     */
    static List<EpochEntry> reconcileHistory(List<EpochEntry> history, StoredLog log) {
        List<EpochEntry> result = new ArrayList<>();
        long startOffset = log.start().offset();
        List<EpochEntry> runs = log.batchEpochs();
        int firstEpoch = runs.isEmpty() ? Integer.MAX_VALUE : runs.getFirst().epoch();
        for (EpochEntry entry : history) {
            if (entry.startOffset() < startOffset && entry.epoch() <= firstEpoch) {
                addIfAscending(result, entry);
            }
        }
        for (EpochEntry run : runs) {
            addEmptyEpochs(result, history, run.startOffset(), run.epoch());
            addIfAscending(result, run);
        }
        addEmptyEpochs(result, history, log.getEndOffset(), Integer.MAX_VALUE);
        return result;
    }

    /** Makes {@code epoch} the last of {@code history} for a batch at {@code offset}; returns whether it was not. */
    static boolean reconcileWithBatch(EpochHistory history, int epoch, long offset) {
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
