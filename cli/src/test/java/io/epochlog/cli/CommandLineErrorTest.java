package io.epochlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.PortRange;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Errors that need no cluster. */
class CommandLineErrorTest {
    private final StringWriter errorOutput = new StringWriter();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            topci                                            | 2 | Did you mean: epochlog topic
            topic                                            | 2 | Missing required subcommand
            topic list --timeout soon                        | 2 | is not a duration
            group reset-offsets billing                      | 2 | --to-earliest
            consume events --group billing --offset 1        | 2 | --group excludes
            topic list --bootstrap-server 127.0.0.1          | 1 | is not HOST:PORT
            topic list --bootstrap-server 127.0.0.1:99999    | 1 | outside 0..65535
            topic list --command-config missing.properties   | 1 | cannot read --command-config missing.properties
            cluster stop --data-directory missing-directory  | 1 | has no cluster.json
            cluster start --brokers 1                        | 1 | brokers=1 is outside
            """)
    void explainsInvalidInput(String arguments, int expectedExitCode, String expectedMessage) {
        assertThat(executeCommand(arguments)).isEqualTo(expectedExitCode);
        assertThat(errorOutput.toString())
                .startsWith("error: ")
                .contains(expectedMessage)
                .doesNotContain("\tat ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"topic list", "group list", "produce events", "consume events"})
    void reportsRefusedConnectionWithoutWaitingForTimeout(String arguments) {
        try (PortRange ports = PortRange.reservePorts(1)) {
            String address = "127.0.0.1:" + ports.getBasePort();
            assertThat(executeCommand(arguments + " --bootstrap-server " + address))
                    .isEqualTo(1);
            assertThat(errorOutput.toString()).contains("cannot connect to " + address + " (connection refused)");
        }
    }

    private int executeCommand(String arguments) {
        return Main.createCommandLine()
                .setErr(new PrintWriter(errorOutput, true))
                .execute(arguments.split(" "));
    }
}
