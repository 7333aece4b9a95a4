package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.io.StringReader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Faults that stop no node. The clients must be served while each one lasts. */
@Tag("long")
@Tag("timed")
class PartialFailureFaultTest {
    private static final List<Integer> BROKER_IDS = List.of(0, 1, 2, 3);
    private static final String TOPIC = "second";
    private static final int MAX_RECORD_BYTES = 16 << 20;

    /** Longer than the stall limit. */
    private static final Duration FAULT_DURATION = Duration.ofSeconds(7);

    @Order(1)
    @RegisterExtension
    final NamespaceNetwork network = new NamespaceNetwork(ClusterSpec.DEFAULTS.withBrokerCount(BROKER_IDS.size()));

    @Order(2)
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(network.createSpec());

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void servesWhileTheActiveControllerReachesNoBroker() throws Exception {
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            int activeId = control.waitForActiveController();
            load.assertFailover("brokers cut off from the active controller", () -> {
                network.dropBetween(List.of(activeId), BROKER_IDS);
                Thread.sleep(FAULT_DURATION);
            });
            assertThat(control.waitForActiveController()).isNotEqualTo(activeId);
            load.verifyHistory();
        }
    }

    @Test
    void replicatesALargeRecordOverSlowLinks() throws Exception {
        try (VerifiedLoad load = new VerifiedLoad(fixture);
                KafkaProducer<String, String> producer = createTopicAndProducer()) {
            List.of(1, 2).forEach(brokerId -> network.limitInboundRate(brokerId, 6_000_000));
            load.assertFailover(
                    "other topic, beside a 15 MB record on 6 MB/s links", () -> sendRecord(producer, 15_000_000));
            assertThat(fixture.getClients().readTopic(TOPIC).size()).isEqualTo(1);
            load.verifyHistory();
        }
    }

    @Test
    void leaderThatReachesOnlyAnAddedReplicaHandsOver() throws Exception {
        try (VerifiedLoad load = new VerifiedLoad(fixture);
                KafkaProducer<String, String> producer = createTopicAndProducer();
                Admin admin = fixture.getClients().createAdmin()) {
            for (int index = 0; index < 60; index++) {
                sendRecord(producer, 1_000_000);
            }
            network.limitInboundRate(3, 4_000_000);
            admin.alterPartitionReassignments(Map.of(
                            new TopicPartition(TOPIC, 0), Optional.of(new NewPartitionReassignment(List.of(0, 1, 3)))))
                    .all()
                    .get();
            ClusterControl.waitUntil(
                    "broker 3 is copying", () -> fixture.readMetric(0, "reassignment_sent_bytes_total") > 0);

            load.assertFailover("other topic, beside a leader without its ISR", () -> {
                network.dropBetween(List.of(0), List.of(1, 2));
                long startNanos = System.nanoTime();
                sendRecord(producer, 1);
                VerifiedLoad.assertStall(
                        "leader that reaches only an added replica", (System.nanoTime() - startNanos) / 1_000_000);
            });

            network.restoreLinks();
            network.limitInboundRate(3, 1_000_000_000);
            assertThat(fixture.getClients().readTopic(TOPIC).size()).isEqualTo(61);
            load.verifyHistory();
        }
    }

    @Test
    void replacementServesWhileTheOldProcessRuns(@TempDir Path directory) throws Exception {
        fixture.allowStoppedNodes();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            network.dropBetween(List.of(2), List.of(1000, 1001, 1002));
            try (TestProcess replacement = startSecondProcess(2, 3, directory)) {
                load.assertFailover("replacement beside the running old process", () -> {
                    ClusterControl.waitUntil(
                            "the replacement has registered",
                            () -> control.sumControllerMetric("controller_disk_losses_total") > 0);
                    Thread.sleep(FAULT_DURATION);
                    control.waitForPreferredLeaders(load.getTopic());
                });
                load.verifyHistory();
                assertThat(replacement.getProcess().isAlive()).isTrue();
                assertThat(fixture.getCluster().getPid(2)).isPresent();
            }
        }
    }

    /** Starts a process with the ID {@code brokerId} and an empty disk, on the host of {@code hostNodeId}. */
    private TestProcess startSecondProcess(int brokerId, int hostNodeId, Path directory) throws IOException {
        LocalCluster cluster = fixture.getCluster();
        Properties config = new Properties();
        config.load(new StringReader(Files.readString(cluster.getDirectory().getConfigFile(brokerId))));
        config.setProperty("data.directory", directory.resolve("data").toString());
        config.setProperty("listen.host", cluster.getNode(hostNodeId).host());
        config.setProperty("advertised.host", cluster.getNode(hostNodeId).host());
        Path configFile = directory.resolve("node.properties");
        try (Writer writer = Files.newBufferedWriter(configFile)) {
            config.store(writer, null);
        }
        return new TestProcess(network.getCommandPrefix(hostNodeId).toArray(String[]::new))
                .addArguments(Installation.createCommand("server", "--config", configFile.toString())
                        .toArray(String[]::new))
                .start();
    }

    private KafkaProducer<String, String> createTopicAndProducer() throws Exception {
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.createTopics(List.of(new NewTopic(TOPIC, Map.of(0, List.of(0, 1, 2)))
                            .configs(Map.of("max.message.bytes", String.valueOf(MAX_RECORD_BYTES)))))
                    .all()
                    .get();
        }
        return fixture.getClients().createProducer(Map.of("max.request.size", MAX_RECORD_BYTES));
    }

    private static void sendRecord(KafkaProducer<String, String> producer, int valueBytes) throws Exception {
        producer.send(new ProducerRecord<>(TOPIC, "key", "x".repeat(valueBytes)))
                .get(30, TimeUnit.SECONDS);
    }
}
