package io.epochlog.systemtests.faults;

import io.epochlog.launcher.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Forwards a broker's ports from a second loopback address, which the broker must advertise. */
final class BrokerProxy implements AutoCloseable {
    static final String HOST = "127.0.0.2";

    private final List<ServerSocket> listeners = new ArrayList<>();

    interface StreamCopier {
        void copyStream(InputStream source, OutputStream target) throws IOException;
    }

    /** The two directions of one connection, each on its own thread. */
    record Copiers(StreamCopier requests, StreamCopier responses) {
        static final Copiers UNCHANGED = new Copiers(InputStream::transferTo, InputStream::transferTo);
    }

    private interface SocketTask {
        void run() throws IOException;
    }

    BrokerProxy(NodeSpec broker, Supplier<Copiers> kafkaCopiers, Supplier<Copiers> peerCopiers) throws IOException {
        forwardPort(broker, broker.kafkaPort(), kafkaCopiers);
        forwardPort(broker, broker.peerPort(), peerCopiers);
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private void forwardPort(NodeSpec broker, int port, Supplier<Copiers> factory) throws IOException {
        ServerSocket listener = new ServerSocket(port, 50, InetAddress.getByName(HOST));
        listeners.add(listener);
        startThread(() -> {
            while (true) {
                Socket client = listener.accept();
                Copiers copiers = factory.get();
                startThread(() -> {
                    try (client;
                            Socket server = new Socket(broker.host(), port)) {
                        client.setTcpNoDelay(true);
                        server.setTcpNoDelay(true);
                        startThread(() -> {
                            try (server) {
                                copiers.requests().copyStream(client.getInputStream(), server.getOutputStream());
                            }
                        });
                        copiers.responses().copyStream(server.getInputStream(), client.getOutputStream());
                    }
                });
            }
        });
    }

    private static void startThread(SocketTask task) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                task.run();
            } catch (IOException _) {
                // A closed socket ends the task, which closes the other side.
            }
        });
    }
}
