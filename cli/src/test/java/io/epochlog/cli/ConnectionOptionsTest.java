package io.epochlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ConnectionOptionsTest {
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
}
