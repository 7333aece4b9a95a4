package io.epochlog.systemtests.history;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/** Records the end offsets and the groups' committed offsets, which must never be stale. Any thread may call it. */
record OffsetObserver(Workload workload, RecordedTopic topic, HistoryFile history, Admin admin) {
    private static final int QUERY_TIMEOUT_MS = 3_000;

    /** Returns the offset of each partition, or nothing if the query failed with a retriable error. */
    Optional<long[]> queryEndOffsets(String client) throws InterruptedException, ExecutionException {
        List<TopicPartition> partitions = topic.listPartitions();
        history.appendEvent(Event.Type.QUERY, client, -1, -1);
        var request = partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
        var result = admin.listOffsets(request, new ListOffsetsOptions().timeoutMs(QUERY_TIMEOUT_MS));
        long[] offsets = new long[partitions.size()];
        boolean isComplete = true;
        for (TopicPartition partition : partitions) {
            try {
                long offset = result.partitionResult(partition).get().offset();
                offsets[partition.partition()] = offset;
                history.appendEvent(Event.Type.END_OFFSET, client, partition.partition(), offset);
            } catch (ExecutionException e) {
                requireRetriable(e);
                isComplete = false;
            }
        }
        return isComplete ? Optional.of(offsets) : Optional.empty();
    }

    /** Like {@link #queryEndOffsets}. A partition without a committed offset has offset 0. */
    Optional<long[]> queryCommittedOffsets(String groupName, String observer)
            throws InterruptedException, ExecutionException {
        String client = groupName + "/" + observer;
        List<TopicPartition> partitions = topic.listPartitions();
        history.appendEvent(Event.Type.QUERY, client, -1, -1);
        Map<TopicPartition, OffsetAndMetadata> committed;
        try {
            committed = admin.listConsumerGroupOffsets(
                            RecordingConsumer.getGroupId(workload, groupName),
                            new ListConsumerGroupOffsetsOptions().timeoutMs(QUERY_TIMEOUT_MS))
                    .partitionsToOffsetAndMetadata()
                    .get();
        } catch (ExecutionException e) {
            requireRetriable(e);
            return Optional.empty();
        }
        long[] offsets = new long[partitions.size()];
        for (TopicPartition partition : partitions) {
            OffsetAndMetadata offset = committed.get(partition);
            offsets[partition.partition()] = offset == null ? 0 : offset.offset();
            history.appendEvent(
                    Event.Type.COMMITTED_OFFSET, client, partition.partition(), offsets[partition.partition()]);
        }
        return Optional.of(offsets);
    }

    private static void requireRetriable(ExecutionException failure) throws ExecutionException {
        if (!(failure.getCause() instanceof RetriableException)) {
            throw failure;
        }
    }
}
