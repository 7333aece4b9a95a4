import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.*;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Usage: SERVERS alter|move|own|consume TOPIC. */
class JavaClients {
    public static void main(String[] arguments) throws Exception {
        if (arguments[1].equals("alter")) {
            alterSettings(arguments[0], new ConfigResource(ConfigResource.Type.TOPIC, arguments[2]));
        } else if (arguments[1].equals("move")) {
            moveLeader(arguments[0], new TopicPartition(arguments[2], 0));
        } else if (arguments[1].equals("own")) {
            consumeRecords(arguments[0], arguments[2]);
        } else {
            for (int index = 0; index < 12; index++) {
                Thread.ofPlatform().start(() -> consumeRecords(arguments[0], arguments[2]));
            }
        }
    }

    static void alterSettings(String servers, ConfigResource topic) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            long maxDurationMs = 0;
            for (int index = 0; index < 10; index++) {
                admin.listGroups().all().get();
                long startNanos = System.nanoTime();
                var change = new AlterConfigOp(new ConfigEntry("segment.ms", "" + (7_000_000 + index)), AlterConfigOp.OpType.SET);
                admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
                maxDurationMs = Math.max(maxDurationMs, index == 0 ? 0 : (System.nanoTime() - startNanos) / 1_000_000);
            }
            System.out.println("call_count=10 max_duration_ms=" + maxDurationMs);
        }
    }

    /** Each line of input is the next leader's ID. */
    static void moveLeader(String servers, TopicPartition partition) throws Exception {
        Admin admin = Admin.create(Map.of("bootstrap.servers", servers));
        admin.describeCluster().nodes().get();
        System.out.println("connected");
        for (Scanner input = new Scanner(System.in); input.hasNextInt(); ) {
            int leaderId = input.nextInt();
            var replicas = new NewPartitionReassignment(List.of(leaderId, (leaderId + 1) % 3, (leaderId + 2) % 3));
            admin.alterPartitionReassignments(Map.of(partition, Optional.of(replicas))).all().get();
            admin.electLeaders(ElectionType.PREFERRED, Set.of(partition)).partitions().get();
        }
    }

    static void consumeRecords(String servers, String topic) {
        Map<String, Object> settings = Map.of("bootstrap.servers", servers, "group.id", topic, "group.protocol", "consumer", "auto.offset.reset", "earliest");
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of(topic));
        while (true) {
            try {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> System.out.println(System.currentTimeMillis() + " READ " + record.key()));
                System.out.println(System.currentTimeMillis() + " OWNS" + consumer.assignment().stream().map(partition -> " " + partition.partition()).reduce("", String::concat));
            } catch (RuntimeException failure) {
                System.out.println(System.currentTimeMillis() + " ERROR " + failure);
            }
        }
    }
}
