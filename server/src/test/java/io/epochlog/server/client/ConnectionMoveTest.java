package io.epochlog.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.config.ClientLimits;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Transport;
import io.epochlog.server.monitoring.PrometheusMetrics;
import io.epochlog.server.security.TlsContext;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Connections that move between real threads after every few requests, while their clients keep sending. */
@Timeout(120)
@ParameterizedClass
@MethodSource("listConfigurations")
class ConnectionMoveTest {
    private static final int CLIENT_COUNT = 4;
    private static final int REQUEST_COUNT = 2_000;

    private final LoopFixture fixture = new LoopFixture();
    private final BlockingQueue<Integer> requestCountsAtClose = new LinkedBlockingQueue<>();
    private final Semaphore untrackedConnections = new Semaphore(0);
    private final AtomicInteger moveCount = new AtomicInteger();
    private final List<IoLoop> loops;
    private final boolean encrypted;
    private SocketFactory socketFactory = SocketFactory.getDefault();
    private int port;

    ConnectionMoveTest(Transport transport, boolean encrypted) {
        this.encrypted = encrypted;
        loops = Stream.generate(() -> fixture.startLoop(transport)).limit(3).toList();
    }

    static Stream<Arguments> listConfigurations() {
        return LoopFixture.listTransports()
                .filter(transport -> transport != Transport.IO_URING)
                .flatMap(transport -> Stream.of(Arguments.of(transport, false), Arguments.of(transport, true)));
    }

    @BeforeEach
    void startListener(@TempDir Path directory) throws Exception {
        KafkaListener listener = new KafkaListener(
                loops,
                List.of(),
                ClientLimits.DEFAULTS,
                new PrometheusMetrics(0),
                connection -> new MovingSession(connection, 0, 0));
        listener.setConnectionTracker(_ -> untrackedConnections::release);
        port = listener.bindPort(
                LoopFixture.ANY_LOOPBACK_PORT,
                encrypted ? createTls(directory) : null,
                ClientListener.createDefault(SecuritySettings.DISABLED));
    }

    @AfterEach
    void stopLoops() throws InterruptedException {
        fixture.stopLoops();
    }

    @Test
    void answersPipelinedRequestsOfAnySizeInOrder() throws Exception {
        runClients(seed -> {
            List<byte[]> requests = createRequests(seed, REQUEST_COUNT, /* answered= */ true);
            try (Socket socket = connect()) {
                CompletableFuture<Void> sender = CompletableFuture.runAsync(
                        () -> sendRequests(socket, requests),
                        task -> Thread.ofPlatform().start(task));
                DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
                for (byte[] expected : requests) {
                    assertThat(Arrays.mismatch(input.readNBytes(input.readInt()), expected))
                            .isEqualTo(-1);
                }
                sender.join();
            }
        });

        assertClosedOnce(CLIENT_COUNT, REQUEST_COUNT);
        assertThat(moveCount).hasValueGreaterThan(100);
    }

    @Test
    void handlesEveryRequestOfAClientThatClosesDuringTheMoves() throws Exception {
        runClients(seed -> {
            for (int count = 0; count < 20; count++) {
                try (Socket socket = connect()) {
                    sendRequests(socket, createRequests(20 * seed + count, 50, /* answered= */ false));
                    socket.shutdownOutput();
                    assertThat(socket.getInputStream().read()).isEqualTo(-1);
                }
            }
        });

        assertClosedOnce(20 * CLIENT_COUNT, 50);
        assertThat(moveCount).hasValueGreaterThan(100);
    }

    private interface Client {
        void runClient(int seed) throws IOException;
    }

    private static void runClients(Client client) throws Exception {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Callable<Integer>> tasks = IntStream.range(0, CLIENT_COUNT)
                    .<Callable<Integer>>mapToObj(seed -> () -> {
                        client.runClient(seed);
                        return seed;
                    })
                    .toList();
            for (Future<Integer> result : executor.invokeAll(tasks)) {
                result.get();
            }
        }
    }

    private void assertClosedOnce(int connectionCount, int requestCount) throws InterruptedException {
        for (int count = 0; count < connectionCount; count++) {
            assertThat(LoopFixture.takeNext(requestCountsAtClose)).isEqualTo(requestCount);
        }
        untrackedConnections.acquire(connectionCount);
        assertThat(requestCountsAtClose).isEmpty();
        assertThat(untrackedConnections.availablePermits()).isZero();
    }

    /** A request begins with its index, and whether to echo it. Some need an admission. */
    private static List<byte[]> createRequests(int seed, int count, boolean answered) {
        Random random = new Random(seed);
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    byte[] request = new byte[8 + random.nextInt(random.nextInt(50) == 0 ? 400_000 : 3_000)];
                    random.nextBytes(request);
                    return ByteBuffer.wrap(request)
                            .putInt(index)
                            .putInt(answered ? 1 : 0)
                            .array();
                })
                .toList();
    }

    private Socket connect() throws IOException {
        Socket socket = socketFactory.createSocket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(LoopFixture.TIMEOUT_MS);
        return socket;
    }

    private static void sendRequests(Socket socket, List<byte[]> requests) {
        try {
            for (byte[] request : requests) {
                socket.getOutputStream()
                        .write(ByteBuffer.allocate(Integer.BYTES + request.length)
                                .putInt(request.length)
                                .put(request)
                                .array());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private TlsContext createTls(Path directory) throws Exception {
        SelfSignedTls tls = SelfSignedTls.createInDirectory(directory, "auto");
        socketFactory = tls.socketFactory();
        return tls.context();
    }

    /** Handles a few requests, and takes those that still arrive to the next loop. A violation reaches the fixture's failures. */
    private final class MovingSession implements ClientSession {
        private final ClientConnection connection;
        private final int loopIndex;
        private final int endRequestIndex;
        private final List<ByteBuffer> heldFrames = new ArrayList<>();
        private int nextRequestIndex;
        private long unsentBytes;
        private boolean ended;

        MovingSession(ClientConnection connection, int loopIndex, int requestIndex) {
            this.connection = connection;
            this.loopIndex = loopIndex;
            nextRequestIndex = requestIndex;
            endRequestIndex = requestIndex + 1 + requestIndex % 7;
        }

        @Override
        public Runnable decodeRequest(ByteBuffer frame) {
            return () -> {
                checkCall();
                if (nextRequestIndex < endRequestIndex) {
                    handleRequest(frame);
                } else {
                    heldFrames.add(frame);
                    connection.setReadingPaused(true);
                    scheduleMove();
                }
            };
        }

        @Override
        public void handleUnsentBytes(long sizeBytes) {
            checkCall();
            unsentBytes = sizeBytes;
            scheduleMove();
        }

        @Override
        public void handleClose() {
            checkCall();
            heldFrames.forEach(this::handleRequest);
            ended = true;
            requestCountsAtClose.add(nextRequestIndex);
        }

        private void handleRequest(ByteBuffer frame) {
            assertThat(frame.getInt(0)).isEqualTo(nextRequestIndex++);
            if (frame.getInt(Integer.BYTES) == 1) {
                connection.send(new EchoSession.Frame(frame));
                connection.flushResponses();
            }
        }

        private void scheduleMove() {
            loops.get(loopIndex).execute(() -> {
                if (!ended && !heldFrames.isEmpty() && unsentBytes == 0) {
                    ended = true;
                    moveCount.incrementAndGet();
                    int targetIndex = (loopIndex + 1) % loops.size();
                    connection.moveToLoop(
                            loops.get(targetIndex),
                            moved -> new MovingSession(moved, targetIndex, nextRequestIndex),
                            heldFrames);
                }
            });
        }

        private void checkCall() {
            assertThat(ended).as("the session has ended").isFalse();
            assertThat(loops.get(loopIndex).getNettyLoop().inEventLoop())
                    .as("the call is on the session's loop")
                    .isTrue();
        }
    }
}
