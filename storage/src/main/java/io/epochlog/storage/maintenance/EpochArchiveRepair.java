package io.epochlog.storage.maintenance;

import io.epochlog.storage.DamagedDataException;
import io.epochlog.storage.EpochArchive;
import io.epochlog.storage.EpochEntry;
import io.epochlog.storage.EpochHistory;
import io.epochlog.storage.RepairPeers;
import io.epochlog.storage.RepairSource;
import io.epochlog.storage.log.EpochList;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreContext;
import io.epochlog.storage.log.StoreJournal;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R14: replaces a damaged {@link EpochArchive} by another replica's entries. Two histories that have the same epoch agree on
 * all earlier ones. Confined to the state thread.
 */
public final class EpochArchiveRepair {
    private static final Logger LOG = LoggerFactory.getLogger(EpochArchiveRepair.class);
    private static final long RETRY_INTERVAL_MS = 1_000;

    private final StoreContext context;
    private final StoreJournal journal;
    private final Set<LogState> damagedLogs = new HashSet<>();
    private @Nullable RepairPeers peers;

    public EpochArchiveRepair(StoreContext context, StoreJournal journal) {
        this.context = context;
        this.journal = journal;
    }

    public void setPeers(RepairPeers peers) {
        this.peers = peers;
    }

    public int countDamagedArchives() {
        return damagedLogs.size();
    }

    public void repairArchive(LogState log, EpochArchive archive, DamagedDataException damage) {
        if (usesFile(log, archive.fileId()) && damagedLogs.add(log)) {
            LOG.error("Damaged epoch history in partition={}: {}", log.getPartitionId(), damage.getMessage());
            context.metrics().damageDetections.increment();
            startAttempt(log, archive.fileId());
        }
    }

    private void startAttempt(LogState log, long fileId) {
        List<Integer> brokerIds = peers == null ? null : peers.listLivePeers(log.getPartitionId());
        tryNextPeer(log, fileId, brokerIds == null ? Collections.emptyIterator() : brokerIds.iterator());
    }

    private void tryNextPeer(LogState log, long fileId, Iterator<Integer> brokerIds) {
        if (!usesFile(log, fileId)) {
            damagedLogs.remove(log);
            return;
        }
        RepairSource source = peers != null && brokerIds.hasNext() ? peers.findSource(brokerIds.next()) : null;
        if (source == null) {
            context.loop().scheduleMs(RETRY_INTERVAL_MS, () -> startAttempt(log, fileId));
            return;
        }
        source.readEpochHistory(log.getPartitionId(), entries -> {
            if (entries != null && usesFile(log, fileId) && EpochHistory.canFollow(new EpochEntry(-1, 0), entries)) {
                applyCopy(log, EpochList.copyOf(entries));
            }
            tryNextPeer(log, fileId, brokerIds);
        });
    }

    /** The entries stay resident until the next checkpoint has written a new archive. */
    private void applyCopy(LogState log, EpochList entries) {
        EpochHistory history = log.getHistory();
        EpochArchive archive = Objects.requireNonNull(history.findArchive());
        EpochList copy = entries.selectPrefix(entry -> entry.epoch() <= archive.lastEpoch());
        boolean hasSameEpochs = copy.isEmpty()
                ? !entries.isEmpty() && history.getResidentEntries().contains(entries.getFirst())
                : copy.getLast().epoch() == archive.lastEpoch();
        if (!hasSameEpochs) {
            return;
        }
        EpochList repaired = copy.appendEntries(history.getResidentEntries());
        // The other replica may have pruned more, even the whole archive, but no epoch of a batch that this one stores.
        // A history that starts at offset 0 would pass for a whole one.
        long startOffset = repaired.getFirst().startOffset();
        if (repaired.getFirst().epoch() <= archive.firstEntry().epoch()
                || (startOffset > 0 && startOffset < log.getStoredLog().start().offset())) {
            history.replaceEntries(null, repaired);
            journal.getState().markDirty(log);
            journal.getCheckpointer().requestCleanup();
            context.metrics().repairs.increment();
            LOG.info("Repaired the epoch history of partition={}", log.getPartitionId());
        }
    }

    private static boolean usesFile(LogState log, long fileId) {
        EpochArchive archive = log.getHistory().findArchive();
        return !log.isDeleted() && archive != null && archive.fileId() == fileId;
    }
}
