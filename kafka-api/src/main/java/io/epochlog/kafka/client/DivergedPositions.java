package io.epochlog.kafka.client;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import java.util.HashMap;
import java.util.Map;

/**
 * The positions past the start of an offset gap at which one connection has fetched. librdkafka validates an assigned
 * position only when the leader epoch increases, so records are withheld from such a position for the rest of the epoch.
 * A consumer that still fetches there in the next epoch has no epoch to validate. Thread-safe, since the owners of the partitions use it.
 */
public final class DivergedPositions {
    /** The fetch offset, and the leader epoch of the first Fetch at it. */
    private final Map<PartitionId, LogPosition> firstFetches = new HashMap<>();

    /** Records a Fetch at a diverged {@code offset}, and returns whether records must be withheld from it. */
    public synchronized boolean recordFetch(PartitionId partitionId, long offset, int leaderEpoch) {
        LogPosition firstFetch = firstFetches.get(partitionId);
        if (firstFetch == null || firstFetch.offset() != offset) {
            firstFetches.put(partitionId, new LogPosition(leaderEpoch, offset));
            return true;
        }
        return firstFetch.epoch() == leaderEpoch;
    }

    /**
     * Forgets a position that OffsetForLeaderEpoch has refuted with {@code endOffset}, so that it is validated again if it
     * is assigned again. A position that the answer confirms stays, or it would be withheld in every epoch.
     */
    public synchronized void recordValidation(PartitionId partitionId, long endOffset) {
        firstFetches.computeIfPresent(partitionId, (_, fetch) -> endOffset < fetch.offset() ? null : fetch);
    }
}
