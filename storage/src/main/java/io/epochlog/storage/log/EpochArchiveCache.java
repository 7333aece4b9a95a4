package io.epochlog.storage.log;

import io.epochlog.storage.EpochArchive;
import io.epochlog.storage.EpochHistory;
import io.epochlog.storage.EpochsNotLoadedException;
import io.epochlog.storage.ReadPriority;
import io.epochlog.storage.maintenance.EpochArchiveRepair;
import io.epochlog.storage.manifest.EpochArchiveFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Loads the {@link EpochArchive}s that lookups need, and keeps the latest ones. Confined to the state thread. */
public final class EpochArchiveCache {
    private final StoreContext context;
    private final EpochArchiveRepair repair;

    /** The size of each loaded archive, oldest first. */
    private final LinkedHashMap<EpochHistory, Integer> entryCounts = new LinkedHashMap<>();

    private final Map<LogState, List<Waiter>> waitersByLog = new HashMap<>();
    private long totalEntryCount;

    private record Waiter(Runnable task, Runnable onFailure) {}

    EpochArchiveCache(StoreContext context, EpochArchiveRepair repair) {
        this.context = context;
        this.repair = repair;
    }

    /** Implements {@link io.epochlog.storage.PartitionLog#runWithEpochHistory}. */
    public void runWithHistory(LogState log, Runnable task, Runnable onFailure) {
        try {
            task.run();
        } catch (EpochsNotLoadedException e) {
            readArchive(log).add(new Waiter(task, onFailure));
        }
    }

    /** Reads the log's archive, if it has one, so that damage is found and repaired. */
    public void verifyArchive(LogState log) {
        if (log.getHistory().findArchive() != null) {
            readArchive(log);
        }
    }

    /** Starts a read unless one is running, and returns its waiters. */
    private List<Waiter> readArchive(LogState log) {
        return waitersByLog.computeIfAbsent(log, _ -> {
            EpochArchive archive = Objects.requireNonNull(log.getHistory().findArchive());
            context.readInBackground(
                    log.getPartitionId(),
                    ReadPriority.PRODUCER,
                    reader -> EpochArchiveFiles.readEntries(reader.getDisk(), log.getPartitionId(), archive),
                    entries -> completeRead(log, archive, entries),
                    damage -> {
                        repair.repairArchive(log, archive, damage);
                        completeRead(log, archive, null);
                    },
                    () -> completeRead(log, archive, null));
            return new ArrayList<>();
        });
    }

    private void completeRead(LogState log, EpochArchive archive, @Nullable EpochList entries) {
        EpochHistory history = log.getHistory();
        for (Waiter waiter : Objects.requireNonNull(waitersByLog.remove(log))) {
            if (entries == null || log.isDeleted()) {
                waiter.onFailure().run();
                continue;
            }
            // A checkpoint or a truncation can have changed the archive. The task then starts another read.
            if (archive.equals(history.findArchive())) {
                history.loadArchive(entries);
                totalEntryCount +=
                        entries.size() - Objects.requireNonNullElse(entryCounts.putLast(history, entries.size()), 0);
                context.metrics().epochArchiveLookups.increment();
            }
            runWithHistory(log, waiter.task(), waiter.onFailure());
        }
        long maxResidentCount = context.settings().maxResidentEpochs();
        while (totalEntryCount > maxResidentCount * maxResidentCount) {
            Map.Entry<EpochHistory, Integer> oldest = entryCounts.pollFirstEntry();
            oldest.getKey().unloadArchive();
            totalEntryCount -= oldest.getValue();
        }
    }
}
