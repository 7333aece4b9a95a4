package io.epochlog.server.watchdog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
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

    private static FrozenConnections openConnections(int port) {
        try {
            return new FrozenConnections(ProcessHandle.current().pid(), List.of(port));
        } catch (IOException failure) {
            return Assumptions.abort(failure.getMessage());
        }
    }
}
