package io.epochlog.storage.epoch;

import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.Invariants;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The epochs of a log, empty ones included. Epochs increase strictly and start offsets never decrease. Only the owning
 * log changes it. A whole history starts at offset 0. One that starts later is <i>pruned</i>: it lacks old epochs whose
 * records have all been deleted (R15).
 */
public final class EpochHistory {
    private EpochList entries = EpochList.EMPTY;

    /** Repeats the last entry, because every append reads it. */
    private int lastEpoch = -1;

    /** Returns an immutable list, in constant time. */
    public List<EpochEntry> getEntries() {
        return entries;
    }

    /** Returns the entries that start below {@code offset}. */
    public List<EpochEntry> listEntriesBelow(long offset) {
        return entries.subList(0, entries.countPrefix(entry -> entry.startOffset() < offset));
    }

    /** Returns the offset below which the epochs are unknown, which is 0 unless the history is pruned. */
    public long getStartOffset() {
        return entries.isEmpty() ? 0 : entries.getFirst().startOffset();
    }

    /** Returns whether it is unknown if the log ever had {@code epoch}, and where that ended. */
    public boolean isEpochPruned(int epoch) {
        return epoch >= 0 && getStartOffset() > 0 && epoch < entries.getFirst().epoch();
    }

    /** Returns whether {@code prefix} is a prefix of {@code whole}, leaving out the epochs that either has pruned. */
    public static boolean isPrefix(List<EpochEntry> prefix, List<EpochEntry> whole) {
        EpochList knownPrefix = dropEpochsPrunedIn(prefix, whole);
        return knownPrefix.countCommonPrefix(dropEpochsPrunedIn(whole, prefix)) == knownPrefix.size();
    }

    /** Returns -1 if the history is empty. */
    public int getLastEpoch() {
        return lastEpoch;
    }

    /** Returns the first entry above {@code epoch}, or null. */
    public @Nullable EpochEntry findNextEntry(int epoch) {
        int index = entries.countPrefix(entry -> entry.epoch() <= epoch);
        return index < entries.size() ? entries.get(index) : null;
    }

    /** The epoch lookup: returns the largest epoch that is at most {@code epoch} (-1 if none), and where it ends. */
    public LogPosition findEpochEnd(int epoch, long logEndOffset) {
        int index = entries.countPrefix(entry -> entry.epoch() <= epoch);
        return new LogPosition(
                index == 0 ? -1 : entries.get(index - 1).epoch(),
                index < entries.size() ? entries.get(index).startOffset() : logEndOffset);
    }

    /** Returns the epoch of the record at {@code offset}, the last epoch for the log end, or -1 if there is none. */
    public int findEpochAt(long offset) {
        int index = entries.countPrefix(entry -> entry.startOffset() <= offset);
        return index == 0 ? -1 : entries.get(index - 1).epoch();
    }

    /** Returns whether a log with this history and {@code logEndOffset} can be truncated to {@code position}. */
    public boolean containsPosition(LogPosition position, long logEndOffset) {
        LogPosition epochEnd = findEpochEnd(position.epoch(), logEndOffset);
        return epochEnd.epoch() == position.epoch()
                && position.offset() <= epochEnd.offset()
                && findEpochAt(position.offset()) >= position.epoch();
    }

    public void addEntry(EpochEntry entry) {
        Invariants.checkState(
                entry.epoch() > getLastEpoch()
                        && (entries.isEmpty()
                                || entry.startOffset() >= entries.getLast().startOffset()),
                "entry=%s cannot follow history=%s",
                entry,
                entries);
        entries = entries.appendEntries(List.of(entry));
        lastEpoch = entry.epoch();
    }

    public void removeEntriesAbove(int epoch) {
        replaceEntries(entries.subList(0, entries.countPrefix(entry -> entry.epoch() <= epoch)));
    }

    /** {@code newEntries} must be in ascending order. */
    public void replaceEntries(List<EpochEntry> newEntries) {
        entries = EpochList.copyOf(newEntries);
        lastEpoch = entries.isEmpty() ? -1 : entries.getLast().epoch();
    }

    /** Removes the entries that start below {@code offset}, except for the last {@code keptCount} of them, which is positive. */
    public void pruneEntriesBelow(long offset, int keptCount) {
        int removedCount = entries.countPrefix(entry -> entry.startOffset() < offset) - keptCount;
        if (removedCount > 0 && entries.get(removedCount).startOffset() > 0) {
            entries = entries.subList(removedCount, entries.size());
        }
    }

    private static EpochList dropEpochsPrunedIn(List<EpochEntry> source, List<EpochEntry> other) {
        EpochList list = EpochList.copyOf(source);
        int firstEpoch = other.isEmpty() || other.getFirst().startOffset() == 0
                ? 0
                : other.getFirst().epoch();
        return list.subList(list.countPrefix(entry -> entry.epoch() < firstEpoch), list.size());
    }
}
