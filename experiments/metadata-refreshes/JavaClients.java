import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/** Default Java clients for measure.py. Arguments: bootstrap servers, consumers per topic, topics. Prints "kind event value". */
final class JavaClients {
    private static final long REPORTED_LATENCY_MS = 30;

    static void main(String[] arguments) {
        LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
        context.reset();
        context.addTurboFilter(new TurboFilter() {
            @Override
            public FilterReply decide(Marker marker, Logger logger, Level level, String text, Object[] values, Throwable cause) {
                if (text != null && text.contains("Sending metadata request")) {
                    System.out.println(text.startsWith("[Producer") ? "java-producer refresh 1" : "java-consumer refresh 1");
                }
                // A null text is the check whether the level is enabled.
                return text == null && level == Level.DEBUG && logger.getName().endsWith(".NetworkClient")
                        ? FilterReply.ACCEPT
                        : FilterReply.DENY;
            }
        });
        for (String topic : List.of(arguments).subList(2, arguments.length)) {
            Thread.ofPlatform().start(() -> produceRecords(arguments[0], topic));
            for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
                Thread.ofPlatform().start(() -> consumeRecords(arguments[0], topic));
            }
        }
    }

    private static void produceRecords(String servers, String topic) {
        try (var producer = new KafkaProducer<>(Map.of("bootstrap.servers", servers), new LongSerializer(), new LongSerializer())) {
            while (true) {
                producer.send(new ProducerRecord<>(topic, ThreadLocalRandom.current().nextLong(), 0L));
                Thread.sleep(5);
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void consumeRecords(String servers, String topic) {
        Map<String, Object> settings = Map.of("bootstrap.servers", servers, "group.id", topic);
        try (var consumer = new KafkaConsumer<>(settings, new LongDeserializer(), new LongDeserializer())) {
            consumer.subscribe(List.of(topic));
            while (true) {
                for (var record : consumer.poll(Duration.ofSeconds(1))) {
                    long latencyMs = System.currentTimeMillis() - record.timestamp();
                    if (latencyMs > REPORTED_LATENCY_MS) {
                        System.out.println("java-consumer latency " + latencyMs);
                    }
                }
            }
        }
    }
}
