package io.epochlog.storage.transaction;

import io.epochlog.metadata.OffsetGap;
import io.epochlog.storage.transaction.TransactionImage.Anchor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The transactions near the end of one log: those that hold back the stable offset, and the aborted ones whose markers are in
 * the tail cache. Older outcomes are in the segment indexes. Does no I/O. Confined to the state thread.
 */
public final class TransactionTable {
    /** Only the gap of a forced election puts two batches this far apart within a transaction's timeout. */
    private static final long MAX_TRANSACTION_OFFSET_COUNT = OffsetGap.OFFSET_INCREMENT / 10;

    private final Map<Long, TransactionRange> openByProducerId = new LinkedHashMap<>();
    private final NavigableMap<Long, TransactionRange> unstableByFirstOffset = new TreeMap<>();

    /** The ended ones among the unstable transactions. A truncation can open them again. */
    private final NavigableMap<Long, TransactionRange> unsettledByMarkerOffset = new TreeMap<>();

    private final NavigableMap<Long, TransactionRange> abortsByMarkerOffset = new TreeMap<>();
    private final List<Anchor> anchors;
    private long settledOffset;
    private boolean complete;
    private long untrackedEndOffset;
    private int replacementCount;

    public TransactionTable(TransactionImage image) {
        replaceRanges(image.unstableRanges());
        anchors = new ArrayList<>(image.anchors());
        settledOffset = image.settledOffset();
        complete = image.complete();
        untrackedEndOffset = image.untrackedEndOffset();
    }

    public void applyEvent(TransactionEvent event) {
        TransactionRange open = openByProducerId.get(event.producerId());
        if (open == null && !event.isMarker()) {
            addRange(event.beginRange());
        } else if (open != null && event.isMarker()) {
            openByProducerId.remove(event.producerId());
            addRange(event.endRange(open));
        } else if (open != null && event.offset() - open.firstOffset() > MAX_TRANSACTION_OFFSET_COUNT) {
            // No leader continues a transaction past a forced election. This batch's leader did not track the open one,
            // whose batches were all deleted, and began a new one.
            unstableByFirstOffset.remove(open.firstOffset());
            addRange(event.beginRange());
        }
    }

    /** Returns an offset below which every transaction has a committed marker. It is the highest one if the table is complete. */
    public long getStableOffset(long highWatermark) {
        if (!complete) {
            return Math.min(highWatermark, anchors.getLast().stableOffset());
        }
        settleMarkers(highWatermark);
        return unstableByFirstOffset.isEmpty()
                ? highWatermark
                : Math.min(highWatermark, unstableByFirstOffset.firstKey());
    }

    public long getLastMarkerEndOffset() {
        return unsettledByMarkerOffset.isEmpty() ? 0 : unsettledByMarkerOffset.lastKey() + 1;
    }

    /** Forgets the transactions that neither a truncation above {@code highWatermark} nor a read of the cache needs. */
    public void pruneRanges(long highWatermark, long cacheStartOffset) {
        settleMarkers(highWatermark);
        abortsByMarkerOffset.headMap(cacheStartOffset).clear();
    }

    public void truncateTo(long offset) {
        abortsByMarkerOffset.tailMap(offset).clear();
        replaceRanges(unstableByFirstOffset.headMap(offset).values().stream()
                .map(range -> range.markerOffset() < offset ? range : range.withMarker(TransactionRange.OPEN, false))
                .toList());
        removeAnchorsAbove(offset);
        complete &= offset >= settledOffset;
    }

    /** Notes that the batches from {@code offset} on may have been misread. */
    public void invalidateFrom(long offset) {
        removeAnchorsAbove(offset);
        complete = false;
    }

    /** Notes that the batches from {@code offset} on were replaced, which also voids what a running scan has read. */
    public void invalidateReplacedRange(long offset) {
        invalidateFrom(offset);
        replacementCount++;
    }

    public TransactionImage createImage(long highWatermark) {
        if (complete && highWatermark > anchors.getLast().offset()) {
            addAnchor(new Anchor(highWatermark, getStableOffset(highWatermark)));
        }
        return copyImage();
    }

    /** Like {@link #createImage}, but adds no anchor. */
    public TransactionImage copyImage() {
        return new TransactionImage(
                List.copyOf(unstableByFirstOffset.values()),
                settledOffset,
                List.copyOf(anchors),
                complete,
                untrackedEndOffset);
    }

    /** Forgets the open transactions that began below {@code offset}, which have ended on another replica. */
    public void removeOpenRangesBelow(long offset) {
        replaceRanges(unstableByFirstOffset.values().stream()
                .filter(range -> range.firstOffset() >= offset || range.markerOffset() != TransactionRange.OPEN)
                .toList());
    }

    public boolean isComplete() {
        return complete;
    }

    public int getReplacementCount() {
        return replacementCount;
    }

    /**
     * Returns the offset below which a deleted batch can belong to a transaction without a marker although no open range contains
     * it. It is 0 unless the table of this replica, or of one from which it was rebuilt, was recomputed without such batches.
     */
    public long getUntrackedEndOffset() {
        return untrackedEndOffset;
    }

    /** Notes that a scan could not read the batches below {@code offset}, because they are deleted. */
    public void markUntrackedBelow(long offset) {
        untrackedEndOffset = Math.max(untrackedEndOffset, offset);
    }

    public Anchor getLastAnchor() {
        return anchors.getLast();
    }

    /** Adopts {@code scanned}, which was built from the last anchor's stable offset on, and is exact from the anchor's offset on. */
    public void completeFrom(TransactionTable scanned) {
        long offset = anchors.getLast().offset();
        abortsByMarkerOffset.tailMap(offset).clear();
        abortsByMarkerOffset.putAll(scanned.abortsByMarkerOffset.tailMap(offset));
        replaceRanges(scanned.unstableByFirstOffset.values().stream()
                .filter(range -> range.markerOffset() >= offset)
                .toList());
        settledOffset = Math.max(offset, scanned.settledOffset);
        complete = true;
    }

    public @Nullable TransactionRange findOpenRange(long producerId) {
        return openByProducerId.get(producerId);
    }

    public List<TransactionRange> listOpenRanges() {
        return List.copyOf(openByProducerId.values());
    }

    /** Returns the aborted transactions that overlap a range, which starts in the tail cache. */
    public List<TransactionRange> listAborts(long startOffset, long endOffset) {
        List<TransactionRange> aborts = new ArrayList<>();
        for (TransactionRange range : abortsByMarkerOffset.tailMap(startOffset).values()) {
            if (range.firstOffset() < endOffset) {
                aborts.add(range);
            }
        }
        return aborts;
    }

    private void replaceRanges(List<TransactionRange> ranges) {
        openByProducerId.clear();
        unstableByFirstOffset.clear();
        unsettledByMarkerOffset.clear();
        ranges.forEach(this::addRange);
    }

    private void addRange(TransactionRange range) {
        unstableByFirstOffset.put(range.firstOffset(), range);
        if (range.markerOffset() == TransactionRange.OPEN) {
            openByProducerId.put(range.producerId(), range);
        } else {
            unsettledByMarkerOffset.put(range.markerOffset(), range);
        }
        if (range.aborted()) {
            abortsByMarkerOffset.put(range.markerOffset(), range);
        }
    }

    private void settleMarkers(long highWatermark) {
        while (!unsettledByMarkerOffset.isEmpty() && unsettledByMarkerOffset.firstKey() < highWatermark) {
            TransactionRange range = unsettledByMarkerOffset.pollFirstEntry().getValue();
            unstableByFirstOffset.remove(range.firstOffset());
            settledOffset = range.markerOffset() + 1;
        }
    }

    /** Thins the anchors so that their distance grows with their age. Their number is then logarithmic in the log's length. */
    private void addAnchor(Anchor anchor) {
        anchors.add(anchor);
        for (int index = anchors.size() - 2; index > 0; index--) {
            long nextOffset = anchors.get(index + 1).offset();
            if (nextOffset - anchors.get(index - 1).offset() <= anchor.offset() - nextOffset) {
                anchors.remove(index);
            }
        }
    }

    private void removeAnchorsAbove(long offset) {
        anchors.removeIf(anchor -> anchor.offset() > offset);
        if (anchors.isEmpty()) {
            // The first anchor was at or below the first transactional batch.
            anchors.add(new Anchor(offset, offset));
        }
    }
}
