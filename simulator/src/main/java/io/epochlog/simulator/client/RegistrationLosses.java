package io.epochlog.simulator.client;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.Map;

/** Tells which producer IDs a coordinator may have lost: those from before a forced election of its offsets partition. */
public final class RegistrationLosses {
    private final SimulatedCluster cluster;
    private final Map<Long, Integer> forcedEpochsByProducerId = new HashMap<>();

    public RegistrationLosses(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Also covers a time without a running controller. */
    MetadataImage getLatestImage() {
        MetadataImage latest = cluster.getImage();
        for (SimulatedBroker broker : cluster.getRunningBrokers()) {
            MetadataImage image = broker.node().getController().getImage();
            latest = image.getIndex() > latest.getIndex() ? image : latest;
        }
        return latest;
    }

    /** {@code requestImage} is the latest one at the time of the request that returned {@code producerId}. */
    void recordProducerId(long producerId, MetadataImage requestImage) {
        forcedEpochsByProducerId.putIfAbsent(producerId, findForcedEpoch(requestImage, producerId));
    }

    boolean mayBeLost(long producerId) {
        return findForcedEpoch(getLatestImage(), producerId)
                > forcedEpochsByProducerId.getOrDefault(producerId, Integer.MAX_VALUE);
    }

    boolean hasAnyLoss() {
        return forcedEpochsByProducerId.keySet().stream().anyMatch(this::mayBeLost);
    }

    private static int findForcedEpoch(MetadataImage image, long producerId) {
        PartitionId partitionId = image.findOffsetsPartition(producerId);
        PartitionState state = partitionId == null ? null : image.findPartition(partitionId);
        return state == null ? -1 : state.lastForcedEpoch();
    }
}
