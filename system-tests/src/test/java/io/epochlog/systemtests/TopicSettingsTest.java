package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.setting.TopicSetting;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kafka's topic settings and the cluster-wide defaults, with stock clients. */
class TopicSettingsTest {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final StockClients clients = CLUSTER.getClients();

    @Test
    void acceptsEverySettingOfKafkaAndRaisesReplicaCounts() throws Exception {
        Map<String, String> settings = new TreeMap<>();
        for (Field field : org.apache.kafka.common.config.TopicConfig.class.getFields()) {
            if (field.getName().endsWith("_CONFIG")) {
                String key = (String) field.get(null);
                settings.put(key, TopicSetting.getByKey(key).getDefaultValue());
            }
        }
        settings.putAll(Map.of(
                "min.insync.replicas",
                "1",
                "segment.bytes",
                "52428800",
                "compression.type",
                "zstd",
                "message.format.version",
                "3.0-IV1"));
        try (Admin admin = clients.createAdmin()) {
            admin.createTopics(List.of(
                            new NewTopic("raised", 2, (short) 1).configs(settings),
                            new NewTopic("assigned", Map.of(0, List.of(2)))))
                    .all()
                    .get();
            assertThat(admin.describeTopics(List.of("raised", "assigned"))
                            .allTopicNames()
                            .get()
                            .values())
                    .flatExtracting(TopicDescription::partitions)
                    .hasSize(3)
                    .allMatch(partition -> partition.replicas().size() == 3);
            ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, "raised");
            admin.incrementalAlterConfigs(Map.of(
                            resource,
                            List.of(new AlterConfigOp(
                                    new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.APPEND))))
                    .all()
                    .get();
        }
        assertThat(describeSetting("raised", "min.insync.replicas").value()).isEqualTo("2");
        assertThat(describeSetting("raised", "segment.bytes").value()).isEqualTo("52428800");
        assertThat(describeSetting("raised", "cleanup.policy").value()).isEqualTo("compact,delete");
    }

    @Test
    void defaultRetentionNeedsConfirmationAndSparesOverridesAndOffsets() throws Exception {
        String expiring = clients.createTopic("expiring", 1);
        String kept = clients.createTopic("kept", 1, Map.of("retention.ms", "-1"));
        clients.produceRecords(expiring, 10);
        List<LogRecord> keptRecords = clients.produceRecords(kept, 10);
        clients.fetchCommittedOffsets("creates-offsets-topic");
        CLUSTER.runCommandInJvm("cluster", "defaults", "--config", "retention.ms=86400000")
                .assertSuccess();
        CLUSTER.runCommandInJvm("topic", "alter", kept, "--config", "retention.ms=0")
                .assertFailure("10 records of kept");
        CLUSTER.runCommandInJvm("cluster", "defaults", "--config", "log.retention.ms=0")
                .assertFailure("10 records of expiring");
        assertThat(describeSetting(expiring, "retention.ms").value()).isEqualTo("86400000");
        assertThat(describeSetting(expiring, "retention.ms").source())
                .isEqualTo(ConfigEntry.ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG);

        CLUSTER.runCommandInJvm("cluster", "defaults", "--config", "log.retention.ms=0", "--yes")
                .assertSuccess();
        assertThat(clients.waitForLogStart(new TopicPartition(expiring, 0), 10)).isEqualTo(10);
        assertThat(clients.readTopic(kept)).isEqualTo(keptRecords);
        assertThat(describeSetting("__consumer_offsets", "retention.ms").value())
                .isEqualTo("-1");
        CLUSTER.runCommandInJvm("cluster", "defaults", "--delete-config", "retention.ms")
                .assertSuccess();
        assertThat(describeSetting(expiring, "retention.ms").isDefault()).isTrue();
    }

    @Test
    void createsTopicAutomaticallyOnlyAfterOptIn() throws Exception {
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of())) {
            assertThat(consumer.partitionsFor("automatic")).isEmpty();
        }
        CLUSTER.runCommandInJvm(
                        "cluster",
                        "defaults",
                        "--config",
                        "auto.create.topics.enable=true",
                        "--config",
                        "num.partitions=5",
                        "--config",
                        "require.idempotence=false")
                .assertSuccess();
        List<LogRecord> records = clients.produceRecords("automatic", 100, Map.of("enable.idempotence", false));
        assertThat(records.stream().map(LogRecord::partition).distinct()).hasSize(5);
        CLUSTER.runCommandInJvm(
                        "cluster",
                        "defaults",
                        "--delete-config",
                        "auto.create.topics.enable",
                        "--delete-config",
                        "num.partitions",
                        "--delete-config",
                        "require.idempotence")
                .assertSuccess();
    }

    @Test
    void refusesUnsupportedSettings() {
        CLUSTER.runCommandInJvm("topic", "create", "stamped", "--config", "message.timestamp.type=LogAppendTime")
                .assertFailure("Only CreateTime");
        CLUSTER.runCommandInJvm("cluster", "defaults", "--config", "remote.log.copy.disable=true")
                .assertFailure("Only the default");
        CLUSTER.runCommandInJvm("topic", "create", "tiered", "--config", "remote.storage.enable=true")
                .assertFailure("set object.store.bucket");
    }

    @Test
    void refusesOldTimestampAndLargeDecompressedRecord() throws Exception {
        String topic = clients.createTopic(
                "limited",
                1,
                Map.of("message.timestamp.before.max.ms", "3600000", "max.decompressed.message.bytes", "1000"));
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of("compression.type", "gzip"))) {
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>(topic, 0, 5L, "key", "old"))
                            .get())
                    .hasMessageContaining("message.timestamp.before.max.ms");
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>(topic, "x".repeat(2_000)))
                            .get())
                    .hasMessageContaining("max.decompressed.message.bytes");
            assertThat(producer.send(new ProducerRecord<>(topic, "valid")).get().offset())
                    .isZero();
        }
    }

    private ConfigEntry describeSetting(String topic, String key) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (Admin admin = clients.createAdmin()) {
            return admin.describeConfigs(List.of(resource))
                    .all()
                    .get()
                    .get(resource)
                    .get(key);
        }
    }
}
