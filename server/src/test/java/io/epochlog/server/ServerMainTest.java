package io.epochlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.server.disk.FileDisk;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs real processes with the shipped JVM options. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServerMainTest {
    private static final String WATCHDOG_STARTED = "The watchdog is active|this system forbids access";

    @TempDir
    Path directory;

    private final Map<String, String> environment = new HashMap<>();
    private final List<Process> processes = new ArrayList<>();
    private final List<ServerSocket> heldPorts = new ArrayList<>();
    private final List<ServerSocket> reservedPorts = new ArrayList<>();

    @AfterEach
    void stopProcesses() throws Exception {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
        for (ServerSocket socket : heldPorts) {
            socket.close();
        }
    }

    @Test
    void reportsUnknownKeyInOneLine() throws Exception {
        Process broker = startNode("node.id=1", "controllers=7@127.0.0.1:" + holdPort(), "rak=a");

        assertThat(readOutputAtExit(broker, 2)).singleElement().asString().endsWith("did you mean rack?");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"data.directory=${DATA_DIRECTORY}", "data.directory=TEMP/a:TEMP/b", "advertised.host=localhost:9"
            })
    void refusesValueThatItWouldMisread(String template) throws Exception {
        String entry = template.replace("TEMP", directory.toString());
        Process broker = startNode("node.id=1", "controllers=7@127.0.0.1:" + holdPort(), entry);

        assertThat(readOutputAtExit(broker, 2)).singleElement().asString().contains(entry.split("=", -1));
    }

    @Test
    void reportsKafkaPortInUseBeforeWritingData() throws Exception {
        int port = holdPort();
        Process broker = startBroker(port);

        assertThat(readOutputAtExit(broker, 2).getLast())
                .startsWith("epochlog: cannot listen on listen.host=127.0.0.1 kafka.port=" + port);
        assertThat(directory.resolve("data").toFile().list()).containsExactly(".lock");
    }

    @Test
    void startsWithoutWarningsAndKeepsItsDirectoryLocked() throws Exception {
        BufferedReader output = startBroker(findFreePort()).inputReader();
        String line;
        do {
            line = output.readLine();
            assertThat(line).contains(" INFO ");
        } while (!line.contains("Listening for clients"));

        assertThat(readOutputAtExit(startBroker(findFreePort()), 2))
                .containsExactly(
                        "epochlog: data.directory=" + directory.resolve("data") + " is in use by another process");
    }

    @Test
    void keepsItsDirectoryLockedAfterTheLockFileIsDeleted() throws Exception {
        Process broker = startBroker(findFreePort());
        // Between its fork and its exec, the watchdog's process shares the lock's descriptor.
        waitForLine(broker, WATCHDOG_STARTED);
        Path dataDirectory = directory.resolve("data");
        Files.delete(dataDirectory.resolve(FileDisk.LOCK_FILE));

        assertThatThrownBy(() -> FileDisk.lockDirectory(dataDirectory).close())
                .hasMessageContaining("is in use by another process");

        broker.destroyForcibly().waitFor();
        FileDisk.lockDirectory(dataDirectory).close();
    }

    @Test
    void deniesOtherUsersAccessToExistingAndNewFiles() throws Exception {
        Path dataDirectory = Files.createDirectory(directory.resolve("data"));
        Files.setPosixFilePermissions(dataDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));

        waitForLine(startBroker(findFreePort()), "Listening for clients");
        processes.getLast().destroyForcibly().waitFor();

        try (Stream<Path> files = Files.walk(dataDirectory)) {
            assertThat(files.filter(file -> !file.endsWith(".lock")))
                    .hasSizeGreaterThan(1)
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .endsWith("---"));
        }
    }

    @Test
    void restartsWatchdogThatHasEnded() throws Exception {
        Process broker = startBroker(findFreePort());
        waitForLine(broker, WATCHDOG_STARTED);

        broker.children().forEach(ProcessHandle::destroyForcibly);

        waitForLine(broker, "The watchdog has ended");
        waitForLine(broker, WATCHDOG_STARTED);
    }

    @Test
    void startsWatchdogWithoutTheBrokersJvmOptions() throws Exception {
        environment.put("JAVA_TOOL_OPTIONS", "-XX:+UseG1GC");

        assertThat(startBroker(findFreePort())
                        .inputReader()
                        .lines()
                        .filter(line -> line.matches("(?i).*watchdog.*"))
                        .findFirst())
                .get(InstanceOfAssertFactories.STRING)
                .containsPattern(WATCHDOG_STARTED);
    }

    /** The hosts file is empty, and 192.0.2.1 is reserved for documentation. */
    @ParameterizedTest
    @ValueSource(strings = {"broker.example", "192.0.2.1"})
    void exitsWithRestartableStatusUntilItsAddressExists(String host) throws Exception {
        environment.put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")));
        Process broker = startNode(
                "node.id=1",
                "controllers=7@127.0.0.1:" + holdPort(),
                "listen.host=" + host,
                "allow.unauthenticated=true");

        assertThat(readOutputAtExit(broker, 1))
                .noneMatch(line -> line.contains("Exception"))
                .last()
                .asString()
                .contains("listen.host=" + host);
    }

    @Test
    void loadsNativeTransportWithoutTemporaryDirectory() throws Exception {
        environment.put("JAVA_TOOL_OPTIONS", "-Djava.io.tmpdir=/dev/null/tmp");

        waitForLine(startBroker(findFreePort()), "network.transport=epoll");
        assertThat(directory.resolve("data").toFile().list()).doesNotContain(".native-codecs");
    }

    private static void waitForLine(Process process, String regex) {
        assertThat(process.inputReader().lines().anyMatch(Pattern.compile(regex).asPredicate()))
                .as("a line matches regex=%s", regex)
                .isTrue();
    }

    private Process startBroker(int kafkaPort) throws IOException {
        return startNode(
                "node.id=1",
                "controllers=7@127.0.0.1:" + holdPort(),
                "kafka.port=" + kafkaPort,
                "peer.port=" + findFreePort(),
                "metrics.port=" + findFreePort());
    }

    private Process startNode(String... lines) throws IOException {
        while (!reservedPorts.isEmpty()) {
            reservedPorts.removeLast().close();
        }
        String entries = String.join("\n", lines);
        Path configFile = Files.writeString(
                directory.resolve(processes.size() + ".properties"),
                (entries.contains("data.directory=") ? "" : "data.directory=data\n") + "node.role=broker\n" + entries);
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../config/broker.jvm-options",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ServerMain.class.getName(),
                        configFile.toString())
                .redirectErrorStream(true);
        builder.environment().putAll(environment);
        processes.add(builder.start());
        return processes.getLast();
    }

    private static List<String> readOutputAtExit(Process process, int expectedStatus) throws InterruptedException {
        List<String> lines = process.inputReader().lines().toList();
        assertThat(process.waitFor()).as("exit status after %s", lines).isEqualTo(expectedStatus);
        return lines;
    }

    private int holdPort() throws IOException {
        heldPorts.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        return heldPorts.getLast().getLocalPort();
    }

    /** The port stays bound until the next node starts, so that the kernel cannot return it twice. */
    private int findFreePort() throws IOException {
        int port = holdPort();
        reservedPorts.add(heldPorts.removeLast());
        return port;
    }
}
