package io.epochlog.storage.repair;

import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.record.FillerBatches;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges the replicas' copies of one range, batch by batch. A batch from a damaged chunk could be another log's, after a
 * misdirected write, so it needs more than its CRC: see {@link #isAcceptable}.
 */
final class BatchSelection {
    private final RangeRequest request;

    /** For each replica, its batches by base offset. */
    private final List<NavigableMap<Long, BatchCopy>> replicas = new ArrayList<>();

    private long endOffset;

    BatchSelection(RangeRequest request) {
        this.request = request;
        endOffset = request.range().endOffset();
    }

    /** Returns the request, cut to the part that all replicas so far have examined. */
    RangeRequest getRequest() {
        return new RangeRequest(
                request.partitionId(),
                new OffsetRange(request.range().startOffset(), endOffset),
                request.epoch(),
                request.committed());
    }

    void addCopy(RangeCopy copy) {
        if (copy.examinedEndOffset() > request.range().startOffset()) {
            endOffset = Math.min(endOffset, copy.examinedEndOffset());
        }
        NavigableMap<Long, BatchCopy> batches = new TreeMap<>();
        copy.batches().stream()
                .filter(batch -> batch.matchesRequest(request))
                .forEach(batch -> batches.put(batch.getBaseOffset(), batch));
        replicas.add(batches);
        // The examined range can end inside another replica's filler.
        replicas.forEach(
                replica -> replica.values().forEach(batch -> FillerBatches.clipFiller(batch.bytes(), 0, 0, endOffset)));
    }

    /** Returns whether verified batches cover the whole range, so that no further replica needs to be asked. */
    boolean isVerified() {
        List<BatchCopy> batches = selectBatches(false);
        return findFirstMissingOffset(batches) >= endOffset
                && batches.stream().allMatch(batch -> batch.evidence() == BatchCopy.Evidence.VERIFIED);
    }

    /** Returns ascending, disjoint batches. {@code allAnswered} tells whether every live replica has been added. */
    List<BatchCopy> selectBatches(boolean allAnswered) {
        List<BatchCopy> candidates = new ArrayList<>();
        for (int index = 0; index < replicas.size(); index++) {
            Collection<BatchCopy> batches = replicas.get(index).values();
            List<NavigableMap<Long, BatchCopy>> others = new ArrayList<>(replicas);
            others.remove(index);
            boolean trusted = allAnswered && batches.stream().noneMatch(batch -> isContradicted(batch, others));
            boolean corroborated = batches.stream()
                    .anyMatch(
                            batch -> batch.evidence() == BatchCopy.Evidence.UNEXPLAINED && isConfirmed(batch, others));
            batches.stream()
                    .filter(batch -> isAcceptable(batch, others, trusted, corroborated))
                    .forEach(candidates::add);
        }
        candidates.sort(Comparator.comparing(BatchCopy::evidence).thenComparingLong(BatchCopy::appendTimeMs));
        NavigableMap<Long, BatchCopy> selected = new TreeMap<>();
        for (BatchCopy batch : candidates) {
            if (batch.getEndOffset() <= endOffset && findOverlappingBatch(batch, selected) == null) {
                selected.put(batch.getBaseOffset(), batch);
            }
        }
        return List.copyOf(selected.values());
    }

    /** Returns the first offset of the range that {@code batches} do not cover. */
    long findFirstMissingOffset(List<BatchCopy> batches) {
        long offset = request.range().startOffset();
        for (BatchCopy batch : batches) {
            if (batch.getBaseOffset() <= offset) {
                offset = batch.getEndOffset();
            }
        }
        return offset;
    }

    /**
     * Accepts a batch that is verified, or equal on two replicas. The only remaining copy of a batch is accepted if no
     * replica contradicts its source ({@code trusted}), and either the damage in its chunk was located or other batches of
     * the chunk are equal on two replicas ({@code corroborated}).
     */
    private static boolean isAcceptable(
            BatchCopy batch, List<NavigableMap<Long, BatchCopy>> others, boolean trusted, boolean corroborated) {
        return batch.evidence() == BatchCopy.Evidence.VERIFIED
                || isConfirmed(batch, others)
                || (trusted
                        && ((corroborated && batch.evidence() == BatchCopy.Evidence.UNEXPLAINED)
                                || batch.evidence() == BatchCopy.Evidence.SALVAGED));
    }

    private static boolean isConfirmed(BatchCopy batch, List<NavigableMap<Long, BatchCopy>> others) {
        return others.stream()
                .map(other -> other.get(batch.getBaseOffset()))
                .anyMatch(other -> other != null && other.bytes().equals(batch.bytes()));
    }

    private static boolean isContradicted(BatchCopy batch, List<NavigableMap<Long, BatchCopy>> others) {
        return others.stream()
                .map(other -> findOverlappingBatch(batch, other))
                .anyMatch(other -> other != null
                        && !other.bytes().equals(batch.bytes())
                        && !other.mayBeCompactionOf(batch)
                        && !batch.mayBeCompactionOf(other)
                        && other.evidence().compareTo(batch.evidence()) <= 0);
    }

    static @Nullable BatchCopy findOverlappingBatch(BatchCopy batch, NavigableMap<Long, BatchCopy> batches) {
        Map.Entry<Long, BatchCopy> entry = batches.lowerEntry(batch.getEndOffset());
        return entry != null && entry.getValue().getEndOffset() > batch.getBaseOffset() ? entry.getValue() : null;
    }
}
