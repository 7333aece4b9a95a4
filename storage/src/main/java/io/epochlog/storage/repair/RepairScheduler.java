package io.epochlog.storage.repair;

import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Timer;
import io.epochlog.storage.api.RepairPeers;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.checkpoint.DiskSpaceMonitor;
import io.epochlog.storage.checkpoint.ProducerFiles;
import io.epochlog.storage.checkpoint.SegmentExpiry;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogReplacement;
import io.epochlog.storage.log.LogState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** R14: keeps the damage marks of all logs, and runs a few {@link LogRepair}s at a time until none is left. State thread. */
public final class RepairScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(RepairScheduler.class);
    private static final int MAX_FETCH_COUNT = 2;
    private static final long REPLACEMENT_TIMEOUT_MS = 30_000;

    /** Further damage in a log is found again once some of these ranges are repaired. */
    private static final int MAX_RANGES_PER_LOG = 1_024;

    private final StoreContext store;
    private final StoreJournal journal;
    private final ProducerFiles producerFiles;
    private final DiskSpaceMonitor diskSpace;
    private final SegmentExpiry expiry;
    private final Map<LogState, LogDamage> damageByLog = new LinkedHashMap<>();
    private @Nullable RepairContext context;
    private Runnable changeListener = () -> {};
    private @Nullable Timer timer;
    private int fetchCount;

    /** The size of the fetched batches that wait for a checkpoint. */
    private long pendingBytes;

    /** When each replacement that waits for a checkpoint was requested, oldest first. */
    private final Deque<Long> replacementTimesMs = new ArrayDeque<>();

    public RepairScheduler(
            StoreContext store,
            StoreJournal journal,
            ProducerFiles producerFiles,
            DiskSpaceMonitor diskSpace,
            SegmentExpiry expiry) {
        this.store = store;
        this.journal = journal;
        this.producerFiles = producerFiles;
        this.diskSpace = diskSpace;
        this.expiry = expiry;
    }

    /** Begins to repair. {@code listener} runs whenever the marks have changed. */
    public void startRepairs(RepairSource localSource, RepairPeers peers, Runnable listener) {
        context = new RepairContext(store, journal, producerFiles, diskSpace, expiry, localSource, peers);
        changeListener = listener;
        expiry.setEvidenceRepairCondition(this::canRepairEvidence);
        scheduleReview(0);
    }

    /** P4: returns whether a repair can fetch the digests and the timestamp bound of damaged batches below a log start. */
    public boolean canRepairEvidence() {
        return context != null
                && journal.getState().getFeatureVersion() >= FeatureVersion.V3
                && !diskSpace.isDiskFull();
    }

    /** Marks the range that {@code finding} names. A finding without a range concerns a producer snapshot. */
    public void recordDamage(LogState log, DamagedDataException finding) {
        OffsetRange range = finding.getRange();
        if (addMark(log, range)) {
            LOG.error(
                    "Damaged data in partition={}, offsets={}: {}",
                    log.getPartitionId(),
                    range == null ? "none" : range,
                    finding.getMessage());
            store.metrics().damageDetections.increment();
            changeListener.run();
        }
    }

    /**
     * Runs {@code callback}, possibly inside the call, once the log has no damage or a repair has obtained nothing although
     * broker {@code sourceId} answered. A later call replaces it.
     */
    public void awaitRepair(LogState log, int sourceId, Runnable callback) {
        LogDamage damage = damageByLog.get(log);
        if (damage == null || damage.isLogIntact()) {
            callback.run();
            return;
        }
        damage.waiter = new LogDamage.RepairWaiter(sourceId, callback);
        requestRepair(damage);
    }

    public boolean hasDamage(LogState log) {
        return damageByLog.containsKey(log);
    }

    /** Returns whether a read at {@code offset} would fail. On a failing disk, a read can take seconds to do so. */
    public boolean isMarked(LogState log, long offset) {
        LogDamage damage = damageByLog.get(log);
        return damage != null && damage.generation == log.getGeneration() && damage.ranges.containsOffset(offset);
    }

    /** Returns whether a repair is running, or a batch from the log start to {@code endOffset} awaits one. */
    public boolean hasDamageBelow(LogState log, long endOffset) {
        LogDamage damage = damageByLog.get(log);
        if (damage == null) {
            return false;
        }
        OffsetRange range = damage.ranges.findRangeFrom(log.getLogStartOffset());
        return damage.repairing || (range != null && range.startOffset() < endOffset);
    }

    /** See {@link io.epochlog.storage.api.LogCompaction#copyPrefix}. */
    public void copyPrefix(LogState log, int baseEpoch, long endOffset) {
        LogDamage damage = damageByLog.computeIfAbsent(log, _ -> new LogDamage());
        if (damage.copy == null || damage.copy.isCanceled(log) || damage.copy.sourceBaseEpoch != baseEpoch) {
            damage.copy = new PrefixCopy(log, baseEpoch, endOffset);
            damage.scheduleRepair(store.loop().getMonotonicMs(), true);
            scheduleReview(0);
        }
    }

    /** R2: returns the batch from which a repair has decided to discard the log, if the log still holds it uncommitted. */
    public @Nullable LogPosition findDiscardedBatch(LogState log) {
        LogDamage damage = damageByLog.get(log);
        LogPosition batch = damage == null ? null : damage.discardedBatch;
        return batch != null
                        && batch.offset() >= log.getHighWatermark()
                        && batch.offset() < log.getLogEndOffset()
                        && log.getHistory().findEpochAt(batch.offset()) == batch.epoch()
                ? batch
                : null;
    }

    boolean isPrefixUncorrectable(LogState log) {
        LogDamage damage = damageByLog.get(log);
        return damage != null && damage.lostPrefixCount >= PrefixFetch.ATTEMPTS_UNTIL_UNCORRECTABLE;
    }

    public List<ScrubState.DamageMarks> listMarks() {
        List<ScrubState.DamageMarks> marks = new ArrayList<>();
        damageByLog.forEach((log, damage) -> marks.add(
                new ScrubState.DamageMarks(log.getPartitionId(), damage.ranges.listRanges(), damage.prefixDamaged)));
        return marks;
    }

    public void restoreMarks(ScrubState.DamageMarks marks) {
        LogState log = journal.getState().findLog(marks.partitionId());
        if (log != null) {
            marks.ranges().forEach(range -> addMark(log, range));
            if (marks.prefixDamaged()) {
                addMark(log, null);
            }
        }
    }

    /** Returns for how long a fetched replacement has been overdue, because no checkpoint completes, or 0. */
    public long getReplacementStallMs() {
        return replacementTimesMs.isEmpty()
                ? 0
                : Math.max(0, store.loop().getMonotonicMs() - replacementTimesMs.getFirst() - REPLACEMENT_TIMEOUT_MS);
    }

    public long countDamagedRanges() {
        return damageByLog.values().stream()
                .mapToLong(damage -> damage.ranges.getRangeCount() + (damage.prefixDamaged ? 1L : 0L))
                .sum();
    }

    /** Returns whether the mark is new. */
    private boolean addMark(LogState log, @Nullable OffsetRange range) {
        LogDamage damage = damageByLog.computeIfAbsent(log, _ -> new LogDamage());
        damage.generation = log.getGeneration();
        if (range == null
                ? damage.prefixDamaged
                : damage.ranges.containsRange(range) || damage.ranges.getRangeCount() >= MAX_RANGES_PER_LOG) {
            return false;
        }
        if (range == null) {
            damage.prefixDamaged = true;
        } else if (damage.prefixDamaged && range.endOffset() <= log.getLogStartOffset()) {
            return false;
        } else {
            damage.ranges.addRange(range.startOffset(), range.endOffset());
        }
        requestRepair(damage);
        return true;
    }

    private void requestRepair(LogDamage damage) {
        if (!damage.repairing) {
            damage.scheduleRepair(store.loop().getMonotonicMs(), true);
            scheduleReview(0);
        }
    }

    private void releaseWaiter(LogDamage damage) {
        if (damage.waiter != null) {
            store.loop().execute(damage.waiter.callback());
            damage.waiter = null;
        }
    }

    private void scheduleReview(long delayMs) {
        if (timer != null) {
            timer.cancel();
        }
        timer = store.loop().scheduleMs(delayMs, this::startDueRepairs);
    }

    private void startDueRepairs() {
        if (damageByLog
                .entrySet()
                .removeIf(entry ->
                        entry.getKey().isDeleted() || (entry.getValue().isEmpty() && !entry.getValue().repairing))) {
            changeListener.run();
        }
        while (context != null && fetchCount < MAX_FETCH_COUNT && pendingBytes < 2L * LogRepair.MAX_FETCHED_BYTES) {
            Optional<Map.Entry<LogState, LogDamage>> next = damageByLog.entrySet().stream()
                    .filter(entry -> !entry.getValue().repairing)
                    .min(Comparator.comparingLong(entry -> entry.getValue().getDueMs()));
            if (next.isEmpty()) {
                return;
            }
            long delayMs = next.get().getValue().getDueMs() - store.loop().getMonotonicMs();
            if (delayMs > 0) {
                scheduleReview(delayMs);
                return;
            }
            startRepair(context, next.get().getKey(), next.get().getValue());
        }
    }

    private void startRepair(RepairContext repairContext, LogState log, LogDamage damage) {
        List<Integer> brokerIds = repairContext.peers().listLivePeers(log.getPartitionId());
        // A replacement that does not fit would block the checkpoints that free space.
        if (brokerIds == null || !journal.isRangeRepairEnabled() || diskSpace.isDiskFull()) {
            damage.scheduleRepair(store.loop().getMonotonicMs(), false);
            return;
        }
        fetchCount++;
        damage.repairing = true;
        damage.responsiveBrokerIds.clear();
        damage.responsiveBrokerIds.addAll(brokerIds);
        LogDamage.RepairWaiter waiter = damage.waiter;
        int previousLostPrefixCount = damage.lostPrefixCount;
        long logStartOffset = log.getLogStartOffset();
        damage.generation = log.getGeneration();
        new LogRepair(repairContext, log, damage, brokerIds, replacement -> {
                    fetchCount--;
                    log.setRepairingProducers(false);
                    if (replacement == null) {
                        if (!damage.isEmpty() && !damage.isStalled()) {
                            LOG.warn(
                                    "Cannot repair partition={} from brokerIds={} yet: offsets={}, producerState={}",
                                    log.getPartitionId(),
                                    brokerIds,
                                    damage.ranges.listRanges(),
                                    damage.prefixDamaged);
                        }
                        // A repair that began before the wait may have missed the latest marks.
                        if (waiter != null
                                && waiter.equals(damage.waiter)
                                && damage.responsiveBrokerIds.contains(waiter.sourceId())) {
                            releaseWaiter(damage);
                        }
                        // The wait before producer state is given up must not depend on how long earlier repairs have
                        // failed.
                        if (previousLostPrefixCount == 0 && damage.lostPrefixCount > 0) {
                            damage.restartBackoff();
                        }
                        endRepair(log, damage, false);
                    } else {
                        applyReplacement(log, damage, replacement, logStartOffset);
                    }
                })
                .repairNextRange();
    }

    /** {@code logStartOffset} is the log start at the beginning of the repair. */
    private void applyReplacement(LogState log, LogDamage damage, LogReplacement replacement, long logStartOffset) {
        long generation = log.getGeneration();
        long sizeBytes = replacement.ranges().stream()
                .flatMap(range -> range.batches().stream())
                .mapToLong(batch -> batch.bytes().limit())
                .sum();
        pendingBytes += sizeBytes;
        replacementTimesMs.add(store.loop().getMonotonicMs());
        scheduleReview(0);
        journal.replaceRanges(log, replacement, () -> {
            pendingBytes -= sizeBytes;
            replacementTimesMs.removeFirst();
            if (generation == log.getGeneration()) {
                List<OffsetRange> ranges = replacement.ranges().stream()
                        .map(LogReplacement.Range::offsets)
                        .toList();
                ranges.forEach(range -> damage.ranges.removeRange(range.startOffset(), range.endOffset()));
                if (damage.copy != null) {
                    damage.copy.nextOffset = damage.copy.fetchedOffset;
                }
                if (replacement.prefix() != null) {
                    damage.prefixDamaged = false;
                    damage.replacedPrefixOffset = logStartOffset;
                    damage.lostPrefixCount = 0;
                    damage.ranges.removeRange(Long.MIN_VALUE, log.getLogStartOffset());
                }
                LOG.info(
                        "Repaired partition={}: offsets={}, sizeBytes={}, producerState={}",
                        log.getPartitionId(),
                        ranges,
                        sizeBytes,
                        replacement.prefix() != null);
                store.metrics().repairs.increment();
                store.metrics().repairedBytes.add(sizeBytes);
                changeListener.run();
            }
            endRepair(log, damage, true);
        });
        if (replacement.prefix() != null) {
            producerFiles.deleteFileIfUnused(
                    log.getPartitionId(), replacement.prefix().producerFile());
        }
    }

    private void endRepair(LogState log, LogDamage damage, boolean progress) {
        PrefixDiscard discard = damage.discard;
        damage.discard = null;
        damage.repairing = discard != null;
        if (discard != null) {
            discard.applyTo(journal, this, log, () -> endRepair(log, damage, true));
            return;
        }
        if (damage.isLogIntact()) {
            releaseWaiter(damage);
        }
        damage.scheduleRepair(store.loop().getMonotonicMs(), progress);
        scheduleReview(0);
    }
}
