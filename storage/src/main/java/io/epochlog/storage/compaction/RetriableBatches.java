package io.epochlog.storage.compaction;

import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.producer.RetryWindow;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RetryEvidence;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * P4: the batches whose headers and {@link RetryEvidence} a pass keeps, so that every replica that copies the log answers a retry as
 * if no record had been removed. Confined to one thread at a time.
 */
final class RetriableBatches {
    private static final int MIN_PRUNED_BATCH_COUNT = 16;

    private final Long2ObjectMap<ProducerBatches> batchesByProducerId = new Long2ObjectOpenHashMap<>();
    private final EpochHistory history = new EpochHistory();

    RetriableBatches(List<EpochEntry> epochs) {
        history.replaceEntries(epochs);
    }

    int getProducerCount() {
        return batchesByProducerId.size();
    }

    /** Accepts the batches from the cleaned offset on, in log order. */
    void addNewBatch(ByteBuffer batch) {
        long producerId = BatchHeader.getProducerId(batch, 0);
        if (producerId == BatchHeader.NO_PRODUCER_ID) {
            return;
        }
        long baseOffset = BatchHeader.getBaseOffset(batch, 0);
        ProducerBatches batches = batchesByProducerId.computeIfAbsent(producerId, _ -> new ProducerBatches());
        batches.addOffset(baseOffset);
        if (BatchHeader.getFirstSequence(batch, 0) == 0) {
            batches.sequenceStartOffset = baseOffset;
        }
        if (RetryEvidence.followsSequenceGap(batch)) {
            batches.sequenceGapOffset = baseOffset;
        }
    }

    /** Accepts the batches below the cleaned offset in any order, each once, after the new ones. */
    void addCleanedBatch(long producerId, long baseOffset) {
        ProducerBatches batches = batchesByProducerId.get(producerId);
        if (batches != null) {
            batches.addOffset(baseOffset);
        }
    }

    /** Besides the {@link RetryWindow}, this includes a producer's last sequence 0 and its last batch after a sequence gap. */
    boolean containsBatch(ByteBuffer batch) {
        ProducerBatches batches = batchesByProducerId.get(BatchHeader.getProducerId(batch, 0));
        if (batches == null) {
            // The producer has written nothing since the previous pass, whose selection therefore stands.
            return RetryEvidence.isRetriable(batch, 0);
        }
        long baseOffset = BatchHeader.getBaseOffset(batch, 0);
        return batches.isInWindow(baseOffset)
                || (BatchHeader.getFirstSequence(batch, 0) == 0 && baseOffset >= batches.sequenceStartOffset)
                || (RetryEvidence.followsSequenceGap(batch) && baseOffset >= batches.sequenceGapOffset);
    }

    private final class ProducerBatches {
        private final LongArrayList offsets = new LongArrayList();

        /** The size of {@link #offsets} when it last held only the window. */
        private int windowSize;

        /** Of the last such batch among the new ones, or -1. */
        private long sequenceStartOffset = -1;

        private long sequenceGapOffset = -1;

        void addOffset(long baseOffset) {
            offsets.add(baseOffset);
            if (offsets.size() >= 2 * windowSize + MIN_PRUNED_BATCH_COUNT) {
                pruneOffsets();
            }
        }

        boolean isInWindow(long baseOffset) {
            if (offsets.size() > windowSize) {
                pruneOffsets();
            }
            return offsets.contains(baseOffset);
        }

        private void pruneOffsets() {
            offsets.sort(LongComparators.OPPOSITE_COMPARATOR);
            RetryWindow window = new RetryWindow();
            offsets.removeIf((long offset) -> !window.addBatch(history.findEpochAt(offset)));
            windowSize = offsets.size();
        }
    }
}
