package io.epochlog.server.client;

import static io.epochlog.server.LoopFixture.runOnLoop;
import static io.epochlog.server.LoopFixture.takeNext;
import static io.epochlog.server.client.KafkaListenerTest.assertAnswers;
import static io.epochlog.server.client.KafkaListenerTest.encodeInt;
import static io.epochlog.server.client.KafkaListenerTest.readResponse;
import static io.epochlog.server.client.KafkaListenerTest.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.config.ClientLimits;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Transport;
import io.epochlog.server.monitoring.PrometheusMetrics;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests of all clients together are several times {@code client.max.buffered.bytes}. */
@Timeout(60)
@ParameterizedClass
@MethodSource("listConfigurations")
class InputBudgetTest {
    private static final int LIMIT_BYTES = 2 << 20;
    private static final int CLIENT_COUNT = 60;
    private static final long LONG_TIMEOUT_MS = 600_000;

    private final LoopFixture fixture = new LoopFixture();
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    private final List<Socket> sockets = new ArrayList<>();
    private final IoLoop stateLoop;
    private final List<IoLoop> networkLoops;
    private KafkaListener listener;
    private int port;

    InputBudgetTest(Transport transport, int networkThreadCount) {
        stateLoop = fixture.startLoop(transport);
        networkLoops = Stream.generate(() -> fixture.startLoop(transport))
                .limit(networkThreadCount)
                .toList();
    }

    /** With io_uring each socket has a read of 16 KiB submitted in advance, and together those can exceed this limit. */
    static Stream<Arguments> listConfigurations() {
        return KafkaListenerTest.listConfigurations()
                .filter(arguments -> arguments.get()[0] != Transport.IO_URING);
    }

    @AfterEach
    void stopLoops() throws Exception {
        for (Socket socket : sockets) {
            socket.close();
        }
        fixture.stopLoops();
    }

    /** As on a saturated link, every request is incomplete at the same time. */
    @ParameterizedTest
    @ValueSource(ints = {100_000, 200_000})
    void answersAllRequestsThatArriveConcurrently(int requestBytes) throws Exception {
        startListener(LONG_TIMEOUT_MS);
        Socket heartbeatClient = connectClient();
        List<Socket> producers = connectProducers();
        int firstPartBytes = requestBytes * 3 / 4;
        for (Socket producer : producers) {
            sendFirstPart(producer, requestBytes, firstPartBytes);
        }
        awaitReads(heartbeatClient);

        for (Socket producer : producers) {
            producer.getOutputStream()
                    .write(createRequest(producer, requestBytes), firstPartBytes, requestBytes - firstPartBytes);
        }
        assertEchoedAndReleased(producers, requestBytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {50_000, 200_000})
    void answersAllRequestsOfPausedSessionsOnceTheyResume(int requestBytes) throws Exception {
        startListener(LONG_TIMEOUT_MS);
        Socket heartbeatClient = connectClient();
        List<Socket> producers = connectProducers();
        List<ClientConnection> connections = new ArrayList<>();
        for (Socket producer : producers) {
            sendRequest(producer, EchoSession.PAUSE);
            connections.add((ClientConnection) takeNext(events));
            sendRequest(producer, createRequest(producer, requestBytes));
        }
        awaitReads(heartbeatClient);

        runOnLoop(stateLoop, () -> connections.forEach(connection -> connection.setReadingPaused(false)));
        assertEchoedAndReleased(producers, requestBytes);
    }

    @Test
    void silentClientLosesItsReservationAndCanStillCompleteItsRequest() throws Exception {
        startListener(LONG_TIMEOUT_MS);
        int requestBytes = 700_000;
        int firstPartBytes = requestBytes - 1;
        Socket live = connectClient();
        Socket silent = connectClient();
        sendFirstPart(silent, requestBytes, firstPartBytes);
        while (listener.sumBufferedBytes() < requestBytes) {
            assertAnswers(live);
        }

        // The silent request has restricted the input, and reserved the whole share of large requests.
        sendRequest(live, createRequest(live, 200_000));
        assertEchoed(live, 200_000);

        silent.getOutputStream()
                .write(createRequest(silent, requestBytes), firstPartBytes, requestBytes - firstPartBytes);
        assertEchoed(silent, requestBytes);
    }

    /** Each byte resumes the request, which stops and restarts reading if a network thread has the socket. */
    @Test
    void transferTimeoutClosesClientThatNeverCompletesItsRequest() throws Exception {
        startListener(200);
        Socket socket = connectClient();
        socket.setTcpNoDelay(true);
        socket.getOutputStream().write(encodeInt(500_000));
        Object event = null;
        while (event == null) {
            try {
                socket.getOutputStream().write(0);
            } catch (SocketException _) {
                // The event follows.
            }
            event = events.poll(20, TimeUnit.MILLISECONDS);
        }

        assertThat(event).isEqualTo("closed");
        assertThat(listener.sumBufferedBytes()).isZero();
    }

    /** Each round trip takes an iteration of the loop, which reads once from every socket that it may read. */
    private void awaitReads(Socket heartbeatClient) throws IOException {
        for (int count = 0; count < 100; count++) {
            assertAnswers(heartbeatClient);
        }
        assertThat(events).doesNotContain("closed");
        assertThat(listener.sumBufferedBytes()).isBetween(LIMIT_BYTES / 3L, (long) LIMIT_BYTES);
    }

    private void assertEchoedAndReleased(List<Socket> producers, int requestBytes) throws IOException {
        for (Socket producer : producers) {
            assertEchoed(producer, requestBytes);
        }
        assertAnswers(producers.getFirst());
        assertThat(listener.sumBufferedBytes()).isLessThan(requestBytes);
    }

    private static void assertEchoed(Socket socket, int requestBytes) throws IOException {
        assertThat(Arrays.mismatch(readResponse(socket), createRequest(socket, requestBytes)))
                .as("index of the first wrong byte")
                .isEqualTo(-1);
    }

    private static void sendFirstPart(Socket socket, int requestBytes, int partBytes) throws IOException {
        socket.getOutputStream().write(encodeInt(requestBytes));
        socket.getOutputStream().write(createRequest(socket, requestBytes), 0, partBytes);
    }

    private static byte[] createRequest(Socket socket, int sizeBytes) {
        byte[] request = new byte[sizeBytes];
        new Random(socket.getLocalPort()).nextBytes(request);
        return request;
    }

    private void startListener(long transferTimeoutMs) {
        listener = new KafkaListener(
                stateLoop,
                networkLoops,
                new ClientLimits(LIMIT_BYTES / 2, 100, LIMIT_BYTES, transferTimeoutMs, LONG_TIMEOUT_MS),
                new PrometheusMetrics(0),
                link -> new EchoSession(link, events::add));
        port = listener.bindPort(
                LoopFixture.ANY_LOOPBACK_PORT, null, ClientListener.createDefault(SecuritySettings.DISABLED));
    }

    private List<Socket> connectProducers() throws IOException {
        List<Socket> producers = new ArrayList<>();
        for (int count = 0; count < CLIENT_COUNT; count++) {
            producers.add(connectClient());
            assertAnswers(producers.getLast());
        }
        return producers;
    }

    /** The kernel's buffers take a whole request or response of 200,000 bytes, so one thread can drive all clients. */
    private Socket connectClient() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(LoopFixture.TIMEOUT_MS);
        sockets.add(socket);
        return socket;
    }
}
