package io.epochlog.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.server.LoopFixture;
import io.epochlog.server.config.ClientLimits;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.ThrottledLog;
import io.epochlog.server.loop.Transport;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EpollSocketIoTest {
    private final LoopFixture fixture = new LoopFixture();

    @BeforeAll
    static void requireEpoll() {
        assumeTrue(Epoll.isAvailable());
    }

    @AfterEach
    void stopLoops() throws InterruptedException {
        fixture.stopLoops();
    }

    @Test
    void sendsNothingToTheSocketThatReusesAClosedDescriptor() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            SocketIo closed = createSocketIo(Socket.newSocketStream());
            closed.closeSocket();
            Socket successorSocket = Socket.newSocketStream();
            successorSocket.connect(server.getLocalSocketAddress());
            SocketIo successor = createSocketIo(successorSocket);
            try (java.net.Socket client = server.accept()) {
                closed.writeBytes(ByteBuffer.allocateDirect(1).put(0, (byte) 1));
                successor.writeBytes(ByteBuffer.allocateDirect(1).put(0, (byte) 2));
                successor.closeSocket();
                assertThat(client.getInputStream().readAllBytes()).containsExactly(2);
            }
        }
    }

    @Test
    void neverBypassesAHandlerSuchAsTls() throws IOException {
        IoLoop loop = fixture.startLoop(Transport.EPOLL);
        ClientLoop clientLoop = new ClientLoop(
                loop, loop, ClientLimits.DEFAULTS, 1, () -> 0, new ThrottledLog(ClientLoop.class), _ -> {});
        EpollSocketChannel channel = new EpollSocketChannel();
        assertThat(clientLoop.createSocketIo(channel, null)).isInstanceOf(EpollSocketIo.class);
        channel.pipeline().addLast(new ChannelOutboundHandlerAdapter());
        assertThat(clientLoop.createSocketIo(channel, null)).isInstanceOf(ChannelSocketIo.class);
        channel.fd().close();
    }

    @Test
    void leavesQuickAckModeWithALateResponse() throws Exception {
        int tcpLevel = 6;
        int quickAckOption = 12;
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Socket socket = Socket.newSocketStream();
            socket.connect(server.getLocalSocketAddress());
            SocketIo io = createSocketIo(socket);
            try (java.net.Socket client = server.accept()) {
                client.getOutputStream().write(1);
                Thread.sleep(100);
                assertThat(socket.getIntOpt(tcpLevel, quickAckOption)).isEqualTo(1);
                io.writeBytes(ByteBuffer.allocateDirect(1));
                assertThat(socket.getIntOpt(tcpLevel, quickAckOption)).isZero();
                io.closeSocket();
            }
        }
    }

    private SocketIo createSocketIo(Socket socket) {
        IoLoop loop = fixture.startLoop(Transport.EPOLL);
        return new EpollSocketIo(loop, new ReadySockets(loop), socket, null, null);
    }
}
