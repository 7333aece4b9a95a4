package io.epochlog.metadata;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * A step from one image to a later one. Callers must not modify its collections.
 *
 * @param records the changes in log order; after a snapshot, the whole image. See also {@link #restrictToBroker}
 * @param changedPartitionsByTopicId the indexes of all changed partitions, also of those that {@code records} omits
 */
public record MetadataUpdate(
        MetadataImage previousImage,
        MetadataImage image,
        List<MetadataRecord> records,
        Map<UUID, BitSet> changedPartitionsByTopicId) {
    public MetadataUpdate(MetadataImage previousImage, MetadataImage image, List<MetadataRecord> records) {
        this(previousImage, image, records, indexPartitions(records));
    }

    /**
     * Omits the records of partitions that have no replica on {@code brokerId} in the record or the previous image. Those with a
     * forced election stay, because group coordinators depend on their offset gaps.
     */
    public MetadataUpdate restrictToBroker(int brokerId) {
        List<MetadataRecord> keptRecords = new ArrayList<>();
        for (MetadataRecord record : records) {
            if (!(record instanceof MetadataRecord.PutPartition put)
                    || put.state().replicas().contains(brokerId)
                    || put.state().lastForcedEpoch() >= 0
                    || wasAssigned(put.partitionId(), brokerId)) {
                keptRecords.add(record);
            }
        }
        return new MetadataUpdate(previousImage, image, keptRecords, changedPartitionsByTopicId);
    }

    public boolean hasChangedPartition(PartitionId partitionId) {
        BitSet indexes = changedPartitionsByTopicId.get(partitionId.topicId());
        return indexes != null && indexes.get(partitionId.index());
    }

    private boolean wasAssigned(PartitionId partitionId, int brokerId) {
        PartitionState state = previousImage.findPartition(partitionId);
        return state != null && state.replicas().contains(brokerId);
    }

    private static Map<UUID, BitSet> indexPartitions(List<MetadataRecord> records) {
        Map<UUID, BitSet> indexes = new TreeMap<>();
        for (MetadataRecord record : records) {
            if (record instanceof MetadataRecord.PutPartition(PartitionId partitionId, PartitionState _)) {
                indexes.computeIfAbsent(partitionId.topicId(), _ -> new BitSet())
                        .set(partitionId.index());
            }
        }
        return indexes;
    }
}
