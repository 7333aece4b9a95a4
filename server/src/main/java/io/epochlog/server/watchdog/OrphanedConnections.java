package io.epochlog.server.watchdog;

import java.io.IOException;
import java.net.ConnectException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Resets the connections of a broker that has ended, at the clients that missed the kernel's one reset. A consumer in a long
 * poll sends nothing that would cause another.
 *
 * <p>It connects from each connection's local address to its client address. A client that still has the connection answers
 * the SYN with an acknowledgement of the old stream, and this kernel answers that with a reset that the client accepts. Any
 * other client refuses. This needs no privilege, and does not keep a new broker from binding the port.
 */
final class OrphanedConnections {
    /** Short in total, because a service manager restarts the broker only after this process has ended. */
    private static final List<Integer> ATTEMPT_DURATIONS_MS = List.of(100, 200, 400, 800, 200);

    private OrphanedConnections() {}

    static void resetConnections(List<ConnectionAddresses> connections) throws InterruptedException {
        List<Probe> probes =
                new ArrayList<>(connections.stream().map(Probe::new).toList());
        for (int index = 0; index < ATTEMPT_DURATIONS_MS.size() && !probes.isEmpty(); index++) {
            probes.forEach(Probe::startAttempt);
            Thread.sleep(ATTEMPT_DURATIONS_MS.get(index));
            probes.removeIf(Probe::finishAttempt);
        }
    }

    private static final class Probe {
        private final ConnectionAddresses addresses;
        private @Nullable SocketChannel channel;

        Probe(ConnectionAddresses addresses) {
            this.addresses = addresses;
        }

        void startAttempt() {
            try {
                channel = SocketChannel.open();
                channel.setOption(StandardSocketOptions.SO_REUSEADDR, true).configureBlocking(false);
                channel.bind(addresses.localAddress()).connect(addresses.clientAddress());
            } catch (IOException _) {
                // The kernel is still closing the old connection with a FIN, or another broker listens on the port.
            }
        }

        /** Returns whether the client has shown that it no longer has the connection. */
        boolean finishAttempt() {
            try (SocketChannel attempt = channel) {
                return attempt != null && attempt.isConnectionPending() && attempt.finishConnect();
            } catch (IOException failure) {
                return failure instanceof ConnectException;
            }
        }
    }
}
