package io.epochlog.storage;

import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.Invariants;
import io.epochlog.storage.log.EpochList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The epochs of a log, empty ones included. Epochs increase strictly and start offsets never decrease. Only the owning
 * log changes it. A whole history starts at offset 0. One that starts later is <i>pruned</i>: it lacks old epochs whose
 * records have all been deleted (R15).
 *
 * <p>Of a long history only the newest entries are <i>resident</i>, and the others are in an {@link EpochArchive}. A lookup
 * whose answer depends on those throws {@link EpochsNotLoadedException} unless they are loaded.
 */
public final class EpochHistory {
    private EpochList residentEntries = EpochList.EMPTY;
    private @Nullable EpochArchive archive;

    /** The archived and the resident entries, while the archive is loaded. */
    private @Nullable EpochList loadedEntries;

    /** Repeats the last entry, because every append reads it. */
    private int lastEpoch = -1;

    /** Returns an immutable list, in constant time. */
    public EpochList getEntries() {
        checkLoaded();
        return loadedEntries != null ? loadedEntries : residentEntries;
    }

    /** Throws {@link EpochsNotLoadedException} unless every lookup can be answered. */
    public void checkLoaded() {
        if (archive != null && loadedEntries == null) {
            throw new EpochsNotLoadedException(archive);
        }
    }

    /** Returns the entries that follow the archive. */
    public List<EpochEntry> getResidentEntries() {
        return residentEntries;
    }

    public @Nullable EpochArchive findArchive() {
        return archive;
    }

    /** Returns the entries that start below {@code offset}. */
    public List<EpochEntry> listEntriesBelow(long offset) {
        return offset <= getStartOffset()
                ? List.of()
                : getEntries().selectPrefix(entry -> entry.startOffset() < offset);
    }

    /** Returns the offset below which the epochs are unknown, which is 0 unless the history is pruned. */
    public long getStartOffset() {
        return lastEpoch < 0 ? 0 : getFirstEntry().startOffset();
    }

    /** Returns whether it is unknown if the log ever had {@code epoch}, and where that ended. */
    public boolean isEpochPruned(int epoch) {
        return epoch >= 0 && getStartOffset() > 0 && epoch < getFirstEntry().epoch();
    }

    /** Returns whether {@code prefix} is a prefix of {@code whole}, leaving out the epochs that either has pruned. */
    public static boolean isPrefix(List<EpochEntry> prefix, List<EpochEntry> whole) {
        EpochList knownPrefix = dropEpochsPrunedIn(prefix, whole);
        return knownPrefix.countCommonPrefix(dropEpochsPrunedIn(whole, prefix)) == knownPrefix.size();
    }

    /** Returns whether {@code entries}, which another node sent, can follow {@code first} in a history. */
    public static boolean canFollow(EpochEntry first, List<EpochEntry> entries) {
        EpochEntry previous = first;
        for (EpochEntry entry : entries) {
            if (entry.epoch() <= previous.epoch() || entry.startOffset() < previous.startOffset()) {
                return false;
            }
            previous = entry;
        }
        return true;
    }

    /** Returns -1 if the history is empty. */
    public int getLastEpoch() {
        return lastEpoch;
    }

    /** Returns the first entry above {@code epoch}, or null. */
    public @Nullable EpochEntry findNextEntry(int epoch) {
        Predicate<EpochEntry> condition = entry -> entry.epoch() <= epoch;
        EpochList entries = selectEntries(condition);
        int index = entries.countPrefix(condition);
        return index < entries.size() ? entries.get(index) : null;
    }

    /** The epoch lookup: returns the largest epoch that is at most {@code epoch} (-1 if none), and where it ends. */
    public LogPosition findEpochEnd(int epoch, long logEndOffset) {
        Predicate<EpochEntry> condition = entry -> entry.epoch() <= epoch;
        EpochList entries = selectEntries(condition);
        int index = entries.countPrefix(condition);
        return new LogPosition(
                index == 0 ? -1 : entries.get(index - 1).epoch(),
                index < entries.size() ? entries.get(index).startOffset() : logEndOffset);
    }

    /** Returns the epoch of the record at {@code offset}, the last epoch for the log end, or -1 if there is none. */
    public int findEpochAt(long offset) {
        Predicate<EpochEntry> condition = entry -> entry.startOffset() <= offset;
        EpochList entries = selectEntries(condition);
        int index = entries.countPrefix(condition);
        return index == 0 ? -1 : entries.get(index - 1).epoch();
    }

    /** Returns a lower bound of {@link #findEpochAt} that needs no archive, and is exact for the resident entries. */
    public int findMinEpochAt(long offset) {
        return offset < getStartOffset() || endsInResidentEntries(entry -> entry.startOffset() <= offset)
                ? findEpochAt(offset)
                : getFirstEntry().epoch();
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
                        && (residentEntries.isEmpty()
                                || entry.startOffset()
                                        >= residentEntries.getLast().startOffset()),
                "entry=%s cannot follow history=%s",
                entry,
                residentEntries);
        residentEntries = residentEntries.appendEntries(List.of(entry));
        lastEpoch = entry.epoch();
        loadedEntries = null;
    }

    public void removeEntriesAbove(int epoch) {
        EpochArchive keptArchive = archive == null
                        || epoch < archive.firstEntry().epoch()
                ? null
                : new EpochArchive(archive.fileId(), archive.firstEntry(), Math.min(epoch, archive.lastEpoch()));
        replaceEntries(keptArchive, residentEntries.selectPrefix(entry -> entry.epoch() <= epoch));
    }

    /** {@code newEntries} must be in ascending order, and follow {@code newArchive}. */
    public void replaceEntries(@Nullable EpochArchive newArchive, List<EpochEntry> newEntries) {
        archive = newArchive;
        residentEntries = EpochList.copyOf(newEntries);
        loadedEntries = null;
        int lastArchivedEpoch = newArchive == null ? -1 : newArchive.lastEpoch();
        lastEpoch =
                newEntries.isEmpty() ? lastArchivedEpoch : newEntries.getLast().epoch();
    }

    /** Makes the entries of the archive available, until {@link #unloadArchive} or the next change. */
    public void loadArchive(EpochList archivedEntries) {
        loadedEntries = archivedEntries.appendEntries(residentEntries);
    }

    public void unloadArchive() {
        loadedEntries = null;
    }

    /**
     * Removes the entries that start below {@code offset}, except for the last {@code keptCount} of them, which is positive.
     * An archive is only removed whole.
     */
    public void pruneEntriesBelow(long offset, int keptCount) {
        int removedCount = residentEntries.countPrefix(entry -> entry.startOffset() < offset) - keptCount;
        if (removedCount > 0 && residentEntries.get(removedCount).startOffset() > 0) {
            replaceEntries(null, residentEntries.subList(removedCount, residentEntries.size()));
        }
    }

    private EpochEntry getFirstEntry() {
        return archive != null ? archive.firstEntry() : residentEntries.getFirst();
    }

    private boolean endsInResidentEntries(Predicate<EpochEntry> prefixCondition) {
        return archive == null || (!residentEntries.isEmpty() && prefixCondition.test(residentEntries.getFirst()));
    }

    /** Returns consecutive entries that include the last one that satisfies {@code prefixCondition} and the first that does not. */
    private EpochList selectEntries(Predicate<EpochEntry> prefixCondition) {
        if (endsInResidentEntries(prefixCondition)) {
            return residentEntries;
        }
        return prefixCondition.test(getFirstEntry()) ? getEntries() : EpochList.copyOf(List.of(getFirstEntry()));
    }

    private static EpochList dropEpochsPrunedIn(List<EpochEntry> source, List<EpochEntry> other) {
        EpochList list = EpochList.copyOf(source);
        int firstEpoch = other.isEmpty() || other.getFirst().startOffset() == 0
                ? 0
                : other.getFirst().epoch();
        return list.subList(list.countPrefix(entry -> entry.epoch() < firstEpoch), list.size());
    }
}
