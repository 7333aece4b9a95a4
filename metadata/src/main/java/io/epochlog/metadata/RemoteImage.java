package io.epochlog.metadata;

import java.util.List;
import java.util.UUID;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * What the metadata holds of tiered storage. Its size does not depend on the number of objects.
 *
 * @param bucketName the first bucket that a broker has reached, or empty
 */
public record RemoteImage(String bucketName, PSortedMap<PartitionId, RemotePointer> pointers) {
    static final RemoteImage EMPTY = new RemoteImage("", TreePMap.empty());

    public RemotePointer getPointer(PartitionId partitionId) {
        return pointers.getOrDefault(partitionId, RemotePointer.NONE);
    }

    RemoteImage applyRecord(MetadataRecord record) {
        return switch (record) {
            case MetadataRecord.SetBucket(String name) -> new RemoteImage(name, pointers);
            case MetadataRecord.PutRemotePointer put ->
                new RemoteImage(bucketName, pointers.plus(put.partitionId(), put.pointer()));
            case MetadataRecord.RemoveTopic(UUID topicId) ->
                new RemoteImage(
                        bucketName,
                        pointers.minusAll(pointers.subMap(
                                        new PartitionId(topicId, 0), new PartitionId(topicId, Integer.MAX_VALUE))
                                .keySet()));
            default -> this;
        };
    }

    void addRecords(List<MetadataRecord> records) {
        if (!bucketName.isEmpty()) {
            records.add(new MetadataRecord.SetBucket(bucketName));
        }
        pointers.forEach(
                (partitionId, pointer) -> records.add(new MetadataRecord.PutRemotePointer(partitionId, pointer)));
    }
}
