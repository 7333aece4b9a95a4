package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.io.StringReader;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** P5 for Java and librdkafka clients of a broker that stops answering without closing its connections. */
@Tag("long")
@Tag("timed")
class SilentBrokerTest {
    private static final Duration FAULT_DURATION = VerifiedLoad.STALL_LIMIT.plusSeconds(2);
    private static final Path CLIENT_FILES = Installation.getHomeDirectory().resolve("config/clients");
    private static final Path NO_SETTINGS = Path.of("/dev/null");
    private static final String JAVA_DEFAULTS = """
            request.timeout.ms=30000
            socket.connection.setup.timeout.ms=10000
            group.protocol=classic
            """;

    @Order(1)
    @RegisterExtension
    final NamespaceNetwork network = new NamespaceNetwork(ClusterSpec.DEFAULTS);

    @Order(2)
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(network.createSpec());

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void freesDefaultClientsOfFrozenBroker() throws Exception {
        assertFailover("frozen broker, default settings", JAVA_DEFAULTS, NO_SETTINGS, () -> {
            fixture.getCluster().pauseNode(0);
            Thread.sleep(FAULT_DURATION);
            fixture.getCluster().resumeNode(0);
        });
    }

    @Test
    void freesClientsWithShippedSettingsOfBrokerThatIsCutOff() throws Exception {
        assertFailover(
                "broker cut off, shipped settings",
                Files.readString(CLIENT_FILES.resolve("java.properties")),
                CLIENT_FILES.resolve("librdkafka.properties"),
                () -> {
                    network.dropBetween(List.of(0), List.of(1, 2, 1000, 1001, 1002, NamespaceNetwork.CLIENTS));
                    Thread.sleep(FAULT_DURATION);
                    network.restoreLinks();
                });
    }

    @Test
    void repeatsLostResetOfKilledBroker() throws Exception {
        assertThat(readAfterLostReset(0)).hasMessage("Connection reset");
        fixture.getCluster().startCluster();

        ProcessHandle.of(fixture.getCluster().getPid(1).orElseThrow())
                .orElseThrow()
                .children()
                .forEach(ProcessHandle::destroyForcibly);
        ClusterControl.waitUntil("the watchdog has ended", () -> fixture.readMetric(1, "watchdog_active") == 0);
        assertThat(readAfterLostReset(1)).as("without the watchdog").isInstanceOf(SocketTimeoutException.class);
        fixture.getCluster().startCluster();
    }

    /** The kernel resets a killed process's connection if it has unread bytes. Returns how the client's wait ends. */
    private IOException readAfterLostReset(int brokerId) throws Exception {
        LocalCluster cluster = fixture.getCluster();
        NodeSpec broker = cluster.getNode(brokerId);
        try (Socket socket = new Socket(broker.host(), broker.kafkaPort())) {
            socket.setSoTimeout((int) VerifiedLoad.STALL_LIMIT.toMillis());
            Thread.sleep(500);
            cluster.pauseNode(brokerId);
            socket.getOutputStream().write(0);
            // Until the broker's kernel has acknowledged the byte, the client would retransmit it and get another
            // reset.
            Thread.sleep(300);
            network.dropBetween(List.of(brokerId), List.of(NamespaceNetwork.CLIENTS));
            cluster.killNode(brokerId);
            network.restoreLinks();
            return catchIOException(() -> socket.getInputStream().read());
        }
    }

    private void assertFailover(
            String description, String javaSettings, Path librdkafkaFile, VerifiedLoad.FaultAction fault)
            throws Exception {
        Properties settings = new Properties();
        settings.load(new StringReader(javaSettings));
        String groupProtocol = (String) settings.remove("group.protocol");
        Map<String, String> workload = new HashMap<>(Map.of("group_protocol", groupProtocol));
        for (String key : settings.stringPropertyNames()) {
            List.of("producer.", "consumer.").forEach(prefix -> workload.put(prefix + key, settings.getProperty(key)));
        }
        try (TestProcess librdkafka = new TestProcess(
                                ExternalPrograms.requirePython(),
                                Path.of(getClass()
                                                .getResource("librdkafka_clients.py")
                                                .toURI())
                                        .toString(),
                                fixture.getBootstrapServers(),
                                fixture.getClients().createTopic("librdkafka", 6),
                                "6",
                                groupProtocol,
                                librdkafkaFile.toString())
                        .start();
                VerifiedLoad load = new VerifiedLoad(fixture, workload)) {
            librdkafka.waitForOutput("delivered 0 20 ");
            control.waitForPreferredLeaders(load.getTopic());
            int earlierLineCount = (int) librdkafka.readOutput().lines().count();

            load.assertFailover(description + ", Java", fault);

            librdkafka.getProcess().destroy();
            List<String> lines = librdkafka.waitForExit().assertSuccess().getLines();
            int sentCount = Integer.parseInt(lines.getLast().substring("sent ".length()));
            assertThat(fixture.getClients().readTopic("librdkafka")).hasSize(sentCount);
            assertThat(lines).filteredOn(line -> line.startsWith("delivered ")).hasSize(sentCount);
            VerifiedLoad.assertStall(
                    description + ", librdkafka",
                    lines.subList(earlierLineCount, lines.size() - 1).stream()
                            .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
                            .max()
                            .orElseThrow());
            load.verifyHistory();
        }
    }
}
