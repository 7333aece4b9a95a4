package io.epochlog.cli.consume;

import io.epochlog.cli.common.CommandException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Decides when {@code consume --until-end} has finished. Another member's partition counts once that member has committed it. */
final class EndCondition {
    private final Consumer<?, ?> consumer;
    private final Map<TopicPartition, Long> endOffsets;
    private final boolean startsAtEnd;
    private final Runnable commitPositions;
    /** The offsets of other members' partitions that are below their end, once this consumer's partitions are at theirs. */
    private Map<TopicPartition, Long> pendingOffsets = Map.of();

    private long lastProgressNanos;

    /** {@code startPolicy} is a value of {@code auto.offset.reset}. With {@code latest}, a partition without a committed offset is at its end. */
    EndCondition(
            Consumer<?, ?> consumer,
            Map<TopicPartition, Long> endOffsets,
            String startPolicy,
            Runnable commitPositions) {
        this.consumer = consumer;
        this.commitPositions = commitPositions;
        startsAtEnd = startPolicy.equals("latest");
        this.endOffsets = endOffsets;
        lastProgressNanos = System.nanoTime();
    }

    boolean hasReachedEnd() {
        Set<TopicPartition> assignment = consumer.assignment();
        Map<TopicPartition, Long> previousOffsets = pendingOffsets;
        pendingOffsets = Map.of();
        if (assignment.isEmpty()
                || assignment.stream().anyMatch(partition -> consumer.position(partition) < getEndOffset(partition))
                || hasPositionBeyondLog(assignment)) {
            return false;
        }
        pendingOffsets = fetchPendingOffsets(assignment);
        if (!pendingOffsets.isEmpty() && !pendingOffsets.equals(previousOffsets)) {
            // Another such command may wait for a partition in which this one has printed, and so committed, nothing.
            commitPositions.run();
            lastProgressNanos = System.nanoTime();
        }
        return pendingOffsets.isEmpty();
    }

    /** Later records of this consumer's partitions do not extend the wait for another member. */
    void recordDelivery() {
        if (pendingOffsets.isEmpty()) {
            lastProgressNanos = System.nanoTime();
        }
    }

    void checkProgress(String topic, Duration timeout) {
        Duration idleTime = Duration.ofNanos(System.nanoTime() - lastProgressNanos);
        if (idleTime.compareTo(timeout) >= 0) {
            String cause = pendingOffsets.isEmpty()
                    ? "no record arrived for %d ms (see --timeout; 'epochlog transaction list' shows a transaction that blocks them; on a slow network, raise request.timeout.ms with --command-config)"
                            .formatted(idleTime.toMillis())
                    : "other members of the group have stayed at the offsets %s for %d ms (see --timeout)"
                            .formatted(pendingOffsets, idleTime.toMillis());
            throw new CommandException("the end of topic '%s' was not reached: %s".formatted(topic, cause));
        }
    }

    /** The next fetch reports such a position as out of range. */
    private boolean hasPositionBeyondLog(Set<TopicPartition> assignment) {
        List<TopicPartition> candidates = assignment.stream()
                .filter(partition -> consumer.position(partition) > getEndOffset(partition))
                .toList();
        return consumer.endOffsets(candidates).entrySet().stream()
                .anyMatch(end -> consumer.position(end.getKey()) > end.getValue());
    }

    private Map<TopicPartition, Long> fetchPendingOffsets(Set<TopicPartition> assignment) {
        Set<TopicPartition> partitions = new HashSet<>(endOffsets.keySet());
        partitions.removeAll(assignment);
        if (partitions.isEmpty()) {
            return Map.of();
        }
        Map<TopicPartition, Long> offsets = new HashMap<>();
        for (Map.Entry<TopicPartition, OffsetAndMetadata> committed :
                consumer.committed(partitions).entrySet()) {
            if (committed.getValue() != null) {
                offsets.put(committed.getKey(), committed.getValue().offset());
            }
        }
        if (!startsAtEnd) {
            partitions.removeAll(offsets.keySet());
            offsets.putAll(consumer.beginningOffsets(partitions));
        }
        offsets.entrySet().removeIf(entry -> entry.getValue() >= getEndOffset(entry.getKey()));
        return offsets;
    }

    private long getEndOffset(TopicPartition partition) {
        return endOffsets.getOrDefault(partition, 0L);
    }
}
