import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.LoggerFactory;

/**
 * The clients that {@code run} adds to a benchmark. Case N is active from 20 N + 10 to 20 N + 20 seconds after START_MS.
 * The role {@code load} is the heavy client. The role {@code probe} is an ordinary producer of 200 KB records.
 *
 * <p>Arguments: {@code load|probe PORT START_MS CASE...}
 */
final class Neighbor {
    private static final int WINDOW_SECONDS = 10;
    private static final int PARTITION_COUNT = 12;

    private final int port;
    private long endMs;

    private Neighbor(int port) {
        this.port = port;
    }

    public static void main(String[] arguments) throws Exception {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).getLogger("ROOT").setLevel(Level.OFF);
        Neighbor neighbor = new Neighbor(Integer.parseInt(arguments[1]));
        try (Admin admin = Admin.create(neighbor.createConfig(Map.of()))) {
            admin.createTopics(List.of(new NewTopic(arguments[0], PARTITION_COUNT, (short) 3))).all().get();
        }
        try (var probeProducer = neighbor.createProducer(Map.of())) {
            for (int index = 3; index < arguments.length; index++) {
                long startMs = Long.parseLong(arguments[2]) + (2L * (index - 3) + 1) * WINDOW_SECONDS * 1000;
                if (arguments[0].equals("probe")) {
                    measureLatency(probeProducer, startMs);
                    System.out.println(measureLatency(probeProducer, startMs + WINDOW_SECONDS * 1000));
                } else {
                    Thread.sleep(Math.max(0, startMs - System.currentTimeMillis()));
                    neighbor.endMs = startMs + WINDOW_SECONDS * 1000;
                    System.out.println(neighbor.runCase(arguments[index]));
                }
            }
        }
    }

    /** Sends 20 records a second until {@code untilMs}, and returns the p99 of their acknowledgements in milliseconds. */
    private static long measureLatency(KafkaProducer<byte[], byte[]> producer, long untilMs) throws Exception {
        List<Long> latenciesMs = Collections.synchronizedList(new ArrayList<>(List.of(0L)));
        byte[] value = createValue(200_000);
        int count = 0;
        for (long dueMs = System.currentTimeMillis(); dueMs < untilMs; dueMs += 50) {
            long intendedMs = dueMs;
            Thread.sleep(Math.max(0, dueMs - System.currentTimeMillis()));
            producer.send(
                    new ProducerRecord<>("probe", count++ % PARTITION_COUNT, null, value),
                    (_, error) -> latenciesMs.add(error == null ? System.currentTimeMillis() - intendedMs : Long.MAX_VALUE));
        }
        producer.flush();
        Collections.sort(latenciesMs);
        return latenciesMs.get(latenciesMs.size() * 99 / 100);
    }

    private String runCase(String name) throws Exception {
        return switch (name) {
            case "none" -> "";
            case "large-batches" -> floodRecords(10_000, Map.of("batch.size", 1_000_000));
            case "default-batches" -> floodRecords(1_000, Map.of());
            case "tiny-batches" -> floodRecords(20, Map.of("batch.size", 0, "linger.ms", 0));
            case "metadata" -> loopMetadata();
            case "commits" -> loopCommits();
            case "replay" -> replayRecords();
            case "frozen" -> freezeProducers();
            default -> throw new IllegalArgumentException("unknown case=" + name);
        };
    }

    private String floodRecords(int valueBytes, Map<String, Object> config) {
        AtomicLong recordCount = new AtomicLong();
        byte[] value = createValue(valueBytes);
        var producer = createProducer(config);
        for (int count = 0; isActive(); count++) {
            byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(count).array();
            producer.send(new ProducerRecord<>("load", key, value), (_, error) -> recordCount.addAndGet(error == null ? 1 : 0));
        }
        long rate = recordCount.get() / WINDOW_SECONDS;
        producer.close(Duration.ZERO);
        return "%d msg/s, %d MB/s".formatted(rate, rate * valueBytes / 1_000_000);
    }

    /** Asks for all topics, and does not decode the responses. */
    private String loopMetadata() throws IOException {
        RequestHeader header = new RequestHeader(ApiKeys.METADATA, (short) 12, "load", 0);
        ByteBuffer body = RequestUtils.serialize(
                header.data(), header.headerVersion(), new MetadataRequestData().setTopics(null), header.apiVersion());
        byte[] frame = ByteBuffer.allocate(Integer.BYTES + body.remaining()).putInt(body.remaining()).put(body).array();
        int requestCount = 0;
        try (Socket socket = new Socket("localhost", port)) {
            DataInputStream input = new DataInputStream(socket.getInputStream());
            for (; isActive(); requestCount++) {
                socket.getOutputStream().write(frame);
                input.readFully(new byte[input.readInt()]);
            }
        }
        return requestCount / WINDOW_SECONDS + " requests/s";
    }

    /** Commits 100 partitions with up to 100 requests outstanding, as {@code commitAsync} after each record would. */
    private String loopCommits() {
        AtomicLong completedCount = new AtomicLong();
        try (var consumer = createConsumer()) {
            List<TopicPartition> partitions = listPartitions(consumer).subList(0, 100);
            for (long sentCount = 0; isActive(); sentCount++) {
                Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
                for (TopicPartition partition : partitions) {
                    offsets.put(partition, new OffsetAndMetadata(sentCount));
                }
                if (sentCount % 100 == 0) {
                    consumer.commitSync(offsets);
                    completedCount.incrementAndGet();
                } else {
                    consumer.commitAsync(offsets, (_, error) -> completedCount.addAndGet(error == null ? 1 : 0));
                }
            }
            return completedCount.get() / WINDOW_SECONDS + " commits/s";
        }
    }

    /** Reads the older half of each benchmark partition repeatedly. */
    private String replayRecords() {
        long readBytes = 0;
        try (var consumer = createConsumer()) {
            consumer.assign(listPartitions(consumer));
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
            consumer.seekToBeginning(consumer.assignment());
            while (isActive()) {
                var records = consumer.poll(Duration.ofMillis(100));
                for (var record : records) {
                    readBytes += record.serializedValueSize();
                }
                for (TopicPartition partition : records.partitions()) {
                    if (consumer.position(partition) > endOffsets.get(partition) / 2) {
                        consumer.seek(partition, 0);
                    }
                }
            }
        }
        return readBytes / WINDOW_SECONDS / 1_000_000 + " MB/s";
    }

    /** Each connection announces 1 MB to one broker, and sends 100 KB of it. */
    private String freezeProducers() throws Exception {
        List<SocketChannel> channels = new ArrayList<>();
        for (int count = 0; count < 300; count++) {
            SocketChannel channel = SocketChannel.open(new InetSocketAddress("localhost", port));
            channel.configureBlocking(false);
            channel.write(ByteBuffer.allocate(100_000).putInt(0, 1_000_000));
            channels.add(channel);
        }
        Thread.sleep(Math.max(0, endMs - System.currentTimeMillis()));
        for (SocketChannel channel : channels) {
            channel.close();
        }
        return channels.size() + " connections";
    }

    private static List<TopicPartition> listPartitions(KafkaConsumer<?, ?> consumer) {
        return consumer.listTopics().values().stream()
                .flatMap(List::stream)
                .filter(info -> info.topic().startsWith("bench-"))
                .map(info -> new TopicPartition(info.topic(), info.partition()))
                .toList();
    }

    private static byte[] createValue(int sizeBytes) {
        byte[] value = new byte[sizeBytes];
        new Random(1).nextBytes(value);
        return value;
    }

    private boolean isActive() {
        return System.currentTimeMillis() < endMs;
    }

    private KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> config) {
        return new KafkaProducer<>(createConfig(config), new ByteArraySerializer(), new ByteArraySerializer());
    }

    private KafkaConsumer<byte[], byte[]> createConsumer() {
        return new KafkaConsumer<>(
                createConfig(Map.of("group.id", "load", "enable.auto.commit", false)),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer());
    }

    private Map<String, Object> createConfig(Map<String, Object> overrides) {
        Map<String, Object> config = new HashMap<>(overrides);
        config.put("bootstrap.servers", "localhost:" + port);
        return config;
    }
}
