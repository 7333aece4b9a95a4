package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** R16 on a cluster with TLS, authentication and ACLs: all controllers are restored from a backup, and later lost. */
@Tag("long")
class ClusterRecoveryTest {
    private static final String OLD_TOPIC = "moved";
    private static final String NEW_TOPIC = "newer";
    private static final String USER_NAME = "billing";
    private static final String PASSWORD = "correct-horse-battery";

    @RegisterExtension
    final ClusterFixture fixture =
            new ClusterFixture(ClusterSpec.DEFAULTS.withBrokerCount(4).withSettings(ClusterSecurity.createSettings()));

    private final List<LogRecord> oldTopicRecords = new ArrayList<>();
    private final List<LogRecord> newTopicRecords = new ArrayList<>();

    @Test
    void recoveryKeepsTopicsRecordsOffsetsUsersAndAcls() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        List<Integer> controllerIds =
                cluster.getControllers().stream().map(NodeSpec::id).toList();
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.createTopics(List.of(new NewTopic(OLD_TOPIC, Map.of(0, List.of(0, 1, 2)))))
                    .all()
                    .get();
            controllerIds.forEach(cluster::snapshotDisk);
            changeCluster(admin);
        }
        try (KafkaProducer<String, String> producer = getUserClients().createProducer(Map.of())) {
            sendRecord(producer, "before the restore");
            controllerIds.forEach(cluster::killNode);
            controllerIds.forEach(cluster::rollbackDisk);
            controllerIds.forEach(cluster::startNode);
            assertThat(Polling.waitUntil(
                            StockClients.TIMEOUT,
                            () -> fixture.readMetric(controllerIds.getFirst(), "controller_halted") == 1))
                    .isTrue();
            assertHealthNamesRecovery("does not descend");
            sendRecord(producer, "while the controllers are halted");
            verifyContent();

            int controllerId = controllerIds.getLast();
            runRecovery(controllerId).assertFailure("is in use by another process");
            cluster.stopNode(controllerId);
            runRecovery(controllerId).assertFailure("is running; stop all controllers first");
            runRecovery(0).assertFailure("configures a broker");
            controllerIds.forEach(cluster::stopNode);
            assertThat(runRecovery(controllerId).assertSuccess().output())
                    .contains("Recovered 2 topics, 1 users and 2 ACLs", "generation 1");
            controllerIds.forEach(cluster::startNode);
            cluster.waitUntilHealthy();
            sendRecord(producer, "after the recovery");
            verifyContent();
        }

        cluster.killCluster();
        controllerIds.forEach(cluster::wipeDisk);
        cluster.startNode(0);
        String seedOption = "--brokers=0@" + cluster.getNode(0).host() + ":"
                + cluster.getNode(0).peerPort();
        runRecovery(controllerIds.getLast()).assertFailure("no broker answered", "--brokers");
        runRecovery(controllerIds.getLast(), seedOption)
                .assertFailure("majority of brokers [0, 1, 2, 3], but only [0]");
        cluster.startNode(1);
        cluster.startNode(2);
        assertThat(runRecovery(controllerIds.getLast(), seedOption, "--json")
                        .assertSuccess()
                        .output())
                .contains("\"generation\":2", "\"absent_brokers\":[3]");

        controllerIds.forEach(cluster::wipeDisk);
        controllerIds.forEach(cluster::startNode);
        assertThat(TestProcess.createEpochlog(
                                "cluster",
                                "recover",
                                "--data-directory=" + cluster.getDirectory().root())
                        .run()
                        .assertSuccess()
                        .output())
                .contains("generation 3");
        cluster.waitUntilHealthy();
        verifyContent();
    }

    private void changeCluster(Admin admin) throws Exception {
        oldTopicRecords.addAll(fixture.getClients().produceRecords(OLD_TOPIC, 100));
        admin.alterPartitionReassignments(Map.of(
                        new TopicPartition(OLD_TOPIC, 0), Optional.of(new NewPartitionReassignment(List.of(3, 2, 1)))))
                .all()
                .get();
        assertThat(Polling.waitUntil(
                        StockClients.TIMEOUT,
                        () -> admin.listPartitionReassignments()
                                .reassignments()
                                .toCompletionStage()
                                .toCompletableFuture()
                                .join()
                                .isEmpty()))
                .isTrue();
        fixture.getClients().createTopic(NEW_TOPIC, 1);
        admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(
                        USER_NAME, new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4_096), PASSWORD)))
                .all()
                .get();
        admin.createAcls(List.of(createAcl(ResourceType.TOPIC, NEW_TOPIC), createAcl(ResourceType.GROUP, USER_NAME)))
                .all()
                .get();
        fixture.refreshBrokerMetadata();
        newTopicRecords.addAll(getUserClients().produceRecords(NEW_TOPIC, 100));
        try (KafkaConsumer<String, String> consumer = getUserClients().createConsumer(Map.of("group.id", USER_NAME))) {
            consumer.assign(List.of(new TopicPartition(NEW_TOPIC, 0)));
            StockClients.pollRecords(consumer, 100);
            consumer.commitSync();
        }
    }

    /** Each call uses new producers, whose records would be dropped as duplicates if their IDs had been issued before. */
    private void verifyContent() throws Exception {
        StockClients user = getUserClients();
        oldTopicRecords.addAll(fixture.getClients().produceRecords(OLD_TOPIC, 10));
        newTopicRecords.addAll(user.produceRecords(NEW_TOPIC, 10));
        assertThat(fixture.getClients().readTopic(OLD_TOPIC)).isEqualTo(oldTopicRecords);
        assertThat(user.readTopic(NEW_TOPIC)).isEqualTo(newTopicRecords);
        assertThat(user.fetchCommittedOffsets(USER_NAME)).isEqualTo(Map.of(new TopicPartition(NEW_TOPIC, 0), 100L));
        assertThatThrownBy(() -> user.produceRecords(OLD_TOPIC, 1))
                .rootCause()
                .isInstanceOf(AuthorizationException.class);
    }

    private void sendRecord(KafkaProducer<String, String> producer, String value)
            throws InterruptedException, ExecutionException {
        newTopicRecords.add(new LogRecord(
                0, producer.send(new ProducerRecord<>(NEW_TOPIC, value)).get().offset(), null, value));
    }

    private void assertHealthNamesRecovery(String expectedReason) {
        String option = "--command-config=" + fixture.getCluster().getSecurity().getClientConfigFile();
        CommandResult health = Polling.pollUntil(
                StockClients.TIMEOUT,
                StockClients.POLL_TIMEOUT,
                () -> fixture.runCommandInJvm("cluster", "health", option),
                result -> result.toString().contains(expectedReason));
        assertThat(health.output() + health.errorOutput()).contains(expectedReason, "epochlog cluster recover");
        assertThat(health.exitCode()).isNotZero();
    }

    private CommandResult runRecovery(int nodeId, String... options) {
        return TestProcess.createEpochlog(
                        "cluster",
                        "recover",
                        "--config=" + fixture.getCluster().getDirectory().getConfigFile(nodeId))
                .addArguments(options)
                .run();
    }

    private StockClients getUserClients() {
        Map<String, String> settings = new HashMap<>(fixture.getCluster().getClientSettings());
        settings.keySet().removeIf(key -> key.startsWith("ssl.keystore"));
        settings.put("security.protocol", "SASL_SSL");
        settings.put("sasl.mechanism", "SCRAM-SHA-256");
        settings.put(
                "sasl.jaas.config",
                "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
                        .formatted(USER_NAME, PASSWORD));
        return new StockClients(fixture.getBootstrapServers(), settings);
    }

    private static AclBinding createAcl(ResourceType type, String name) {
        return new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry("User:" + USER_NAME, "*", AclOperation.ALL, AclPermissionType.ALLOW));
    }
}
