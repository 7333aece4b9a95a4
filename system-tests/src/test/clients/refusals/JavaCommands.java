import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Executes the commands of RefusedRequestTest: JavaCommands BOOTSTRAP_SERVERS TOPIC. */
public class JavaCommands {
    @SuppressWarnings("removal")
    public static void main(String[] arguments) throws Exception {
        String topic = arguments[1];
        TopicPartition partition = new TopicPartition(topic, 0);
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", arguments[0],
                "transactional.id", topic,
                "group.id", topic,
                "group.protocol", System.getProperty("group.protocol"),
                "enable.auto.commit", false);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        Admin admin = Admin.create(settings);
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            String[] words = line.split(" ");
            switch (words[0]) {
                case "connect" -> {
                    producer.initTransactions();
                    consumer.subscribe(List.of(topic));
                    while (consumer.assignment().isEmpty()) {
                        consumer.poll(Duration.ofMillis(100));
                    }
                }
                case "begin_transaction" -> producer.beginTransaction();
                case "commit_transaction" -> producer.commitTransaction();
                case "abort_transaction" -> producer.abortTransaction();
                case "send_record" -> producer.send(new ProducerRecord<>(topic, words[1])).get();
                case "send_offset" ->
                    producer.sendOffsetsToTransaction(
                            Map.of(partition, new OffsetAndMetadata(Long.parseLong(words[1]))),
                            new ConsumerGroupMetadata(topic + "-source"));
                case "commit_offset" ->
                    consumer.commitSync(Map.of(partition, new OffsetAndMetadata(Long.parseLong(words[1]))));
                case "delete_group" -> admin.deleteConsumerGroups(List.of(words[1])).all().get();
                case "delete_topic" -> admin.deleteTopics(List.of(topic)).all().get();
                case "delete_records" ->
                    admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(-1))).all().get();
                case "set_retention" ->
                    admin.incrementalAlterConfigs(Map.of(
                                    new ConfigResource(ConfigResource.Type.TOPIC, topic),
                                    List.of(new AlterConfigOp(new ConfigEntry("retention.ms", words[1]), AlterConfigOp.OpType.SET))))
                            .all()
                            .get();
                default -> throw new IllegalArgumentException("command=" + line + " is unknown");
            }
            System.out.println("ok");
        }
    }
}
