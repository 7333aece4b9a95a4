package io.epochlog.bench.client;

import io.epochlog.bench.verify.Verifier;
import io.epochlog.bench.workload.RecordIdentity;
import io.epochlog.bench.workload.Workload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The implementation-independent part of a consumer: verification and statistics. Owned by the consumer's thread. */
public final class ConsumerTask {
    private final RunContext context;
    private final int groupIndex;
    private final int consumerIndex;
    private final Map<Integer, Verifier.AssignmentCheck> checksByPartitionIndex = new ConcurrentHashMap<>();
    private volatile boolean shouldLeaveGroup = true;

    public ConsumerTask(RunContext context, int groupIndex, int consumerIndex) {
        this.context = context;
        this.groupIndex = groupIndex;
        this.consumerIndex = consumerIndex;
    }

    public int getGroupIndex() {
        return groupIndex;
    }

    public int getConsumerIndex() {
        return consumerIndex;
    }

    /** Makes the consumer close without leaving its group. Thread-safe. */
    public void retainMembership() {
        shouldLeaveGroup = false;
    }

    public boolean shouldLeaveGroup() {
        return shouldLeaveGroup;
    }

    /** Thread-safe. */
    public int getAssignedCount() {
        return checksByPartitionIndex.size();
    }

    /** Thread-safe. */
    public long countDrainedPartitions() {
        return checksByPartitionIndex.values().stream()
                .filter(Verifier.AssignmentCheck::isDrained)
                .count();
    }

    /** Returns null if the consumer subscribes by name. */
    public @Nullable String findSubscribedPattern() {
        return context.workload().clients().subscription() == Workload.Subscription.PATTERN
                ? context.names().getTopicPattern()
                : null;
    }

    /** Returns the topics to which the consumer subscribes by name. */
    public List<String> getSubscribedTopics() {
        Workload.Topology topology = context.workload().topology();
        IntStream topicIndexes = switch (context.workload().clients().subscription()) {
            case ALL -> IntStream.range(0, topology.topicCount());
            case ONE_TOPIC -> IntStream.of(topology.getTopicIndex(consumerIndex));
            case PATTERN -> IntStream.empty();
        };
        return topicIndexes.mapToObj(context.names()::getTopicName).toList();
    }

    public void handleAssignment(int partitionIndex) {
        checksByPartitionIndex.put(
                partitionIndex, context.verifier().createAssignmentCheck(groupIndex, partitionIndex));
    }

    public void handleRevocation(int partitionIndex) {
        checksByPartitionIndex.remove(partitionIndex);
    }

    public void handleRecord(int partitionIndex, long offset, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
        RecordIdentity identity = Objects.requireNonNull(
                        checksByPartitionIndex.get(partitionIndex), "the partition is not assigned")
                .checkDelivery(offset, key, value);
        if (identity != null) {
            context.statistics()
                    .recordDelivery(groupIndex, identity, context.clock().getTimeUs());
        }
    }

    public void handleConfirmedCommit(int partitionIndex, long offset) {
        context.verifier().recordCommit(groupIndex, partitionIndex, offset);
    }
}
