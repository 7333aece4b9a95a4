package io.epochlog.broker;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** R16: sends a broker's epoch histories and {@link ObservedLineages} to recovered controllers, which have lost the lineages. */
final class LineageReporter {
    private static final int MAX_ENTRIES_PER_REQUEST = 5_000;

    /** More than the controller keeps, so that it records the omitted epochs as pruned. */
    private static final int MAX_ENTRIES_PER_LOG = 128;

    private static final long TIMEOUT_MS = 600_000;

    private LineageReporter() {}

    /** Call before any log is truncated. A lost request costs only precision: consumers are told an earlier divergence. */
    static void reportLogs(LogStore store, ControllerChannel controller) {
        sendEntries(
                store.listPartitions(),
                partitionId ->
                        listNewestEntries(store.getOrCreateLog(partitionId).getEpochHistory()),
                controller);
    }

    static void reportObservedLineages(ObservedLineages observed, ControllerChannel controller, Runnable onSent) {
        observed.requestEntries(entries -> {
            sendEntries(entries.keySet(), partitionId -> entries.getOrDefault(partitionId, List.of()), controller);
            onSent.run();
        });
    }

    private static void sendEntries(
            Collection<PartitionId> reportedIds,
            Function<PartitionId, List<LineageEntry>> entrySource,
            ControllerChannel controller) {
        Map<PartitionId, List<LineageEntry>> lineages = new TreeMap<>();
        int entryCount = 0;
        for (Iterator<PartitionId> partitionIds = reportedIds.iterator(); partitionIds.hasNext(); ) {
            PartitionId partitionId = partitionIds.next();
            List<LineageEntry> entries = entrySource.apply(partitionId);
            lineages.put(partitionId, entries);
            entryCount += entries.size();
            if (entryCount >= MAX_ENTRIES_PER_REQUEST || !partitionIds.hasNext()) {
                controller.sendRequest(new ControllerRequest.RestoreLineages(lineages), TIMEOUT_MS, _ -> {});
                lineages = new TreeMap<>();
                entryCount = 0;
            }
        }
    }

    /** Omits the first entry of a pruned history, whose parent is unknown. */
    private static List<LineageEntry> listNewestEntries(EpochHistory history) {
        List<EpochEntry> epochs = history.getEntries();
        int firstIndex = Math.max(history.getStartOffset() > 0 ? 1 : 0, epochs.size() - MAX_ENTRIES_PER_LOG);
        int parentEpoch = firstIndex == 0 ? -1 : epochs.get(firstIndex - 1).epoch();
        List<LineageEntry> entries = new ArrayList<>();
        for (EpochEntry entry : epochs.subList(firstIndex, epochs.size())) {
            entries.add(new LineageEntry(entry.epoch(), entry.startOffset(), parentEpoch));
            parentEpoch = entry.epoch();
        }
        return entries;
    }
}
