package io.epochlog.storage.producer;

import java.util.List;

/**
 * A superset, of bounded size, of the producers that are only on disk, so that a new producer is recognized without a read.
 * A Bloom filter covers the most recent ones, among whose IDs a slow client's first batch can still arrive. ID ranges cover
 * all others. Immutable.
 */
public final class SpilledProducers {
    static final SpilledProducers NONE = new SpilledProducers(new long[0], List.of());

    private static final int FILTER_BITS_PER_ENTRY = 32;
    private static final int FILTER_HASH_COUNT = 8;

    private final long[] filter;
    private final ProducerIdRanges filteredRanges;
    private final List<ProducerIdRanges> olderRanges;

    public SpilledProducers(long[] sortedRecentIds, List<ProducerIdRanges> olderRanges) {
        this.olderRanges = List.copyOf(olderRanges);
        filteredRanges = ProducerIdRanges.EMPTY.addIds(sortedRecentIds);
        filter = new long[Math.ceilDiv(sortedRecentIds.length * FILTER_BITS_PER_ENTRY, Long.SIZE)];
        for (long producerId : sortedRecentIds) {
            for (int hashIndex = 0; hashIndex < FILTER_HASH_COUNT; hashIndex++) {
                int bit = getFilterBit(producerId, hashIndex);
                filter[bit >>> 6] |= 1L << bit;
            }
        }
    }

    boolean mayContainId(long producerId) {
        boolean present = filteredRanges.containsId(producerId);
        for (int hashIndex = 0; present && hashIndex < FILTER_HASH_COUNT; hashIndex++) {
            int bit = getFilterBit(producerId, hashIndex);
            present = (filter[bit >>> 6] & 1L << bit) != 0;
        }
        for (int index = 0; !present && index < olderRanges.size(); index++) {
            present = olderRanges.get(index).containsId(producerId);
        }
        return present;
    }

    private int getFilterBit(long producerId, int hashIndex) {
        return Math.floorMod(
                ProducerTable.computeHash(producerId * FILTER_HASH_COUNT + hashIndex), filter.length * Long.SIZE);
    }
}
