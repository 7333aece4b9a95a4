import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * {@code write SERVERS COUNT} gives one partition of brokers 0 to 2 that many leader changes, with two records in each epoch.
 * {@code check SERVERS STRIDE} then has a stock consumer validate a correct and a diverged position in every STRIDE-th epoch.
 */
class EpochYear {
    private static final TopicPartition PARTITION = new TopicPartition("epoch-year", 0);

    void main(String[] arguments) throws Exception {
        if (arguments[0].equals("write")) {
            writeEpochs(arguments[1], Integer.parseInt(arguments[2]));
        } else {
            checkPositions(arguments[1], Integer.parseInt(arguments[2]));
        }
    }

    void writeEpochs(String servers, int epochCount) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", servers, "retry.backoff.ms", 2, "linger.ms", 0);
        try (Admin admin = Admin.create(settings);
                var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            admin.createTopics(List.of(new NewTopic(PARTITION.topic(), Map.of(0, List.of(0, 1, 2))))).all().get();
            for (int index = 1; index <= epochCount; index++) {
                producer.send(new ProducerRecord<>(PARTITION.topic(), "x".repeat(2_000)));
                producer.send(new ProducerRecord<>(PARTITION.topic(), "x".repeat(2_000))).get();
                var replicas = new NewPartitionReassignment(List.of(index % 3, (index + 1) % 3, (index + 2) % 3));
                admin.alterPartitionReassignments(Map.of(PARTITION, Optional.of(replicas))).all().get();
                while (!admin.listPartitionReassignments().reassignments().get().isEmpty()) {
                    Thread.sleep(1);
                }
            }
        }
    }

    void checkPositions(String servers, int stride) {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", servers, "auto.offset.reset", "none", "max.partition.fetch.bytes", 16_384);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 0);
            long endOffset = consumer.endOffsets(List.of(PARTITION)).get(PARTITION);
            List<Optional<Integer>> epochs = new ArrayList<>();
            while (epochs.size() < endOffset) {
                consumer.poll(Duration.ofSeconds(1)).forEach(record -> epochs.add(record.leaderEpoch()));
            }
            int checkedCount = 0;
            for (int epochEnd = 2; epochEnd < endOffset; epochEnd += 2 * stride) {
                Optional<Integer> epoch = epochs.get(epochEnd - 1);
                String actual = readPosition(consumer, epochEnd, epoch) + ", " + readPosition(consumer, epochEnd + 1, epoch);
                if (!actual.equals("record " + epochEnd + ", diverged at " + epochEnd)) {
                    throw new AssertionError("epoch=" + epoch + " ends at offset=" + epochEnd + ", but got " + actual);
                }
                checkedCount++;
            }
            System.out.printf("%d of %d epochs checked, all exact%n", checkedCount, epochs.stream().distinct().count());
        }
    }

    String readPosition(KafkaConsumer<String, String> consumer, long offset, Optional<Integer> epoch) {
        consumer.seek(PARTITION, new OffsetAndMetadata(offset, epoch, ""));
        try {
            ConsumerRecord<String, String> record = consumer.poll(Duration.ofSeconds(30)).iterator().next();
            return "record " + record.offset();
        } catch (LogTruncationException e) {
            return "diverged at " + e.divergentOffsets().get(PARTITION).offset();
        }
    }
}
