package io.epochlog.server.peer;

import static io.epochlog.server.LoopFixture.callOnLoop;
import static io.epochlog.server.LoopFixture.runOnLoop;
import static io.epochlog.server.LoopFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Transport;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ConnectTimeoutException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@ParameterizedClass
@MethodSource("io.epochlog.server.LoopFixture#listTransports")
class TcpPeerNetworkTest {
    private static final int ACCEPTOR_ID = 2;
    private static final Codec<ByteBuffer> CODEC = Codec.deriveFrom(ByteBuffer.class);

    private final LoopFixture fixture = new LoopFixture();
    private final RecordingListener initiatorEvents = new RecordingListener();
    private final RecordingListener acceptorEvents = new RecordingListener();
    private final IoLoop loop;
    private final TcpPeerNetwork initiator;
    private final TcpPeerNetwork acceptor;
    private final int port;

    TcpPeerNetworkTest(Transport transport) {
        loop = fixture.startLoop(transport);
        initiator = new TcpPeerNetwork(1, ProtocolVersions.SUPPORTED, loop, LoopFixture.TIMEOUT_MS, 16, null);
        acceptor = new TcpPeerNetwork(ACCEPTOR_ID, ProtocolVersions.SUPPORTED, loop, LoopFixture.TIMEOUT_MS, 16, null);
        port = acceptor.bindPort(LoopFixture.ANY_LOOPBACK_PORT);
        runOnLoop(
                loop,
                () -> acceptor.listen(PeerService.RAFT, connection -> {
                    connection.send(ByteBuffer.allocate(4).putInt(0, connection.getRemoteNodeId()));
                    return acceptorEvents;
                }));
    }

    @AfterEach
    void stopLoops() throws InterruptedException {
        fixture.stopLoops();
    }

    @Test
    void connectionsWithoutHandshakeTakeAQuarterOfTheReservedDescriptors() throws Exception {
        TcpPeerNetwork network = new TcpPeerNetwork(ACCEPTOR_ID, ProtocolVersions.SUPPORTED, loop, 600_000, 16, null);
        network.limitPendingConnections(4);
        int limitedPort = network.bindPort(LoopFixture.ANY_LOOPBACK_PORT);

        try (Socket oldest = new Socket(InetAddress.getLoopbackAddress(), limitedPort);
                Socket _ = new Socket(InetAddress.getLoopbackAddress(), limitedPort)) {
            oldest.setSoTimeout(LoopFixture.TIMEOUT_MS);
            assertThat(oldest.getInputStream().read()).isEqualTo(-1);
        }
    }

    private PeerConnection connect(TcpPeerNetwork network, int nodeId, int targetPort, PeerService service) {
        return callOnLoop(
                loop, () -> network.connect(nodeId, new Endpoint("localhost", targetPort), service, initiatorEvents));
    }

    @Test
    void connectionMovesToTheLoopOfTheNamedShard() throws InterruptedException {
        assumeTrue(loop.getTransport() != Transport.IO_URING, "a broker refuses this transport with several shards");
        IoLoop shardLoop = fixture.startLoop(loop.getTransport());
        PeerNetwork shard = acceptor.createShardNetwork(3, shardLoop);
        runOnLoop(
                shardLoop,
                () -> shard.listen(PeerService.RAFT, connection -> new PeerListener() {
                    @Override
                    public void handleMessage(ByteBuffer message) {
                        connection.send(shardLoop.getNettyLoop().inEventLoop() ? message : ByteBuffer.allocate(0));
                    }

                    @Override
                    public void handleClose(CloseReason reason) {
                        acceptorEvents.handleClose(reason);
                    }
                }));
        // More than the limit of 16 connections, so each close must reach the count on the first loop.
        for (int round = 0; round < 100; round++) {
            ByteBuffer message = ByteBuffer.allocate(100_000).putInt(0, round);
            PeerConnection connection = callOnLoop(loop, () -> {
                PeerConnection pending = initiator.connectToShard(
                        ACCEPTOR_ID, 3, new Endpoint("127.0.0.1", port), PeerService.RAFT, initiatorEvents);
                pending.sendMessage(CODEC, message);
                return pending;
            });
            assertThat(takeNext(initiatorEvents.events)).isEqualTo(CODEC.encode(message));
            runOnLoop(loop, connection::close);
            assertThat(takeNext(acceptorEvents.events)).isEqualTo(CloseReason.CLOSED);
        }
    }

    @Test
    void connectionToAnOfflineShardIsClosed() throws InterruptedException {
        var _ = callOnLoop(
                loop,
                () -> initiator.connectToShard(
                        ACCEPTOR_ID, 1, new Endpoint("127.0.0.1", port), PeerService.RAFT, initiatorEvents));
        assertThat(takeNext(initiatorEvents.events)).isEqualTo(CloseReason.CLOSED);
    }

    @Test
    void deliversMessagesInOrderAndThenTheClose() throws InterruptedException {
        Random random = new Random(1);
        List<ByteBuffer> messages = new ArrayList<>();
        for (int size : new int[] {1, 0, 5_000_000, 3, 16_384, 70_000, 9}) {
            byte[] content = new byte[size];
            random.nextBytes(content);
            messages.add(ByteBuffer.wrap(content));
        }
        PeerConnection connection = callOnLoop(loop, () -> {
            PeerConnection pending =
                    initiator.connect(ACCEPTOR_ID, new Endpoint("127.0.0.1", port), PeerService.RAFT, initiatorEvents);
            messages.forEach(message -> pending.sendMessage(CODEC, message));
            return pending;
        });

        assertThat(takeNext(initiatorEvents.events))
                .isEqualTo(ByteBuffer.allocate(4).putInt(0, 1));
        for (ByteBuffer expected : messages) {
            assertThat(takeNext(acceptorEvents.events)).isEqualTo(CODEC.encode(expected));
        }
        runOnLoop(loop, () -> {
            connection.send(messages.getLast());
            connection.close();
        });
        assertThat(takeNext(acceptorEvents.events)).isEqualTo(messages.getLast());
        assertThat(takeNext(acceptorEvents.events)).isEqualTo(CloseReason.CLOSED);
        assertThat(initiatorEvents.events).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsCloseAfterFinOrReset(boolean sendsReset) throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream()
                    .write(ByteBufUtil.getBytes(
                            Handshake.createOffer(ProtocolVersions.SUPPORTED, PeerService.RAFT, 1, ACCEPTOR_ID, 0)
                                    .encode()));
            assertThat(socket.getInputStream().read()).isNotNegative();
            if (sendsReset) {
                socket.setSoLinger(true, 0);
            } else {
                // Closing a socket with unread input sends a reset.
                socket.shutdownOutput();
                socket.getInputStream().readAllBytes();
            }
        }

        assertThat(takeNext(acceptorEvents.events)).isEqualTo(CloseReason.CLOSED);
    }

    @Test
    void deliversAnExitReportThatArrivesInPieces() throws Exception {
        ExitReport report = new ExitReport(7, UUID.randomUUID());
        runOnLoop(loop, () -> acceptor.listenForExits(acceptorEvents.events::add));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setTcpNoDelay(true);
            for (byte value : ExitReportDecoder.encodeReport(report)) {
                socket.getOutputStream().write(value);
            }

            assertThat(takeNext(acceptorEvents.events)).isEqualTo(report);
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void connectsToALaterAddressWhileOneRefusesAndOneIsSilent() throws Exception {
        InetAddress silentAddress = InetAddress.ofLiteral("127.0.0.3");
        // Linux drops further SYNs once the accept queue holds one connection more than the backlog.
        try (ServerSocket _ = new ServerSocket(port, 1, silentAddress);
                Socket _ = new Socket(silentAddress, port);
                Socket _ = new Socket(silentAddress, port)) {
            connect(
                    createNetwork(InetAddress.ofLiteral("127.0.0.2"), silentAddress, InetAddress.getLoopbackAddress()),
                    ACCEPTOR_ID,
                    port,
                    PeerService.RAFT);

            assertThat(takeNext(initiatorEvents.events)).isNotInstanceOf(CloseReason.class);
        }
    }

    @Test
    void reportsRefusedOnceEveryAddressHasRefused() throws Exception {
        connect(
                createNetwork(InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.3")),
                ACCEPTOR_ID,
                port,
                PeerService.RAFT);

        assertThat(takeNext(initiatorEvents.events)).isEqualTo(CloseReason.REFUSED);
    }

    private TcpPeerNetwork createNetwork(InetAddress... hostAddresses) {
        return new TcpPeerNetwork(
                1,
                ProtocolVersions.SUPPORTED,
                loop,
                LoopFixture.TIMEOUT_MS,
                16,
                null,
                new HostResolver(loop, _ -> List.of(hostAddresses)));
    }

    @Test
    void reportsRefusedWhereNoProcessListens() throws Exception {
        try (Socket boundWithoutListening = new Socket()) {
            boundWithoutListening.bind(LoopFixture.ANY_LOOPBACK_PORT);
            connect(initiator, ACCEPTOR_ID, boundWithoutListening.getLocalPort(), PeerService.RAFT);

            assertThat(takeNext(initiatorEvents.events)).isEqualTo(CloseReason.REFUSED);
        }
    }

    @Test
    void reportsClosedForWrongNodeAbsentServiceAndSilentPeer() throws Exception {
        connect(initiator, 99, port, PeerService.RAFT);
        assertThat(takeNext(initiatorEvents.events)).isEqualTo(CloseReason.CLOSED);
        connect(initiator, ACCEPTOR_ID, port, PeerService.REPLICATION);
        assertThat(takeNext(initiatorEvents.events)).isEqualTo(CloseReason.CLOSED);
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            connect(
                    new TcpPeerNetwork(1, ProtocolVersions.SUPPORTED, loop, 50, 16, null),
                    ACCEPTOR_ID,
                    silent.getLocalPort(),
                    PeerService.RAFT);
            assertThat(takeNext(initiatorEvents.events)).isEqualTo(CloseReason.CLOSED);
        }
        assertThat(TcpPeerNetwork.classifyConnectFailure(new ConnectTimeoutException("connection timed out")))
                .isEqualTo(CloseReason.CLOSED);
    }

    @Test
    void closesConnectionOnMalformedMessageAndStopsOnOtherExceptions() throws InterruptedException {
        acceptorEvents.failure = new MalformedDataException("expected");
        PeerConnection first = connect(initiator, ACCEPTOR_ID, port, PeerService.RAFT);
        runOnLoop(loop, () -> first.sendMessage(CODEC, ByteBuffer.allocate(1)));
        assertThat(takeNext(acceptorEvents.events)).isEqualTo(CloseReason.CLOSED);
        assertThat(fixture.failures).isEmpty();

        acceptorEvents.failure = new IllegalStateException("expected");
        PeerConnection second = connect(initiator, ACCEPTOR_ID, port, PeerService.RAFT);
        runOnLoop(loop, () -> second.sendMessage(CODEC, ByteBuffer.allocate(1)));
        assertThat(takeNext(fixture.failures)).isSameAs(acceptorEvents.failure);
    }

    @Test
    void closesConnectionWithoutTheMagicNumber() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(new byte[] {0, 0, 0, 20});

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void negotiatesTheHighestSharedVersion() {
        assertThat(new Handshake(1, 9, 0, 1, 2).negotiateAnswer(ProtocolVersions.SUPPORTED, 2))
                .isEqualTo(new Handshake(ProtocolVersions.SUPPORTED.max(), ProtocolVersions.SUPPORTED.max(), 0, 2, 1));
        assertThatThrownBy(() -> new Handshake(8, 9, 0, 1, 2).negotiateAnswer(ProtocolVersions.SUPPORTED, 2))
                .hasMessageContaining("protocol versions 8..9");
    }

    @Test
    void namesThePortThatIsInUse() {
        assertThatThrownBy(() -> initiator.bindPort(new InetSocketAddress("127.0.0.1", port)))
                .isInstanceOf(OperatorException.class)
                .hasMessageStartingWith("cannot listen on listen.host=127.0.0.1 peer.port=" + port);
    }

    private static final class RecordingListener implements PeerListener {
        final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
        volatile RuntimeException failure;

        @Override
        public void handleMessage(ByteBuffer message) {
            if (failure != null) {
                throw failure;
            }
            events.add(ByteBuffer.allocate(message.remaining()).put(message).flip());
        }

        @Override
        public void handleClose(CloseReason reason) {
            events.add(reason);
        }
    }
}
