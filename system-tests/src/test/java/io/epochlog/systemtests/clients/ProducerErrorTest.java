package io.epochlog.systemtests.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.faults.ClusterControl;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Stock producers whose batches fail and expire while brokers freeze and die.
 *
 * <p>A program in src/test/clients/errors takes the bootstrap servers, a topic and a profile: {@code default} settings,
 * or {@code expiring} ones. It sends each {@code key:value} line of its input, and prints {@code acknowledged key
 * partition offset} or {@code failed key error}.
 */
@Tag("long")
class ProducerErrorTest {
    private static final Path DIRECTORY =
            Installation.getHomeDirectory().resolve("system-tests/src/test/clients/errors");
    private static final int MAX_BATCH_BYTES = 100_000;
    private static final int OVERSIZED_INTERVAL = 199;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);
    private final List<Run> runs = new ArrayList<>();
    private volatile boolean sendsOversizedRecords = true;
    private volatile boolean stopped;

    private record Run(String topic, TestProcess process, FutureTask<Integer> sentCount) {}

    @Test
    void losesAndDuplicatesNothing() throws Exception {
        for (String profile : List.of("default", "expiring")) {
            for (Map.Entry<String, TestProcess> program : createPrograms().entrySet()) {
                startRun(program.getKey(), program.getValue(), profile);
            }
        }
        runs.forEach(run -> run.process().waitForOutput("failed"));
        injectFaults();
        sendsOversizedRecords = false;
        Thread.sleep(3_000);
        stopped = true;
        for (Run run : runs) {
            checkRun(run);
        }
    }

    @AfterEach
    void stopPrograms() {
        stopped = true;
        runs.forEach(run -> run.process().close());
    }

    /** Returns the interpreter of each program, by file name. */
    private static Map<String, TestProcess> createPrograms() {
        assumeTrue(Files.isDirectory(DIRECTORY.resolveSibling("node_modules")), "npm ci has not run");
        return new TreeMap<>(Map.of(
                "JavaProducer.java",
                new TestProcess(
                        Installation.getJavaExecutable(),
                        "-XX:TieredStopAtLevel=1",
                        "-Dlogback.configurationFile=cli-logback.xml",
                        "-cp",
                        Installation.getClassPath()),
                "confluent_producer.py",
                new TestProcess(ExternalPrograms.requirePython()),
                "aiokafka_producer.py",
                new TestProcess(ExternalPrograms.requireAiokafkaPython()),
                "kafkajs_producer.js",
                new TestProcess(ExternalPrograms.requireProgram("node"))));
    }

    private void startRun(String fileName, TestProcess process, String profile) throws Exception {
        String topic = fixture.getClients()
                .createTopic(fileName + "-" + profile, 3, Map.of("max.message.bytes", String.valueOf(MAX_BATCH_BYTES)));
        process.addArguments(DIRECTORY.resolve(fileName).toString(), fixture.getBootstrapServers(), topic, profile)
                .pipeInput()
                .start();
        OutputStream input = process.getProcess().getOutputStream();
        FutureTask<Integer> sentCount = new FutureTask<>(() -> writeRecords(input));
        Thread.ofPlatform().daemon().start(sentCount);
        runs.add(new Run(topic, process, sentCount));
    }

    private int writeRecords(OutputStream input) throws IOException, InterruptedException {
        int key = 0;
        try (input) {
            for (; !stopped; key++) {
                boolean oversized = sendsOversizedRecords && key % OVERSIZED_INTERVAL == 3;
                input.write((key + ":" + "x".repeat(oversized ? MAX_BATCH_BYTES : 20) + "\n").getBytes(UTF_8));
                if (key % 4 == 3) {
                    input.flush();
                    Thread.sleep(40);
                }
            }
        }
        return key;
    }

    /** Each broker leads one partition of every topic, and follows the others. */
    private void injectFaults() throws InterruptedException {
        LocalCluster cluster = fixture.getCluster();
        List<Integer> brokerIds =
                cluster.getBrokers().stream().map(NodeSpec::id).toList();
        cluster.pauseNode(brokerIds.getFirst());
        Thread.sleep(600);
        for (int brokerId : brokerIds.subList(0, 2)) {
            cluster.killNode(brokerId);
            Thread.sleep(1_000);
            control.startBroker(brokerId);
            cluster.waitUntilHealthy();
        }
        // Nothing commits for longer than the timeouts of the expiring profile.
        brokerIds.subList(1, 3).forEach(cluster::pauseNode);
        Thread.sleep(4_000);
        brokerIds.subList(1, 3).forEach(cluster::resumeNode);
        cluster.waitUntilHealthy();
    }

    private void checkRun(Run run) throws Exception {
        List<String> results = run.process().waitForExit().assertSuccess().getLines();
        int sentCount = run.sentCount().get();
        assertThat(results.size()).as("result count of %s", run.topic()).isEqualTo(sentCount);
        List<LogRecord> records = fixture.getClients().readTopic(run.topic());
        Set<String> expectedLines = records.stream()
                .map(record -> "acknowledged " + record.key() + " " + record.partition() + " " + record.offset())
                .collect(Collectors.toSet());
        assertThat(results.stream().filter(line -> line.startsWith("acknowledged") && !expectedLines.contains(line)))
                .as("acknowledgements of %s that do not match the log", run.topic())
                .isEmpty();
        assertThat(records)
                .as(run.topic())
                .extracting(LogRecord::key)
                .doesNotHaveDuplicates()
                .contains(String.valueOf(sentCount - 1));
        assertThat(records.stream()
                        .collect(Collectors.groupingBy(LogRecord::partition))
                        .values())
                .allSatisfy(partition -> assertThat(partition)
                        .as(run.topic())
                        .map(record -> Integer.parseInt(record.key()))
                        .isSorted());
    }
}
