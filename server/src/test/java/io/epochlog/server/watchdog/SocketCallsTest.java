package io.epochlog.server.watchdog;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.server.LoopFixture;
import io.epochlog.server.loop.Transport;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SocketCallsTest {
    private final LoopFixture fixture = new LoopFixture();

    @AfterEach
    void stopLoops() throws InterruptedException {
        fixture.stopLoops();
    }

    /** The socket is not registered until after the reset, like that of a frozen broker. */
    @Test
    void channelClosesAfterResetOfAConnectionThatBothSidesHadClosed() throws Exception {
        Assumptions.assumeTrue(Epoll.isAvailable());
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Socket socket = Socket.newSocketStream();
            socket.connect(server.getLocalSocketAddress());
            EpollSocketChannel channel;
            try (java.net.Socket other = server.accept()) {
                channel = new EpollSocketChannel(socket.intValue());
                new SocketCalls().shutDownOutput(socket.intValue());
                assertThat(other.getInputStream().read()).isEqualTo(-1);
            }
            ByteBuffer input = ByteBuffer.allocateDirect(1);
            while (socket.recv(input, 0, 1) == 0) {
                Thread.sleep(1);
            }

            new SocketCalls().resetConnection(socket.intValue());
            fixture.startLoop(Transport.EPOLL).getNettyLoop().register(channel).sync();

            assertThat(channel.closeFuture().await(LoopFixture.TIMEOUT_MS)).isTrue();
        }
    }
}
