import java.io.*;
import java.net.*;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.*;
import org.apache.kafka.common.protocol.*;

/** A blocking, pipelining Kafka protocol client. */
public class WireClient implements Closeable {
    static final Set<Errors> RETRIABLE_ERRORS = EnumSet.of(Errors.NOT_COORDINATOR, Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.COORDINATOR_NOT_AVAILABLE,
            Errors.CONCURRENT_TRANSACTIONS, Errors.REQUEST_TIMED_OUT, Errors.NETWORK_EXCEPTION);
    static final int OFFSETS_PARTITION_COUNT = 50;
    /** A broker runs some requests of one connection one at a time. */
    static volatile int connectionsPerBroker = 2;
    static int[] brokerPorts;
    static volatile int[] coordinatorPorts;
    final Socket socket = new Socket();
    final DataInputStream input;
    final OutputStream output;
    String clientId = "limit-load";

    WireClient(int port) throws IOException {
        socket.connect(new InetSocketAddress("127.0.0.1", port), 5000);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(60_000);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 2048));
        output = socket.getOutputStream();
    }

    byte[] encodeRequest(ApiMessage request, int version) {
        var header = new RequestHeaderData().setRequestApiKey(request.apiKey()).setRequestApiVersion((short) version).setClientId(clientId);
        short headerVersion = ApiKeys.forId(request.apiKey()).requestHeaderVersion((short) version);
        var cache = new ObjectSerializationCache();
        int sizeBytes = header.size(cache, headerVersion) + request.size(cache, (short) version);
        var accessor = new ByteBufferAccessor(ByteBuffer.allocate(4 + sizeBytes).putInt(sizeBytes));
        header.write(accessor, cache, headerVersion);
        request.write(accessor, cache, (short) version);
        return accessor.buffer().array();
    }

    @SuppressWarnings("unchecked")
    <R> R readResponse(short apiKey, int version) throws IOException {
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        var accessor = new ByteBufferAccessor(ByteBuffer.wrap(bytes));
        new ResponseHeaderData(accessor, ApiKeys.forId(apiKey).responseHeaderVersion((short) version));
        ApiMessage response = ApiKeys.forId(apiKey).messageType.newResponse();
        response.read(accessor, (short) version);
        return (R) response;
    }

    <R> R sendRequest(ApiMessage request, int version) throws IOException {
        output.write(encodeRequest(request, version));
        return readResponse(request.apiKey(), version);
    }

    public void close() throws IOException { socket.close(); }

    static void sleepMs(long durationMs) { java.util.concurrent.locks.LockSupport.parkNanos(durationMs * 1_000_000); }

    static int computePartition(String key) { return Math.floorMod(key.hashCode(), OFFSETS_PARTITION_COUNT); }

    static void refreshCoordinators() {
        Map<Integer, String> keys = new TreeMap<>();
        for (int index = 0; keys.size() < OFFSETS_PARTITION_COUNT; index++) keys.put(computePartition("key" + index), "key" + index);
        for (int attempt = 0; ; attempt++, sleepMs(100)) {
            try (var client = new WireClient(brokerPorts[ThreadLocalRandom.current().nextInt(brokerPorts.length)])) {
                FindCoordinatorResponseData response = client.sendRequest(new FindCoordinatorRequestData().setCoordinatorKeys(new ArrayList<>(keys.values())), 4);
                int[] ports = new int[OFFSETS_PARTITION_COUNT];
                response.coordinators().forEach(coordinator -> ports[computePartition(coordinator.key())] = coordinator.port());
                if (Arrays.stream(ports).allMatch(port -> port > 0)) { coordinatorPorts = ports; return; }
            } catch (IOException _) { }
        }
    }

    static final Map<Integer, WireClient> clientsByConnection = new ConcurrentHashMap<>();
    static final Map<Errors, Long> retryCounts = new ConcurrentHashMap<>();

    /** Sends one request per index to the coordinator of its key, windowSize at a time, and repeats it after a retriable error. Returns the counts of final errors. */
    static <R> Map<Errors, Long> sendToCoordinators(IntStream indexes, int windowSize, int version, IntFunction<String> keyGetter,
            IntFunction<ApiMessage> requestFactory, BiFunction<Integer, R, Short> responseHandler) throws Exception {
        Map<Errors, Long> counts = new ConcurrentHashMap<>();
        Collection<Integer> remaining = indexes.boxed().toList();
        long deadlineMs = System.currentTimeMillis() + 120_000;
        while (!remaining.isEmpty()) {
            if (System.currentTimeMillis() > deadlineMs) throw new TimeoutException("remaining_count=" + remaining.size() + " retries=" + retryCounts);
            if (coordinatorPorts == null) refreshCoordinators();
            Map<Integer, List<Integer>> indexesByConnection = new HashMap<>();
            remaining.forEach(index -> indexesByConnection.computeIfAbsent(coordinatorPorts[computePartition(keyGetter.apply(index))] * 1000 + index % connectionsPerBroker, _ -> new ArrayList<>()).add(index));
            Queue<Integer> retries = new ConcurrentLinkedQueue<>();
            List<Thread> threads = new ArrayList<>();
            indexesByConnection.forEach((connectionKey, portIndexes) -> threads.add(Thread.ofPlatform().start(() -> {
                int answeredCount = 0;
                try {
                    if (!clientsByConnection.containsKey(connectionKey)) clientsByConnection.put(connectionKey, new WireClient(connectionKey / 1000));
                    WireClient client = clientsByConnection.get(connectionKey);
                    while (answeredCount < portIndexes.size()) {
                        var bytes = new ByteArrayOutputStream();
                        short apiKey = 0;
                        List<Integer> window = portIndexes.subList(answeredCount, Math.min(portIndexes.size(), answeredCount + windowSize));
                        for (int index : window) { ApiMessage request = requestFactory.apply(index); apiKey = request.apiKey(); bytes.write(client.encodeRequest(request, version)); }
                        bytes.writeTo(client.output);
                        for (int index : window) {
                            Errors error = Errors.forCode(responseHandler.apply(index, client.<R>readResponse(apiKey, version)));
                            if (RETRIABLE_ERRORS.contains(error)) { retries.add(index); retryCounts.merge(error, 1L, Long::sum); } else counts.merge(error, 1L, Long::sum);
                            answeredCount++;
                        }
                    }
                } catch (IOException exception) {
                    retryCounts.merge(Errors.NETWORK_EXCEPTION, 1L, Long::sum);
                    try { WireClient failed = clientsByConnection.remove(connectionKey); if (failed != null) failed.close(); } catch (IOException _) { }
                    retries.addAll(portIndexes.subList(answeredCount, portIndexes.size()));
                }
            })));
            for (Thread thread : threads) thread.join();
            remaining = retries;
            if (!retries.isEmpty()) { sleepMs(100); refreshCoordinators(); }
        }
        return counts;
    }
}
