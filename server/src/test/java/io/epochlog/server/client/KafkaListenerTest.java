package io.epochlog.server.client;

import static io.epochlog.server.LoopFixture.runOnLoop;
import static io.epochlog.server.LoopFixture.takeNext;
import static io.epochlog.testkit.ExpectedFailures.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.runtime.OperatorException;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.config.ClientLimits;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Transport;
import io.epochlog.server.monitoring.PrometheusMetrics;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
@ParameterizedClass
@MethodSource("listConfigurations")
class KafkaListenerTest {
    private static final int MIB = 1 << 20;
    private static final long LONG_TIMEOUT_MS = 600_000;

    private final LoopFixture fixture = new LoopFixture();
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    private final List<Socket> sockets = new ArrayList<>();
    private final Set<SocketAddress> trackedAddresses = ConcurrentHashMap.newKeySet();
    private final Transport transport;
    private final IoLoop stateLoop;
    private final List<IoLoop> networkLoops;
    private KafkaListener listener;
    private int port;

    KafkaListenerTest(Transport transport, int networkThreadCount) {
        this.transport = transport;
        stateLoop = fixture.startLoop(transport);
        networkLoops = Stream.generate(() -> fixture.startLoop(transport))
                .limit(networkThreadCount)
                .toList();
    }

    static Stream<Arguments> listConfigurations() {
        return LoopFixture.listTransports()
                .flatMap(transport -> Stream.of(Arguments.of(transport, 0), Arguments.of(transport, 1)));
    }

    @AfterEach
    void stopLoops() throws Exception {
        for (Socket socket : sockets) {
            socket.close();
        }
        fixture.stopLoops();
    }

    @Test
    void answersPipelinedRequestsOfAnySizeInOrder() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connect();
        Random random = new Random(1);
        List<byte[]> requests = new ArrayList<>();
        for (int index = 0; index < 3000; index++) {
            byte[] request = new byte[5 + random.nextInt(index % 500 == 0 ? 2 * MIB : 300)];
            random.nextBytes(request);
            requests.add(request);
        }
        assertEchoedInOrder(socket, requests);
    }

    @Test
    void principalBeyondItsShareReplacesIdleConnectionOfLargerOne() throws Exception {
        startListener(new ClientLimits(MIB, 200, 16 * MIB, LONG_TIMEOUT_MS, LONG_TIMEOUT_MS));
        for (int count = 0; count < 166; count++) {
            assertThat(connectPrincipal(count < 100 ? "User:busy" : "User:first"))
                    .isTrue();
        }
        for (int count = 0; count < 33; count++) {
            assertThat(connectPrincipal("User:second")).isTrue();
        }
        CompletableFuture.runAsync(
                        () -> listener.setIdleConnectionEvictor(principals -> principals.contains("User:first")),
                        stateLoop::execute)
                .join();

        assertThat(connectPrincipal("User:second")).isTrue();
    }

    @Test
    void principalLeavesConnectionsForOthers() throws Exception {
        startListener(new ClientLimits(MIB, 100, 16 * MIB, LONG_TIMEOUT_MS, LONG_TIMEOUT_MS));
        for (int count = 0; count < 97; count++) {
            assertThat(connectPrincipal("User:first")).isTrue();
        }
        for (int count = 0; count < 3; count++) {
            assertThat(connectPrincipal("User:first")).isFalse();
        }
        Socket oldestRefused = sockets.get(97);
        Socket other = connect();
        assertClosed(oldestRefused);
        assertThat(admitPrincipal(other, "User:second")).isTrue();

        for (Socket socket : List.of(sockets.get(0), sockets.get(1))) {
            socket.close();
            assertThat(takeNext(events)).isEqualTo("closed");
        }
        assertThat(connectPrincipal("User:first")).isTrue();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void twoPrincipalsLeaveConnectionsForOthers() throws Exception {
        startListener(new ClientLimits(MIB, 100, 16 * MIB, LONG_TIMEOUT_MS, LONG_TIMEOUT_MS));
        int admittedCount = 0;
        for (int index = 0; index < 100; index++) {
            String principal = index < 97 ? "User:first" : "User:second";
            admittedCount += runSetUp(() -> assertDoesNotThrow(() -> connectPrincipal(principal))) ? 1 : 0;
        }
        assertThat(admittedCount).isLessThan(100);
    }

    @Test
    void refusesShardsWhoseConnectionsCannotMove() {
        Assumptions.assumeTrue(Transport.IO_URING.isAvailable());
        List<IoLoop> shardLoops = List.of(fixture.startLoop(Transport.IO_URING), fixture.startLoop(Transport.IO_URING));

        assertThatThrownBy(() -> new KafkaListener(
                        shardLoops,
                        List.of(),
                        ClientLimits.DEFAULTS,
                        new PrometheusMetrics(0),
                        link -> new EchoSession(link, events::add)))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("network.transport=auto");
    }

    @Test
    void keepsSharedAndCopiedResponsesInOrderAndClosesAfterThem() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connect();
        byte[] largeRequest = new byte[100_000];
        new Random(1).nextBytes(largeRequest);
        List<byte[]> echoedRequests = List.of(new byte[] {1, 2}, largeRequest, new byte[] {3, 4, 5, 6, 7});
        for (byte[] request : echoedRequests) {
            sendRequest(socket, request);
            sendRequest(socket, EchoSession.SEND_SHARED);
        }
        sendRequest(socket, EchoSession.CLOSE);
        assertThat(takeNext(events)).isEqualTo("shared unsent");

        for (byte[] expected : echoedRequests) {
            assertThat(readResponse(socket)).isEqualTo(expected);
            assertReadsSharedContent(socket);
        }
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void countsSharedBlocksOnceAgainstTheBufferLimit() throws Exception {
        startListener(new ClientLimits(MIB, 100, 16 * MIB, LONG_TIMEOUT_MS, LONG_TIMEOUT_MS));
        for (int count = 0; count < 8; count++) {
            sendRequest(connect(), EchoSession.SEND_SHARED);
            assertThat(takeNext(events)).isEqualTo("shared unsent");
        }

        for (Socket socket : sockets) {
            assertReadsSharedContent(socket);
            assertThat(takeNext(events)).isEqualTo("shared sent");
        }
    }

    @Test
    void closesAReaderWhenDistinctBlocksExceedTheBufferLimit() throws Exception {
        startListener(new ClientLimits(MIB, 100, 16 * MIB, LONG_TIMEOUT_MS, LONG_TIMEOUT_MS));
        // A block that stayed counted after its connection's end would close both connections of a later round.
        for (int round = 0; round < 3; round++) {
            List<Socket> readers = List.of(connect(), connect());
            for (Socket reader : readers) {
                sendRequest(reader, EchoSession.SEND_UNSHARED);
                assertThat(takeNext(events)).isEqualTo("shared unsent");
            }
            assertThat(takeNext(events)).isEqualTo("closed");

            int completeCount = 0;
            for (Socket reader : readers) {
                completeCount += Arrays.equals(readResponse(reader), EchoSession.SHARED_CONTENT) ? 1 : 0;
            }
            assertThat(completeCount).isOne();
            assertThat(takeNext(events)).isEqualTo("shared sent");
        }
    }

    /** A network thread forwards the requests with a Fetch header undecoded, and decodes the others itself. */
    @Test
    void keepsForwardedAndDecodedRequestsInOrder() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connect();
        Random random = new Random(1);
        List<byte[]> requests = new ArrayList<>();
        for (int index = 0; index < 3000; index++) {
            byte[] request = new byte[10 + random.nextInt(index % 20 == 0 ? 100_000 : 3_000)];
            random.nextBytes(request);
            if (random.nextInt(4) != 0) {
                // Fetch version 4, the correlation ID, and an empty client ID.
                ByteBuffer.wrap(request)
                        .putShort((short) 1)
                        .putShort((short) 4)
                        .putInt(index)
                        .putShort((short) 0);
            }
            requests.add(request);
        }
        assertEchoedInOrder(socket, requests);
    }

    /** The socket's buffers fill, so a direct write is partial, and later responses must wait behind its remainder. */
    @Test
    void keepsSmallResponsesInOrderForAReaderThatFallsBehind() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connect();
        Socket other = connect();
        Random random = new Random(1);
        Deque<byte[]> requests = new ArrayDeque<>();
        // Reads make room in the socket while a remainder waits. The other client's answers overwrite the shared
        // buffer.
        for (int count = 1; !events.remove("unwritable"); count++) {
            byte[] request = new byte[5 + random.nextInt(32 * 1024)];
            random.nextBytes(request);
            requests.add(request);
            sendRequest(socket, request);
            assertAnswers(other);
            if (count % 4 != 0) {
                assertThat(readResponse(socket)).isEqualTo(requests.remove());
            }
        }
        for (byte[] expected : requests) {
            assertThat(readResponse(socket)).isEqualTo(expected);
            assertAnswers(other);
        }
    }

    /** The kernel gives the number of a closed descriptor to the next connection. */
    @Test
    void neverSendsTheResponseOfAResetConnectionToAnother() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        for (int index = 0; index < 200; index++) {
            try (Socket socket = connect()) {
                assertAnswers(socket);
                socket.setSoLinger(true, 0);
                for (int count = 0; count < 20; count++) {
                    sendRequest(socket, encodeInt(1_000));
                }
            }
        }
        assertThat(fixture.failures).isEmpty();
    }

    @Test
    void closesOnlyTheConnectionWithBadInput() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket healthy = connect();
        for (int requestSize : new int[] {ClientLimits.DEFAULTS.maxRequestBytes() + 1, -1, 0}) {
            Socket socket = connect();
            socket.getOutputStream().write(encodeInt(requestSize));
            assertClosed(socket);
        }
        Socket socket = connect();
        sendRequest(socket, EchoSession.FAIL_DECODING);
        assertClosed(socket);
        assertAnswers(healthy);
    }

    @Test
    void closesOnlyTheConnectionWhoseResponseCannotBeEncoded() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket healthy = connect();
        Socket socket = connect();
        sendRequest(socket, EchoSession.FAIL_ENCODING);

        assertClosed(socket);
        assertAnswers(healthy);
    }

    @Test
    void closesOnlyTheConnectionWhoseResponseIsTooLarge() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connect();
        sendRequest(socket, EchoSession.SEND_OVERSIZED);
        assertClosed(socket);
        assertAnswers(connect());
    }

    @Test
    void answersEarlierRequestsBeforeClosingForAnInvalidLength() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        for (int requestSize : new int[] {0, -1, Integer.MAX_VALUE}) {
            Socket socket = connect();
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(16)
                            .putInt(4)
                            .putInt(16 * MIB)
                            .putInt(requestSize)
                            .putInt(-1)
                            .array());
            assertThat(readResponse(socket).length).isEqualTo(16 * MIB);
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void sendsQueuedResponsesBeforeClosing() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connect();
        sendRequest(socket, encodeInt(400_000));
        sendRequest(socket, EchoSession.CLOSE);

        assertThat(readResponse(socket)).hasSize(400_000);
        assertClosed(socket);
    }

    @Test
    void handlesRequestsSentJustBeforeDisconnect() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        try (Socket socket = connect()) {
            for (int index = 0; index < 100; index++) {
                sendRequest(socket, EchoSession.RECORD);
            }
        }
        for (int index = 0; index < 100; index++) {
            assertThat(takeNext(events)).isEqualTo("request");
        }
        assertThat(takeNext(events)).isEqualTo("closed");
    }

    @Test
    void endsConnectionWithResetOnRequest() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connect();
        sendRequest(socket, EchoSession.PAUSE);
        ClientConnection connection = (ClientConnection) takeNext(events);

        runOnLoop(stateLoop, () -> {
            connection.enableResetOnClose();
            connection.close();
        });

        assertThatThrownBy(() -> socket.getInputStream().read()).hasMessage("Connection reset");
    }

    @Test
    void resetDoesNotTruncateUnacknowledgedResponse() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connectWithResetOnClose();
        // The response exceeds the client's window, so its end is still in the broker's kernel at the close.
        sendRequest(socket, encodeInt(8_000));
        sendRequest(socket, EchoSession.CLOSE);
        assertThat(takeNext(events)).isEqualTo("closed");

        assertThat(readResponse(socket)).hasSize(8_000);
    }

    @Test
    void resetResumesOnceLargeResponseIsAcknowledged() throws Exception {
        Assumptions.assumeTrue(transport != Transport.NIO, "the JDK's sockets resume it only after a delay");
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connectWithResetOnClose();
        sendRequest(socket, encodeInt(8_000));
        assertThat(readResponse(socket)).hasSize(8_000);
        assertAnswers(socket);

        sendRequest(socket, EchoSession.CLOSE);

        assertThatThrownBy(() -> socket.getInputStream().read()).hasMessage("Connection reset");
    }

    @Test
    void holdsRequestsWhilePaused() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connect();
        sendRequest(socket, EchoSession.PAUSE);
        ClientConnection connection = (ClientConnection) takeNext(events);
        assertAnswers(connect());
        sendRequest(socket, EchoSession.RECORD);
        assertAnswers(connect());
        assertThat(events).isEmpty();

        runOnLoop(stateLoop, () -> connection.setReadingPaused(false));
        assertThat(takeNext(events)).isEqualTo("request");
    }

    @Test
    void reportsWritabilityOfSlowReader() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connect();
        sendRequest(socket, encodeInt(32 * MIB));
        assertThat(takeNext(events)).isEqualTo("unwritable");
        assertAnswers(connect());

        assertThat(readResponse(socket)).hasSize(32 * MIB);
        assertThat(takeNext(events)).isEqualTo("writable");
    }

    @Test
    void refusesConnectionsOverTheLimitUntilOneCloses() throws Exception {
        startListener(new ClientLimits(MIB, 1, 8 * MIB, LONG_TIMEOUT_MS, LONG_TIMEOUT_MS));
        Socket first = connect();
        assertAnswers(first);
        assertThat(connect().getInputStream().read()).isEqualTo(-1);

        first.close();
        assertThat(takeNext(events)).isEqualTo("closed");
        assertAnswers(connect());
    }

    @Test
    @Timeout(30)
    void replacesIdleConnectionAtTheLimit() throws Exception {
        List<ClientConnection> links = new CopyOnWriteArrayList<>();
        listener = new KafkaListener(
                stateLoop,
                networkLoops,
                new ClientLimits(MIB, 2, 8 * MIB, LONG_TIMEOUT_MS, LONG_TIMEOUT_MS),
                new PrometheusMetrics(0),
                link -> {
                    links.add(link);
                    return new EchoSession(link, events::add);
                });
        listener.setIdleConnectionEvictor(_ -> {
            links.stream()
                    .filter(link -> !link.hasPendingInput())
                    .findFirst()
                    .orElseThrow()
                    .close();
            return true;
        });
        port = listener.bindPort(
                LoopFixture.ANY_LOOPBACK_PORT, null, ClientListener.createDefault(SecuritySettings.DISABLED));
        Socket sending = connect();
        assertAnswers(sending);
        sending.getOutputStream().write(encodeInt(2));
        Socket idle = connect();
        assertAnswers(idle);
        while (!links.getFirst().hasPendingInput() || links.getLast().hasPendingInput()) {
            Thread.sleep(1);
        }

        assertAnswers(connect());

        assertClosed(idle);
        sending.getOutputStream().write(new byte[] {7, 8});
        assertThat(readResponse(sending)).containsExactly(7, 8);
    }

    @Test
    void closesTheLargestHolderWhenBuffersAreFull() throws Exception {
        startListener(new ClientLimits(MIB, 100, 2 * MIB, LONG_TIMEOUT_MS, LONG_TIMEOUT_MS));
        Socket healthy = connect();
        for (int index = 0; index < 50; index++) {
            connect().getOutputStream().write(encodeInt(MIB));
        }
        assertAnswers(healthy);
        assertThat(events).as("a length prefix alone holds no memory").isEmpty();

        for (int index = 0; index < 3; index++) {
            connect().getOutputStream().write(Arrays.copyOf(encodeInt(MIB), MIB));
        }
        assertThat(takeNext(events)).isEqualTo("closed");
        assertAnswers(healthy);
    }

    @Test
    void closesSilentStalledAndNonReadingClients() throws Exception {
        startListener(new ClientLimits(MIB, 100, 64 * MIB, 200, LONG_TIMEOUT_MS));
        assertClosed(connect());
        Socket stalled = connect();
        stalled.getOutputStream().write(new byte[] {0, 0, 0, 2, 7, 7, 0, 0});
        assertThat(takeNext(events)).isEqualTo("closed");

        sendRequest(connect(), encodeInt(32 * MIB));
        Object event = takeNext(events);
        assertThat(event.equals("unwritable") ? takeNext(events) : event).isEqualTo("closed");
    }

    @Test
    void closesStalledReaderOnRequest() throws Exception {
        startListener(new ClientLimits(MIB, 100, 64 * MIB, LONG_TIMEOUT_MS, LONG_TIMEOUT_MS));
        Socket socket = connect();
        sendRequest(socket, encodeInt(32 * MIB));
        assertThat(takeNext(events)).isEqualTo("unwritable");
        sendRequest(socket, EchoSession.PAUSE);
        ClientConnection connection = (ClientConnection) takeNext(events);

        runOnLoop(
                stateLoop,
                () -> stateLoop.repeatEveryMs(100, () -> {
                    if (!trackedAddresses.isEmpty()) {
                        connection.closeIfOutputStalled();
                    }
                }));

        assertThat(takeNext(events)).isEqualTo("closed");
    }

    @Test
    void answersAllSocketsOfOnePoll() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        for (int count = 0; count < 70; count++) {
            assertAnswers(connect());
        }
        CompletableFuture<Void> stallEnd = new CompletableFuture<>();
        (networkLoops.isEmpty() ? stateLoop : networkLoops.getFirst()).execute(stallEnd::join);
        for (byte index = 0; index < sockets.size(); index++) {
            sendRequest(sockets.get(index), (byte) 7, index);
        }
        stallEnd.complete(null);

        for (byte index = 0; index < sockets.size(); index++) {
            assertThat(readResponse(sockets.get(index))).containsExactly(7, index);
        }
    }

    @Test
    void largeRequestIsSuspendedAtEachStallAndArrivesWhole() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket socket = connect();
        socket.setTcpNoDelay(true);
        byte[] request = new byte[EchoSession.REPORTED_REQUEST_BYTES];
        new Random(1).nextBytes(request);
        socket.getOutputStream().write(encodeInt(request.length));
        assertThat(List.of(takeNext(events), takeNext(events))).containsExactly("admitted", "suspended");
        for (int offset = 0; offset < 300; offset += 100) {
            socket.getOutputStream().write(request, offset, 100);
            assertThat(List.of(takeNext(events), takeNext(events))).containsExactly("resumed", "suspended");
        }

        socket.getOutputStream().write(request, 300, request.length - 300);
        assertThat(readResponse(socket)).isEqualTo(request);
        assertAnswers(socket);
    }

    @Test
    void largeRequestOfLiveClientIsNotSuspendedWhileBuffersAreFilling() throws Exception {
        startListener(new ClientLimits(MIB, 10, 2 * MIB, LONG_TIMEOUT_MS, LONG_TIMEOUT_MS));
        Socket live = connect();
        live.getOutputStream().write(encodeInt(EchoSession.REPORTED_REQUEST_BYTES));
        assertThat(List.of(takeNext(events), takeNext(events))).containsExactly("admitted", "suspended");
        connect()
                .getOutputStream()
                .write(ByteBuffer.allocate(3 * MIB / 4).putInt(MIB).array());
        // Suspensions end above a third of the limit of 2 MiB.
        Socket other = connect();
        while (listener.sumBufferedBytes() <= 2 * MIB / 3) {
            assertAnswers(other);
        }

        live.getOutputStream().write(0);
        assertThat(takeNext(events)).isEqualTo("resumed");
        assertThat(events.poll(100, TimeUnit.MILLISECONDS)).isNull();
    }

    @Test
    void tellsItsTrackerOfEachClosedConnection() throws Exception {
        startListener(ClientLimits.DEFAULTS);
        Socket open = connect();
        Socket closed = connect();
        assertAnswers(open);
        assertAnswers(closed);
        closed.close();

        assertThat(takeNext(events)).isEqualTo("closed");
        assertThat(trackedAddresses).containsExactly(open.getLocalSocketAddress());
    }

    private void startListener(ClientLimits limits) {
        listener = new KafkaListener(
                stateLoop, networkLoops, limits, new PrometheusMetrics(0), link -> new EchoSession(link, events::add));
        listener.setConnectionTracker(channel -> {
            SocketAddress address = channel.remoteAddress();
            trackedAddresses.add(address);
            return () -> trackedAddresses.remove(address);
        });
        port = listener.bindPort(
                LoopFixture.ANY_LOOPBACK_PORT, null, ClientListener.createDefault(SecuritySettings.DISABLED));
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(LoopFixture.TIMEOUT_MS);
        sockets.add(socket);
        return socket;
    }

    /** The socket has the smallest receive buffer. */
    private Socket connectWithResetOnClose() throws Exception {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(1);
        socket.setSoTimeout(LoopFixture.TIMEOUT_MS);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        sendRequest(socket, EchoSession.PAUSE);
        ClientConnection connection = (ClientConnection) takeNext(events);
        runOnLoop(stateLoop, () -> {
            connection.enableResetOnClose();
            connection.setReadingPaused(false);
        });
        return socket;
    }

    /** Returns whether {@code principal} is admitted. */
    private boolean connectPrincipal(String principal) throws Exception {
        return admitPrincipal(connect(), principal);
    }

    private boolean admitPrincipal(Socket socket, String principal) throws Exception {
        sendRequest(socket, EchoSession.PAUSE);
        ClientConnection connection = (ClientConnection) takeNext(events);
        CompletableFuture<Boolean> admitted =
                CompletableFuture.supplyAsync(() -> connection.admitPrincipal(principal), stateLoop::execute);
        return admitted.get();
    }

    private void assertClosed(Socket socket) throws Exception {
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
        assertThat(takeNext(events)).isEqualTo("closed");
    }

    private static void assertEchoedInOrder(Socket socket, List<byte[]> requests) throws IOException {
        CompletableFuture<Void> sender = CompletableFuture.runAsync(
                () -> requests.forEach(request -> sendRequest(socket, request)), Thread::startVirtualThread);

        for (byte[] expected : requests) {
            assertThat(readResponse(socket)).isEqualTo(expected);
        }
        sender.join();
    }

    private static void assertReadsSharedContent(Socket socket) throws IOException {
        assertThat(Arrays.mismatch(readResponse(socket), EchoSession.SHARED_CONTENT))
                .as("index of the first wrong byte")
                .isEqualTo(-1);
    }

    private static void assertAnswers(Socket socket) throws IOException {
        sendRequest(socket, new byte[] {7, 8});
        assertThat(readResponse(socket)).containsExactly(7, 8);
    }

    private static byte[] encodeInt(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
    }

    private static void sendRequest(Socket socket, byte... request) {
        try {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(4 + request.length)
                            .putInt(request.length)
                            .put(request)
                            .array());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static byte[] readResponse(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        return input.readNBytes(input.readInt());
    }
}
