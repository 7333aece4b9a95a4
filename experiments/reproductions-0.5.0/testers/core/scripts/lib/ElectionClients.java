import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Stock Java clients that write each result to java.events. Arguments: DIRECTORY BOOTSTRAP_SERVERS TOPICS. Each topic has three partitions. */
public class ElectionClients {
  static Path directory; static String servers; static List<String> topics; static PrintStream events; static final Random RANDOM = new Random();
  static final String PADDING = " " + "x".repeat(300);
  static void writeEvent(Object... fields) { StringJoiner line = new StringJoiner("\t"); line.add("" + System.currentTimeMillis()); for (Object field : fields) line.add(String.valueOf(field).replace('\n', ' ')); events.println(line); }
  static boolean hasFile(String name) { return Files.exists(directory.resolve(name)); }
  static void sleepMillis(long millis) { try { Thread.sleep(millis); } catch (InterruptedException e) { throw new IllegalStateException(e); } }
  static Map<String, Object> getSettings(Object... pairs) {
    Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", servers, "request.timeout.ms", 1200, "socket.connection.setup.timeout.ms", 1000, "socket.connection.setup.timeout.max.ms", 1000, "reconnect.backoff.ms", 250, "retry.backoff.max.ms", 100));
    for (int i = 0; i < pairs.length; i += 2) settings.put((String) pairs[i], pairs[i + 1]);
    return settings;
  }
  static void sendRecord(Producer<String, String> producer, String topic, String id) {
    int partition = RANDOM.nextInt(3); boolean isCompacted = topic.startsWith("compact"), isTombstone = isCompacted && RANDOM.nextInt(4) == 0;
    String key = isCompacted ? "k" + RANDOM.nextInt(RANDOM.nextBoolean() ? 20 : 400) : id;
    ProducerRecord<String, String> record = new ProducerRecord<>(topic, partition, key, isTombstone ? null : id + PADDING); record.headers().add("id", id.getBytes());
    writeEvent("sent", topic, partition, id, key, isTombstone);
    producer.send(record, (result, error) -> { if (error == null) writeEvent("acknowledged", topic, partition, id, result.offset()); else writeEvent("failed", topic, partition, id, error); });
  }
  static void runProducer(String name) {
    var producer = new KafkaProducer<>(getSettings("delivery.timeout.ms", 600000, "compression.type", "lz4"), new StringSerializer(), new StringSerializer());
    for (int index = 0; !hasFile("stop-producers"); index++) { for (String topic : topics) sendRecord(producer, topic, name + "." + index + "-" + topic); sleepMillis(40); }
    producer.close(Duration.ofSeconds(30));
  }
  static void runTransactions(String name) {
    KafkaProducer<String, String> producer = null;
    for (int index = 0; !hasFile("stop-producers"); index++) try {
      if (producer == null) { producer = new KafkaProducer<>(getSettings("transactional.id", name), new StringSerializer(), new StringSerializer()); producer.initTransactions(); }
      producer.beginTransaction(); String transaction = name + "." + index;
      for (int count = 1 + RANDOM.nextInt(6); count > 0; count--) { sendRecord(producer, topics.get(RANDOM.nextInt(topics.size())), transaction + "-" + count); sleepMillis(RANDOM.nextInt(100)); }
      producer.flush(); sleepMillis(RANDOM.nextInt(300));
      if (RANDOM.nextInt(3) == 0) { producer.abortTransaction(); writeEvent("transaction", transaction, "aborted"); }
      else { writeEvent("transaction", transaction, "requested"); producer.commitTransaction(); writeEvent("transaction", transaction, "committed"); }
    } catch (RuntimeException e) { writeEvent("error", name, e + " " + e.getCause()); producer.close(Duration.ZERO); producer = null; }
    if (producer != null) producer.close(Duration.ofSeconds(5));
  }
  /** With `resumes`, the consumer is replaced every few seconds, and continues from its saved offsets and epochs. */
  static void runConsumer(String name, String rack, String isolation, boolean resumes, int maxPauseMs) {
    List<TopicPartition> partitions = topics.stream().flatMap(topic -> java.util.stream.IntStream.range(0, 3).mapToObj(i -> new TopicPartition(topic, i))).toList();
    Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>(); partitions.forEach(p -> positions.put(p, new OffsetAndMetadata(0)));
    while (true) try (var consumer = new KafkaConsumer<>(getSettings("group.id", name, "group.protocol", name.contains("classic") ? "classic" : "consumer", "client.rack", rack, "isolation.level", isolation, "auto.offset.reset", "none", "enable.auto.commit", false, "max.poll.records", 5000), new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(partitions); positions.forEach(consumer::seek);
      for (long endMs = System.currentTimeMillis() + 3000 + RANDOM.nextInt(6000); !resumes || System.currentTimeMillis() < endMs || hasFile("stop-producers"); ) try {
        var records = consumer.poll(Duration.ofMillis(200));
        for (var r : records) writeEvent("read", name, r.topic(), r.partition(), r.offset(), r.leaderEpoch().orElse(-1), new String(r.headers().lastHeader("id").value()));
        // After an empty result for a partition, nextOffsets() can lack the epoch.
        records.nextOffsets().forEach((p, position) -> { if (position.leaderEpoch().isPresent()) positions.put(p, position); else writeEvent("no-epoch", name, p, position); }); sleepMillis(50);
      } catch (LogTruncationException e) {
        e.offsetOutOfRangePartitions().forEach((p, position) -> { var divergence = e.divergentOffsets().get(p); writeEvent("diverged", name, p.topic(), p.partition(), divergence == null ? -1 : divergence.offset(), position); if (divergence != null) { consumer.seek(p, divergence); positions.put(p, divergence); } });
      } catch (KafkaException e) { writeEvent("error", name, e); sleepMillis(1000); }
      for (long endMs = System.currentTimeMillis() + RANDOM.nextInt(maxPauseMs); System.currentTimeMillis() < endMs && !hasFile("stop-producers"); ) sleepMillis(100);
    }
  }
  public static void main(String[] arguments) throws Exception {
    directory = Path.of(arguments[0]); servers = arguments[1]; topics = List.of(arguments[2].split(",")); events = new PrintStream(new FileOutputStream(directory.resolve("java.events").toFile()), true);
    for (Runnable task : List.<Runnable>of(() -> runProducer("pj"), () -> runTransactions("tj0"), () -> runTransactions("tj1"), () -> runTransactions("tj2"),
        () -> runConsumer("java-committed", "", "read_committed", false, 1), () -> runConsumer("java-classic-rack-uncommitted", "rack-1", "read_uncommitted", false, 1),
        () -> runConsumer("java-rack-committed", "rack-2", "read_committed", true, 5000), () -> runConsumer("java-classic-late-committed", "rack-0", "read_committed", true, 60000))) new Thread(task).start();
  }
}
