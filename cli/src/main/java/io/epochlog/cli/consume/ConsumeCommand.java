package io.epochlog.cli.consume;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.ErrorReporter;
import io.epochlog.cli.common.LogRange;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.common.TopicQueries;
import io.epochlog.launcher.JvmShutdown;
import io.epochlog.launcher.Polling;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints records through a stock consumer. A group's offsets are committed only for records already written out. */
@Command(name = "consume", description = "Print the records of a topic, one per line.")
public final class ConsumeCommand implements Callable<Integer> {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
    private static final Duration REVOCATION_COMMIT_TIMEOUT = Duration.ofSeconds(5);

    /** A response must arrive within the short request timeout, also at 2 Mbit/s. */
    private static final int MAX_FETCH_BYTES = 256 << 10;

    @Spec
    CommandSpec command;

    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Mixin
    RecordFilter filter;

    @Parameters(paramLabel = "TOPIC", description = "Topic name.")
    String topic;

    @Option(
            names = "--group",
            paramLabel = "GROUP",
            description = "Join this group, resume from its offsets and commit the printed records.")
    @Nullable
    String groupId;

    @Option(
            names = "--from-beginning",
            description = "Start at the log start, not the end, where there is no committed offset.")
    boolean startsAtBeginning;

    @Option(
            names = "--partition",
            paramLabel = "INDEX",
            split = ",",
            description = "Read only these partitions. Not with --group.")
    List<Integer> partitionIndexes = new ArrayList<>();

    @Option(names = "--offset", paramLabel = "OFFSET", description = "Start at this offset. Not with --group.")
    @Nullable
    Long startOffset;

    @Option(names = "--max-messages", paramLabel = "COUNT", description = "Exit after COUNT records.")
    long maxRecordCount = Long.MAX_VALUE;

    @Option(
            names = "--until-end",
            description = "Exit after the records that exist now; fail if none of them arrives within --timeout.")
    boolean stopsAtEnd;

    @Option(names = "--idle-timeout", paramLabel = "DURATION", description = "Exit after this long without a record.")
    @Nullable
    Duration idleTimeout;

    @Option(names = "--key-separator", paramLabel = "TEXT", description = "Print the key and TEXT before each value.")
    @Nullable
    String keySeparator;

    /** A commit without arguments omits these positions, since their epochs await validation. */
    private final Map<TopicPartition, OffsetAndMetadata> rewoundPositions = new HashMap<>();

    @Option(names = "--uncommitted", description = "Also print the records of open and aborted transactions.")
    boolean includesUncommitted;

    private long printedCount;

    /** Whether the consumer is polling, which it does only after all earlier records were written out. */
    private boolean polling;

    @Override
    public Integer call() throws ExecutionException, InterruptedException, IOException {
        validateOptions();
        stopsAtEnd |= filter.endTime != null;
        List<TopicPartition> partitions;
        Uuid topicId;
        Map<TopicPartition, Long> endOffsets;
        try (Admin admin = connection.createAdmin()) {
            topicId = TopicQueries.describeTopic(admin, topic).topicId();
            partitions = TopicQueries.selectPartitions(admin, topic, partitionIndexes);
            // The consumer's own end offsets would omit the records behind an open transaction.
            endOffsets = stopsAtEnd || startOffset != null
                    ? TopicQueries.fetchOffsets(admin, partitions, OffsetSpec.latest())
                    : Map.of();
        }
        // On SIGINT, the hook delays the exit until the consumer has committed and left its group.
        CountDownLatch closed = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> waitForClose(closed), "consumer-close"));
        try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
            EndCondition end = stopsAtEnd
                    ? new EndCondition(consumer, endOffsets, getStartPolicy(), () -> commitPositions(consumer))
                    : null;
            selectStartPosition(consumer, partitions, endOffsets);
            // Unlike System.out, this stream reports a failed write, such as to a closed pipe.
            printRecords(
                    consumer,
                    new ConsumerPositions(
                            consumer,
                            getStartPolicy(),
                            partitions,
                            () -> !fetchTopicId().equals(topicId),
                            command.commandLine().getErr()),
                    new RecordPrinter(new FileOutputStream(FileDescriptor.out), output.isJson(), keySeparator),
                    end);
        } finally {
            closed.countDown();
        }
        return CommandLine.ExitCode.OK;
    }

    private Uuid fetchTopicId() {
        try (Admin admin = connection.createAdmin()) {
            return TopicQueries.describeTopic(admin, topic).topicId();
        } catch (ExecutionException e) {
            throw new CommandException(ErrorReporter.describeFailure(e), e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    private void validateOptions() {
        if (groupId != null && (startOffset != null || !partitionIndexes.isEmpty())) {
            throw new ParameterException(
                    command.commandLine(),
                    "--group excludes --partition and --offset; use 'epochlog group reset-offsets' to move a group");
        }
        if (startOffset != null && startsAtBeginning) {
            throw new ParameterException(command.commandLine(), "--offset excludes --from-beginning");
        }
        if (groupId != null && !filter.isEmpty()) {
            throw new ParameterException(
                    command.commandLine(),
                    "--group excludes --key, --from-time and --until-time: it would commit the omitted records");
        }
        if (filter.startTime != null && (startOffset != null || startsAtBeginning)) {
            throw new ParameterException(command.commandLine(), "--from-time excludes --offset and --from-beginning");
        }
        if (maxRecordCount < 1) {
            throw new ParameterException(
                    command.commandLine(), "--max-messages=" + maxRecordCount + " must be positive");
        }
    }

    private KafkaConsumer<byte[], byte[]> createConsumer() {
        Properties properties = connection.getConsumerProperties();
        properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
        properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
        properties.put(
                ConsumerConfig.ISOLATION_LEVEL_CONFIG, includesUncommitted ? "read_uncommitted" : "read_committed");
        properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        properties.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, MAX_FETCH_BYTES);
        properties.remove(ConsumerConfig.GROUP_ID_CONFIG);
        if (groupId != null) {
            properties.put(ConsumerConfig.GROUP_ID_CONFIG, groupId);
        }
        return new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    private String getStartPolicy() {
        return startsAtBeginning || filter.endTime != null
                ? "earliest"
                : connection.getClientProperties().getProperty(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "latest");
    }

    private void selectStartPosition(
            KafkaConsumer<byte[], byte[]> consumer,
            List<TopicPartition> partitions,
            Map<TopicPartition, Long> endOffsets) {
        if (groupId != null) {
            consumer.subscribe(List.of(topic), new ConsumerRebalanceListener() {
                // Without a commit, the next owner of an idle partition would start at a later end.
                @Override
                public void onPartitionsRevoked(Collection<TopicPartition> revokedPartitions) {
                    if (polling) {
                        commitRevokedPositions(consumer);
                    }
                }

                @Override
                public void onPartitionsAssigned(Collection<TopicPartition> assignedPartitions) {}

                @Override
                public void onPartitionsLost(Collection<TopicPartition> lostPartitions) {}
            });
            return;
        }
        consumer.assign(partitions);
        filter.seekToStartTime(consumer, partitions);
        if (startOffset != null) {
            Map<TopicPartition, Long> startOffsets = consumer.beginningOffsets(partitions);
            for (TopicPartition partition : partitions) {
                LogRange range = new LogRange(
                        partition,
                        Objects.requireNonNull(startOffsets.get(partition)),
                        Objects.requireNonNull(endOffsets.get(partition)));
                consumer.seek(partition, range.checkOffset(startOffset));
            }
        }
    }

    private void printRecords(
            KafkaConsumer<byte[], byte[]> consumer,
            ConsumerPositions positions,
            RecordPrinter printer,
            @Nullable EndCondition end)
            throws IOException {
        long lastRecordNanos = System.nanoTime();
        while (printedCount < maxRecordCount && !JvmShutdown.isInProgress()) {
            ConsumerRecords<byte[], byte[]> records = ConsumerRecords.empty();
            try {
                if (end != null && end.hasReachedEnd()) {
                    break;
                }
                polling = true;
                records = consumer.poll(POLL_TIMEOUT);
            } catch (InvalidOffsetException e) {
                positions.handleInvalidOffset(e);
            } finally {
                polling = false;
            }
            if (!records.isEmpty()) {
                positions.recordDelivery(records.partitions());
                printBatch(consumer, printer, records);
                lastRecordNanos = System.nanoTime();
                if (end != null) {
                    end.recordDelivery();
                }
            }
            Duration idleTime = Duration.ofNanos(System.nanoTime() - lastRecordNanos);
            if (idleTimeout != null && idleTime.compareTo(idleTimeout) >= 0) {
                break;
            }
            if (end != null) {
                end.checkProgress(topic, connection.getTimeout());
            }
        }
        if (groupId != null) {
            consumer.commitSync(rewoundPositions);
            consumer.commitSync();
        }
    }

    private void printBatch(
            KafkaConsumer<byte[], byte[]> consumer, RecordPrinter printer, ConsumerRecords<byte[], byte[]> records)
            throws IOException {
        Predicate<ConsumerRecord<byte[], byte[]>> isSelected = filter.createPredicate();
        for (TopicPartition partition : records.partitions()) {
            Optional<Integer> printedEpoch = Optional.empty();
            for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                if (printedCount == maxRecordCount) {
                    // Rewinding keeps the records that were fetched but not printed out of the commit.
                    // Without an epoch, neither a recreation nor a forced election could be detected at that position.
                    OffsetAndMetadata position =
                            new OffsetAndMetadata(record.offset(), printedEpoch.or(record::leaderEpoch), "");
                    consumer.seek(partition, position);
                    rewoundPositions.put(partition, position);
                    break;
                }
                if (isSelected.test(record)) {
                    printer.printRecord(record);
                    printedCount++;
                }
                printedEpoch = record.leaderEpoch();
            }
        }
        printer.flushOutput();
        if (groupId != null) {
            commitPositions(consumer);
        }
    }

    private void commitPositions(KafkaConsumer<byte[], byte[]> consumer) {
        try {
            consumer.commitSync();
        } catch (RebalanceInProgressException e) {
            command.commandLine()
                    .getErr()
                    .println("warning: a rebalance prevented a commit; the group may receive the last records again");
        }
    }

    /** The rebalance can follow the topic's deletion, after which the commit is refused. */
    private void commitRevokedPositions(KafkaConsumer<byte[], byte[]> consumer) {
        try {
            consumer.commitSync(REVOCATION_COMMIT_TIMEOUT);
        } catch (KafkaException e) {
            command.commandLine().getErr().println("warning: cannot commit before a rebalance: " + e.getMessage());
        }
    }

    private void waitForClose(CountDownLatch closed) {
        Polling.waitUntil(connection.getTimeout(), () -> closed.getCount() == 0);
    }
}
