package io.epochlog.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.protocol.Readable;

/**
 * Parses ListOffsets and OffsetForLeaderEpoch requests, and refuses those that mostly repeat their partitions. Each entry
 * for a led partition can cost a round trip to its followers or the controller.
 */
final class LookupParser {
    private static final int MAX_REPEATED_PARTITIONS = 1_000;

    private final Map<String, Set<Integer>> indexesByTopic = new HashMap<>();

    private int repeatedCount;

    private LookupParser() {}

    static ListOffsetsRequestData parseListOffsets(Readable input, short version) {
        ListOffsetsRequestData request = new ListOffsetsRequestData(input, version);
        LookupParser parser = new LookupParser();
        request.topics()
                .forEach(topic -> topic.partitions()
                        .forEach(partition -> parser.addPartition(topic.name(), partition.partitionIndex())));
        return request;
    }

    static OffsetForLeaderEpochRequestData parseOffsetForLeaderEpoch(Readable input, short version) {
        OffsetForLeaderEpochRequestData request = new OffsetForLeaderEpochRequestData(input, version);
        LookupParser parser = new LookupParser();
        request.topics()
                .forEach(topic -> topic.partitions()
                        .forEach(partition -> parser.addPartition(topic.topic(), partition.partition())));
        return request;
    }

    private void addPartition(String topicName, int index) {
        if (!indexesByTopic.computeIfAbsent(topicName, _ -> new HashSet<>()).add(index)
                && ++repeatedCount > MAX_REPEATED_PARTITIONS) {
            throw new InvalidRequestException(
                    "more than " + MAX_REPEATED_PARTITIONS + " entries of the request repeat a partition");
        }
    }
}
