package io.epochlog.server.watchdog;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Ends the client connections of a frozen broker through duplicates of its descriptors. It holds none at other times, so the
 * broker's own {@code close} keeps its effect.
 *
 * <p>A reset is never retransmitted, so each connection first gets a FIN, which is. The reset follows once the client has
 * acknowledged that. It discards the unread requests, which the client is by then sending to another broker. A socket that
 * the broker has marked through {@code SO_LINGER} gets only the reset, once the client has acknowledged its output.
 */
final class FrozenConnections implements AutoCloseable {
    private final SocketCalls calls = new SocketCalls();
    private final File descriptorDirectory;
    private final int processDescriptor;
    private final List<Integer> kafkaPorts;
    private final List<Integer> listeners = new ArrayList<>();
    private final List<Integer> closingSockets = new ArrayList<>();

    /** Fails if this process may not duplicate the broker's descriptors. */
    FrozenConnections(long brokerPid, List<Integer> kafkaPorts) throws IOException {
        this.kafkaPorts = kafkaPorts;
        descriptorDirectory = new File("/proc/" + brokerPid + "/fd");
        processDescriptor = calls.requireSuccess("pidfd_open", calls.openProcess(brokerPid));
        List<Integer> descriptors = listSocketDescriptors();
        if (descriptors.isEmpty()) {
            throw new IOException("cannot read " + descriptorDirectory);
        }
        calls.closeDescriptor(calls.requireSuccess(
                "pidfd_getfd", calls.duplicateDescriptor(processDescriptor, descriptors.getFirst())));
    }

    /** Ends every connection of the Kafka ports, and returns their number. */
    int disconnectClients() {
        for (int descriptor : listSocketDescriptors()) {
            int socket = calls.duplicateDescriptor(processDescriptor, descriptor);
            if (!kafkaPorts.contains(calls.getLocalPort(socket))) {
                calls.closeDescriptor(socket);
            } else if (calls.isListening(socket)) {
                listeners.add(socket);
            } else {
                if (!calls.isResetRequested(socket)) {
                    calls.shutDownOutput(socket);
                }
                closingSockets.add(socket);
            }
        }
        int connectionCount = closingSockets.size();
        resetConnections();
        return connectionCount;
    }

    /** Resets the connections whose output has arrived, and new ones: the kernel completes handshakes for a frozen process. */
    void resetConnections() {
        closingSockets.removeIf(socket -> {
            boolean acknowledged = !calls.hasUnacknowledgedOutput(socket);
            if (acknowledged) {
                calls.resetAndClose(socket);
            }
            return acknowledged;
        });
        for (int listener : listeners) {
            for (int socket = calls.acceptPending(listener); socket >= 0; socket = calls.acceptPending(listener)) {
                calls.resetAndClose(socket);
            }
        }
    }

    /** Call when the broker has resumed or ended. */
    void releaseSockets() {
        closingSockets.forEach(calls::resetAndClose);
        closingSockets.clear();
        listeners.forEach(calls::closeDescriptor);
        listeners.clear();
    }

    @Override
    public void close() {
        releaseSockets();
        calls.closeDescriptor(processDescriptor);
    }

    /** Omits files, because closing the duplicate of one can block on a stalled disk. */
    private List<Integer> listSocketDescriptors() {
        List<Integer> descriptors = new ArrayList<>();
        for (File link : Objects.requireNonNullElse(descriptorDirectory.listFiles(), new File[0])) {
            try {
                if (Files.readSymbolicLink(link.toPath()).toString().startsWith("socket:")) {
                    descriptors.add(Integer.valueOf(link.getName()));
                }
            } catch (IOException _) {
                // Another thread of the broker has closed the descriptor.
            }
        }
        return descriptors;
    }
}
