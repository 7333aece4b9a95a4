package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochlog.bench.client.RunNames;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.TestProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bench command against real processes, with stock and light clients. */
@Tag("long")
class BenchCommandTest {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private static final int SHARD_START_DELAY_SECONDS = 25;

    @ParameterizedTest
    @CsvSource({"classic, one_topic", "consumer, all", "consumer, pattern"})
    void mixedClientsVerifyEveryRecordThroughABrokerRestartAndDeleteTheTopics(
            String groupProtocol, String subscription) {
        JsonNode report = createBench(
                        "--clients", "light", "--stock-clients", "1", "--json", "--set", "compression=lz4")
                .addArguments(
                        "--data-directory",
                        CLUSTER.getCluster().getDirectory().root().toString())
                .addArguments("--set", "faults=2:restart:0", "--set", "replay_at_s=4")
                .addArguments("--set", "group_protocol=" + groupProtocol, "--set", "subscription=" + subscription)
                .run()
                .assertSuccess()
                .parseJson();
        long acknowledgedCount = report.at("/verification/acknowledged_count").asLong();
        assertThat(acknowledgedCount).isGreaterThan(6000);
        assertThat(report.at("/verification/delivered_count").asLong()).isEqualTo(3 * acknowledgedCount);
        assertThat(report.at("/faults/0/description").asText()).isEqualTo("restart broker 0");
        assertThat(report.at("/brokers/cpu_micros_per_message").asDouble()).isPositive();
        assertThat(CLUSTER.runCommandInJvm("topic", "list").assertSuccess().output())
                .doesNotContain("bench-");
    }

    @Test
    void appendsToExistingTopicsAndKeepsThem() throws Exception {
        CLUSTER.getClients().createTopic("existing-0", 3);
        CLUSTER.getClients().produceRecords("existing-0", 100);
        String[] arguments =
                "--clients light --json --set existing_topic_prefix=existing --set topics=1 --set warmup_s=0 --set duration_s=1"
                        .split(" ", -1);

        createBench(arguments).addArguments("--set", "partition_count=4").run().assertExitCode(1);
        JsonNode report = createBench(arguments)
                .addArguments("--set", "partition_count=3")
                .run()
                .assertSuccess()
                .parseJson();

        int acknowledgedCount = report.at("/verification/acknowledged_count").asInt();
        assertThat(acknowledgedCount).isPositive();
        assertThat(CLUSTER.getClients().readTopic("existing-0")).hasSize(100 + acknowledgedCount);
    }

    @Test
    void foreignRecordFailsTheRun() throws Exception {
        Map<String, Object> properties = Map.of("bootstrap.servers", CLUSTER.getBootstrapServers());
        try (TestProcess bench = createBench("--set", "group_protocol=classic").start();
                Admin admin = CLUSTER.getCluster().createAdmin();
                KafkaProducer<String, String> producer =
                        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            String topic = Polling.pollUntil(
                            Duration.ofMinutes(1),
                            Duration.ofMillis(100),
                            () -> findBenchTopic(admin),
                            Optional::isPresent)
                    .orElseThrow();
            producer.send(new ProducerRecord<>(topic, "key", "not written by the benchmark"))
                    .get();
            assertThat(bench.waitForExit().assertExitCode(1).output()).contains("CORRUPT in topic", "FAILED");
        }
    }

    @Test
    void shardsMergeIntoOneVerifiedRun(@TempDir Path directory) throws Exception {
        String startTime = Long.toString(Instant.now().getEpochSecond() + SHARD_START_DELAY_SECONDS);
        String firstFile = directory.resolve("0.result").toString();
        String secondFile = directory.resolve("1.result").toString();
        try (TestProcess first = startShard("0/2", startTime, firstFile);
                TestProcess second = startShard("1/2", startTime, secondFile)) {
            first.waitForExit().assertSuccess();
            second.waitForExit().assertSuccess();
        }
        // A member that left would pass its partitions to a shard that is still draining.
        try (Admin admin = CLUSTER.getCluster().createAdmin()) {
            RunNames names = new RunNames(Long.toString(1000 * Long.parseLong(startTime), Character.MAX_RADIX));
            assertThat(admin.describeConsumerGroups(List.of(names.getGroupName(0), names.getGroupName(1)))
                            .all()
                            .get()
                            .values())
                    .allSatisfy(group -> assertThat(group.members()).hasSize(3));
        }
        JsonNode report = CLUSTER.runCommand("bench", "merge", firstFile, secondFile, "--json")
                .assertSuccess()
                .parseJson();
        long acknowledgedCount = report.at("/verification/acknowledged_count").asLong();
        assertThat(acknowledgedCount).isGreaterThan(6000);
        assertThat(report.at("/verification/delivered_count").asLong()).isEqualTo(2 * acknowledgedCount);
        assertThat(CLUSTER.runCommandInJvm("topic", "list").assertSuccess().output())
                .doesNotContain("bench-");
    }

    @Test
    void runsAsManyProcessesAsTheOpenFileLimitNeeds() {
        List<String> command = new ArrayList<>(List.of("prlimit", "--nofile=1500"));
        command.addAll(Installation.createCommand(
                "bench",
                "--json",
                "--clients=light",
                "--set=producer_count=400",
                "--set=max_stall_ms=none",
                "--workload=" + Installation.getHomeDirectory().resolve("bench/workloads/smoke.properties"),
                "--data-directory=" + CLUSTER.getCluster().getDirectory().root()));

        JsonNode report = new TestProcess(command.toArray(String[]::new))
                .run()
                .assertSuccess()
                .parseJson();

        long acknowledgedCount = report.at("/verification/acknowledged_count").asLong();
        assertThat(acknowledgedCount).isGreaterThan(6000);
        assertThat(report.at("/verification/delivered_count").asLong()).isEqualTo(2 * acknowledgedCount);
        assertThat(report.at("/brokers/allocated_bytes_per_message").asDouble()).isPositive();
        assertThat(CLUSTER.runCommandInJvm("topic", "list").assertSuccess().output())
                .doesNotContain("bench-");
    }

    private static TestProcess startShard(String shard, String startTime, String resultFile) {
        return createBench("--clients", "light", "--set", "drain_timeout_s=10")
                .addArguments("--shard", shard, "--start-time", startTime, "--result-file", resultFile)
                .start();
    }

    private static TestProcess createBench(String... arguments) {
        Path workload = Installation.getHomeDirectory().resolve("bench/workloads/smoke.properties");
        return CLUSTER.createCommand("bench", "--workload", workload.toString(), "--set", "max_stall_ms=none")
                .addArguments(arguments);
    }

    private static Optional<String> findBenchTopic(Admin admin) {
        return admin.listTopics().names().toCompletionStage().toCompletableFuture().join().stream()
                .filter(name -> name.startsWith("bench-"))
                .findFirst();
    }
}
