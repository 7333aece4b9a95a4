package io.epochlog.storage;

import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.Invariants;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The epochs of a log, empty ones included. Epochs increase strictly and start offsets never decrease. Retention does
 * not prune it (R11). Only the owning log changes it.
 */
public final class EpochHistory {
    private final List<EpochEntry> entries = new ArrayList<>();

    /** Repeats the last entry, because every append reads it. */
    private int lastEpoch = -1;

    /** Returns a live, unmodifiable view. */
    public List<EpochEntry> getEntries() {
        return Collections.unmodifiableList(entries);
    }

    /** Returns -1 if the history is empty. */
    public int getLastEpoch() {
        return lastEpoch;
    }

    /** Returns the first entry above {@code epoch}, or null. */
    public @Nullable EpochEntry findNextEntry(int epoch) {
        int index = countEntriesWhile(entry -> entry.epoch() <= epoch);
        return index < entries.size() ? entries.get(index) : null;
    }

    /** The epoch lookup: returns the largest epoch that is at most {@code epoch} (-1 if none), and where it ends. */
    public LogPosition findEpochEnd(int epoch, long logEndOffset) {
        int index = countEntriesWhile(entry -> entry.epoch() <= epoch);
        return new LogPosition(
                index == 0 ? -1 : entries.get(index - 1).epoch(),
                index < entries.size() ? entries.get(index).startOffset() : logEndOffset);
    }

    /** Returns the epoch of the record at {@code offset}, the last epoch for the log end, or -1 if there is none. */
    public int findEpochAt(long offset) {
        int index = countEntriesWhile(entry -> entry.startOffset() <= offset);
        return index == 0 ? -1 : entries.get(index - 1).epoch();
    }

    public void addEntry(EpochEntry entry) {
        Invariants.checkState(
                entry.epoch() > getLastEpoch()
                        && (entries.isEmpty()
                                || entry.startOffset() >= entries.getLast().startOffset()),
                "entry=%s cannot follow history=%s",
                entry,
                entries);
        entries.add(entry);
        lastEpoch = entry.epoch();
    }

    public void removeEntriesAbove(int epoch) {
        entries.subList(countEntriesWhile(entry -> entry.epoch() <= epoch), entries.size())
                .clear();
        lastEpoch = entries.isEmpty() ? -1 : entries.getLast().epoch();
    }

    /** Binary search for the length of the prefix that satisfies {@code condition}. */
    private int countEntriesWhile(Predicate<EpochEntry> condition) {
        return Search.countPrefix(entries.size(), index -> condition.test(entries.get(index)));
    }
}
