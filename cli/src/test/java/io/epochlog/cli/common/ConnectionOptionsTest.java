package io.epochlog.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.launcher.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ConnectionOptionsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "fetch.min.bytes=1, 1200",
        "fetch.max.wait.ms=2000, 2700",
        "fetch.max.wait.ms=2147483647, 2147483647",
        "request.timeout.ms=300, 300"
    })
    void consumerRequestTimeoutIncludesFetchWait(String setting, String expectedTimeoutMs) throws IOException {
        assertThat(createOptions(setting).getConsumerProperties())
                .containsEntry("request.timeout.ms", expectedTimeoutMs);
    }

    @Test
    void refusesRequestTimeoutThatEndsEveryWaitingFetch() throws IOException {
        ConnectionOptions connection =
                createOptions("fetch.min.bytes=1024\nfetch.max.wait.ms=2000\nrequest.timeout.ms=1200");

        assertThatThrownBy(connection::getConsumerProperties)
                .hasMessageContaining("request.timeout.ms=1200 must exceed fetch.max.wait.ms=2000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ISOLATION.LEVEL=read_committed | did you mean isolation.level?
            auto.ofset.reset=earliest      | did you mean auto.offset.reset?
            client.id="billing"            | a value must not be quoted
            client.id=billing  # checked   | a comment needs a line of its own
            """)
    void refusesSettingThatClientsWouldMisread(String setting, String expectedMessage) throws IOException {
        assertThatThrownBy(createOptions(setting)::getClientProperties)
                .isInstanceOf(CommandException.class)
                .hasMessageContainingAll("client.properties", expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "x-UTF-16LE-BOM", "UTF-16LE"})
    void refusesFileInUtf16(String encoding) throws IOException {
        ConnectionOptions connection = createOptions("");
        Files.writeString(
                directory.resolve("client.properties"), "security.protocol=SSL\r\n", Charset.forName(encoding));

        assertThatThrownBy(connection::getClientProperties).hasMessageContaining("the file is not in UTF-8");
    }

    @Test
    void passesOnPasswordsAndKeysOfOtherSoftware() throws IOException {
        ConnectionOptions connection = createOptions("""
                ssl.key.password="a #b
                schema.registry.url=http://localhost:8081
                sasl.mechanism=PLAIN
                sasl.mechanisms=PLAIN
                """);

        assertThat(connection.getClientProperties())
                .containsEntry("ssl.key.password", "\"a #b")
                .containsKeys("schema.registry.url", "sasl.mechanisms");
    }

    @Test
    void reachableBootstrapServerComesFirst() throws IOException {
        try (PortRange ports = PortRange.reservePorts(1);
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
            String unreachableAddress = "127.0.0.1:" + ports.getBasePort();
            String reachableAddress = "127.0.0.1:" + server.getLocalPort();
            ConnectionOptions connection = CommandLine.populateCommand(
                    new ConnectionOptions(), "--bootstrap-server=" + unreachableAddress + "," + reachableAddress);

            assertThat(connection.checkReachable()).containsExactly(reachableAddress, unreachableAddress);
        }
    }

    private ConnectionOptions createOptions(String settings) throws IOException {
        return CommandLine.populateCommand(
                new ConnectionOptions(),
                "--command-config=" + Files.writeString(directory.resolve("client.properties"), settings));
    }
}
