package io.epochlog.controller.state;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import java.util.Map;
import java.util.TreeMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * For each replica that is no live ISR member, the last epoch that started while it was one. If that replica is forced to lead,
 * only the lineage around this epoch shows which of its records were committed. Immutable, and derived from the image's changes.
 */
record DepartureEpochs(PSortedMap<PartitionId, Map<Integer, Integer>> epochsByPartition) {
    static final DepartureEpochs EMPTY = new DepartureEpochs(TreePMap.empty());

    /** Precedes every epoch. It stands for a departure that a snapshot below feature version 4, or a recovery, has lost. */
    private static final int UNKNOWN_EPOCH = -1;

    Map<Integer, Integer> getEpochsByBroker(PartitionId partitionId) {
        return epochsByPartition.getOrDefault(partitionId, Map.of());
    }

    /** {@code image} still has the partition's state before {@code after}. */
    DepartureEpochs applyChange(MetadataImage image, PartitionId partitionId, PartitionState after) {
        if (image.areAllReplicasInSync(after)) {
            return putEpochs(partitionId, Map.of());
        }
        PartitionState before = image.findPartition(partitionId);
        int lastEpoch = before == null || before.lastStart() == null
                ? UNKNOWN_EPOCH
                : before.lastStart().epoch();
        Map<Integer, Integer> previousEpochs = getEpochsByBroker(partitionId);
        Map<Integer, Integer> epochsByBroker = new TreeMap<>();
        after.replicas()
                .forEach(brokerId -> epochsByBroker.put(brokerId, previousEpochs.getOrDefault(brokerId, lastEpoch)));
        after.isr().stream().filter(image::isLive).forEach(member -> epochsByBroker.remove(member.brokerId()));
        return putEpochs(partitionId, epochsByBroker);
    }

    DepartureEpochs putEpochs(PartitionId partitionId, Map<Integer, Integer> epochsByBroker) {
        return new DepartureEpochs(
                epochsByBroker.isEmpty()
                        ? epochsByPartition.minus(partitionId)
                        : epochsByPartition.plus(partitionId, epochsByBroker));
    }
}
