package io.epochlog.storage.compaction;

import io.epochlog.storage.BatchHeader;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * P4: the offsets of some producers' last batches. Their headers stay in the log, so that a replica that copies it gets the same
 * producer state. Confined to one thread.
 */
final class LatestBatches {
    /** A client has five batches in flight, but four more can succeed each time that the retry of the first fails. */
    private static final int BATCH_COUNT = 16;

    /** Ascending, and -1 where the producer has fewer batches. */
    private final Long2ObjectMap<long[]> offsetsByProducerId = new Long2ObjectOpenHashMap<>();

    int getProducerCount() {
        return offsetsByProducerId.size();
    }

    boolean hasProducer(long producerId) {
        return offsetsByProducerId.containsKey(producerId);
    }

    /** Accepts a producer's batches in any order, each once. */
    void addBatch(long producerId, long baseOffset) {
        long[] offsets = offsetsByProducerId.get(producerId);
        if (offsets == null) {
            offsets = new long[BATCH_COUNT];
            Arrays.fill(offsets, -1);
            offsetsByProducerId.put(producerId, offsets);
        }
        if (baseOffset > offsets[0]) {
            offsets[0] = baseOffset;
            Arrays.sort(offsets);
        }
    }

    /** A producer that was not added has written nothing since the previous pass, which left only its last headers. */
    boolean containsBatch(long producerId, long baseOffset) {
        long[] offsets = offsetsByProducerId.get(producerId);
        return producerId != BatchHeader.NO_PRODUCER_ID && (offsets == null || baseOffset >= offsets[0]);
    }
}
