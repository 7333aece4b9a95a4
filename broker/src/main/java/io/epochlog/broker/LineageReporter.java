package io.epochlog.broker;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.storage.EpochEntry;
import io.epochlog.storage.EpochHistory;
import io.epochlog.storage.LogStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** R16: sends the epoch histories of a broker's logs to recovered controllers, which have lost the lineages. */
final class LineageReporter {
    private static final int MAX_ENTRIES_PER_REQUEST = 5_000;

    /** More than the controller keeps, so that it records the omitted epochs as pruned. */
    private static final int MAX_ENTRIES_PER_LOG = 128;

    private static final long TIMEOUT_MS = 600_000;

    private LineageReporter() {}

    /** Call before any log is truncated. A lost request costs only precision: consumers are told an earlier divergence. */
    static void reportLineages(LogStore store, ControllerChannel controller) {
        Map<PartitionId, List<LineageEntry>> lineages = new TreeMap<>();
        int entryCount = 0;
        for (Iterator<PartitionId> partitionIds = store.listPartitions().iterator(); partitionIds.hasNext(); ) {
            PartitionId partitionId = partitionIds.next();
            List<LineageEntry> entries =
                    listNewestEntries(store.getOrCreateLog(partitionId).getEpochHistory());
            lineages.put(partitionId, entries);
            entryCount += entries.size();
            if (entryCount >= MAX_ENTRIES_PER_REQUEST || !partitionIds.hasNext()) {
                controller.sendRequest(new ControllerRequest.RestoreLineages(lineages), TIMEOUT_MS, _ -> {});
                lineages = new TreeMap<>();
                entryCount = 0;
            }
        }
    }

    /** Omits the first entry of a pruned or archived history, whose parent is unknown. More entries are resident than are sent. */
    private static List<LineageEntry> listNewestEntries(EpochHistory history) {
        List<EpochEntry> epochs = history.getResidentEntries();
        if (epochs.isEmpty()) {
            return List.of();
        }
        int firstIndex = Math.max(
                history.getStartOffset() > 0 || history.findArchive() != null ? 1 : 0,
                epochs.size() - MAX_ENTRIES_PER_LOG);
        int parentEpoch = firstIndex == 0 ? -1 : epochs.get(firstIndex - 1).epoch();
        List<LineageEntry> entries = new ArrayList<>();
        for (EpochEntry entry : epochs.subList(firstIndex, epochs.size())) {
            entries.add(new LineageEntry(entry.epoch(), entry.startOffset(), parentEpoch));
            parentEpoch = entry.epoch();
        }
        return entries;
    }
}
