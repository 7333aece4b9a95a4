import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Exactly-once processors whose instances restart at random. Arguments: BOOTSTRAP_SERVERS DIRECTORY GROUP:SLOT_COUNT... */
public class Processors {
    static String bootstrapServers;
    static Path directory;
    static PrintStream history;

    static void recordEvent(String kind, String group, String instance, Object text) {
        history.println(System.nanoTime() / 1000 + "\t" + kind + "\t" + group + "\t" + instance + "\t" + String.valueOf(text).replaceAll("\\s", " "));
    }

    static boolean hasSignal(String name) {
        return Files.exists(directory.resolve(name));
    }

    static void runInstance(String group, int slot, String instance) throws Exception {
        var random = ThreadLocalRandom.current();
        boolean usesKip848 = group.startsWith("kip848") || group.startsWith("mixed") && random.nextBoolean();
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", bootstrapServers, "group.id", group, "enable.auto.commit", false, "isolation.level", "read_committed",
                "auto.offset.reset", "earliest", "max.poll.interval.ms", 8000, "group.protocol", usesKip848 ? "consumer" : "classic", "client.rack", "rack-" + random.nextInt(3), "client.id", instance));
        if (!usesKip848) {
            settings.putAll(Map.of("session.timeout.ms", 8000, "heartbeat.interval.ms", 500, "partition.assignment.strategy", (group.contains("coop") ? CooperativeStickyAssignor.class : RangeAssignor.class).getName()));
        }
        if (group.contains("static")) {
            settings.put("group.instance.id", "java-" + slot);
        }
        var common = Specification.parseText("metadata.max.age.ms=5000;bootstrap.servers=" + bootstrapServers + (System.getenv("CA_FILE") == null ? "" : ";ca_file=" + System.getenv("CA_FILE"))).createSettings();
        settings.putAll(common);
        common.put("transactional.id", group + "-java-" + slot);
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        var producer = new KafkaProducer<>(common, new StringSerializer(), new StringSerializer());
        recordEvent("START", group, instance, usesKip848 ? "kip848" : "classic");
        try {
            producer.initTransactions();
            consumer.subscribe(List.of("input"), new ConsumerRebalanceListener() {
                public void onPartitionsAssigned(Collection<TopicPartition> partitions) { partitions.forEach(p -> recordEvent("ASSIGN", group, instance, p.partition())); }
                public void onPartitionsRevoked(Collection<TopicPartition> partitions) { partitions.forEach(p -> recordEvent("REVOKE", group, instance, p.partition())); }
                public void onPartitionsLost(Collection<TopicPartition> partitions) { partitions.forEach(p -> recordEvent("LOST", group, instance, p.partition())); }
            });
            long endMs = System.currentTimeMillis() + random.nextInt(2000, 20000);
            while (!hasSignal("stop-reading") && (hasSignal("stop-writing") || System.currentTimeMillis() < endMs)) {
                var records = consumer.poll(Duration.ofMillis(200));
                if (records.isEmpty()) {
                    continue;
                }
                var metadata = consumer.groupMetadata();
                producer.beginTransaction();
                Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
                for (var record : records) {
                    producer.send(new ProducerRecord<>("output", record.partition() % 4, group + " " + record.partition() + " " + record.offset(), instance));
                    offsets.put(new TopicPartition("input", record.partition()), new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), ""));
                }
                int pauseStage = hasSignal("stop-writing") ? -1 : random.nextInt(300);
                pauseIf(pauseStage == 0, group, instance);
                producer.sendOffsetsToTransaction(offsets, metadata);
                pauseIf(pauseStage == 1, group, instance);
                producer.flush();
                Thread.sleep(random.nextInt(400));
                producer.commitTransaction();
            }
        } finally {
            producer.close(Duration.ZERO);
            consumer.close();
            recordEvent("END", group, instance, "-");
        }
    }

    static void pauseIf(boolean condition, String group, String instance) throws InterruptedException {
        if (condition) {
            recordEvent("PAUSE", group, instance, "-");
            Thread.sleep(11000);
        }
    }

    public static void main(String[] arguments) throws Exception {
        bootstrapServers = arguments[0];
        directory = Path.of(arguments[1]);
        history = new PrintStream(new FileOutputStream(directory.resolve("java.members").toFile()), true);
        for (String specification : Arrays.copyOfRange(arguments, 2, arguments.length)) {
            String group = specification.split(":")[0];
            for (int index = 0; index < Integer.parseInt(specification.split(":")[1]); index++) {
                int slot = index;
                new Thread(() -> {
                    for (int number = 0; !hasSignal("stop-reading"); number++) {
                        String instance = "java-" + group + "-" + slot + "." + number;
                        try {
                            runInstance(group, slot, instance);
                        } catch (Exception failure) {
                            recordEvent("ERROR", group, instance, failure + " " + failure.getCause());
                            java.util.concurrent.locks.LockSupport.parkNanos(300_000_000);
                        }
                    }
                }).start();
            }
        }
    }
}
