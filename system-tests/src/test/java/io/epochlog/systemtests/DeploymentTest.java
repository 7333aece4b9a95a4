package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeOverrides;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.launcher.PortRange;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.StockClients;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A secure cluster with a second, unauthenticated listener and JSON logs, administered through the command line. */
class DeploymentTest {
    private static final PortRange PORTS = PortRange.reservePorts(3);

    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture(createSpec());

    private final LocalCluster cluster = FIXTURE.getCluster();
    private final StockClients superUser = FIXTURE.getClients();
    private final StockClients anonymous =
            new StockClients("127.0.0.1:" + PORTS.getBasePort() + ",127.0.0.1:" + (PORTS.getBasePort() + 1));

    @AfterAll
    static void releasePorts() {
        PORTS.close();
    }

    @Test
    void clientsStayOnTheirListenerThroughFailover() throws Exception {
        String topic = superUser.createTopic("gate", 6);
        assertThatThrownBy(() -> anonymous.produceRecords(topic, 1))
                .rootCause()
                .isInstanceOf(AuthorizationException.class);
        runCommand("acl add ANONYMOUS --operation read,write --topic gate --group gate");
        try (Admin admin = anonymous.createAdmin()) {
            assertThat(admin.describeCluster().nodes().get())
                    .hasSize(3)
                    .allMatch(
                            node -> node.host().equals("localhost") && node.port() == PORTS.getBasePort() + node.id());
        }

        try (var producer = anonymous.createProducer(Map.of());
                var consumer = anonymous.createConsumer(Map.of("group.id", "gate"))) {
            for (int index = 0; index < 60; index++) {
                if (index == 30) {
                    cluster.killNode(2);
                }
                producer.send(new ProducerRecord<>(topic, index % 6, "key", "value-" + index))
                        .get();
            }
            consumer.subscribe(List.of(topic));
            assertThat(StockClients.pollRecords(consumer, 60)).hasSize(60).isEqualTo(superUser.readTopic(topic));
        } finally {
            cluster.startNode(2);
            cluster.waitUntilHealthy();
        }

        assertThat(runCommand("acl remove ANONYMOUS --operation write --topic gate")
                        .getLines())
                .hasSize(2);
        assertThat(runCommand("acl list --json").parseJson()).hasSize(3);
        assertThatThrownBy(() -> anonymous.produceRecords(topic, 1))
                .rootCause()
                .isInstanceOf(AuthorizationException.class);
        waitForMessage("action=CreateAcls", "ALLOW WRITE to User:ANONYMOUS from host=* on LITERAL topic=gate");
    }

    @Test
    void clientWithoutAclsCreatesNoTopicAndSeesNoTransaction() throws Exception {
        var automaticCreation = Map.<ConfigResource, Collection<AlterConfigOp>>of(
                new ConfigResource(ConfigResource.Type.BROKER, ""),
                List.of(new AlterConfigOp(
                        new ConfigEntry("auto.create.topics.enable", "true"), AlterConfigOp.OpType.SET)));
        try (Admin denied = anonymous.createAdmin();
                Admin allowed = superUser.createAdmin();
                var deniedProducer = anonymous.createProducer(Map.of("enable.idempotence", false));
                var allowedProducer = superUser.createProducer(Map.of("transactional.id", "secret"))) {
            assertThatThrownBy(denied.incrementalAlterConfigs(automaticCreation).all()::get)
                    .hasCauseInstanceOf(AuthorizationException.class);
            allowed.incrementalAlterConfigs(automaticCreation).all().get();
            allowedProducer.initTransactions();

            assertThatThrownBy(() -> deniedProducer.partitionsFor("denied")).isInstanceOf(AuthorizationException.class);
            assertThat(allowedProducer.partitionsFor("allowed")).hasSize(1);
            assertThat(allowed.listTopics().names().get()).doesNotContain("denied");
            assertThat(allowed.listTransactions().all().get()).hasSize(1);
            assertThat(denied.listTransactions().all().get()).isEmpty();
        } finally {
            runCommand("cluster defaults --delete-config auto.create.topics.enable");
        }
    }

    @Test
    void managesUsersWithoutLoggingPasswords(@TempDir Path directory) throws Exception {
        runCommand("user set-password billing --password-file "
                + Files.writeString(directory.resolve("password"), "\uFEFFbattery-staple \r\n\r\n"));
        assertThat(runCommand("user list").output()).contains("billing", "SCRAM-SHA-256", "SCRAM-SHA-512");
        Map<String, String> settings = Map.of(
                "security.protocol",
                "SASL_SSL",
                "ssl.truststore.type",
                "PEM",
                "ssl.truststore.location",
                cluster.getSecurity().getAuthorityFile().toString(),
                "sasl.mechanism",
                "SCRAM-SHA-512",
                "sasl.jaas.config",
                "org.apache.kafka.common.security.scram.ScramLoginModule required username=billing password=\"battery-staple\";");
        try (Admin user = new StockClients(cluster.getBootstrapServers(), settings).createAdmin()) {
            assertThat(user.listTopics().names().get()).isEmpty();
            runCommand("user delete billing");
            assertThatThrownBy(() -> user.listTopics().names().get())
                    .hasCauseInstanceOf(SaslAuthenticationException.class);
        }

        CommandResult repetition = FIXTURE.runCommandInJvm(
                "user",
                "delete",
                "billing",
                "--command-config=" + cluster.getSecurity().getClientConfigFile());
        assertThat(repetition.exitCode()).isOne();
        assertThat(repetition.errorOutput()).contains("user=billing has no stored credential");

        waitForMessage("set the password of user=billing");
        waitForMessage("delete user=billing");
        assertThat(readMessages()).noneMatch(message -> message.contains("battery-staple") || message.contains("salt"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void logsDestructiveChangesAndMembers(String name) throws Exception {
        TopicPartition partition = new TopicPartition(superUser.createTopic(name, 1), 0);
        superUser.produceRecords(name, 5);
        try (var consumer =
                superUser.createConsumer(Map.of("group.id", name, "group.protocol", name, "client.id", "a\"\nb"))) {
            consumer.subscribe(List.of(name));
            StockClients.pollRecords(consumer, 5);
        }
        try (Admin admin = superUser.createAdmin()) {
            admin.alterConsumerGroupOffsets(name, Map.of(partition, new OffsetAndMetadata(2)))
                    .all()
                    .get();
            admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
            admin.deleteConsumerGroups(List.of(name)).all().get();
            admin.deleteTopics(TopicCollection.ofTopicIds(List.of(admin.describeTopics(List.of(name))
                            .allTopicNames()
                            .get()
                            .get(name)
                            .topicId())))
                    .all()
                    .get();
            assertThatThrownBy(admin.deleteTopics(List.of(name)).all()::get)
                    .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
        }

        String source = " principal=User:CN=admin address=127.0.0.1 ";
        waitForMessage("joined group=" + name, "client.id=a\"\nb");
        waitForMessage("left group=" + name);
        waitForMessage("action=OffsetCommit" + source, "group=%s topic=%s offsets=[0:2]".formatted(name, name));
        waitForMessage("action=DeleteRecords" + source, "topic=" + name + " partition=0 beforeOffset=1");
        waitForMessage("action=DeleteGroups" + source, "group=" + name);
        waitForMessage("action=DeleteTopics" + source, "topic=" + name);
        waitForMessage("action=DeleteTopics" + source, "result: success");
        waitForMessage("action=DeleteTopics" + source, "result: [UNKNOWN_TOPIC_OR_PARTITION]", name);
        assertThat(readMessages()).noneMatch(message -> message.contains("requested: topicId="));
    }

    @Test
    void logsExpiredMember() throws Exception {
        String topic = superUser.createTopic("expiry", 1);
        superUser.produceRecords(topic, 1);
        // A static member does not leave when it closes.
        try (var consumer = superUser.createConsumer(
                Map.of("group.id", "expiry", "group.instance.id", "first", "session.timeout.ms", 6_000))) {
            consumer.subscribe(List.of(topic));
            StockClients.pollRecords(consumer, 1);
        }
        waitForMessage("member=first-", "expired from group=expiry");
    }

    @Test
    void consumeSelectsByKeyAndTime() throws Exception {
        String topic = superUser.createTopic("filtered", 1);
        Instant start = Instant.now().minusSeconds(60);
        try (var producer = superUser.createProducer(Map.of())) {
            for (int second : List.of(0, 3, 1, 6, 5, 2, 4)) {
                producer.send(new ProducerRecord<>(
                                topic,
                                0,
                                start.plusSeconds(second).toEpochMilli(),
                                second == 4 ? "other" : "ship",
                                "at-" + second))
                        .get();
            }
        }
        assertThat(FIXTURE.runCommand(
                                "consume",
                                topic,
                                "--key=ship",
                                "--from-time=" + start.plusSeconds(2),
                                "--until-time=" + start.plusSeconds(6),
                                "--command-config=" + cluster.getSecurity().getClientConfigFile())
                        .assertSuccess()
                        .getLines())
                .containsExactly("at-3", "at-5", "at-2");
    }

    private static ClusterSpec createSpec() {
        ClusterSpec spec = ClusterSpec.DEFAULTS
                .withSettings(ClusterSecurity.createSettings())
                .withSettings(Map.of("log.format", "json"));
        for (int brokerId = 0; brokerId < 3; brokerId++) {
            spec = spec.withNodeOverrides(
                    brokerId,
                    new NodeOverrides(
                            NodeOverrides.NONE.host(),
                            List.of(),
                            Map.of(
                                    "listener.local.port",
                                    Integer.toString(PORTS.getBasePort() + brokerId),
                                    "listener.local.advertised.host",
                                    "localhost")));
        }
        return spec;
    }

    private CommandResult runCommand(String arguments) {
        CommandResult result = FIXTURE.runCommandInJvm((arguments + " --command-config="
                                + cluster.getSecurity().getClientConfigFile())
                        .split(" "))
                .assertSuccess();
        FIXTURE.refreshBrokerMetadata();
        return result;
    }

    private void waitForMessage(String... expectedParts) {
        Predicate<String> isExpected = message -> Stream.of(expectedParts).allMatch(message::contains);
        Polling.waitUntil(StockClients.TIMEOUT, () -> readMessages().stream().anyMatch(isExpected));
        assertThat(readMessages())
                .as("a message with %s", List.of(expectedParts))
                .anyMatch(isExpected);
    }

    /** Returns the messages of all brokers, up to their last complete lines. */
    private List<String> readMessages() {
        List<String> messages = new ArrayList<>();
        ObjectMapper mapper = new ObjectMapper();
        try {
            for (NodeSpec broker : cluster.getBrokers()) {
                String text = Files.readString(cluster.getDirectory().getLogFile(broker.id()));
                for (String line : text.substring(0, text.lastIndexOf('\n'))
                        .lines()
                        .filter(line -> line.startsWith("{"))
                        .toList()) {
                    messages.add(mapper.readTree(line).get("formattedMessage").asText());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return messages;
    }
}
