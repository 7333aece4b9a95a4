package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.WireClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stock Java client against a healthy cluster. */
class JavaClientTest {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final StockClients clients = CLUSTER.getClients();

    @Test
    void producerContinuesAfterItsTopicIsRecreated() throws Exception {
        String topic = clients.createTopic("recreated-while-producing", 1);
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of());
                Admin admin = clients.createAdmin()) {
            producer.send(new ProducerRecord<>(topic, "key", "old")).get();
            admin.deleteTopics(List.of(topic)).all().get();
            clients.createTopic(topic, 1);
            CLUSTER.refreshBrokerMetadata();
            assertThat(producer.send(new ProducerRecord<>(topic, "key", "new"))
                            .get()
                            .offset())
                    .isEqualTo(2);
        }
        assertThat(clients.readTopic(topic)).extracting(LogRecord::value).containsExactly("new");
    }

    /** A Fetch that waited for more bytes would outlast the test's timeout. */
    @Test
    void largeRecordsAfterSmallOnesSatisfyFetchMinBytes() throws Exception {
        TopicPartition partition = new TopicPartition(clients.createTopic("min-bytes", 1), 0);
        clients.produceRecords(partition.topic(), 2_000);
        int maxWaitMs = 2 * (int) StockClients.TIMEOUT.toMillis();
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of());
                KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of(
                        "fetch.min.bytes",
                        100_000,
                        "fetch.max.wait.ms",
                        maxWaitMs,
                        "request.timeout.ms",
                        2 * maxWaitMs))) {
            producer.send(new ProducerRecord<>(partition.topic(), "key", "x".repeat(100_000)))
                    .get();
            consumer.assign(List.of(partition));
            consumer.seek(partition, 2_000);

            assertThat(StockClients.pollRecords(consumer, 1)).hasSize(1);
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    @Test
    void consumerReadsThroughAFetchSessionAlsoAfterASeek() throws Exception {
        String topic = clients.createTopic("fetch-session", 6);
        LongSupplier incrementalCount = () -> IntStream.range(0, 3)
                .mapToLong(brokerId -> CLUSTER.readMetric(brokerId, "kafka_incremental_fetch_responses_total"))
                .sum();
        long initialCount = incrementalCount.getAsLong();
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of("group.id", topic))) {
            consumer.subscribe(List.of(topic));
            List<LogRecord> acknowledged = clients.produceRecords(topic, 100);
            assertThat(StockClients.pollRecords(consumer, 100)).isEqualTo(acknowledged);
            consumer.seekToBeginning(consumer.assignment());
            assertThat(StockClients.pollRecords(consumer, 100)).isEqualTo(acknowledged);
        }
        assertThat(incrementalCount.getAsLong()).isGreaterThan(initialCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void groupResumesFromCommittedOffsets(String protocol) throws Exception {
        String topic = clients.createTopic("resume-" + protocol, 6);
        Map<String, Object> settings = Map.of("group.id", topic, "group.protocol", protocol);
        for (int recordCount : List.of(500, 300)) {
            List<LogRecord> acknowledged = clients.produceRecords(topic, recordCount);
            try (KafkaConsumer<String, String> consumer = clients.createConsumer(settings)) {
                consumer.subscribe(List.of(topic));
                assertThat(StockClients.pollRecords(consumer, recordCount)).isEqualTo(acknowledged);
                consumer.commitSync();
                assertThat(consumer.committed(consumer.assignment()).values())
                        .hasSize(6)
                        .allMatch(offset -> offset.leaderEpoch().isPresent());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void membersSharePartitionsAndTakeOverAfterLeave(String protocol) throws Exception {
        String topic = clients.createTopic("share-" + protocol, 6);
        Map<String, Object> settings = Map.of("group.id", topic, "group.protocol", protocol);
        try (KafkaConsumer<String, String> first = clients.createConsumer(settings)) {
            first.subscribe(List.of(topic));
            try (KafkaConsumer<String, String> second = clients.createConsumer(settings)) {
                second.subscribe(List.of(topic));
                Polling.waitUntil(StockClients.TIMEOUT, () -> {
                    first.poll(StockClients.POLL_TIMEOUT);
                    second.poll(StockClients.POLL_TIMEOUT);
                    return first.assignment().size() == 3 && second.assignment().size() == 3;
                });
                assertThat(first.assignment()).hasSize(3).doesNotContainAnyElementsOf(second.assignment());
                assertThat(second.assignment()).hasSize(3);
            }
            Polling.waitUntil(
                    StockClients.TIMEOUT,
                    () -> first.poll(StockClients.POLL_TIMEOUT).isEmpty()
                            && first.assignment().size() == 6);
            List<LogRecord> acknowledged = clients.produceRecords(topic, 200);
            assertThat(StockClients.pollRecords(first, 200)).isEqualTo(acknowledged);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void staticMemberRemainsInGroupAcrossRestart(String protocol) throws Exception {
        String topic = clients.createTopic("static-" + protocol, 3);
        Map<String, Object> settings =
                Map.of("group.id", topic, "group.protocol", protocol, "group.instance.id", "billing-1");
        for (int start = 0; start < 2; start++) {
            List<LogRecord> acknowledged = clients.produceRecords(topic, 50);
            try (KafkaConsumer<String, String> consumer = clients.createConsumer(settings)) {
                consumer.subscribe(List.of(topic));
                assertThat(StockClients.pollRecords(consumer, 50)).isEqualTo(acknowledged);
                consumer.commitSync();
            }
            try (Admin admin = clients.createAdmin()) {
                assertThat(admin.describeConsumerGroups(List.of(topic))
                                .all()
                                .get()
                                .get(topic)
                                .members())
                        .extracting(MemberDescription::groupInstanceId)
                        .containsExactly(Optional.of("billing-1"));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void storesCompressedBatchesUnchanged(String compression) throws Exception {
        String topic = clients.createTopic("compression-" + compression, 1);
        List<LogRecord> acknowledged = clients.produceRecords(topic, 2_000, Map.of("compression.type", compression));
        assertThat(clients.readTopic(topic)).isEqualTo(acknowledged);
        assertThat(WireClient.fetchCompressionTypes(clients, new TopicPartition(topic, 0)))
                .containsExactly(compression);
    }

    @Test
    void findsFirstOffsetAtOrAfterTimestamp() throws Exception {
        TopicPartition partition = new TopicPartition(clients.createTopic("timestamps", 1), 0);
        long baseTimeMs = System.currentTimeMillis() - 10_000;
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of("linger.ms", 50))) {
            for (long delayMs : List.of(100L, 300L, 200L, 500L)) {
                producer.send(new ProducerRecord<>(partition.topic(), 0, baseTimeMs + delayMs, "key", "value"));
            }
        }
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of())) {
            assertThat(Stream.of(0, 100, 150, 301, 501)
                            .map(delayMs -> Optional.ofNullable(
                                            consumer.offsetsForTimes(Map.of(partition, baseTimeMs + delayMs))
                                                    .get(partition))
                                    .map(OffsetAndTimestamp::offset)
                                    .orElse(-1L)))
                    .containsExactly(0L, 0L, 1L, 3L, -1L);
        }
    }

    @Test
    void refusesProducerWithoutIdempotenceUnlessTopicAllowsIt() throws Exception {
        Map<String, Object> settings = Map.of("enable.idempotence", false);
        String strictTopic = clients.createTopic("strict", 1);
        assertThatThrownBy(() -> clients.produceRecords(strictTopic, 1, settings))
                .cause()
                .isInstanceOf(ApiException.class)
                .isNotInstanceOf(RetriableException.class)
                .hasMessageContaining("enable.idempotence=true");
        assertThat(clients.readTopic(strictTopic)).isEmpty();

        String lenientTopic = clients.createTopic("lenient", 1, Map.of("require.idempotence", "false"));
        assertThat(clients.produceRecords(lenientTopic, 10, settings)).isEqualTo(clients.readTopic(lenientTopic));
    }

    @Test
    void recreatedTopicHasNoRecordsAndNoCommittedOffsets() throws Exception {
        String topic = clients.createTopic("recreated", 1);
        clients.produceRecords(topic, 20);
        try (Admin admin = clients.createAdmin()) {
            admin.alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(20)))
                    .all()
                    .get();
            admin.deleteTopics(List.of(topic)).all().get();
        }
        clients.createTopic(topic, 1);
        List<LogRecord> acknowledged = clients.produceRecords(topic, 30);
        assertThat(acknowledged.getFirst().offset()).isEqualTo(21);
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of("group.id", topic))) {
            consumer.subscribe(List.of(topic));
            assertThat(StockClients.pollRecords(consumer, 30)).isEqualTo(acknowledged);
        }
    }
}
