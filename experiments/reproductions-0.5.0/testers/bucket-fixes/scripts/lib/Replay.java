import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Arguments: topic, partition count, records per partition, mode (plain, pause, slow, print), timeout in seconds, key=value settings. */
public class Replay {
    public static void main(String[] arguments) throws Exception {
        int partitionCount = Integer.parseInt(arguments[1]), recordCount = Integer.parseInt(arguments[2]);
        String mode = arguments[3];
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", "127.0.0.1:19000,127.0.0.1:19001", "auto.offset.reset", "none"));
        for (int index = 5; index < arguments.length; index++) settings.put(arguments[index].split("=")[0], arguments[index].split("=")[1]);
        var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        List<TopicPartition> partitions = new ArrayList<>();
        for (int index = 0; index < partitionCount; index++) partitions.add(new TopicPartition(arguments[0], index));
        consumer.assign(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0));
        long[] next = new long[partitionCount];
        long startMs = System.currentTimeMillis(), total = 0, lastMs = startMs, maxStallMs = 0, firstMs = 0;
        Random random = new Random(1);
        while (total < (long) partitionCount * recordCount && System.currentTimeMillis() - startMs < 1000L * Integer.parseInt(arguments[4])) {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                if (mode.equals("print")) System.out.println(record.offset());
                else if (record.offset() != next[record.partition()]++) throw new AssertionError("unexpected offset=" + record.offset());
                if (record.offset() == 0) firstMs = System.currentTimeMillis() - startMs;
                total++;
                maxStallMs = Math.max(maxStallMs, System.currentTimeMillis() - lastMs);
                lastMs = System.currentTimeMillis();
            }
            if (mode.equals("pause")) {
                consumer.resume(partitions);
                consumer.pause(partitions.stream().filter(partition -> random.nextBoolean()).toList());
            }
            if (mode.equals("align")) {
                long minimum = Arrays.stream(next).min().getAsLong();
                consumer.resume(partitions);
                consumer.pause(partitions.stream().filter(partition -> next[partition.partition()] > minimum + 5).toList());
            }
        }
        System.out.println("total=" + total + " ms=" + (System.currentTimeMillis() - startMs) + " maxStallMs=" + maxStallMs + " lastFirstRecordMs=" + firstMs);
    }
}
