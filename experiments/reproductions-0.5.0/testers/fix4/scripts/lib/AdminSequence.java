import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;

/** Creates, alters, truncates and deletes topics under continuous writes. Prints the number of failed rounds last. */
public class AdminSequence {
    public static void main(String[] arguments) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0]);
        Admin admin = Admin.create(settings);
        int failureCount = 0;
        for (int round = 0; round < 5; round++) {
            String topic = arguments[1];
            long startMs = System.currentTimeMillis();
            var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
            var writer = Executors.newSingleThreadScheduledExecutor();
            try {
                admin.createTopics(List.of(new NewTopic(topic, 6, (short) 3))).all().get();
                var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
                for (String value : List.of("900000", "800000", "700000")) {
                    admin.incrementalAlterConfigs(Map.of(resource, List.of(new AlterConfigOp(new ConfigEntry("retention.ms", value), AlterConfigOp.OpType.SET)))).all().get();
                }
                long alterMs = System.currentTimeMillis() - startMs;
                writer.scheduleAtFixedRate(() -> { for (int index = 0; index < 6; index++) producer.send(new ProducerRecord<>(topic, index, null, "value")); }, 0, 5, TimeUnit.MILLISECONDS);
                Map<TopicPartition, RecordsToDelete> deletions = new HashMap<>();
                for (int index = 0; index < 6; index++) deletions.put(new TopicPartition(topic, index), RecordsToDelete.beforeOffset(-1));
                for (int repetition = 0; repetition < 3; repetition++) {
                    Thread.sleep(200);
                    long offset = producer.send(new ProducerRecord<>(topic, 0, null, "value")).get().offset();
                    var result = admin.deleteRecords(deletions);
                    result.all().get();
                    long startOffset = result.lowWatermarks().get(new TopicPartition(topic, 0)).get().lowWatermark();
                    if (startOffset <= offset) throw new IllegalStateException("startOffset=" + startOffset + " keeps offset=" + offset);
                }
                System.out.println(topic + " alterMs=" + alterMs + " totalMs=" + (System.currentTimeMillis() - startMs));
            } catch (Exception exception) {
                failureCount++;
                System.out.println(topic + " " + exception);
            }
            writer.shutdown();
            writer.awaitTermination(10, TimeUnit.SECONDS);
            producer.close();
            admin.deleteTopics(List.of(topic)).all().get();
        }
        System.out.println(failureCount);
        System.exit(0);
    }
}
