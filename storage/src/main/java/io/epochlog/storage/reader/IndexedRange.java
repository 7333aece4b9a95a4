package io.epochlog.storage.reader;

import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.segment.SegmentIndex;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** All batches of one producer in an offset range that begins at {@code startOffset}, in log order. */
public record IndexedRange(long startOffset, List<ProducerBatch> batches) {
    public static final int MAX_BATCH_COUNT = 1_024;

    /** Raises the start offset as needed to keep at most {@link #MAX_BATCH_COUNT} batches. */
    static final class Builder implements SegmentIndex.ProducerBatchVisitor {
        private final long selectedProducerId;
        private final long endOffset;
        private final Deque<ProducerBatch> batches = new ArrayDeque<>();
        private long startOffset;

        Builder(long selectedProducerId, long startOffset, long endOffset) {
            this.selectedProducerId = selectedProducerId;
            this.startOffset = startOffset;
            this.endOffset = endOffset;
        }

        @Override
        public void visitBatch(
                long producerId, short producerEpoch, int firstSequence, int recordCount, long baseOffset) {
            if (producerId == selectedProducerId && baseOffset >= startOffset && baseOffset < endOffset) {
                batches.add(new ProducerBatch(producerEpoch, firstSequence, recordCount, baseOffset));
                if (batches.size() > MAX_BATCH_COUNT) {
                    startOffset = batches.removeFirst().getEndOffset();
                }
            }
        }

        IndexedRange buildRange() {
            return new IndexedRange(startOffset, List.copyOf(batches));
        }
    }
}
