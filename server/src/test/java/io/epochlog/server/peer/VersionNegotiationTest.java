package io.epochlog.server.peer;

import static io.epochlog.server.LoopFixture.runOnLoop;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.MessageFraming;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Transport;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** This release against a later one, which the test plays on a socket, in both roles. */
@Timeout(60)
class VersionNegotiationTest {
    private static final int LOCAL_ID = 1;
    private static final int LATER_ID = 2;
    private static final int CURRENT_VERSION = ProtocolVersions.SUPPORTED.max();
    private static final byte[] MESSAGE = {42};

    private final LoopFixture fixture = new LoopFixture();
    private final IoLoop loop = fixture.startLoop(Transport.NIO);
    private final TcpPeerNetwork network =
            new TcpPeerNetwork(LOCAL_ID, ProtocolVersions.SUPPORTED, loop, LoopFixture.TIMEOUT_MS, 10, null);
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    private final PeerListener listener = new PeerListener() {
        @Override
        public void handleMessage(ByteBuffer message) {
            events.add(message.get());
        }

        @Override
        public void handleClose(CloseReason reason) {
            events.add(reason);
        }
    };

    @AfterEach
    void stopLoops() throws InterruptedException {
        fixture.stopLoops();
    }

    @Test
    void answersLaterInitiatorWithHighestCommonVersion() throws Exception {
        try (Socket socket = connectToNetwork()) {
            sendHandshakeAndMessage(socket, CURRENT_VERSION, CURRENT_VERSION + 1);

            assertThat(readHandshake(socket))
                    .extracting(Handshake::minVersion, Handshake::maxVersion)
                    .containsOnly(CURRENT_VERSION);
            assertThat(events.take()).isEqualTo((byte) 42);
        }
    }

    @Test
    void refusesInitiatorWithoutCommonVersion() throws Exception {
        try (Socket socket = connectToNetwork()) {
            sendHandshakeAndMessage(socket, CURRENT_VERSION + 1, CURRENT_VERSION + 2);

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            assertThat(events).isEmpty();
        }
    }

    @Test
    void acceptsAnswerOnlyWithOfferedVersion() throws Exception {
        assertThat(answerOffer(CURRENT_VERSION + 1)).isEqualTo(CloseReason.CLOSED);
        assertThat(answerOffer(CURRENT_VERSION)).isEqualTo((byte) 42);
    }

    /** Returns the first event of the initiator. */
    private Object answerOffer(int version) throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            runOnLoop(
                    loop,
                    () -> network.connect(
                            LATER_ID, new Endpoint("127.0.0.1", server.getLocalPort()), PeerService.RAFT, listener));
            try (Socket socket = server.accept()) {
                assertThat(readHandshake(socket))
                        .isEqualTo(Handshake.createOffer(
                                ProtocolVersions.SUPPORTED, PeerService.RAFT, LOCAL_ID, LATER_ID, 0));
                sendHandshakeAndMessage(socket, version, version);
                return events.take();
            }
        }
    }

    private Socket connectToNetwork() throws IOException {
        runOnLoop(loop, () -> network.listen(PeerService.RAFT, _ -> listener));
        return new Socket(InetAddress.getLoopbackAddress(), network.bindPort(LoopFixture.ANY_LOOPBACK_PORT));
    }

    private static void sendHandshakeAndMessage(Socket socket, int minVersion, int maxVersion) throws IOException {
        Handshake handshake = new Handshake(
                minVersion, maxVersion, Handshake.getServiceIndex(PeerService.RAFT, 0), LATER_ID, LOCAL_ID);
        MessageFraming framing = new MessageFraming(minVersion, handshake.serviceIndex(), LATER_ID, LOCAL_ID);
        socket.getOutputStream()
                .write(ByteBufUtil.getBytes(Unpooled.buffer()
                        .writeBytes(handshake.encode())
                        .writeBytes(framing.encodeHeader(ByteBuffer.wrap(MESSAGE)))
                        .writeBytes(MESSAGE)));
    }

    private static Handshake readHandshake(Socket socket) throws IOException {
        return Objects.requireNonNull(Handshake.readFrom(
                Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(Handshake.SIZE_BYTES))));
    }
}
