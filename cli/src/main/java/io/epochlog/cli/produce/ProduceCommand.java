package io.epochlog.cli.produce;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.ErrorReporter;
import io.epochlog.cli.common.TopicQueries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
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
public final class ProduceCommand implements Callable<Integer> {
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
    List<String> headerTexts = new ArrayList<>();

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

    /** Why a line was not sent or not acknowledged. */
    private final NavigableMap<Long, String> failuresByLine = new ConcurrentSkipListMap<>();

    @Override
    public Integer call() throws ExecutionException, InterruptedException, IOException {
        if (keySeparator != null && keySeparator.isEmpty()) {
            throw new ParameterException(command.commandLine(), "--key-separator must not be empty");
        }
        List<Header> headers = headerTexts.stream().map(this::parseHeader).toList();
        try (Admin admin = connection.createAdmin()) {
            TopicQueries.selectPartitions(admin, topic, partition == null ? List.of() : List.of(partition));
        }
        Properties properties = createProducerProperties();
        ProducerConfig config = new ProducerConfig(properties);
        LineReader lines = new LineReader(System.in, config.getInt(ProducerConfig.MAX_REQUEST_SIZE_CONFIG));
        Duration deliveryTimeout = Duration.ofMillis(config.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG));
        SendWindow window =
                new SendWindow(deliveryTimeout, Duration.ofMillis(config.getLong(ProducerConfig.LINGER_MS_CONFIG)));
        KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(properties);
        try {
            waitForDelivery(
                    Thread.ofPlatform()
                            .daemon()
                            .uncaughtExceptionHandler((_, failure) -> failuresByLine.putIfAbsent(
                                    lines.getLineNumber(), ErrorReporter.describeFailure(failure)))
                            .start(() -> sendInput(lines, headers, producer, window)),
                    deliveryTimeout);
        } finally {
            producer.close(Duration.ZERO);
        }
        if (!failuresByLine.isEmpty()) {
            throw new CommandException("%s; %d records were acknowledged"
                    .formatted(failuresByLine.firstEntry().getValue(), acknowledgedCount.get()));
        }
        long recordCount = acknowledgedCount.get();
        command.commandLine()
                .getErr()
                .printf("Produced %d %s to %s.%n", recordCount, recordCount == 1 ? "record" : "records", topic);
        return CommandLine.ExitCode.OK;
    }

    /**
     * Returns once the input has ended or a line has failed, and no earlier record is pending. The client does not apply its delivery timeout
     * while it waits for a producer ID, so this method does.
     */
    private void waitForDelivery(Thread inputThread, Duration deliveryTimeout) throws InterruptedException {
        while (failuresByLine.isEmpty()
                ? inputThread.isAlive() || !sendNanosByLine.isEmpty()
                : sendNanosByLine.lowerKey(failuresByLine.firstKey()) != null) {
            Map.Entry<Long, Long> oldest = sendNanosByLine.firstEntry();
            if (oldest != null
                    && System.nanoTime() - oldest.getValue()
                            > deliveryTimeout.plus(connection.getTimeout()).toNanos()) {
                failuresByLine.putIfAbsent(
                        oldest.getKey(),
                        "line %d was not acknowledged within %d ms; the producer may lack an ID (see 'epochlog cluster health')"
                                .formatted(oldest.getKey(), deliveryTimeout.toMillis()));
                return;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void sendInput(
            LineReader lines, List<Header> headers, KafkaProducer<byte[], byte[]> producer, SendWindow window) {
        try {
            sendLines(lines, headers, producer, window);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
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
    private void sendLines(
            LineReader lines, List<Header> headers, KafkaProducer<byte[], byte[]> producer, SendWindow window)
            throws IOException, InterruptedException {
        int headerBytes = headerTexts.stream().mapToInt(String::length).sum();
        while (failuresByLine.isEmpty()) {
            byte[] line = lines.readLine();
            if (line == null) {
                return;
            }
            long lineNumber = lines.getLineNumber();
            ProducerRecord<byte[], byte[]> record = createRecord(line, lineNumber);
            headers.forEach(record.headers()::add);
            int recordBytes = line.length + headerBytes;
            window.reserveBytes(recordBytes);
            if (!failuresByLine.isEmpty()) {
                return;
            }
            long sendNanos = System.nanoTime();
            sendNanosByLine.put(lineNumber, sendNanos);
            producer.send(record, (_, failure) -> {
                if (failure == null) {
                    acknowledgedCount.incrementAndGet();
                } else {
                    failuresByLine.putIfAbsent(
                            lineNumber,
                            "line %d was not acknowledged: %s"
                                    .formatted(lineNumber, ErrorReporter.describeFailure(failure)));
                }
                sendNanosByLine.remove(lineNumber);
                window.releaseBytes(recordBytes, System.nanoTime() - sendNanos);
            });
        }
    }

    private Header parseHeader(String text) {
        String[] keyAndValue = text.split("=", 2);
        if (keyAndValue.length < 2) {
            throw new ParameterException(command.commandLine(), "--header '" + text + "' is not KEY=VALUE");
        }
        return new RecordHeader(keyAndValue[0], keyAndValue[1].getBytes(StandardCharsets.UTF_8));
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
