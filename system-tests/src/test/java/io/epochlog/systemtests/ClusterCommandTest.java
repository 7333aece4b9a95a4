package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.Polling;
import io.epochlog.launcher.PortRange;
import io.epochlog.launcher.ProcessLifetime;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** cluster start, start-node, stop and health, with the forms and the cluster.json that scripts depend on. */
class ClusterCommandTest {
    private final PortRange ports = PortRange.reservePorts(ClusterSpec.DEFAULTS.countPorts());
    private final String basePort = Integer.toString(ports.getBasePort());
    private final String bootstrapServers =
            ClusterSpec.DEFAULTS.withBasePort(ports.getBasePort()).formatBootstrapServers();
    private Path directory;
    private LocalCluster cluster;

    @BeforeEach
    void selectDirectory(@TempDir Path parentDirectory) {
        directory = parentDirectory.resolve("local cluster \u00e9");
        cluster = new LocalCluster(directory, ProcessLifetime.ATTACHED);
    }

    @AfterEach
    void killNodes() {
        try (ports) {
            cluster.findSpec().ifPresent(_ -> cluster.killCluster());
        }
    }

    @Test
    @Tag("long")
    void detachedClusterFollowsItsLifecycle() throws Exception {
        runClusterCommand("start", "--detach", "--base-port", basePort).assertSuccess();
        JsonNode manifest = readManifest();
        assertThat(manifest.get("bootstrap_servers").asText()).isEqualTo(bootstrapServers);
        assertThat(manifest.get("nodes").findValuesAsText("role"))
                .containsExactly("broker", "broker", "broker", "controller", "controller", "controller");
        assertThat(manifest.at("/nodes/2/kafka_port").asInt()).isEqualTo(ports.getBasePort() + 2);
        StockClients clients = new StockClients(bootstrapServers);
        List<LogRecord> acknowledged = clients.produceRecords(clients.createTopic("events", 3), 100);
        checkHealth("--wait", "90s").assertSuccess();
        runClusterCommand("start-node", "--node-id", "1").assertFailure("broker 1 is already running");
        runClusterCommand("start-node", "--node-id", "7").assertFailure("node-id=7");

        long firstPid = manifest.at("/nodes/1/pid").asLong();
        ProcessHandle.of(firstPid).orElseThrow().destroyForcibly();
        assertThat(waitForExitCode(3).parseJson().get("missing_brokers").toString())
                .isEqualTo("[1]");
        cluster.killNode(2);
        assertThat(waitForExitCode(4).parseJson().get("status").asText()).isEqualTo("unavailable");
        new TestProcess("rm", "-r", manifest.at("/nodes/1/data_directory").asText())
                .run()
                .assertSuccess();
        runClusterCommand("start-node", "--node-id", "1").assertSuccess();
        runClusterCommand("start-node", "--node-id", "2").assertSuccess();
        assertThat(readManifest().at("/nodes/1/pid").asLong()).isPositive().isNotEqualTo(firstPid);
        checkHealth("--wait", "90s").assertSuccess();

        assertThat(runClusterCommand("stop").assertSuccess().output()).contains("Stopped 6 nodes");
        assertThat(readManifest().findValues("pid")).allMatch(JsonNode::isNull);
        assertThat(checkHealth().assertExitCode(1).output()).contains("connection refused");
        runClusterCommand("start", "--detach", "--brokers", "4").assertFailure("brokers=3");
        runClusterCommand("start", "--detach").assertSuccess();
        assertThat(clients.readTopic("events")).isEqualTo(acknowledged);
    }

    @Test
    void foregroundClusterPinsBrokersAndStopsWithItsCommand() throws Exception {
        String cpu = readAllowedCpus(ProcessHandle.current().pid()).replaceFirst("\\D.*", "");
        try (TestProcess start = createClusterCommand(
                        "start", "--base-port", basePort, "--broker-cpus", String.join(":", cpu, cpu, cpu))
                .start()) {
            start.waitForOutput("Press Ctrl-C");
            assertThat(readAllowedCpus(cluster.getPid(0).orElseThrow())).isEqualTo(cpu);
            start.getProcess().destroy();
            start.waitForExit();
        }
        assertThat(readManifest().findValues("pid")).hasSize(6).allMatch(JsonNode::isNull);
    }

    @Test
    @Tag("long")
    void failedStartNamesItsCauseAndLeavesNoProcess() throws Exception {
        int kafkaPort = ports.getBasePort() + 1;
        try (ServerSocket _ = new ServerSocket(kafkaPort, 1, InetAddress.getLoopbackAddress())) {
            runClusterCommand("start", "--detach", "--base-port", basePort)
                    .assertFailure("broker 1 exited", Integer.toString(kafkaPort), "in use");
        }
        assertThat(cluster.listRunningNodeIds()).isEmpty();

        runClusterCommand("start", "--detach", "--base-port", basePort, "--set", "rakc=a")
                .assertFailure("rakc");
        assertThat(cluster.listRunningNodeIds()).isEmpty();

        runClusterCommand("start", "--detach", "--base-port", basePort).assertSuccess();
    }

    private TestProcess createClusterCommand(String... arguments) {
        return TestProcess.createEpochlog("cluster")
                .addArguments(arguments)
                .addArguments("--data-directory", directory.toString());
    }

    private CommandResult runClusterCommand(String... arguments) {
        return createClusterCommand(arguments).run();
    }

    private CommandResult checkHealth(String... options) {
        return TestProcess.createEpochlog("cluster", "health", "--json", "--bootstrap-server", bootstrapServers)
                .addArguments(options)
                .run();
    }

    private CommandResult waitForExitCode(int exitCode) {
        return Polling.pollUntil(
                        StockClients.TIMEOUT,
                        StockClients.POLL_TIMEOUT,
                        this::checkHealth,
                        result -> result.exitCode() == exitCode)
                .assertExitCode(exitCode);
    }

    private JsonNode readManifest() throws IOException {
        return new ObjectMapper().readTree(directory.resolve("cluster.json").toFile());
    }

    private static String readAllowedCpus(long pid) throws IOException {
        return Files.readString(Path.of("/proc/" + pid + "/status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
    }
}
