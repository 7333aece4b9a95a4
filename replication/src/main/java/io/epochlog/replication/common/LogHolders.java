package io.epochlog.replication.common;

import io.epochlog.metadata.PartitionId;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Which of a broker's stores hold the log of each partition. Several do while it moves between shards. Thread-safe. */
public final class LogHolders {
    private final Map<PartitionId, Long> shardMasks = new ConcurrentHashMap<>();
    private final Set<PartitionId> verifyingIds = ConcurrentHashMap.newKeySet();

    public void addHolder(PartitionId partitionId, int shardIndex) {
        shardMasks.merge(partitionId, 1L << shardIndex, (mask, bit) -> mask | bit);
    }

    public void removeHolder(PartitionId partitionId, int shardIndex) {
        shardMasks.computeIfPresent(
                partitionId, (_, mask) -> mask == 1L << shardIndex ? null : mask & ~(1L << shardIndex));
    }

    public boolean isHolder(PartitionId partitionId, int shardIndex) {
        return (shardMasks.getOrDefault(partitionId, 0L) & 1L << shardIndex) != 0;
    }

    public boolean hasOtherHolder(PartitionId partitionId, int shardIndex) {
        return (shardMasks.getOrDefault(partitionId, 0L) & ~(1L << shardIndex)) != 0;
    }

    /** Sets whether a store is about to delete the partition's old log, once the verification of another copy has ended. */
    public void setVerifying(PartitionId partitionId, boolean verifying) {
        if (verifying) {
            verifyingIds.add(partitionId);
        } else {
            verifyingIds.remove(partitionId);
        }
    }

    public boolean isVerifying(PartitionId partitionId) {
        return verifyingIds.contains(partitionId);
    }
}
