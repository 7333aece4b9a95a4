package io.epochlog.cli.quarantine;

import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.quarantine.QuarantineWriter;
import io.epochlog.storage.record.BatchHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The batches in one partition's quarantined files that are not in its log, each once. */
final class PartitionQuarantine {
    private final ReplicaState leaderLog;
    private final OffsetGaps gaps;
    private final EpochHistory history = new EpochHistory();
    private final NavigableMap<LogPosition, RemovedBatch> batches = new TreeMap<>();
    private final NavigableMap<LogPosition, RemovedBatch> replacedBatches = new TreeMap<>();
    private final Map<LogPosition, FileTransactions.Marker> earlierMarkers = new HashMap<>();
    private final List<String> fileLocations = new ArrayList<>();
    private final List<PrunedRange> prunedRanges = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();

    /** The offsets from {@code startOffset} up to {@code endOffset}, which is excluded. */
    record RemovedRange(int epoch, long startOffset, long endOffset) {}

    /** Offsets of {@code file} outside every gap whose epochs the leader has pruned. They were either deleted or removed by an election. */
    record PrunedRange(String file, long startOffset, long endOffset) {}

    PartitionQuarantine(ReplicaState leaderLog, OffsetGaps gaps, List<QuarantineFile> files) {
        this.leaderLog = leaderLog;
        this.gaps = gaps;
        leaderLog.history().forEach(history::addEntry);
        files.forEach(this::addFile);
    }

    ReplicaState getLeaderLog() {
        return leaderLog;
    }

    OffsetGaps getGaps() {
        return gaps;
    }

    /** Returns the batches in the order in which leaders appended them. It includes the replaced ones that begin below the log start. */
    List<RemovedBatch> listBatches() {
        return Stream.concat(
                        batches.values().stream(),
                        replacedBatches.values().stream()
                                .filter(batch -> batch.position().offset() < leaderLog.logStartOffset()))
                .sorted(Comparator.comparing(RemovedBatch::position))
                .toList();
    }

    /** Returns whether the log has the record at {@code offset} of a replaced batch that its start splits. */
    boolean isRetained(RemovedBatch batch, long offset) {
        return replacedBatches.containsKey(batch.position()) && offset >= leaderLog.logStartOffset();
    }

    /** For a batch without a marker, returns its producer's first removed marker. */
    FileTransactions.@Nullable Marker findEarlierMarker(RemovedBatch batch) {
        return earlierMarkers.get(batch.position());
    }

    /** Returns the files that hold removed batches. */
    List<String> getFileLocations() {
        return fileLocations;
    }

    List<PrunedRange> getPrunedRanges() {
        return prunedRanges;
    }

    /** Returns why the removed batches may be incomplete. */
    List<String> getProblems() {
        return problems;
    }

    /** Adds a problem if {@code replica} has not joined an epoch since the forced election, and still holds removed records. */
    void checkTruncation(int brokerId, ReplicaState replica, int lastForcedEpoch) {
        EpochHistory replicaHistory = new EpochHistory();
        replica.history().forEach(replicaHistory::addEntry);
        long lastOffset = replica.logEndOffset() - 1;
        if (replicaHistory.getLastEpoch() < lastForcedEpoch
                && lastOffset >= replica.logStartOffset()
                && !isInLog(new LogPosition(replicaHistory.findEpochAt(lastOffset), lastOffset))) {
            problems.add("broker " + brokerId + " has not moved the removed records to its quarantine yet");
        }
    }

    List<RemovedRange> listRanges() {
        return mergeRanges(batches);
    }

    /** S19: returns the local records that a forced election has replaced by uploads, which can have lost or deleted them. */
    List<RemovedRange> listReplacedRanges() {
        return mergeRanges(replacedBatches);
    }

    private static List<RemovedRange> mergeRanges(NavigableMap<LogPosition, RemovedBatch> batches) {
        List<RemovedRange> ranges = new ArrayList<>();
        batches.forEach((position, batch) -> {
            boolean continuesRange = !ranges.isEmpty()
                    && ranges.getLast().epoch() == position.epoch()
                    && ranges.getLast().endOffset() == position.offset();
            long startOffset = continuesRange ? ranges.removeLast().startOffset() : position.offset();
            ranges.add(new RemovedRange(position.epoch(), startOffset, batch.getEndOffset()));
        });
        return ranges;
    }

    /** Returns the gap of the forced election that removed the batch at {@code position}, or null if none did. */
    @Nullable
    OffsetGap findGap(LogPosition position) {
        return gaps.listWithoutRestores().stream()
                .filter(gap -> gap.epoch() > position.epoch()
                        && gap.startOffset() <= position.offset()
                        && position.offset() < gap.endOffset())
                .findFirst()
                .orElse(null);
    }

    private void addFile(QuarantineFile file) {
        List<RemovedBatch> fileBatches = new ArrayList<>();
        FileTransactions transactions = new FileTransactions();
        int damagedCount;
        try {
            damagedCount = file.visitBatches(batch -> {
                fileBatches.add(describeBatch(file, batch));
                transactions.addBatch(batch);
            });
        } catch (IOException e) {
            problems.add("cannot read " + file.getLocation() + ": " + e.getMessage());
            return;
        }
        List<RemovedBatch> removedBatches = new ArrayList<>();
        boolean hasReplacedBatch = false;
        for (int index = 0; index < fileBatches.size(); index++) {
            RemovedBatch batch = fileBatches.get(index);
            if (batch.recordCount() == 0 || transactions.isMarker(batch.position())) {
                continue;
            }
            if (isInLog(batch.position())) {
                if (history.isEpochPruned(batch.position().epoch())) {
                    addPrunedBatch(file.getLocation(), batch);
                } else if (file.getName().contains(QuarantineWriter.REPLACED_LABEL_SUFFIX + ".")) {
                    hasReplacedBatch |= tryAddReplacedBatch(batch, transactions);
                }
                continue;
            }
            if ((damagedCount == 0 && isIsolated(fileBatches, index))
                    || isEpochOutOfOrder(fileBatches, index)
                    || batch.position().epoch() > history.getLastEpoch()) {
                problems.add(file.getLocation() + " has a batch with the damaged position " + batch.position());
            } else {
                removedBatches.add(batch);
            }
        }
        for (RemovedBatch batch : removedBatches) {
            long divergenceOffset = findDivergenceOffset(
                    batch.position(), removedBatches.getFirst().position());
            addBatch(batches, batch, divergenceOffset, transactions);
            FileTransactions.Marker marker = transactions.findFirstMarker(batch.producerId());
            if (marker != null && transactions.getOutcome(batch.position()) == RemovedBatch.Outcome.UNKNOWN) {
                earlierMarkers.merge(
                        batch.position(),
                        marker,
                        (first, other) -> first.producerEpoch() < other.producerEpoch() ? other : first);
            }
        }
        if (!removedBatches.isEmpty() || hasReplacedBatch) {
            fileLocations.add(file.getLocation());
        }
        if (damagedCount > 0 && (fileBatches.isEmpty() || !removedBatches.isEmpty() || hasReplacedBatch)) {
            problems.add(file.getLocation() + " has " + damagedCount + " damaged or incomplete batches");
        }
    }

    private static void addBatch(
            NavigableMap<LogPosition, RemovedBatch> target,
            RemovedBatch batch,
            long divergenceOffset,
            FileTransactions transactions) {
        target.merge(
                batch.position(),
                batch.withDivergenceAndOutcome(divergenceOffset, transactions.getOutcome(batch.position())),
                (first, other) -> first.outcome() == RemovedBatch.Outcome.UNKNOWN
                        ? first.withDivergenceAndOutcome(first.divergenceOffset(), other.outcome())
                        : first);
    }

    /** Returns whether a forced election after {@code batch} can have preferred the uploads to it. */
    private boolean tryAddReplacedBatch(RemovedBatch batch, FileTransactions transactions) {
        Optional<OffsetGap> replacingGap = gaps.listWithoutRestores().stream()
                .filter(gap -> gap.epoch() > batch.position().epoch()
                        && gap.deletedOffset() <= batch.position().offset())
                .findFirst();
        replacingGap.ifPresent(gap -> addBatch(replacedBatches, batch, gap.startOffset(), transactions));
        return replacingGap.isPresent();
    }

    private void addPrunedBatch(String fileLocation, RemovedBatch batch) {
        boolean continuesRange = !prunedRanges.isEmpty()
                && prunedRanges.getLast().file().equals(fileLocation)
                && prunedRanges.getLast().endOffset() == batch.position().offset();
        long startOffset = continuesRange
                ? prunedRanges.removeLast().startOffset()
                : batch.position().offset();
        prunedRanges.add(new PrunedRange(fileLocation, startOffset, batch.getEndOffset()));
    }

    /** A dead leader's uncommitted tail can leave the log before the gap starts, and its retries then precede the gap. */
    private long findDivergenceOffset(LogPosition position, LogPosition firstRemovedPosition) {
        OffsetGap gap = findGap(position);
        long epochEndOffset = history.getEntries().stream()
                .filter(entry -> entry.epoch() > firstRemovedPosition.epoch())
                .mapToLong(EpochEntry::startOffset)
                .reduce(firstRemovedPosition.offset(), Math::min);
        return gap == null ? epochEndOffset : Math.min(epochEndOffset, gap.startOffset());
    }

    /** The CRC does not cover a batch's offset, and a wrong one would make a batch of the log look removed. */
    private static boolean isIsolated(List<RemovedBatch> fileBatches, int index) {
        return fileBatches.size() > 1 && !isContinuedAt(fileBatches, index) && !isContinuedAt(fileBatches, index + 1);
    }

    /** Nor does the CRC cover the epoch, by which batches are ordered. */
    private static boolean isEpochOutOfOrder(List<RemovedBatch> fileBatches, int index) {
        int minEpoch = isContinuedAt(fileBatches, index)
                ? fileBatches.get(index - 1).position().epoch()
                : 0;
        int maxEpoch = isContinuedAt(fileBatches, index + 1)
                ? fileBatches.get(index + 1).position().epoch()
                : Integer.MAX_VALUE;
        int epoch = fileBatches.get(index).position().epoch();
        return minEpoch <= maxEpoch && (epoch < minEpoch || epoch > maxEpoch);
    }

    private static boolean isContinuedAt(List<RemovedBatch> fileBatches, int index) {
        return index > 0
                && index < fileBatches.size()
                && (fileBatches.get(index - 1).recordCount() == 0
                        || fileBatches.get(index - 1).getEndOffset()
                                == fileBatches.get(index).position().offset());
    }

    private static RemovedBatch describeBatch(QuarantineFile file, ByteBuffer batch) {
        return new RemovedBatch(
                RemovedBatch.readPosition(batch),
                BatchHeader.getRecordCount(batch, 0),
                BatchHeader.getOffsetCount(batch, 0),
                file,
                0,
                BatchHeader.getProducerId(batch, 0),
                RecordIdentity.deriveRestoreProducerId(batch),
                RecordIdentity.listIdentities(RemovedBatch.decodeBatch(batch)),
                RemovedBatch.Outcome.UNKNOWN);
    }

    /** An epoch and an offset identify a record, also below the log start. A replica with damage quarantines such records. */
    private boolean isInLog(LogPosition position) {
        if (history.isEpochPruned(position.epoch())) {
            // Outside a gap the batch has expired or was never committed. Restoring an expired one would duplicate it.
            return position.offset() < history.getStartOffset() && findGap(position) == null;
        }
        return position.offset() < leaderLog.logEndOffset()
                && history.findEpochAt(position.offset()) == position.epoch();
    }
}
