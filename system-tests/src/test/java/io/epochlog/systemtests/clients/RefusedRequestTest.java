package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.systemtests.faults.ClusterControl;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each library continues after the refusals of requests that only may be late. The programs are in src/test/clients/refusals. */
@Tag("long")
class RefusedRequestTest {
    private static final int ABORT_COUNT = 2;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final List<Client> clients = new ArrayList<>();

    /** A program that answers each line of its input with one line. Its topic, transactional ID and group are named {@code name}. */
    private record Client(String name, TestProcess process) {
        List<String> readAnswers() {
            return process.readOutput().lines().toList();
        }
    }

    @AfterEach
    void stopClients() {
        clients.forEach(client -> client.process().close());
    }

    /** All libraries share the leader changes, which take most of the time. */
    @Test
    void clientsContinueOnConnectionsThatAreOlderThanLeadersAbortsAndCommits() throws Exception {
        startClients();
        for (Client client : clients) {
            commitIdleGroup(client);
        }
        moveLeadersTo(0);
        runCommands("connect", "commit_offset 1", "begin_transaction", "send_record first");
        moveLeadersTo(1);
        moveLeadersTo(0);

        runCommands("commit_offset 2", "send_record second", "send_offset 2", "commit_transaction");
        for (int index = 0; index < ABORT_COUNT; index++) {
            runCommands("begin_transaction", "send_record aborted", "send_offset 9", "abort_transaction");
        }
        runCommands("begin_transaction", "send_record third", "send_offset 3", "commit_transaction");

        for (Client client : clients) {
            checkResults(client);
        }
        assertThat(fixture.readMetric(0, "kafka_late_request_refusals_total")).isGreaterThan(clients.size());
        // aiokafka cannot delete groups.
        for (Client client :
                clients.stream().filter(each -> !each.name().equals("aiokafka")).toList()) {
            checkGroupDeletion(client);
        }
    }

    @Test
    void refusedChangeFailsVisiblyAndSucceedsWhenItIsRepeated() throws Exception {
        startClients();
        runCommands("connect");
        try (Admin admin = fixture.getClients().createAdmin()) {
            for (Client client : clients) {
                // Each client opens its connections, and finds other clients' changes on them in the second round.
                for (int round = 0; round < 2; round++) {
                    checkRetentionChange(client, admin);
                    if (!client.name().equals("aiokafka")) {
                        checkRecordDeletion(client, admin);
                    }
                }
                admin.deleteTopics(List.of(client.name())).all().get();
                fixture.getClients().createTopic(client.name(), 1);
                repeatUntilExecuted(
                        client,
                        "delete_topic",
                        () -> !admin.listTopics().names().get().contains(client.name()));
            }
        }
    }

    private void checkRetentionChange(Client client, Admin admin) throws Exception {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, client.name());
        var change = new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
        repeatUntilExecuted(client, "set_retention 3600000", () -> {
            Config config = admin.describeConfigs(List.of(topic)).all().get().get(topic);
            return config.get("retention.ms").value().equals("3600000");
        });
    }

    private void checkRecordDeletion(Client client, Admin admin) throws Exception {
        long lastOffset =
                fixture.getClients().produceRecords(client.name(), 1).getFirst().offset();
        TopicPartition partition = new TopicPartition(client.name(), 0);
        repeatUntilExecuted(
                client,
                "delete_records",
                () -> admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                                .partitionResult(partition)
                                .get()
                                .offset()
                        > lastOffset);
    }

    /** Java repeats a change by itself. kafka-python and aiokafka pick any connection, and can fail once on each. */
    private static void repeatUntilExecuted(Client client, String command, Callable<Boolean> isExecuted)
            throws Exception {
        int maxAttemptCount =
                client.name().startsWith("java") ? 1 : client.name().matches("confluent|kafkajs") ? 2 : 4;
        for (int attempt = 1; attempt <= maxAttemptCount; attempt++) {
            String answer = runCommand(List.of(client), command).getFirst();
            assertThat(isExecuted.call())
                    .as("%s of %s with answer=%s", command, client.name(), answer)
                    .isEqualTo(answer.equals("ok"));
            if (answer.equals("ok")) {
                return;
            }
        }
        throw new AssertionError(command + " of " + client.name() + " has failed in attemptCount=" + maxAttemptCount);
    }

    private void startClients() throws Exception {
        String python = ExternalPrograms.requirePython();
        startClient("java-4", ClientProgram.JAVA_4_CONSUMER_PROTOCOL.createJavaProgram("refusals/JavaCommands.java"));
        startClient("java-3", ClientProgram.JAVA_3_9.createJavaProgram("refusals/JavaCommands.java"));
        startClient("kafkajs", ClientProgram.createNodeScript("refusals/kafkajs_client.js"));
        startClient("confluent", createPythonProgram(python, "confluent"), "");
        startClient("kafka-python", createPythonProgram(python, "kafka-python"), "");
        startClient("kafka-python-named", createPythonProgram(python, "kafka-python"), "billing");
        startClient("aiokafka", createPythonProgram(ExternalPrograms.requireAiokafkaPython(), "aiokafka"), "");
    }

    private static TestProcess createPythonProgram(String python, String library) {
        return ClientProgram.createScript(python, "refusals/python_client.py").addArguments(library);
    }

    private void startClient(String name, TestProcess process, String... furtherArguments) throws Exception {
        fixture.getClients().createTopic(name, 1);
        process.addArguments(fixture.getBootstrapServers(), name).addArguments(furtherArguments);
        clients.add(new Client(name, process.pipeInput().start()));
    }

    private void moveLeadersTo(int brokerId) {
        fixture.runCommandInJvm("broker", "drain", String.valueOf(brokerId), "--cancel")
                .assertSuccess();
        for (int otherId : List.of((brokerId + 1) % 3, (brokerId + 2) % 3)) {
            fixture.runCommandInJvm("broker", "drain", String.valueOf(otherId)).assertSuccess();
        }
    }

    private void runCommands(String... commands) throws IOException {
        for (String command : commands) {
            List<String> answers = runCommand(clients, command);
            for (int index = 0; index < clients.size(); index++) {
                assertThat(answers.get(index))
                        .as("the answer of %s to %s", clients.get(index).name(), command)
                        .isEqualTo("ok");
            }
        }
    }

    private static List<String> runCommand(List<Client> receivers, String command) throws IOException {
        int answerIndex = receivers.getFirst().readAnswers().size();
        for (Client client : receivers) {
            var input = client.process().getProcess().getOutputStream();
            input.write((command + "\n").getBytes(StandardCharsets.UTF_8));
            input.flush();
        }
        List<String> answers = new ArrayList<>();
        for (Client client : receivers) {
            ClusterControl.waitUntil(
                    client.name() + " answers " + command,
                    () -> client.readAnswers().size() > answerIndex
                            || !client.process().getProcess().isAlive());
            assertThat(client.readAnswers())
                    .as(client.process().readErrorOutput())
                    .hasSizeGreaterThan(answerIndex);
            answers.add(client.readAnswers().get(answerIndex));
        }
        return answers;
    }

    private void checkResults(Client client) throws Exception {
        StockClients stockClients = fixture.getClients();
        TopicPartition partition = new TopicPartition(client.name(), 0);
        try (KafkaConsumer<String, String> consumer =
                stockClients.createConsumer(Map.of("isolation.level", "read_committed"))) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            assertThat(StockClients.pollRecords(consumer, 3))
                    .extracting(LogRecord::value)
                    .containsExactly("first", "second", "third");
        }
        assertThat(stockClients.fetchCommittedOffsets(client.name())).isEqualTo(Map.of(partition, 2L));
        ClusterControl.waitUntil(
                "the marker of " + client.name() + " commits its offset",
                () -> fetchOffsets(client.name() + "-source").equals(Map.of(partition, 3L)));
    }

    /** The first deletion opens the connection. The second can fail once, since a commit has followed. */
    private void checkGroupDeletion(Client client) throws Exception {
        String groupId = client.name() + "-idle";
        for (int index = 0; index < 2; index++) {
            String answer =
                    runCommand(List.of(client), "delete_group " + groupId).getFirst();
            if (!answer.equals("ok")) {
                assertThat(fetchOffsets(groupId)).as(answer).isNotEmpty();
                assertThat(runCommand(List.of(client), "delete_group " + groupId))
                        .as("the second attempt of %s", client.name())
                        .containsExactly("ok");
            }
            assertThat(fetchOffsets(groupId)).as(client.name()).isEmpty();
            commitIdleGroup(client);
        }
    }

    private void commitIdleGroup(Client client) throws Exception {
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.alterConsumerGroupOffsets(
                            client.name() + "-idle",
                            Map.of(new TopicPartition(client.name(), 0), new OffsetAndMetadata(0)))
                    .all()
                    .get();
        }
    }

    private Map<TopicPartition, Long> fetchOffsets(String groupId) {
        try {
            return fixture.getClients().fetchCommittedOffsets(groupId);
        } catch (Exception exception) {
            throw new AssertionError(exception);
        }
    }
}
