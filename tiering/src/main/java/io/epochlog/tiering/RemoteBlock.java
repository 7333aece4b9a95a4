package io.epochlog.tiering;

import io.epochlog.replication.api.RemoteLog;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.transaction.TransactionRange;
import io.epochlog.tiering.format.IndexEntry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A loaded block. {@code onRead} learns whether a read has reached its end. */
record RemoteBlock(IndexEntry entry, ByteBuffer batches, Consumer<Boolean> onRead) implements RemoteLog.Block {
    /** Implements {@link #readBatches} for {@code batches}, which fill their buffer. */
    static ByteBuffer sliceBatches(ByteBuffer batches, long offset, long endOffset, int maxBytes) {
        int startPosition = 0;
        while (BatchHeader.getEndOffset(batches, startPosition) <= offset) {
            startPosition += BatchHeader.getBatchSize(batches, startPosition);
        }
        int endPosition = startPosition + BatchHeader.getBatchSize(batches, startPosition);
        while (endPosition < batches.limit()
                && BatchHeader.getBaseOffset(batches, endPosition) < endOffset
                && endPosition + BatchHeader.getBatchSize(batches, endPosition) - startPosition <= maxBytes) {
            endPosition += BatchHeader.getBatchSize(batches, endPosition);
        }
        return batches.slice(startPosition, endPosition - startPosition);
    }

    @Override
    public ByteBuffer readBatches(long offset, long endOffset, int maxBytes) {
        ByteBuffer slice = sliceBatches(batches, offset, endOffset, maxBytes);
        onRead.accept(BatchHeader.findEndOffset(slice) == entry.endOffset());
        return slice;
    }

    /** S17. Each result begins at its transaction's first batch in {@code slice}. */
    @Override
    public List<TransactionRange> listAborts(ByteBuffer slice) {
        Map<Long, Deque<TransactionRange>> remainingByProducerId = entry.aborts().stream()
                .collect(Collectors.groupingBy(TransactionRange::producerId, Collectors.toCollection(ArrayDeque::new)));
        List<TransactionRange> aborts = new ArrayList<>();
        for (int position = slice.position();
                position < slice.limit();
                position += BatchHeader.getBatchSize(slice, position)) {
            Deque<TransactionRange> remaining = remainingByProducerId.get(BatchHeader.getProducerId(slice, position));
            long offset = BatchHeader.getBaseOffset(slice, position);
            while (remaining != null
                    && !remaining.isEmpty()
                    && remaining.getFirst().firstOffset() <= offset) {
                TransactionRange abort = remaining.removeFirst();
                if (offset < abort.markerOffset()) {
                    aborts.add(new TransactionRange(
                            abort.producerId(), abort.producerEpoch(), offset, abort.markerOffset(), true));
                }
            }
        }
        return aborts;
    }
}
