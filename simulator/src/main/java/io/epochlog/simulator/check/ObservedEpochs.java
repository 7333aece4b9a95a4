package io.epochlog.simulator.check;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.storage.EpochArchive;
import io.epochlog.storage.EpochEntry;
import io.epochlog.storage.EpochHistory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Every epoch of one partition that a replica has had in memory, so that the checks need no archive from a faulty disk. */
final class ObservedEpochs {
    private final Map<Integer, LineageEntry> entriesByEpoch = new HashMap<>();

    void recordEpochs(EpochHistory history) {
        EpochArchive archive = history.findArchive();
        int parentEpoch = archive == null ? -1 : archive.lastEpoch();
        for (EpochEntry entry : history.getResidentEntries()) {
            entriesByEpoch.putIfAbsent(
                    entry.epoch(), new LineageEntry(entry.epoch(), entry.startOffset(), parentEpoch));
            parentEpoch = entry.epoch();
        }
    }

    /** Returns a history with the same entries, all of them resident. */
    EpochHistory expandHistory(EpochHistory history) {
        EpochArchive archive = history.findArchive();
        if (archive == null) {
            return history;
        }
        Deque<EpochEntry> entries = new ArrayDeque<>(history.getResidentEntries());
        for (int epoch = archive.lastEpoch(); epoch >= archive.firstEntry().epoch(); ) {
            LineageEntry entry = Objects.requireNonNull(entriesByEpoch.get(epoch));
            entries.addFirst(new EpochEntry(epoch, entry.startOffset()));
            epoch = entry.parentEpoch();
        }
        EpochHistory expanded = new EpochHistory();
        expanded.replaceEntries(null, List.copyOf(entries));
        return expanded;
    }
}
