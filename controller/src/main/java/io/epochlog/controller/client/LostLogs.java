package io.epochlog.controller.client;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * R16: the logs that lost data on this broker and have not rejoined their ISR since. The controllers' evidence of that
 * does not survive a recovery, and an emptied log would otherwise pass as one that never held the records.
 *
 * @param allLost whether the whole disk was lost, and its partitions are not yet known
 */
record LostLogs(boolean allLost, Set<PartitionId> partitionIds) {
    static final LostLogs ALL = new LostLogs(true, Set.of());

    boolean containsLog(PartitionId partitionId) {
        return allLost || partitionIds.contains(partitionId);
    }

    LostLogs addLosses(boolean diskLost, List<PartitionId> damagedIds) {
        if (allLost || diskLost) {
            return ALL;
        }
        Set<PartitionId> lostIds = new TreeSet<>(partitionIds);
        lostIds.addAll(damagedIds);
        return new LostLogs(false, lostIds);
    }

    /**
     * Removes the logs that have caught up, or that the broker no longer has to hold.
     *
     * @param isNewBroker whether {@code identity} is the first incarnation of its broker in the history of {@code image}
     */
    LostLogs removeResolved(MetadataImage image, BrokerIncarnation identity, boolean isNewBroker) {
        // A recovery can bring back a partition whose removal is not stable.
        boolean stable = image.getHistory().isStable();
        if (allLost ? !stable : partitionIds.isEmpty()) {
            return this;
        }
        Set<PartitionId> lostIds = new TreeSet<>(
                allLost
                        ? listPartitions(image, partition -> !isNewBroker && isAssigned(partition, identity.brokerId()))
                        : partitionIds);
        lostIds.removeIf(partitionId -> {
            PartitionState partition = image.findPartition(partitionId);
            if (partition == null || !isAssigned(partition, identity.brokerId())) {
                return stable;
            }
            return partition.isr().contains(identity);
        });
        return new LostLogs(false, lostIds);
    }

    static List<PartitionId> listPartitions(MetadataImage image, Predicate<PartitionState> condition) {
        List<PartitionId> assignedIds = new ArrayList<>();
        for (Topic topic : image.getTopics()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                if (condition.test(topic.partitions().get(index))) {
                    assignedIds.add(new PartitionId(topic.id(), index));
                }
            }
        }
        return assignedIds;
    }

    private static boolean isAssigned(PartitionState partition, int brokerId) {
        return partition.replicas().contains(brokerId)
                || partition.targetReplicas().contains(brokerId);
    }
}
