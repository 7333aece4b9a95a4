package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.Installation;
import io.epochlog.launcher.Polling;
import io.epochlog.launcher.PortRange;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The packaged archive, unpacked elsewhere and run through a symbolic link. */
@Tag("long")
class DistributionTest {
    private static final String VERSION = System.getProperty("epochlog.version");

    @TempDir
    Path directory;

    private Path executable;
    private Path demoDirectory;

    @BeforeEach
    void unpackArchive() throws IOException {
        Path installDirectory = Files.createDirectory(directory.resolve("install directory"));
        Path archive = Installation.getHomeDirectory().resolve("target/epochlog-" + VERSION + ".tar.gz");
        new TestProcess("tar", "-xzf", archive.toString(), "-C", installDirectory.toString())
                .run()
                .assertSuccess();
        executable = Files.createSymbolicLink(
                directory.resolve("epochlog"), installDirectory.resolve("epochlog-" + VERSION + "/bin/epochlog"));
        demoDirectory = Files.createDirectory(directory.resolve("demo"));
    }

    @Test
    void demoPassesAndCleansUp() {
        CommandResult result =
                createCommand("demo", "--temporary-directory", "demo").run().assertSuccess();
        assertThat(result.output()).contains("Longest stall", "PASSED").doesNotContain("Cluster is ready");
        assertThat(demoDirectory).isEmptyDirectory();
    }

    @Test
    void terminatedDemoCleansUp() {
        try (TestProcess demo =
                createCommand("demo", "--temporary-directory", "demo").start()) {
            demo.waitForErrorOutput("Cluster is ready");
            List<ProcessHandle> nodes = demo.getProcess().children().toList();
            assertThat(nodes).hasSizeGreaterThanOrEqualTo(6);
            demo.getProcess().destroy();
            assertThat(demo.waitForExit().errorOutput()).doesNotContain("\tat ");
            assertThat(Polling.waitUntil(
                            StockClients.TIMEOUT,
                            () -> nodes.stream()
                                    .allMatch(node -> node.info().command().isEmpty())))
                    .isTrue();
            assertThat(demoDirectory).isEmptyDirectory();
        }
    }

    @Test
    void nodesExitWithKilledDemo() {
        try (TestProcess demo =
                createCommand("demo", "--temporary-directory", "demo").start()) {
            demo.waitForErrorOutput("Cluster is ready");
            List<ProcessHandle> nodes = demo.getProcess().children().toList();
            assertThat(nodes)
                    .hasSizeGreaterThanOrEqualTo(6)
                    .allMatch(node -> node.info().command().isPresent());
            demo.getProcess().destroyForcibly();
            assertThat(Polling.waitUntil(
                            StockClients.TIMEOUT,
                            () -> nodes.stream()
                                    .allMatch(node -> node.info().command().isEmpty())))
                    .isTrue();
        }
    }

    @Test
    void findsJdk25BesideOlderOneOrExplainsHowToInstallIt() throws IOException {
        Path olderJdk = Files.createDirectories(directory.resolve("jdks/jdk-17"));
        Files.writeString(olderJdk.resolve("release"), "JAVA_VERSION=\"17.0.15\"\n");
        Files.createSymbolicLink(Files.createDirectory(olderJdk.resolve("bin")).resolve("java"), Path.of("/bin/false"));
        // This PATH has the programs that the scripts need, but no java.
        Path programDirectory = Files.createDirectory(directory.resolve("programs"));
        new TestProcess(
                        "sh",
                        "-c",
                        "for name in bash cat dirname grep readlink; do ln -s \"$(command -v $name)\" .; done")
                .setWorkingDirectory(programDirectory)
                .run()
                .assertSuccess();
        TestProcess command = createCommand("--version")
                .setEnvironment("PATH", programDirectory.toString())
                .setEnvironment("JAVA_HOME", olderJdk.toString())
                .setEnvironment("EPOCHLOG_JDK_PATH", olderJdk.getParent().toString());

        command.run().assertFailure("requires JDK 25", "Install");

        Files.createSymbolicLink(olderJdk.resolveSibling("jdk-25"), Path.of(System.getProperty("java.home")));
        assertThat(command.run().assertSuccess().output()).isEqualTo("epochlog " + VERSION + "\n");
    }

    @Test
    void nodesUseTheAotCacheUntilAJarChanges() throws IOException {
        Path home = executable.toRealPath().getParent().getParent();
        Files.writeString(
                home.resolve("bench/workloads/aot-training.properties"),
                Files.readString(home.resolve("bench/workloads/aot-training.properties"))
                        .replaceAll("(?m)^faults=.*", "")
                        .replaceAll("duration_s=.*", "duration_s=1")
                        .replaceAll("rate_per_broker=.*", "rate_per_broker=100"));
        try (PortRange ports = PortRange.reservePorts(30)) {
            new TestProcess(home.resolve("bin/create-aot-cache").toString())
                    .setEnvironment("BASE_PORT", Integer.toString(ports.getBasePort()))
                    .run()
                    .assertSuccess();
        }
        TestProcess server = createCommand("server", "--config", "missing.properties")
                .setEnvironment("EPOCHLOG_JVM_OPTIONS", "-Xlog:class+load");
        String cachedClassLine = "io.epochlog.server.config.NodeConfig source: shared objects file";
        assertThat(server.run().output()).contains(cachedClassLine);

        Files.write(home.resolve("lib/epochlog-testkit-" + VERSION + ".jar"), new byte[1], StandardOpenOption.APPEND);

        CommandResult result = server.run();
        assertThat(result.output()).doesNotContain(cachedClassLine);
        assertThat(result.errorOutput()).contains("run bin/create-aot-cache");
    }

    @Test
    void systemdAcceptsTheUnit() throws IOException {
        Path home = executable.toRealPath().getParent().getParent();
        // The unit's paths cannot contain the space of the installation directory.
        Path homeLink = Files.createSymbolicLink(directory.resolve("home"), home);
        Path unit = Files.writeString(
                directory.resolve("epochlog@broker.service"),
                Files.readString(home.resolve("config/epochlog@.service"))
                        .replace("/opt/epochlog", homeLink.toString()));

        CommandResult result = new TestProcess(
                        ExternalPrograms.requireProgram("systemd-analyze"), "verify", unit.toString())
                .run()
                .assertSuccess();

        // An unknown directive or a bad value is only a warning.
        assertThat(result.output() + result.errorOutput()).doesNotContain("epochlog");
    }

    @Test
    void bashCompletesCommandsAndOptions() {
        String script = """
                source <(./epochlog completion)
                print_completions() {
                  COMP_WORDS=("$@") COMP_CWORD=$(($# - 1)) COMP_LINE="$*"
                  _complete_epochlog
                  echo "${COMPREPLY[@]}"
                }
                print_completions epochlog clu
                print_completions bin/epochlog cluster he
                print_completions epochlog topic create --part
                """;

        CommandResult result = runScript(script);

        assertThat(result.assertSuccess().getLines())
                .map(String::strip)
                .containsExactly("cluster", "health", "--partitions");
    }

    @ParameterizedTest
    @ValueSource(strings = {"data.directory=\\\n  a,b,\\\r\n  c,\\\n  d\n", "# comment\\\nshard.count=04\\"})
    void memoryLimitsFollowTheShardCountInAnySyntax(String setting) throws IOException {
        Files.writeString(directory.resolve("shards.properties"), "unknown.key=1\n" + setting);

        CommandResult result = runScript("bash -x ./epochlog server --config shards.properties");

        assertThat(result.errorOutput()).contains("-Xmx3584m -XX:MaxDirectMemorySize=4g");
    }

    @Test
    void argumentsAreUtf8InAnyLocale() {
        runScript("LC_ALL=C ./epochlog \"$(printf 'M\\303\\241laga')\"").assertFailure(2, "'M\u00e1laga'");
        runScript("./epochlog topic create \"$(printf 'M\\341laga')\"").assertFailure(2, "cannot be decoded as UTF-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"topic list", "simulate", "bench", "server"})
    void jvmWarningsAndErrorsGoToStandardError(String command) {
        Map.of("-Xlog:gc+jni+cds", "No tag set matches", "-Xms1k", "Too small initial heap")
                .forEach((option, expectedText) -> {
                    CommandResult result =
                            runScript("EPOCHLOG_JVM_OPTIONS=%s ./epochlog %s --unknown".formatted(option, command));

                    assertThat(result.output()).isEmpty();
                    assertThat(result.errorOutput()).contains(expectedText);
                });
    }

    @ParameterizedTest
    @CsvSource({
        "node.role=Controller, false",
        "'#comment\\rnode.role : controller\\r', false",
        "\\357\\273\\277node.role=controller, false",
        "'#node.role=controller\\nrack=node.role=controller\\nnode.role=broker', true"
    })
    void serverGetsTheJvmOptionsOfItsRole(String escapedConfig, boolean expectedBroker) {
        CommandResult result = runScript(
                "printf '%s' >node.properties; EPOCHLOG_JVM_OPTIONS=-XX:+PrintCommandLineFlags ./epochlog server --config node.properties 2>&1"
                        .formatted(escapedConfig));

        assertThat(result.output()).contains("-XX:MaxGCPauseMillis=" + (expectedBroker ? 10 : 20));
    }

    @Test
    void serverRefusesTheJvmOptionsOfAnotherRole() throws IOException {
        Files.writeString(
                directory.resolve("node.properties"),
                "node.role=contr\\u006fller\nnode.id=1000\ndata.directory=node.properties/data\ncontrollers=1000@127.0.0.1:9093\n");

        runScript("./epochlog server --config node.properties").assertFailure(2, "selected broker.jvm-options");
    }

    private CommandResult runScript(String script) {
        return new TestProcess("bash", "-c", script)
                .setWorkingDirectory(directory)
                .setEnvironment("JAVA_HOME", System.getProperty("java.home"))
                .run();
    }

    private TestProcess createCommand(String... arguments) {
        return new TestProcess(executable.toString())
                .addArguments(arguments)
                .setWorkingDirectory(directory)
                .setEnvironment("JAVA_HOME", System.getProperty("java.home"));
    }
}
