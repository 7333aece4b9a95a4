package io.epochlog.cli.consume;

import io.epochlog.cli.common.CommandException;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.consumer.internals.AutoOffsetResetStrategy;
import org.apache.kafka.common.TopicPartition;

/** Positions a consumer that has {@code auto.offset.reset=none}, and never passes a record silently. */
final class ConsumerPositions {
    private final Consumer<?, ?> consumer;
    private final AutoOffsetResetStrategy startPolicy;
    private final Set<TopicPartition> initialPartitions;
    private final BooleanSupplier isTopicRecreated;
    private final PrintWriter errorOutput;
    /** The partitions that start at the log start and have delivered nothing yet. Retention can still move that start. */
    private final Set<TopicPartition> partitionsAtLogStart = new HashSet<>();

    /** {@code startPolicy} is a value of {@code auto.offset.reset}. It applies to those {@code initialPartitions} that have no committed offset. */
    ConsumerPositions(
            Consumer<?, ?> consumer,
            String startPolicy,
            List<TopicPartition> initialPartitions,
            BooleanSupplier isTopicRecreated,
            PrintWriter errorOutput) {
        new AutoOffsetResetStrategy.Validator().ensureValid("auto.offset.reset", startPolicy);
        this.consumer = consumer;
        this.startPolicy = AutoOffsetResetStrategy.fromString(startPolicy);
        this.initialPartitions = Set.copyOf(initialPartitions);
        this.isTopicRecreated = isTopicRecreated;
        this.errorOutput = errorOutput;
    }

    void recordDelivery(Set<TopicPartition> partitions) {
        partitionsAtLogStart.removeAll(partitions);
    }

    /** Seeks where that skips no record, and throws otherwise. */
    void handleInvalidOffset(InvalidOffsetException failure) {
        switch (failure) {
            case LogTruncationException truncation
            when truncation.divergentOffsets().keySet().containsAll(truncation.partitions()) ->
                truncation.divergentOffsets().forEach((partition, divergence) -> {
                    errorOutput.printf(
                            "warning: a forced election or a recreation of the topic removed the records of %s from offset=%d on; continuing there%n",
                            partition, divergence.offset());
                    consumer.seek(partition, divergence);
                });
            case OffsetOutOfRangeException outOfRange -> {
                if (!partitionsAtLogStart.containsAll(outOfRange.partitions())) {
                    throw new CommandException(
                            "the positions " + outOfRange.offsetOutOfRangePartitions()
                                    + " are outside the log, so unread records may have been deleted; choose a position with --offset or 'epochlog group reset-offsets'",
                            failure);
                }
                consumer.seekToBeginning(outOfRange.partitions());
            }
            default -> {
                if (startPolicy.equals(AutoOffsetResetStrategy.NONE)) {
                    throw failure;
                }
                boolean appliesPolicy =
                        !startPolicy.equals(AutoOffsetResetStrategy.EARLIEST) && !isTopicRecreated.getAsBoolean();
                failure.partitions().forEach(partition -> seekToStart(partition, appliesPolicy));
            }
        }
    }

    /** All records of a partition that was added or recreated after the command started are new. */
    private void seekToStart(TopicPartition partition, boolean appliesPolicy) {
        if (appliesPolicy && initialPartitions.contains(partition)) {
            startPolicy
                    .timestamp()
                    .filter(_ -> !startPolicy.equals(AutoOffsetResetStrategy.LATEST))
                    .map(timestampMs -> consumer.offsetsForTimes(Map.of(partition, timestampMs))
                            .get(partition))
                    .ifPresentOrElse(
                            found -> consumer.seek(partition, found.offset()),
                            () -> consumer.seekToEnd(List.of(partition)));
        } else {
            partitionsAtLogStart.add(partition);
            consumer.seekToBeginning(List.of(partition));
        }
    }
}
