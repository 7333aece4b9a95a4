import module java.base;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.server.config.ClientLimits;
import io.epochlog.server.client.KafkaListener;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Transport;
import io.epochlog.server.monitoring.Logging;
import io.epochlog.server.monitoring.PrometheusMetrics;
import java.lang.management.ManagementFactory;

/**
 * Measures the state thread's CPU time per unpipelined 1 KB request and response, for each transport in alternation.
 *
 * <pre>java @config/broker.jvm-options -cp "$(bin/build-jars)/*" experiments/transport/TransportBenchmark.java 50000</pre>
 *
 * The argument is the offered rate in requests per second.
 */
final class TransportBenchmark {
    private static final int FRAME_BYTES = 1024;
    private static final int CLIENT_THREADS = 6;
    private static final int CONNECTIONS_PER_THREAD = 50;
    private static final int ROUND_COUNT = 7;
    private static final int WARM_UP_ROUNDS = 2;

    public static void main(String[] arguments) throws Exception {
        Logging.configureLogging(false);
        int requestsPerSecond = Integer.parseInt(arguments[0]);
        List<Target> targets = new ArrayList<>();
        for (Transport transport : Transport.values()) {
            String name = transport.toString();
            IoLoop loop = IoLoop.start(name, transport, Throwable::printStackTrace);
            int port = new KafkaListener(loop, List.of(), ClientLimits.DEFAULTS, new PrometheusMetrics(0), Echo::new)
                    .bindPort(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, new ClientListener("default", true, List.of()));
            List<SocketChannel> connections = new ArrayList<>();
            while (connections.size() < CLIENT_THREADS * CONNECTIONS_PER_THREAD) {
                connections.add(SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
            }
            targets.add(new Target(name, loop, connections, new ArrayList<>()));
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (Target target : targets) {
                double microsPerRequest = measureRound(target, requestsPerSecond);
                if (round >= WARM_UP_ROUNDS) {
                    target.results().add(Math.round(microsPerRequest * 10) / 10.0);
                }
            }
        }
        for (Target target : targets) {
            IO.println(target.name() + " us/request: " + target.results().stream().sorted().toList());
        }
    }

    private static double measureRound(Target target, int requestsPerSecond) {
        long startCpuNanos = readCpuNanos(target.loop());
        int requestsPerThread = requestsPerSecond / CLIENT_THREADS / CONNECTIONS_PER_THREAD * CONNECTIONS_PER_THREAD;
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            for (int index = 0; index < CLIENT_THREADS; index++) {
                List<SocketChannel> connections = target.connections()
                        .subList(index * CONNECTIONS_PER_THREAD, (index + 1) * CONNECTIONS_PER_THREAD);
                clients.execute(() -> sendRequests(connections, requestsPerThread));
            }
        }
        return (readCpuNanos(target.loop()) - startCpuNanos) / 1e3 / (requestsPerThread * CLIENT_THREADS);
    }

    /** Spreads the requests over one second. A connection's response is read just before its next request. */
    private static void sendRequests(List<SocketChannel> connections, int requestCount) {
        ByteBuffer frame = ByteBuffer.allocateDirect(FRAME_BYTES).putInt(0, FRAME_BYTES - Integer.BYTES);
        long startNanos = System.nanoTime();
        try {
            for (int index = 0; index < requestCount + connections.size(); index++) {
                SocketChannel connection = connections.get(index % connections.size());
                LockSupport.parkNanos(startNanos + index * 1_000_000_000L / requestCount - System.nanoTime());
                for (frame.clear(); index >= connections.size() && frame.hasRemaining(); ) {
                    if (connection.read(frame) < 0) {
                        throw new EOFException();
                    }
                }
                if (index < requestCount) {
                    connection.write(frame.clear());
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static long readCpuNanos(IoLoop loop) {
        return CompletableFuture.supplyAsync(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, loop)
                .join();
    }

    private record Target(String name, IoLoop loop, List<SocketChannel> connections, List<Double> results) {}

    private record Echo(ClientConnection connection) implements ClientSession {
        @Override
        public Runnable decodeRequest(ByteBuffer frame) {
            return () -> {
                connection.send(new Response(frame));
                connection.flushResponses();
            };
        }

        @Override
        public void handleUnsentBytes(long sizeBytes) {}

        @Override
        public void handleClose() {}
    }

    private record Response(ByteBuffer content) implements ResponseFrame {
        @Override
        public int getMaxSizeBytes() {
            return FRAME_BYTES;
        }

        @Override
        public void writeTo(ByteBuffer target) {
            target.putInt(content.remaining()).put(content);
        }
    }
}
