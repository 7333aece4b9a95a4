package io.epochlog.storage.api;

import io.epochlog.metadata.PartitionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the repair of a log needs to know of the partition's other replicas. Confined to the state thread. */
public interface RepairPeers {
    /** Returns the brokers of the other live replicas, the most promising first, or null while this broker is not serving. */
    @Nullable
    List<Integer> listLivePeers(PartitionId partitionId);

    /** Returns whether {@code brokerIds} includes every other assigned replica. */
    boolean includesAllPeers(PartitionId partitionId, List<Integer> brokerIds);

    /**
     * Returns whether a repair may take compacted batches from broker {@code sourceId}. Those of a replica from before a forced election
     * can lack records whose successors that election has removed, so they are the last resort.
     *
     * @param answeredBrokerIds the replicas that have answered the same request before
     */
    default boolean mayUseCompactedCopy(
            PartitionId partitionId, int sourceId, int sourceBaseEpoch, List<Integer> answeredBrokerIds) {
        return true;
    }

    /** Returns null if the broker has left the cluster since {@link #listLivePeers}. */
    @Nullable
    RepairSource findSource(int brokerId);

    /**
     * Returns whether this replica must remove its log from a batch above its high watermark of which no live replica has
     * a copy (R2).
     *
     * @param lackingBrokerIds the replicas whose logs do not include the batch
     */
    boolean mustDiscardSuffix(PartitionId partitionId, int batchEpoch, List<Integer> lackingBrokerIds);

    /**
     * Returns whether this replica may delete its records below {@code offset}, as broker {@code sourceId} has, because none of
     * {@code askedBrokerIds} has a copy of one of them.
     */
    default boolean mayAdvanceLogStart(
            PartitionId partitionId, long offset, int sourceId, List<Integer> askedBrokerIds) {
        return false;
    }

    /** Returns whether this replica may lack the later records with which a compaction replaced the deleted ones. */
    default boolean mayLackCompactedCopy(PartitionId partitionId) {
        return false;
    }
}
