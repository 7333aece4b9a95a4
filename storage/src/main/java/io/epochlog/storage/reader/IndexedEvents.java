package io.epochlog.storage.reader;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.segment.IndexPage;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.transaction.TransactionEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The markers in a part of a segment's index, and each transaction's first batch in that part. */
public record IndexedEvents(List<TransactionEvent> events, long endOffset) {
    public static final int MAX_PAGE_COUNT = 16;

    /** Reads up to {@code pageCount} pages from {@code offset}, which is in {@code log}. Blocks. */
    public static IndexedEvents readFrom(
            SegmentReader reader, PartitionId partitionId, StoredLog log, long offset, int pageCount)
            throws DamagedDataException {
        Segment segment = log.listSegmentsFrom(offset).getFirst();
        List<IndexPage> pages = reader.getIndexReader().listPages(partitionId, segment, offset, Long.MAX_VALUE);
        long endOffset = Math.min(
                segment.endOffset(),
                pages.get(Math.min(pageCount, pages.size()) - 1).end().offset());
        List<TransactionEvent> events = new ArrayList<>();
        Set<Long> openProducerIds = new HashSet<>();
        reader.getIndexReader()
                .visitChunks(
                        partitionId,
                        segment,
                        offset,
                        endOffset,
                        chunk -> chunk.visitTransactionEvents(event -> {
                            if (event.offset() < offset || event.offset() >= endOffset) {
                                return;
                            }
                            if (event.isMarker()) {
                                openProducerIds.remove(event.producerId());
                                events.add(event);
                            } else if (openProducerIds.add(event.producerId())) {
                                events.add(event);
                            }
                        }));
        return new IndexedEvents(events, endOffset);
    }
}
