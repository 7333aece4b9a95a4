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
     * forced election stay, because group coordinators depend on their offset gaps. The result has no
     * {@link MetadataRecord.PutPartitions}.
     */
    public MetadataUpdate restrictToBroker(int brokerId) {
        List<MetadataRecord> keptRecords = new ArrayList<>();
        PartitionView previous = new PartitionView();
        for (MetadataRecord record : PackedPartitions.packRecords(records)) {
            if (record instanceof MetadataRecord.PutPartitions put) {
                Topic previousTopic = previousImage.findTopic(put.topicId());
                for (PackedPartitions cursor = PackedPartitions.openCursor(put); cursor.advanceCursor(); ) {
                    PartitionView state = cursor.decodeView();
                    if (state.hasReplica(brokerId)
                            || state.getLastForcedEpoch() >= 0
                            || (previous.wrapPartition(previousTopic, cursor.getPartitionIndex())
                                    && previous.hasReplica(brokerId))) {
                        keptRecords.add(cursor.createRecord());
                    }
                }
            } else {
                keptRecords.add(record);
            }
        }
        return new MetadataUpdate(previousImage, image, keptRecords, changedPartitionsByTopicId);
    }

    public boolean hasChangedPartition(PartitionId partitionId) {
        BitSet indexes = changedPartitionsByTopicId.get(partitionId.topicId());
        return indexes != null && indexes.get(partitionId.index());
    }

    private static Map<UUID, BitSet> indexPartitions(List<MetadataRecord> records) {
        Map<UUID, BitSet> indexes = new TreeMap<>();
        for (MetadataRecord record : records) {
            if (record instanceof MetadataRecord.PutPartition(PartitionId partitionId, PartitionState _)) {
                indexes.computeIfAbsent(partitionId.topicId(), _ -> new BitSet())
                        .set(partitionId.index());
            } else if (record instanceof MetadataRecord.PutPartitions put) {
                BitSet topicIndexes = indexes.computeIfAbsent(put.topicId(), _ -> new BitSet());
                for (PackedPartitions cursor = PackedPartitions.openCursor(put); cursor.advanceCursor(); ) {
                    topicIndexes.set(cursor.getPartitionIndex());
                }
            }
        }
        return indexes;
    }
}
