package io.epochlog.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Sends each line of standard input as one record, through an idempotent stock producer. */
@Command(
        name = "produce",
        description =
                "Write each non-blank line of standard input as one record. Succeeds only if every record was acknowledged.")
final class ProduceCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    enum Compression {
        NONE,
        GZIP,
        SNAPPY,
        LZ4,
        ZSTD
    }

    @Spec
    CommandSpec command;

    @Mixin
    ConnectionOptions connection;

    @Parameters(paramLabel = "TOPIC", description = "Topic name.")
    String topic;

    @Option(
            names = "--key-separator",
            paramLabel = "TEXT",
            description = "Split each line into key and value at the first occurrence of TEXT.")
    @Nullable
    String keySeparator;

    @Option(
            names = "--partition",
            paramLabel = "INDEX",
            description = "Write to this partition instead of partitioning by key.")
    @Nullable
    Integer partition;

    @Option(names = "--header", paramLabel = "KEY=VALUE", description = "Header of every record. Repeatable.")
    Map<String, String> headers = new LinkedHashMap<>();

    @Option(
            names = "--compression",
            paramLabel = "TYPE",
            description = "One of none, gzip, snappy, lz4, zstd. Default: none.")
    @Nullable
    Compression compression;

    /** Written by the producer's network thread. */
    private final AtomicLong acknowledgedCount = new AtomicLong();

    /** When each record without an outcome was passed to the producer, which may block for one timeout before it accepts it. */
    private final NavigableMap<Long, Long> sendNanosByLine = new ConcurrentSkipListMap<>();

    private final AtomicReference<@Nullable String> firstFailure = new AtomicReference<>();

    @Override
    public Integer call() throws ExecutionException, InterruptedException, IOException {
        if (keySeparator != null && keySeparator.isEmpty()) {
            throw new ParameterException(command.commandLine(), "--key-separator must not be empty");
        }
        try (Admin admin = connection.createAdmin()) {
            TopicQueries.selectPartitions(admin, topic, partition == null ? List.of() : List.of(partition));
        }
        Properties properties = createProducerProperties();
        ProducerConfig config = new ProducerConfig(properties);
        LineReader lines = new LineReader(System.in, config.getInt(ProducerConfig.MAX_REQUEST_SIZE_CONFIG));
        Duration deliveryTimeout = Duration.ofMillis(config.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG));
        KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(properties);
        try {
            waitForDelivery(
                    Thread.ofPlatform()
                            .daemon()
                            .uncaughtExceptionHandler((_, failure) ->
                                    firstFailure.compareAndSet(null, ErrorReporter.describeFailure(failure)))
                            .start(() -> sendInput(lines, producer)),
                    deliveryTimeout);
        } finally {
            producer.close(Duration.ZERO);
        }
        if (firstFailure.get() != null) {
            throw new CommandException(
                    "%s; %d records were acknowledged".formatted(firstFailure.get(), acknowledgedCount.get()));
        }
        long recordCount = acknowledgedCount.get();
        command.commandLine()
                .getErr()
                .printf("Produced %d %s to %s.%n", recordCount, recordCount == 1 ? "record" : "records", topic);
        return CommandLine.ExitCode.OK;
    }

    /**
     * Returns once the input has ended or failed, and no record is pending. The client does not apply its delivery timeout
     * while it waits for a producer ID, so this method does.
     */
    private void waitForDelivery(Thread inputThread, Duration deliveryTimeout) throws InterruptedException {
        while ((inputThread.isAlive() && firstFailure.get() == null) || !sendNanosByLine.isEmpty()) {
            Map.Entry<Long, Long> oldest = sendNanosByLine.firstEntry();
            if (oldest != null
                    && System.nanoTime() - oldest.getValue()
                            > deliveryTimeout.plus(connection.getTimeout()).toNanos()) {
                firstFailure.compareAndSet(
                        null,
                        "line %d was not acknowledged within %d ms; the producer may lack an ID (see 'epochlog cluster health')"
                                .formatted(oldest.getKey(), deliveryTimeout.toMillis()));
                return;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void sendInput(LineReader lines, KafkaProducer<byte[], byte[]> producer) {
        try {
            sendLines(lines, producer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            producer.flush();
        }
    }

    private Properties createProducerProperties() {
        Properties properties = connection.getRecordClientProperties();
        properties.putIfAbsent(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, "true");
        properties.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        properties.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        if (compression != null) {
            properties.put(
                    ProducerConfig.COMPRESSION_TYPE_CONFIG, compression.name().toLowerCase(Locale.ROOT));
        }
        // The producer refuses a delivery timeout below the sum of these two settings.
        ProducerConfig config = new ProducerConfig(properties);
        long minTimeoutMs = config.getInt(ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG)
                + config.getLong(ProducerConfig.LINGER_MS_CONFIG);
        properties.putIfAbsent(
                ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
                Math.clamp(Math.max(connection.getTimeout().toMillis(), minTimeoutMs), 1, Integer.MAX_VALUE));
        return properties;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback receives every outcome.
    private void sendLines(LineReader lines, KafkaProducer<byte[], byte[]> producer) throws IOException {
        while (firstFailure.get() == null) {
            byte[] line = lines.readLine();
            if (line == null) {
                return;
            }
            long lineNumber = lines.getLineNumber();
            ProducerRecord<byte[], byte[]> record = createRecord(line, lineNumber);
            headers.forEach((key, value) -> record.headers().add(key, value.getBytes(StandardCharsets.UTF_8)));
            sendNanosByLine.put(lineNumber, System.nanoTime());
            producer.send(record, (_, failure) -> {
                if (failure == null) {
                    acknowledgedCount.incrementAndGet();
                } else {
                    firstFailure.compareAndSet(
                            null,
                            "line %d was not acknowledged: %s"
                                    .formatted(lineNumber, ErrorReporter.describeFailure(failure)));
                }
                sendNanosByLine.remove(lineNumber);
            });
        }
    }

    private ProducerRecord<byte[], byte[]> createRecord(byte[] line, long lineNumber) {
        if (keySeparator == null) {
            return new ProducerRecord<>(topic, partition, null, line);
        }
        byte[] separator = keySeparator.getBytes(StandardCharsets.UTF_8);
        for (int index = 0; index + separator.length <= line.length; index++) {
            int valueIndex = index + separator.length;
            if (Arrays.equals(line, index, valueIndex, separator, 0, separator.length)) {
                return new ProducerRecord<>(
                        topic,
                        partition,
                        Arrays.copyOf(line, index),
                        Arrays.copyOfRange(line, valueIndex, line.length));
            }
        }
        throw new CommandException(
                "line %d does not contain the key separator '%s'".formatted(lineNumber, keySeparator));
    }
}
