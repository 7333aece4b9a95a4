package io.epochlog.metadata;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The records of a whole image: {@code leadingRecords}, each topic followed by its partitions, and {@code trailingRecords}. A partition's record
 * is created on access, so that a snapshot never exists as objects all at once. Immutable and thread-safe.
 */
final class ImageRecordList extends AbstractList<MetadataRecord> implements RandomAccess {
    private final List<MetadataRecord> leadingRecords;
    private final List<Topic> topics;
    private final List<MetadataRecord> trailingRecords;
    /** The index of each topic's PutTopic record, followed by that of the first trailing record. */
    private final int[] startIndexes;

    private final int partitionsPerRecord;

    ImageRecordList(
            List<MetadataRecord> leadingRecords,
            List<Topic> topics,
            List<MetadataRecord> trailingRecords,
            boolean packed) {
        partitionsPerRecord = packed ? MetadataImage.PARTITIONS_PER_PACKED_RECORD : 1;
        this.trailingRecords = trailingRecords;
        this.leadingRecords = leadingRecords;
        this.topics = topics;
        startIndexes = new int[topics.size() + 1];
        startIndexes[0] = leadingRecords.size();
        for (int index = 0; index < topics.size(); index++) {
            startIndexes[index + 1] = startIndexes[index]
                    + 1
                    + Math.ceilDiv(topics.get(index).partitions().size(), partitionsPerRecord);
        }
    }

    @Override
    public int size() {
        return startIndexes[topics.size()] + trailingRecords.size();
    }

    @Override
    public MetadataRecord get(int index) {
        if (Objects.checkIndex(index, size()) < leadingRecords.size()) {
            return leadingRecords.get(index);
        }
        if (index >= startIndexes[topics.size()]) {
            return trailingRecords.get(index - startIndexes[topics.size()]);
        }
        int searchResult = Arrays.binarySearch(startIndexes, index);
        if (searchResult >= 0) {
            Topic topic = topics.get(searchResult);
            return new MetadataRecord.PutTopic(
                    topic.id(), topic.name(), topic.config(), topic.firstEpoch(), topic.undeleteState());
        }
        int topicIndex = -searchResult - 2;
        Topic topic = topics.get(topicIndex);
        int partitionIndex = (index - startIndexes[topicIndex] - 1) * partitionsPerRecord;
        if (partitionsPerRecord > 1) {
            return PackedPartitions.packRange(
                    topic, partitionIndex, Math.min(topic.partitions().size(), partitionIndex + partitionsPerRecord));
        }
        return new MetadataRecord.PutPartition(
                new PartitionId(topic.id(), partitionIndex), topic.partitions().get(partitionIndex));
    }
}
