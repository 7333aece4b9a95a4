package io.epochlog.cli.common;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Admin queries about topics that several commands share. */
public final class TopicQueries {
    public static final Comparator<TopicPartition> PARTITION_ORDER =
            Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition);

    private TopicQueries() {}

    public static TopicDescription describeTopic(Admin admin, String name)
            throws ExecutionException, InterruptedException {
        try {
            return admin.describeTopics(List.of(name))
                    .allTopicNames()
                    .get()
                    .values()
                    .iterator()
                    .next();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                throw new CommandException(
                        "topic '" + name + "' does not exist; 'epochlog topic list' shows the topics", e);
            }
            throw e;
        }
    }

    /** Returns the requested partitions of a topic after checking that they exist, or all if none is requested. */
    public static List<TopicPartition> selectPartitions(Admin admin, String name, List<Integer> requestedIndexes)
            throws ExecutionException, InterruptedException {
        int partitionCount = describeTopic(admin, name).partitions().size();
        for (int index : requestedIndexes) {
            if (index < 0 || index >= partitionCount) {
                throw new CommandException("partition %d does not exist; topic '%s' has partitions 0..%d"
                        .formatted(index, name, partitionCount - 1));
            }
        }
        Stream<Integer> indexes = requestedIndexes.isEmpty()
                ? IntStream.range(0, partitionCount).boxed()
                : requestedIndexes.stream().distinct();
        return indexes.map(index -> new TopicPartition(name, index)).toList();
    }

    /** Omits partitions without a leader, for which ListOffsets would be retried until the timeout. */
    public static List<TopicPartition> listLedPartitions(TopicDescription topic) {
        return topic.partitions().stream()
                .filter(TopicQueries::hasLeader)
                .map(partition -> new TopicPartition(topic.name(), partition.partition()))
                .toList();
    }

    public static UUID convertToUuid(Uuid topicId) {
        return new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
    }

    public static boolean hasLeader(TopicPartitionInfo partition) {
        return partition.leader() != null && partition.leader().id() >= 0;
    }

    /** Returns an offset for every partition, or fails. */
    public static Map<TopicPartition, Long> fetchOffsets(
            Admin admin, Collection<TopicPartition> partitions, OffsetSpec spec)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        requestOffsets(admin, partitions, spec, new ListOffsetsOptions())
                .all()
                .get()
                .forEach((partition, info) -> offsets.put(partition, info.offset()));
        return offsets;
    }

    /** Omits the partitions whose leader does not answer in time, so that a listing works during an outage. */
    public static Map<TopicPartition, Long> fetchAvailableOffsets(
            Admin admin, Collection<TopicPartition> partitions, OffsetSpec spec)
            throws ExecutionException, InterruptedException {
        return fetchAvailableOffsets(admin, partitions, spec, new ListOffsetsOptions());
    }

    public static Map<TopicPartition, Long> fetchAvailableOffsets(
            Admin admin, Collection<TopicPartition> partitions, OffsetSpec spec, ListOffsetsOptions options)
            throws ExecutionException, InterruptedException {
        ListOffsetsResult result = requestOffsets(admin, partitions, spec, options);
        Map<TopicPartition, Long> offsets = new HashMap<>();
        for (TopicPartition partition : partitions) {
            try {
                offsets.put(partition, result.partitionResult(partition).get().offset());
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof RetriableException)) {
                    throw e;
                }
            }
        }
        return offsets;
    }

    private static ListOffsetsResult requestOffsets(
            Admin admin, Collection<TopicPartition> partitions, OffsetSpec spec, ListOffsetsOptions options) {
        return admin.listOffsets(
                partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec)), options);
    }
}
