package io.epochlog.storage.repair;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.log.LogReplacement;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.SegmentInspector;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.record.FillerBatches;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.wal.WalEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R14: one attempt to repair a log. It verifies each marked range again, fetches the damaged parts, and hands the result to
 * its caller. It changes no file. A truncation or deletion of the log cancels it. Confined to the state thread.
 */
final class LogRepair {
    /** Bounds the heap of an attempt. A larger range takes several, each of which becomes one segment. */
    static final int MAX_FETCHED_BYTES = 16 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);

    private final RepairContext context;
    private final LogState log;
    private final LogDamage damage;
    private final List<Integer> brokerIds;
    private final long generation;
    private final RepairAdmission admission;
    private final Consumer<@Nullable LogReplacement> callback;
    private final List<BatchCopy> batches = new ArrayList<>();
    private long fetchedBytes;
    private long nextOffset;

    /** Set once the attempt has turned from damage to this copy. */
    private @Nullable PrefixCopy prefixCopy;

    /** {@code callback} gets null if there is nothing to replace. */
    LogRepair(
            RepairContext context,
            LogState log,
            LogDamage damage,
            List<Integer> brokerIds,
            Consumer<@Nullable LogReplacement> callback) {
        this.context = context;
        this.log = log;
        this.damage = damage;
        this.brokerIds = brokerIds;
        this.callback = callback;
        generation = log.getGeneration();
        admission = new RepairAdmission(context.journal(), log);
        if (damage.copy != null) {
            damage.copy.fetchedOffset = 0;
        }
    }

    void repairNextRange() {
        // A leader restores its base epoch in its next task, which would cancel this repair and every later one.
        if (isCanceled() || prefixCopy != null || admission.hasResetBaseEpoch()) {
            completeRepair(null);
            return;
        }
        trimMarks();
        OffsetRange range = damage.ranges.findRangeFrom(getFirstRepairedOffset());
        if (range != null && fetchedBytes < MAX_FETCHED_BYTES) {
            verifyRange(range.startOffset());
        } else if (damage.lostPrefixCount > 0 && !batches.isEmpty()) {
            // The producer state may be computable with these batches, so they restart the wait before an omission.
            damage.lostPrefixCount = 1;
            completeRepair(null);
        } else if (damage.prefixDamaged) {
            log.setRepairingProducers(true);
            new PrefixFetch(context, log, damage, brokerIds, this::completeRepair).start();
        } else if (damage.copy != null && batches.isEmpty()) {
            nextOffset = damage.copy.nextOffset;
            copyNextRange(damage.copy);
        } else {
            completeRepair(null);
        }
    }

    private void copyNextRange(PrefixCopy copy) {
        prefixCopy = copy;
        copy.fetchedOffset = nextOffset;
        boolean fetched = getFirstRepairedOffset() >= copy.endOffset;
        if (copy.isCanceled(log) || (fetched && batches.isEmpty())) {
            endCopy(copy);
        } else if (!fetched && fetchedBytes < MAX_FETCHED_BYTES) {
            OffsetRange range = new OffsetRange(log.getStoredLog().start().offset(), log.getLogEndOffset());
            fetchRange(range);
            return;
        }
        completeRepair(null);
    }

    private void endCopy(PrefixCopy copy) {
        if (copy.equals(damage.copy)) {
            damage.copy = null;
            if (!copy.isCanceled(log)) {
                // A pass between two parts has kept the records whose successors were not copied yet.
                CompactionState state = log.getCompaction();
                context.journal()
                        .setCompaction(
                                log, state.withBaseEpoch(copy.sourceBaseEpoch).withCleanedOffset(state.horizon()));
            }
        }
    }

    /** Takes the batches up to the first that no source has. */
    private void handleCopiedRange(PrefixCopy copy, RangeRequest request, RangeFetch.Result result) {
        int previousCount = batches.size();
        for (BatchCopy batch : result.batches()) {
            if (batch.getBaseOffset() <= Math.max(nextOffset, request.range().startOffset())) {
                batches.add(batch);
                fetchedBytes += batch.bytes().limit();
                nextOffset = batch.getEndOffset();
            }
        }
        if (batches.size() > previousCount) {
            copyNextRange(copy);
        } else if (batches.isEmpty()
                && !isCanceled()
                && damage.ranges.containsOffset(request.range().startOffset())) {
            // This log lacks those batches too, and the repair of its damage keeps asking for them.
            nextOffset = Objects.requireNonNull(
                            damage.ranges.findRangeFrom(request.range().startOffset()))
                    .endOffset();
            copy.nextOffset = nextOffset;
            copyNextRange(copy);
        } else {
            completeRepair(null);
        }
    }

    private boolean isCanceled() {
        return generation != log.getGeneration() || admission.isOutdated();
    }

    /** Batches below the log start matter only for the producer state, so they are fetched only if no replica has that. */
    private long getFirstRepairedOffset() {
        return Math.max(
                nextOffset,
                damage.lostPrefixCount > 0 ? log.getStoredLog().start().offset() : log.getLogStartOffset());
    }

    private void trimMarks() {
        OffsetRange firstRange =
                damage.ranges.findRangeFrom(log.getStoredLog().start().offset());
        damage.prefixDamaged |= firstRange != null
                && firstRange.startOffset() < log.getLogStartOffset()
                && damage.replacedPrefixOffset != log.getLogStartOffset();
        damage.ranges.removeRange(Long.MIN_VALUE, log.getStoredLog().start().offset());
        damage.ranges.removeRange(log.getStoredLog().getEndOffset(), Long.MAX_VALUE);
    }

    private void verifyRange(long offset) {
        List<EpochEntry> batchEpochs = log.getStoredLog().batchEpochs();
        Segment segment = log.getStoredLog().listSegmentsFrom(offset).getFirst();
        context.store()
                .readInBackground(
                        log.getPartitionId(),
                        ReadPriority.REBUILD,
                        reader -> new SegmentInspector(reader, log.getPartitionId(), segment, batchEpochs)
                                .verifyChunks(offset),
                        intact -> {
                            if (!isCanceled()) {
                                damage.ranges.removeRange(offset, intact.endOffset());
                            }
                            nextOffset = intact.endOffset();
                            repairNextRange();
                        },
                        finding -> fetchRange(Objects.requireNonNull(finding.getRange())),
                        null);
    }

    private void fetchRange(OffsetRange damagedRange) {
        long startOffset = Math.max(damagedRange.startOffset(), getFirstRepairedOffset());
        if (isCanceled() || startOffset >= damagedRange.endOffset()) {
            repairNextRange();
            return;
        }
        PrefixCopy activeCopy = prefixCopy;
        if (activeCopy == null) {
            damage.ranges.addRange(Math.max(damagedRange.startOffset(), nextOffset), damagedRange.endOffset());
        }
        int epoch = log.getHistory().findEpochAt(startOffset);
        // A restarted or forced leader's high watermark can be too low until the waiting follower has joined it.
        boolean committed = startOffset < log.getHighWatermark() && damage.waiter == null && activeCopy == null;
        long epochEndOffset =
                log.getHistory().findEpochEnd(epoch, log.getLogEndOffset()).offset();
        long endOffset = Math.min(
                Math.min(damagedRange.endOffset(), epochEndOffset),
                committed ? log.getHighWatermark() : Long.MAX_VALUE);
        RangeRequest request =
                new RangeRequest(log.getPartitionId(), new OffsetRange(startOffset, endOffset), epoch, committed);
        // Unlike the log start, this is a batch boundary.
        long baseOffset = Math.max(damagedRange.startOffset(), nextOffset);
        Predicate<RangeCopy> admitsCopy = copy -> {
            copy.batches().stream()
                    .filter(batch -> batch.matchesRequest(request))
                    .forEach(batch -> FillerBatches.clipFiller(batch.bytes(), 0, baseOffset, endOffset));
            return !isCanceled()
                    && (activeCopy == null || copy.getCompaction().baseEpoch() == activeCopy.sourceBaseEpoch)
                    && admission.admitCopy(copy, startOffset, baseOffset, activeCopy != null);
        };
        new RangeFetch(context.peers(), brokerIds, request, admitsCopy, result -> handleFetch(request, result))
                .start(context.localSource());
    }

    private void handleFetch(RangeRequest request, RangeFetch.Result result) {
        if (prefixCopy != null) {
            handleCopiedRange(prefixCopy, request, result);
            return;
        }
        result.silentBrokerIds().forEach(damage.responsiveBrokerIds::remove);
        long lostOffset = result.firstLostOffset();
        if (isCanceled() || lostOffset != request.range().startOffset()) {
            addBatches(request, result);
        } else if (tryAdvanceLogStart(result)) {
            repairNextRange();
        } else {
            searchExtents(request, result);
        }
    }

    /**
     * Deletion evidence: a replica with the same history has deleted these committed records, and no live replica has the
     * first of them. A replica that has missed an expiry would otherwise block its readers for good.
     */
    private boolean tryAdvanceLogStart(RangeFetch.Result result) {
        for (Map.Entry<Integer, Long> deletion : result.deletedEndOffsets().entrySet()) {
            long offset = Math.min(deletion.getValue(), result.endOffset());
            if (offset > Math.max(result.firstLostOffset(), log.getLogStartOffset())
                    && context.peers().mayAdvanceLogStart(log.getPartitionId(), offset, deletion.getKey(), brokerIds)) {
                LOG.warn(
                        "Deleting the records of partition={} below offset={}: some are damaged, and brokerId={} has deleted them",
                        log.getPartitionId(),
                        offset,
                        deletion.getKey());
                // A high watermark at the log start marks a compacted log as incomplete.
                long highWatermark = context.peers().mayLackCompactedCopy(log.getPartitionId())
                        ? offset
                        : Math.max(offset, log.getHighWatermark());
                context.journal().applyEntry(new WalEntry.AdvanceLogStart(log.getPartitionId(), offset, highWatermark));
                context.journal().getCheckpointer().requestCleanup();
                context.expiry().reviewLog(log);
                return true;
            }
        }
        return false;
    }

    /** The last resort, which can read many extents. It is not repeated for a range in which it has found nothing. */
    private void searchExtents(RangeRequest request, RangeFetch.Result result) {
        long startOffset = request.range().startOffset();
        StoredLog storedLog = log.getStoredLog();
        if (damage.searchedRanges.containsOffset(startOffset)
                || startOffset < storedLog.start().offset()
                // An extent can still hold the records that compaction has removed.
                || startOffset < log.getCompaction().point()
                || !storedLog.listSegmentsFrom(startOffset).getFirst().hasExtents()) {
            addBatches(request, result);
            return;
        }
        long endOffset = result.batches().isEmpty()
                ? result.endOffset()
                : result.batches().getFirst().getBaseOffset();
        RangeRequest lostRange = new RangeRequest(
                request.partitionId(), new OffsetRange(startOffset, endOffset), request.epoch(), request.committed());
        context.store()
                .readInBackground(
                        log.getPartitionId(),
                        ReadPriority.SCRUB,
                        reader -> new ExtentSearch(reader, storedLog, lostRange).findBatches(),
                        found -> {
                            if (found.isEmpty()) {
                                damage.searchedRanges.addRange(startOffset, endOffset);
                                addBatches(request, result);
                            } else {
                                addBatches(
                                        request,
                                        new RangeFetch.Result(
                                                found,
                                                found.getLast().getEndOffset(),
                                                -1,
                                                List.of(),
                                                List.of(),
                                                Map.of()));
                            }
                        },
                        _ -> addBatches(request, result),
                        null);
    }

    private void addBatches(RangeRequest request, RangeFetch.Result result) {
        batches.addAll(result.batches());
        result.batches().forEach(batch -> fetchedBytes += batch.bytes().limit());
        nextOffset = result.endOffset();
        if (!isCanceled() && result.batches().isEmpty() && damage.discard == null) {
            damage.discard = admission.findRequiredDiscard();
        }

        // Once the batches before a lost one are replaced, the next attempt's request starts at the lost one.
        if (!isCanceled()
                && result.firstLostOffset() == request.range().startOffset()
                && result.firstLostOffset() >= log.getHighWatermark()
                && !context.journal().getState().isDamaged(log.getPartitionId())
                && brokerIds.equals(context.peers().listLivePeers(log.getPartitionId()))
                && context.peers()
                        .mustDiscardSuffix(log.getPartitionId(), request.epoch(), result.lackingBrokerIds())) {
            damage.discardedBatch = new LogPosition(request.epoch(), result.firstLostOffset());
            context.journal()
                    .reportLostSuffix(
                            log, "no replica has the uncommitted batch at offset=" + result.firstLostOffset());
        }
        repairNextRange();
    }

    private void completeRepair(@Nullable LogSnapshot prefix) {
        boolean hasResult = !isCanceled() && (prefix != null || !batches.isEmpty());
        if (!hasResult && prefix != null) {
            context.producerFiles().deleteFile(log.getPartitionId(), prefix.producerFile());
        }
        callback.accept(hasResult ? LogReplacement.createFrom(batches, prefix) : null);
    }
}
