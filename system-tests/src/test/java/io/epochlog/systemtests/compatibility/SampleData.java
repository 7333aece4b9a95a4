package io.epochlog.systemtests.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.WireClient;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Fills a running cluster with data in every file format. */
final class SampleData {
    static final String EVENTS_TOPIC = "events";
    static final String TRIMMED_TOPIC = "trimmed";
    static final String LARGE_TOPIC = "large";
    static final String RETENTION_BYTES = "1000000000";
    static final TopicPartition SEQUENCED_PARTITION = new TopicPartition("sequenced", 0);

    private static final int LOG_START_OFFSET = 1_000;
    /** Together they cover the second WAL file, which has 1 MiB like the first. */
    private static final int LARGE_RECORD_COUNT = 22;

    private static final int LARGE_VALUE_BYTES = 100_000;

    private final ClusterFixture fixture;
    private final LocalCluster cluster;
    private final StockClients clients;
    private final Map<String, List<LogRecord>> records = new TreeMap<>();
    private final Map<String, Map<Integer, Long>> committedOffsets = new TreeMap<>();
    private long producerId;

    SampleData(ClusterFixture fixture) {
        this.fixture = fixture;
        this.cluster = fixture.getCluster();
        this.clients = fixture.getClients();
    }

    /** Ends by killing the cluster, so that the last records and commits are only in the WAL. */
    ExpectedContent writeData() throws Exception {
        clients.createTopic(EVENTS_TOPIC, 3);
        clients.createTopic(TRIMMED_TOPIC, 1, Map.of("retention.bytes", RETENTION_BYTES));
        clients.createTopic(SEQUENCED_PARTITION.topic(), 1);
        try (WireClient client = WireClient.connectToLeader(clients, SEQUENCED_PARTITION)) {
            producerId = client.allocateProducerId();
        }
        produceLargeRecords();
        produceRecords(TRIMMED_TOPIC, LOG_START_OFFSET, "none");
        produceRecords(TRIMMED_TOPIC, 500, "none");
        writeRound("none");
        commitEndOffsets("classic");
        try (Admin admin = clients.createAdmin()) {
            admin.deleteRecords(Map.of(
                            new TopicPartition(TRIMMED_TOPIC, 0), RecordsToDelete.beforeOffset(LOG_START_OFFSET)))
                    .all()
                    .get();
        }
        getRecords(TRIMMED_TOPIC).removeIf(record -> record.offset() < LOG_START_OFFSET);
        SampleTransactions transactions = new SampleTransactions(clients);
        transactions.writeSegmentData();
        new SamplePolicies(fixture).writeData();

        // Each restart starts new epochs, and leads to a checkpoint on that broker.
        for (NodeSpec broker : cluster.getBrokers()) {
            cluster.restartNode(broker.id());
            cluster.waitUntilHealthy();
            writeRound(List.of("gzip", "lz4", "zstd").get(broker.id()));
        }
        for (NodeSpec broker : cluster.getBrokers()) {
            var logDirectory = cluster.getDirectory()
                    .getDataDirectory(broker.id())
                    .resolve("logs/extents-0")
                    .toFile();
            assertThat(Polling.waitUntil(
                            StockClients.TIMEOUT,
                            () -> logDirectory.exists()
                                    && logDirectory.list((_, name) -> name.endsWith(".extent")).length > 0))
                    .as("brokerId=%d writes a checkpoint with an extent", broker.id())
                    .isTrue();
        }
        transactions.writeWalData();
        writeRound("snappy");
        commitEndOffsets("consumer");
        writeRound("none");
        List<Integer> epochs = fetchSequencedEpochs(clients);
        assertThat(epochs.getLast()).isGreaterThan(epochs.getFirst());
        cluster.killCluster();
        records.values().forEach(list -> list.sort(null));
        return new ExpectedContent(records, committedOffsets, epochs, producerId, FeatureVersion.LATEST);
    }

    /** Sends the one-record batch with {@code sequence} until it is acknowledged, and returns its offset. */
    static long produceSequencedBatch(StockClients clients, long producerId, int sequence) throws Exception {
        ByteBuffer batch = MemoryRecords.withIdempotentRecords(
                        Compression.NONE,
                        producerId,
                        (short) 0,
                        sequence,
                        new SimpleRecord(0, Integer.toString(sequence).getBytes(UTF_8)))
                .buffer();
        long deadlineNanos = System.nanoTime() + StockClients.TIMEOUT.toNanos();
        while (true) {
            try (WireClient client = WireClient.connectToLeader(clients, SEQUENCED_PARTITION)) {
                var response = client.produceBatches(SEQUENCED_PARTITION, batch.duplicate());
                Errors error = Errors.forCode(response.errorCode());
                if (error != Errors.NOT_LEADER_OR_FOLLOWER || System.nanoTime() - deadlineNanos > 0) {
                    assertThat(error).isEqualTo(Errors.NONE);
                    return response.baseOffset();
                }
            }
        }
    }

    static List<Integer> fetchSequencedEpochs(StockClients clients) {
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of())) {
            consumer.assign(List.of(SEQUENCED_PARTITION));
            long endOffset = consumer.endOffsets(List.of(SEQUENCED_PARTITION)).get(SEQUENCED_PARTITION);
            List<Integer> epochs = new ArrayList<>();
            Polling.waitUntil(StockClients.TIMEOUT, () -> {
                consumer.poll(StockClients.POLL_TIMEOUT)
                        .forEach(record -> epochs.add(record.leaderEpoch().orElseThrow()));
                return epochs.size() >= endOffset;
            });
            return epochs;
        }
    }

    private void writeRound(String compressionType) throws Exception {
        produceRecords(EVENTS_TOPIC, 60, compressionType);
        List<LogRecord> sequenced = getRecords(SEQUENCED_PARTITION.topic());
        int sequence = sequenced.size();
        long offset = produceSequencedBatch(clients, producerId, sequence);
        sequenced.add(new LogRecord(0, offset, null, Integer.toString(sequence)));
    }

    private void produceRecords(String topic, int recordCount, String compressionType) throws Exception {
        getRecords(topic)
                .addAll(clients.produceRecords(topic, recordCount, Map.of("compression.type", compressionType)));
    }

    private void produceLargeRecords() throws Exception {
        clients.createTopic(LARGE_TOPIC, 1);
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < LARGE_RECORD_COUNT; index++) {
                String value = "%9d;".formatted(index).repeat(LARGE_VALUE_BYTES / 10);
                long offset = producer.send(new ProducerRecord<>(LARGE_TOPIC, value))
                        .get()
                        .offset();
                getRecords(LARGE_TOPIC).add(new LogRecord(0, offset, null, value));
            }
        }
    }

    /** Consumes all events in a new group that has the name of its protocol. */
    private void commitEndOffsets(String groupProtocol) {
        List<LogRecord> events = getRecords(EVENTS_TOPIC);
        try (KafkaConsumer<String, String> consumer =
                clients.createConsumer(Map.of("group.id", groupProtocol, "group.protocol", groupProtocol))) {
            consumer.subscribe(List.of(EVENTS_TOPIC));
            StockClients.pollRecords(consumer, events.size());
            consumer.commitSync();
        }
        Map<Integer, Long> endOffsets = new TreeMap<>();
        events.forEach(record -> endOffsets.merge(record.partition(), record.offset() + 1, Math::max));
        committedOffsets.put(groupProtocol, endOffsets);
    }

    private List<LogRecord> getRecords(String topic) {
        return records.computeIfAbsent(topic, _ -> new ArrayList<>());
    }
}
