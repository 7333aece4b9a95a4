package io.epochlog.server.watchdog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The test's own process stands for the frozen broker. */
class FrozenConnectionsTest {
    /** franz-go forgets a coordinator only if the connection attempt itself fails, and not after a later reset. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusesNewConnections() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                FrozenConnections connections = openConnections(listener.getLocalPort())) {
            connections.disconnectClients();

            assertThat(catchIOException(() -> new Socket(listener.getInetAddress(), listener.getLocalPort()).close()))
                    .isInstanceOf(ConnectException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void omitsFinOnlyIfSocketIsSetToResetOnClose(boolean resetOnClose) throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
                Socket accepted = listener.accept();
                FrozenConnections connections = openConnections(listener.getLocalPort())) {
            accepted.setSoLinger(resetOnClose, 0);

            assertThat(connections.disconnectClients()).isOne();

            if (resetOnClose) {
                assertThatThrownBy(() -> client.getInputStream().read()).hasMessage("Connection reset");
            } else {
                assertThat(client.getInputStream().read()).isEqualTo(-1);
            }
        }
    }

    @Test
    void resetsMarkedSocketOnlyAfterItsOutputIsAcknowledged() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket();
                FrozenConnections connections = openConnections(listener.getLocalPort())) {
            client.setReceiveBufferSize(1);
            client.connect(listener.getLocalSocketAddress());
            try (Socket accepted = listener.accept()) {
                accepted.setSoLinger(true, 1);
                accepted.setSoLinger(false, 0);
                accepted.getOutputStream().write(new byte[8_000]);

                connections.disconnectClients();

                assertThat(client.getInputStream().readNBytes(8_000)).hasSize(8_000);
                // The request carries the last acknowledgement.
                client.getOutputStream().write(1);
                assertThat(accepted.getInputStream().read()).isOne();
                connections.resetConnections();
                client.setSoTimeout(30_000);
                assertThatThrownBy(() -> client.getInputStream().read()).hasMessage("Connection reset");
            }
        }
    }

    private static FrozenConnections openConnections(int port) {
        try {
            return new FrozenConnections(ProcessHandle.current().pid(), List.of(port));
        } catch (IOException failure) {
            return Assumptions.abort(failure.getMessage());
        }
    }
}
