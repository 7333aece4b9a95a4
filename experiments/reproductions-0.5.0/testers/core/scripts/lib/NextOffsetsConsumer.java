import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Resumes from its committed offsets, and exits after RECORD_COUNT records. Arguments: BOOTSTRAP_SERVERS RECORD_COUNT COMMIT_MODE, which is next-offsets or positions. */
public class NextOffsetsConsumer {
  public static void main(String[] arguments) {
    try (var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "group.id", "billing", "auto.offset.reset", "none", "enable.auto.commit", false), new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("events", 0), new TopicPartition("events", 1)));
      for (int remainingCount = Integer.parseInt(arguments[1]); remainingCount > 0; ) {
        var records = consumer.poll(Duration.ofSeconds(1));
        for (var record : records) System.out.println("read partition=" + record.partition() + " offset=" + record.offset());
        remainingCount -= records.count();
        if (arguments[2].equals("next-offsets")) consumer.commitSync(records.nextOffsets()); else consumer.commitSync();
      }
      System.out.println("committed " + consumer.committed(consumer.assignment()));
    } catch (LogTruncationException e) { System.out.println("diverged " + e.divergentOffsets()); }
  }
}
