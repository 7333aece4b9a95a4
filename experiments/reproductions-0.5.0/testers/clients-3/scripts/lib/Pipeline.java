import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.quota.*;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.*;

/** Arguments: BOOTSTRAP_SERVERS SETTINGS_FILE MODE [ARGUMENT...]. Record N has the key N, and belongs to account N % 50. */
public final class Pipeline {
    static final Properties settings = new Properties();

    public static void main(String[] arguments) throws Exception {
        settings.load(new java.io.FileReader(arguments[1]));
        settings.put("bootstrap.servers", arguments[0]);
        switch (arguments[2]) {
            case "source" -> produceRecords(arguments[3], Integer.parseInt(arguments[4]), Integer.parseInt(arguments[5]));
            case "streams" -> runStreams(arguments[3]);
            case "copy" -> copyRecords(arguments[3], arguments[4], arguments[5], arguments[6]);
            case "quota" -> setQuota(arguments[3], Arrays.copyOfRange(arguments, 4, arguments.length));
            default -> throw new IllegalArgumentException("mode=" + arguments[2]);
        }
    }

    static void logEvent(Object event) {
        System.out.println(System.currentTimeMillis() + " " + event);
    }

    static void setQuota(String user, String[] rates) throws Exception {
        try (Admin admin = Admin.create(settings)) {
            var operations = Arrays.stream(rates).map(text -> new ClientQuotaAlteration.Op(text.split("=")[0], text.endsWith("=") ? null : Double.valueOf(text.split("=")[1]))).toList();
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(new ClientQuotaEntity(Map.of("user", user)), operations))).all().get();
        }
    }

    static void produceRecords(String topic, int rate, int durationSeconds) throws Exception {
        settings.put("delivery.timeout.ms", "600000");
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            long startMs = System.currentTimeMillis();
            for (int index = 0; System.currentTimeMillis() < startMs + durationSeconds * 1000L; index++) {
                Thread.sleep(Math.max(0, startMs + index * 1000L / rate - System.currentTimeMillis()));
                String key = Integer.toString(index);
                producer.send(new ProducerRecord<>(topic, key, key + " " + "x".repeat(300)), (_, failure) -> logEvent(failure == null ? "ACK " + key : "FAILED " + key + " " + failure));
            }
        }
    }

    static void runStreams(String stateDirectory) {
        settings.remove("group.protocol");
        settings.putAll(Map.of("application.id", "billing", "processing.guarantee", "exactly_once_v2", "state.dir", stateDirectory, "statestore.cache.max.bytes", "0",
                "consumer.session.timeout.ms", "8000", "consumer.heartbeat.interval.ms", "1000", "num.standby.replicas", "1", "topic.segment.ms", "3000"));
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream("events", Consumed.with(Serdes.String(), Serdes.String()))
                .groupBy((key, _) -> Integer.toString(Integer.parseInt(key) % 50), Grouped.with(Serdes.String(), Serdes.String()))
                .aggregate(() -> "0 -", (_, value, state) -> (Long.parseLong(state.split(" ")[0]) + 1) + " " + value, Materialized.with(Serdes.String(), Serdes.String()))
                .toStream().to("totals", Produced.with(Serdes.String(), Serdes.String()));
        KafkaStreams streams = new KafkaStreams(builder.build(), settings);
        streams.setUncaughtExceptionHandler(failure -> {
            Throwable cause = failure;
            while (cause.getCause() != null) cause = cause.getCause();
            logEvent("ERROR " + cause.toString().replace('\n', ' '));
            failure.printStackTrace();
            return StreamThreadExceptionResponse.REPLACE_THREAD;
        });
        streams.setStateListener((state, _) -> logEvent("STATE " + state));
        streams.start();
    }

    /** Copies input to output exactly once, and replaces both clients after any exception. */
    static void copyRecords(String input, String output, String transactionalId, String protocol) throws Exception {
        while (true) {
            Properties consumerSettings = new Properties(), producerSettings = new Properties();
            consumerSettings.putAll(settings);
            consumerSettings.putAll(Map.of("group.id", output, "group.protocol", protocol, "isolation.level", "read_committed", "enable.auto.commit", "false", "auto.offset.reset", "earliest"));
            producerSettings.putAll(settings);
            producerSettings.putAll(Map.of("transactional.id", transactionalId, "transaction.timeout.ms", "20000", "max.block.ms", "20000"));
            var consumer = new KafkaConsumer<>(consumerSettings, new StringDeserializer(), new StringDeserializer());
            var producer = new KafkaProducer<>(producerSettings, new StringSerializer(), new StringSerializer());
            try {
                producer.initTransactions();
                consumer.subscribe(List.of(input));
                while (true) {
                    var records = consumer.poll(Duration.ofMillis(200));
                    if (records.isEmpty()) continue;
                    producer.beginTransaction();
                    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
                    for (var record : records) {
                        producer.send(new ProducerRecord<>(output, record.partition(), record.key(), record.value()));
                        offsets.put(new TopicPartition(input, record.partition()), new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), ""));
                    }
                    producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
                    producer.flush();
                    producer.commitTransaction();
                    logEvent("COMMIT " + offsets.entrySet().stream().map(entry -> entry.getKey().partition() + "=" + entry.getValue().offset()).toList());
                }
            } catch (RuntimeException failure) {
                logEvent("ERROR " + failure + " " + failure.getCause());
                producer.close(Duration.ZERO);
                try {
                    consumer.close(Duration.ofSeconds(3));
                } catch (RuntimeException closeFailure) {
                    logEvent("ERROR " + closeFailure);
                }
                Thread.sleep(300);
            }
        }
    }
}
