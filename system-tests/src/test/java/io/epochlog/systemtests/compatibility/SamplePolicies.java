package io.epochlog.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry.ConfigSource;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.jspecify.annotations.Nullable;

/**
 * The compacted topic, protected group, cluster defaults, user, ACL and quota of an archive of feature version 2.
 * Released archives contain these names and values, so they cannot change.
 */
final class SamplePolicies {
    private static final String COMPACTED_TOPIC = "compacted";
    /** Offsets 0 and 2 are superseded. */
    private static final List<LogRecord> COMPACTED_RECORDS = List.of(
            new LogRecord(0, 1, "unchanged", "1"),
            new LogRecord(0, 3, "deleted", null),
            new LogRecord(0, 4, "updated", "2"));
    /** 100 years, so that the tombstone of a released archive does not expire. */
    private static final String DELETE_RETENTION_MS = "3153600000000";

    private static final TopicPartition PROTECTED_PARTITION = new TopicPartition("protected", 0);
    private static final String PROTECTED_GROUP_ID = "billing";
    private static final long PROTECTED_OFFSET = 2;
    private static final String MAX_MESSAGE_BYTES = "2000000";
    private static final String USER_NAME = "reports";
    private static final String PASSWORD = "sample-password";
    private static final ClientQuotaEntity QUOTA_ENTITY = new ClientQuotaEntity(Map.of("user", USER_NAME));
    private static final ClientQuotaAlteration.Op QUOTA = new ClientQuotaAlteration.Op("consumer_byte_rate", 5e6);

    private final ClusterFixture fixture;
    private final StockClients clients;

    SamplePolicies(ClusterFixture fixture) {
        this.fixture = fixture;
        this.clients = fixture.getClients();
    }

    void writeData() throws Exception {
        writeCompactedTopic();
        writeProtectedTopic();
        runCommand("cluster", "defaults", "--config", "max.message.bytes=" + MAX_MESSAGE_BYTES);
        runCommand("acl", "add", USER_NAME, "--operation", "read", "--topic", COMPACTED_TOPIC);
        try (Admin admin = clients.createAdmin()) {
            admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                            USER_NAME, new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096), PASSWORD)))
                    .all()
                    .get();
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(QUOTA_ENTITY, List.of(QUOTA))))
                    .all()
                    .get();
        }
    }

    void checkData(String saslBootstrapServers) throws Exception {
        StockClients user = new StockClients(
                saslBootstrapServers,
                Map.of(
                        "security.protocol",
                        "SASL_PLAINTEXT",
                        "sasl.mechanism",
                        "SCRAM-SHA-512",
                        "sasl.jaas.config",
                        "org.apache.kafka.common.security.scram.ScramLoginModule required username=%s password=\"%s\";"
                                .formatted(USER_NAME, PASSWORD)));
        assertThat(user.readTopic(COMPACTED_TOPIC)).isEqualTo(COMPACTED_RECORDS);
        assertThatThrownBy(() -> user.readTopic(PROTECTED_PARTITION.topic()))
                .isInstanceOf(TopicAuthorizationException.class);

        assertThat(clients.readTopic(PROTECTED_PARTITION.topic()))
                .map(LogRecord::key)
                .containsExactly("container-2", "container-3");
        assertThat(clients.fetchCommittedOffsets(PROTECTED_GROUP_ID))
                .isEqualTo(Map.of(PROTECTED_PARTITION, PROTECTED_OFFSET));
        assertThatThrownBy(() -> commitProtectedOffset(PROTECTED_OFFSET - 1))
                .hasCauseInstanceOf(OffsetOutOfRangeException.class);

        try (Admin admin = clients.createAdmin()) {
            assertThatThrownBy(admin.deleteTopics(List.of(PROTECTED_PARTITION.topic()))
                            .all()::get)
                    .hasCauseInstanceOf(PolicyViolationException.class);
            ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, COMPACTED_TOPIC);
            Config config = admin.describeConfigs(List.of(topic)).all().get().get(topic);
            assertThat(config.get("cleanup.policy").value()).isEqualTo("compact");
            assertThat(config.get("delete.retention.ms").value()).isEqualTo(DELETE_RETENTION_MS);
            assertThat(config.get("max.message.bytes").value()).isEqualTo(MAX_MESSAGE_BYTES);
            assertThat(config.get("max.message.bytes").source()).isEqualTo(ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG);
            assertThat(admin.describeClientQuotas(ClientQuotaFilter.all())
                            .entities()
                            .get())
                    .isEqualTo(Map.of(QUOTA_ENTITY, Map.of(QUOTA.key(), QUOTA.value())));
        }
    }

    private void writeCompactedTopic() throws Exception {
        clients.createTopic(
                COMPACTED_TOPIC,
                1,
                Map.of(
                        "cleanup.policy",
                        "compact",
                        "max.compaction.lag.ms",
                        "1",
                        "delete.retention.ms",
                        DELETE_RETENTION_MS));
        produceKeyedRecord("updated", "1");
        produceKeyedRecord("unchanged", "1");
        produceKeyedRecord("deleted", "1");
        produceKeyedRecord("deleted", null);
        produceKeyedRecord("updated", "2");
        assertThat(Polling.pollUntil(
                        StockClients.TIMEOUT,
                        StockClients.POLL_TIMEOUT,
                        () -> clients.readTopic(COMPACTED_TOPIC),
                        COMPACTED_RECORDS::equals))
                .isEqualTo(COMPACTED_RECORDS);
    }

    private void produceKeyedRecord(String key, @Nullable String value) throws Exception {
        try (var producer = clients.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(COMPACTED_TOPIC, key, value)).get();
        }
    }

    /** With retention.ms=0, only the protection keeps the records from the group's offset on. */
    private void writeProtectedTopic() throws Exception {
        String topic = clients.createTopic(PROTECTED_PARTITION.topic(), 1);
        clients.produceRecords(topic, 4);
        commitProtectedOffset(PROTECTED_OFFSET);
        runCommand("group", "protect", PROTECTED_GROUP_ID, "--topic", topic);
        runCommand("topic", "alter", topic, "--config", "retention.ms=0", "--yes");
        assertThat(clients.waitForLogStart(PROTECTED_PARTITION, PROTECTED_OFFSET))
                .isEqualTo(PROTECTED_OFFSET);
    }

    private void commitProtectedOffset(long offset) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            admin.alterConsumerGroupOffsets(
                            PROTECTED_GROUP_ID, Map.of(PROTECTED_PARTITION, new OffsetAndMetadata(offset)))
                    .all()
                    .get();
        }
    }

    private void runCommand(String... arguments) {
        fixture.runCommandInJvm(arguments).assertSuccess();
    }
}
