package io.epochlog.systemtests.history;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * One consumer with auto.offset.reset=none, so that truncation and an offset out of range end it with an exception.
 * Each instance is used once, by one thread.
 */
final class RecordingConsumer {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(10);
    static final String AUTO_COMMIT_GROUP = "automatic";
    private static final long COMMIT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Workload workload;
    private final HistoryFile history;
    private final String client;
    private final Map<TopicPartition, OffsetAndMetadata> uncommittedOffsets = new HashMap<>();

    RecordingConsumer(Workload workload, HistoryFile history, String client) {
        this.workload = workload;
        this.history = history;
        this.client = client;
    }

    /** Reads all partitions from offset 0, without a group, until {@code isComplete} accepts the next offsets. */
    void readPartitions(RecordedTopic topic, Event.Type type, Predicate<long[]> isComplete) {
        long[] nextOffsets = new long[0];
        try (var consumer = createConsumer(Map.of())) {
            while (!isComplete.test(nextOffsets)) {
                List<TopicPartition> partitions = topic.listPartitions();
                if (partitions.size() > nextOffsets.length) {
                    consumer.assign(partitions);
                    partitions
                            .subList(nextOffsets.length, partitions.size())
                            .forEach(partition -> consumer.seek(partition, 0));
                    nextOffsets = Arrays.copyOf(nextOffsets, partitions.size());
                }
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                    Workload.appendRecord(history, type, client, record);
                    nextOffsets[record.partition()] = record.offset() + 1;
                }
            }
        }
    }

    /** Consumes and commits as a member of the group {@code groupName}: a protocol, or {@link #AUTO_COMMIT_GROUP}. */
    void consumeInGroup(String groupName, BooleanSupplier isStopped) {
        boolean commitsAutomatically = groupName.equals(AUTO_COMMIT_GROUP);
        String protocol = commitsAutomatically ? "classic" : groupName;
        Map<String, Object> config =
                new HashMap<>(Map.of("group.id", getGroupId(workload, groupName), "group.protocol", protocol));
        if (protocol.equals("classic") && workload.hasTransientMembers()) {
            config.putAll(
                    Map.of("session.timeout.ms", 6_000, "heartbeat.interval.ms", 500, "max.poll.interval.ms", 20_000));
        }
        if (commitsAutomatically) {
            config.putAll(Map.of(
                    "enable.auto.commit",
                    true,
                    "interceptor.classes",
                    List.of(AutoCommitRecorder.class),
                    AutoCommitRecorder.OWNER_KEY,
                    this));
        }
        var consumer = createConsumer(config);
        try {
            consumer.subscribe(List.of(workload.topic()), createListener(consumer));
            long lastCommitNs = System.nanoTime();
            while (!isStopped.getAsBoolean()) {
                pollRecords(consumer);
                if (commitsAutomatically) {
                    uncommittedOffsets.clear();
                } else if (System.nanoTime() - lastCommitNs > COMMIT_INTERVAL_NS && !uncommittedOffsets.isEmpty()) {
                    commitOffsets(consumer);
                    lastCommitNs = System.nanoTime();
                }
            }
        } finally {
            consumer.close(CloseOptions.timeout(COMMIT_TIMEOUT));
        }
    }

    static String getGroupId(Workload workload, String groupName) {
        return workload.topic() + "-" + groupName;
    }

    private ConsumerRebalanceListener createListener(KafkaConsumer<byte[], byte[]> consumer) {
        return new ConsumerRebalanceListener() {
            @Override
            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                partitions.forEach(
                        partition -> history.appendEvent(Event.Type.ASSIGN, client, partition.partition(), -1));
            }

            @Override
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
                if (!workload.hasTransientMembers() && !uncommittedOffsets.isEmpty()) {
                    commitOffsets(consumer);
                }
                partitions.forEach(uncommittedOffsets::remove);
            }
        };
    }

    private void pollRecords(KafkaConsumer<byte[], byte[]> consumer) {
        try {
            var records = consumer.poll(POLL_TIMEOUT);
            records.forEach(record -> Workload.appendRecord(history, Event.Type.FETCH, client, record));
            uncommittedOffsets.putAll(records.nextOffsets());
        } catch (NoOffsetForPartitionException e) {
            // If the group had committed an offset, the checker reports the fetch at offset 0.
            e.partitions().forEach(partition -> consumer.seek(partition, 0));
        }
    }

    private void commitOffsets(KafkaConsumer<byte[], byte[]> consumer) {
        Map<TopicPartition, OffsetAndMetadata> offsets = Map.copyOf(uncommittedOffsets);
        appendOffsets(Event.Type.COMMIT, offsets);
        try {
            consumer.commitSync(offsets, COMMIT_TIMEOUT);
            appendOffsets(Event.Type.COMMIT_ACKNOWLEDGE, offsets);
            uncommittedOffsets.clear();
        } catch (RetriableException | CommitFailedException | RebalanceInProgressException e) {
            System.err.println("client=" + client + ": the commit's outcome is unknown: "
                    + e.getClass().getSimpleName());
        }
    }

    private void appendOffsets(Event.Type type, Map<TopicPartition, OffsetAndMetadata> offsets) {
        offsets.forEach(
                (partition, offset) -> history.appendEvent(type, client, partition.partition(), offset.offset()));
    }

    private KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> overrides) {
        Map<String, Object> config = workload.createClientConfig(client);
        config.putAll(Map.of("auto.offset.reset", "none", "enable.auto.commit", false));
        config.putAll(overrides);
        return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** Records the commits that the client makes by itself. It can send the position after any poll. */
    public static final class AutoCommitRecorder implements ConsumerInterceptor<byte[], byte[]> {
        static final String OWNER_KEY = "recording.consumer";

        private RecordingConsumer owner;

        @Override
        public void configure(Map<String, ?> config) {
            owner = (RecordingConsumer) config.get(OWNER_KEY);
        }

        @Override
        public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
            owner.appendOffsets(Event.Type.COMMIT, records.nextOffsets());
            return records;
        }

        @Override
        public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {
            owner.appendOffsets(Event.Type.COMMIT_ACKNOWLEDGE, offsets);
        }

        @Override
        public void close() {}
    }
}
