package io.epochlog.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Transport;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CloseOrderTest {
    private static final InetAddress LOOPBACK = LoopFixture.ANY_LOOPBACK_PORT.getAddress();

    /** Closing this many takes tens of milliseconds. */
    private static final int OTHER_CLIENT_COUNT = 1_000;

    @Test
    void closesThePeerSocketsOfAKilledProcessBeforeItsNewestClientSocket() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, LOOPBACK)) {
            listener.setSoTimeout(50_000);
            Process node = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            Node.class.getName(),
                            Integer.toString(listener.getLocalPort()))
                    .start();
            try (Socket client = listener.accept()) {
                InetSocketAddress peerAddress =
                        new InetSocketAddress(LOOPBACK, new DataInputStream(client.getInputStream()).readInt());
                try (SocketChannel evictedPeer = SocketChannel.open(peerAddress);
                        SocketChannel peer = SocketChannel.open(peerAddress)) {
                    // The node keeps one peer connection, so this shows that it has accepted the second.
                    assertThat(evictedPeer.read(ByteBuffer.allocate(1))).isEqualTo(-1);
                    client.getOutputStream().write(0);
                    try (Socket newestClient = listener.accept()) {
                        node.destroyForcibly();
                        assertThat(newestClient.getInputStream().read()).isEqualTo(-1);
                    }

                    peer.configureBlocking(false);
                    assertThat(peer.read(ByteBuffer.allocate(1))).isEqualTo(-1);
                    assertThatThrownBy(() -> SocketChannel.open(peerAddress).close())
                            .isInstanceOf(ConnectException.class);
                }
            } finally {
                node.destroyForcibly();
            }
        }
    }

    /** Listens for peers, and on request opens many sockets, the last one to the test's port. */
    static final class Node {
        private Node() {}

        static void main(String[] arguments) throws IOException {
            int testPort = Integer.parseInt(arguments[0]);
            IoLoop loop = IoLoop.start(
                    "state", Transport.EPOLL, _ -> Runtime.getRuntime().halt(1));
            int peerPort = new TcpPeerNetwork(1, ProtocolVersions.SUPPORTED, loop, 60_000, 1, null)
                    .bindPort(LoopFixture.ANY_LOOPBACK_PORT);
            List<Socket> sockets = new ArrayList<>(List.of(new Socket(LOOPBACK, testPort)));
            new DataOutputStream(sockets.getFirst().getOutputStream()).writeInt(peerPort);
            var _ = sockets.getFirst().getInputStream().read();
            try (ServerSocket ownListener = new ServerSocket(0, 1, LOOPBACK)) {
                for (int count = 0; count < OTHER_CLIENT_COUNT; count++) {
                    sockets.add(new Socket(LOOPBACK, ownListener.getLocalPort()));
                    sockets.add(ownListener.accept());
                }
                sockets.add(new Socket(LOOPBACK, testPort));
                var _ = sockets.getLast().getInputStream().read();
            }
        }
    }
}
