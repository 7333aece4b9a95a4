package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Defects of stock clients. Only a test's last assertion throws {@link AssertionFailedError}. */
@Tag("long")
class KnownClientIssuesTest {
    /** An unplanned leader change refreshes the client's metadata, which hides the defect in that round. */
    private static final int ROUND_COUNT = 5;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    /** A retry omits every broker that has answered, although the refused partition has moved to one of them. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void kafkaJsResendsPartitionThatMovedToLeaderThatHasAnswered() throws Exception {
        for (int round = 0; round < ROUND_COUNT; round++) {
            String topic = "events-" + round;
            sendAroundLeaderChange(topic);

            List<Integer> writtenPartitions = fixture.getClients().readTopic(topic).stream()
                    .filter(record -> "second".equals(record.value()))
                    .map(LogRecord::partition)
                    .distinct()
                    .toList();
            assertThat(writtenPartitions).isEqualTo(List.of(0, 1));
        }
    }

    /** The client abandons a join that only new metadata caused if a poll returns before the SyncGroup response. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void kafkaPythonAppliesAssignmentOfAddedPartitions() throws Exception {
        String python = ExternalPrograms.requirePython();
        String version = getLastLine(new TestProcess(python, "-c", "import kafka; print(kafka.__version__)").run());
        assumeTrue(version.equals("2.3.0"), "the defect is not confirmed for kafka-python " + version);

        for (int round = 0; round < ROUND_COUNT; round++) {
            int appliedPartitionCount = addPartitionsForRestartedMember(python, "events-" + round, 3);

            assertThat(appliedPartitionCount).isEqualTo(3);
        }
    }

    /** The backoff overflows at a record's 26th retry, so a batch that mixes retry counts is rebuilt only in part. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void librdkafkaSurvivesTimeoutsOfRefusedRecords() throws Exception {
        String python = ExternalPrograms.requirePython();
        String version = getLastLine(
                new TestProcess(python, "-c", "import confluent_kafka; print(confluent_kafka.libversion()[0])").run());
        assumeTrue(version.startsWith("2.14."), "the defect is not confirmed for librdkafka " + version);
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.createTopics(List.of(new NewTopic("refused", Map.of(0, List.of(0, 1, 2)))
                            .configs(Map.of("min.insync.replicas", "3"))))
                    .all()
                    .get();
            waitForLeaders(admin, "refused", List.of(0));
        }
        fixture.allowStoppedNodes();
        fixture.getCluster().killNode(2);

        String result = getLastLine(ClientProgram.createScript(python, "confluent_refused_records.py")
                .addArguments(fixture.getBootstrapServers(), "refused")
                .run());

        assertThat(result).isEqualTo("running");
    }

    /** Partition 1 moves from broker 1 to broker 0, the leader of partition 0, between two successful sends. */
    private void sendAroundLeaderChange(String topic) throws Exception {
        List<Integer> replicas = List.of(0, 1, 2);
        TestProcess script = ClientProgram.createNodeScript("kafkajs_partial_retry.js")
                .addArguments(
                        fixture.getBootstrapServers(),
                        topic,
                        Integer.toString(fixture.getCluster().getNode(1).kafkaPort()));
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.createTopics(List.of(new NewTopic(topic, Map.of(0, replicas, 1, List.of(1, 0, 2)))))
                    .all()
                    .get();
            waitForLeaders(admin, topic, List.of(0, 1));
            try (TestProcess producer = script.pipeInput().start()) {
                producer.waitForOutput("acknowledged first");
                admin.alterPartitionReassignments(Map.of(
                                new TopicPartition(topic, 1), Optional.of(new NewPartitionReassignment(replicas))))
                        .all()
                        .get();
                waitForLeaders(admin, topic, List.of(0, 0));
                finishScript(producer);
            }
        }
    }

    /** Returns the size of the client's assignment after the coordinator has assigned it {@code partitionCount} partitions. */
    private int addPartitionsForRestartedMember(String python, String topic, int partitionCount) throws Exception {
        fixture.getClients().createTopic(topic, 1);
        try (Admin admin = fixture.getClients().createAdmin();
                TestProcess consumer = ClientProgram.createScript(python, "kafka_python_static_member.py")
                        .addArguments(fixture.getBootstrapServers(), topic, Integer.toString(partitionCount))
                        .pipeInput()
                        .start()) {
            consumer.waitForOutput("restarted");
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount)))
                    .all()
                    .get();
            waitUntil(
                    "an assignment with partitionCount=" + partitionCount,
                    () -> admin.describeConsumerGroups(List.of(topic))
                            .all()
                            .thenApply(groups -> groups.values().stream()
                                    .flatMap(group -> group.members().stream())
                                    .anyMatch(member -> member.assignment()
                                                    .topicPartitions()
                                                    .size()
                                            == partitionCount)));
            return Integer.parseInt(finishScript(consumer));
        }
    }

    private void waitForLeaders(Admin admin, String topic, List<Integer> leaderIds) {
        waitUntil(
                "leaderIds=" + leaderIds,
                () -> admin.describeTopics(List.of(topic))
                        .allTopicNames()
                        .thenApply(topics -> topics.values().stream()
                                .flatMap(description -> description.partitions().stream())
                                .map(partition -> partition.leader() == null
                                        ? -1
                                        : partition.leader().id())
                                .toList()
                                .equals(leaderIds)));
        fixture.refreshBrokerMetadata();
    }

    /** Repeats a request that fails, as one to a broker without the topic's metadata can. */
    private static void waitUntil(String description, Supplier<KafkaFuture<Boolean>> condition) {
        if (!Polling.waitUntil(
                StockClients.TIMEOUT,
                () -> condition
                        .get()
                        .toCompletionStage()
                        .exceptionally(_ -> false)
                        .toCompletableFuture()
                        .join())) {
            throw new IllegalStateException("timeout while waiting for " + description);
        }
    }

    /** Closes the script's input, and returns the last line of its output. */
    private static String finishScript(TestProcess script) throws IOException {
        script.getProcess().getOutputStream().close();
        return getLastLine(script.waitForExit());
    }

    private static String getLastLine(CommandResult result) {
        if (result.exitCode() != 0) {
            throw new IllegalStateException("the script failed: " + result);
        }
        return result.getLines().getLast();
    }
}
