package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Apache Kafka's own command-line tools, unchanged, as separate processes. */
@Tag("long")
class KafkaToolsTest {
    private static final String REASSIGN = "reassign.ReassignPartitionsCommand";
    private static final String GROUPS = "consumer.group.ConsumerGroupCommand";

    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture(ClusterSpec.DEFAULTS.withBrokerCount(4));

    @TempDir
    Path directory;

    private final StockClients clients = FIXTURE.getClients();

    @Test
    void administersTopicsAndSettings() {
        runTool("TopicCommand", "--create --topic settings --partitions 2 --config retention.ms=60000");
        runTool("TopicCommand", "--alter --topic settings --partitions 5");
        runTool(
                "ConfigCommand",
                "--alter --topic settings --add-config max.message.bytes=2048 --delete-config retention.ms");

        assertThat(runTool("TopicCommand", "--describe --topic settings"))
                .contains("PartitionCount: 5", "ReplicationFactor: 3", "max.message.bytes=2048")
                .doesNotContain("retention.ms");
        assertThat(runTool("ConfigCommand", "--describe --topic settings")).contains("max.message.bytes=2048");
        assertThat(runTool("ConfigCommand", "--describe --broker 1 --all")).contains("node.id=1");
        assertThat(runToolUnchecked("ConfigCommand", "--alter --topic settings --add-config min.insync.replicas=0")
                        .assertExitCode(1)
                        .errorOutput())
                .contains("min.insync.replicas='0' is invalid");
        assertThat(runToolUnchecked("ConfigCommand", "--alter --broker 1 --add-config log.level=debug")
                        .assertExitCode(1)
                        .errorOutput())
                .contains("cannot be changed while a broker runs");

        runTool("TopicCommand", "--delete --topic settings");
        assertThat(runTool("TopicCommand", "--list")).doesNotContain("settings");
    }

    @Test
    void runsPerformanceTestsAndResetsOffsets() throws Exception {
        clients.createTopic("perf", 1);
        assertThat(runTool("ProducerPerformance", "--topic perf --num-records 2000 --record-size 100 --throughput -1"))
                .contains("2000 records sent");
        assertThat(runTool(
                        "ConsumerPerformance", "--topic perf --num-records 2000 --group perf-readers --timeout 60000"))
                .contains(", 2000, ");

        runTool(GROUPS, "--reset-offsets --group perf-readers --topic perf --to-offset 1500 --execute");

        assertThat(clients.fetchCommittedOffsets("perf-readers")).containsEntry(new TopicPartition("perf", 0), 1_500L);
        assertThat(runTool(GROUPS, "--describe --group perf-readers")).containsPattern("perf +0 +1500 +2000 +500");
        assertThat(runTool(GROUPS, "--list")).contains("perf-readers");
        assertThat(runTool("ConfigCommand", "--describe --entity-type groups")).contains("perf-readers");
        assertThat(runTool(GROUPS, "--delete --group perf-readers")).contains("successful");
        assertThat(runTool("LogDirsCommand", "--describe --topic-list perf"))
                .containsPattern("\"partition\":\"perf-0\",\"size\":2\\d{5}");
    }

    @Test
    void throttlesCancelsAndCompletesReassignment() throws Exception {
        runTool("TopicCommand", "--create --topic moved --replica-assignment 0:1:2");
        List<LogRecord> records = clients.produceRecords("moved", 10_000);
        String plan = " --reassignment-json-file "
                + writeJson("{'version':1,'partitions':[{'topic':'moved','partition':0,'replicas':[3,1,2]}]}");

        assertThat(runTool(REASSIGN, "--execute --throttle 1000" + plan)).contains("Successfully started");
        assertThat(runTool(REASSIGN, "--list")).contains("adding: 3", "removing: 0");
        assertThat(runTool(REASSIGN, "--verify" + plan)).contains("still in progress");
        assertThat(runTool(REASSIGN, "--cancel" + plan)).contains("Successfully cancelled");
        waitForOutput("TopicCommand", "--describe --topic moved", "Replicas: 0,1,2\t");

        runTool(REASSIGN, "--execute --throttle 1000" + plan);
        runTool(REASSIGN, "--execute --additional --throttle 5000000" + plan);
        waitForOutput(REASSIGN, "--verify" + plan, "Clearing broker-level throttles");

        assertThat(FIXTURE.runCommandInJvm("reassignment", "status").output())
                .contains("No partition is moving", "50.0 MiB/s");
        assertThat(runTool("LeaderElectionCommand", "--election-type preferred --topic moved --partition 0"))
                .containsPattern("Successfully completed|already elected");
        assertThat(runTool("TopicCommand", "--describe --topic moved")).contains("Leader: 3", "Replicas: 3,1,2");
        assertThat(clients.readTopic("moved")).isEqualTo(records);
    }

    @Test
    void executesItsOwnRollbackPlan() throws Exception {
        runTool("TopicCommand", "--create --topic reverted --replica-assignment 0:1:2");
        String plan = " --reassignment-json-file "
                + writeJson("{'version':1,'partitions':[{'topic':'reverted','partition':0,'replicas':[3,1,2]}]}");
        String rollbackPlan = runTool(REASSIGN, "--execute" + plan)
                .lines()
                .filter(line -> line.startsWith("{"))
                .findFirst()
                .orElseThrow();
        assertThat(rollbackPlan).contains("node-0");
        waitForOutput("TopicCommand", "--describe --topic reverted", "Replicas: 3,1,2\t");

        writeJson(rollbackPlan);
        runTool(REASSIGN, "--execute" + plan);
        waitForOutput("TopicCommand", "--describe --topic reverted", "Replicas: 0,1,2\t");
        assertThat(runTool(REASSIGN, "--verify" + plan)).contains("reverted-0-0 completed successfully");

        writeJson(rollbackPlan.replace("node-0", "other"));
        assertThat(runToolUnchecked(REASSIGN, "--execute" + plan)
                        .assertExitCode(1)
                        .output())
                .contains("LogDirNotFoundException");
    }

    @Test
    void keepsRecordsDeletedAfterLeaderIsKilled() throws Exception {
        runTool("TopicCommand", "--create --topic trimmed --replica-assignment 2:1:0");
        List<LogRecord> records = clients.produceRecords("trimmed", 1_000);
        String request = "{'version':1,'partitions':[{'topic':'trimmed','partition':0,'offset':OFFSET}]}";

        assertThat(runTool(
                        "DeleteRecordsCommand", "--offset-json-file " + writeJson(request.replace("OFFSET", "1001"))))
                .contains("OffsetOutOfRange");
        assertThat(runTool("DeleteRecordsCommand", "--offset-json-file " + writeJson(request.replace("OFFSET", "333"))))
                .contains("low_watermark: 333");
        FIXTURE.getCluster().restartNode(2);
        FIXTURE.getCluster().waitUntilHealthy();

        assertThat(clients.readTopic("trimmed")).isEqualTo(records.subList(333, 1_000));
    }

    private Path writeJson(String singleQuotedJson) throws IOException {
        return Files.writeString(directory.resolve("request.json"), singleQuotedJson.replace('\'', '"'));
    }

    private static void waitForOutput(String tool, String arguments, String expectedText) {
        assertThat(Polling.pollUntil(
                        StockClients.TIMEOUT,
                        StockClients.POLL_TIMEOUT,
                        () -> runTool(tool, arguments),
                        output -> output.contains(expectedText)))
                .contains(expectedText);
    }

    private static String runTool(String tool, String arguments) {
        CommandResult result = runToolUnchecked(tool, arguments).assertSuccess();
        return result.output() + result.errorOutput();
    }

    private static CommandResult runToolUnchecked(String tool, String arguments) {
        return FIXTURE.createKafkaTool(tool)
                .addArguments(arguments.split(" ", -1))
                .run();
    }
}
