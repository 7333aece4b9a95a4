import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.quota.*;
import org.apache.kafka.common.serialization.*;

/** Arguments: BOOTSTRAP_SERVERS RECOMMENDED_SETTINGS_FILE NAME...; a name is LIBRARY-MODE-SETTINGS-QUOTA-CLIENT_COUNT, and is also the client ID and the topic. Sets all quotas, and runs the Java clients. */
public final class QuotaClients {
    public static void main(String[] arguments) throws Exception {
        List<String> names = List.of(arguments).subList(2, arguments.length);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
            admin.alterClientQuotas(names.stream().map(name -> new ClientQuotaAlteration(new ClientQuotaEntity(Map.of("client-id", name)),
                    List.of(new ClientQuotaAlteration.Op(name.contains("consume") ? "consumer_byte_rate" : "producer_byte_rate", Double.valueOf(name.split("-")[3]))))).toList()).all().get();
        }
        Thread.sleep(1000);
        System.out.println("0 READY");
        for (String name : names) {
            String[] fields = name.split("-");
            for (int index = 0; fields[0].equals("java") && index < Integer.parseInt(fields[4]); index++) {
                Properties settings = new Properties();
                if (fields[2].equals("recommended")) settings.load(new java.io.FileReader(arguments[1]));
                settings.putAll(Map.of("bootstrap.servers", arguments[0], "client.id", name, "buffer.memory", "4000000", "group.id", name + index, "auto.offset.reset", "earliest"));
                if (fields[1].equals("transact")) settings.put("transactional.id", name + index);
                new Thread(() -> runClient(name, fields[1], settings)).start();
            }
        }
    }

    static void runClient(String name, String mode, Properties settings) {
        if (mode.equals("consume")) {
            var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
            consumer.subscribe(List.of("backlog"));
            while (true) {
                int recordCount = consumer.poll(Duration.ofSeconds(1)).count();
                if (recordCount > 0) System.out.println(System.currentTimeMillis() + " DONE " + name + " " + recordCount + " " + settings.get("group.id"));
            }
        }
        var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        if (mode.equals("transact")) producer.initTransactions();
        while (true) {
            try {
                if (mode.equals("transact")) producer.beginTransaction();
                for (int index = 0; index < 100; index++) producer.send(new ProducerRecord<>(name, index % 6, null, new byte[1000]), (_, failure) -> {
                    if (failure != null) System.out.println(System.currentTimeMillis() + " FAILED " + name + " " + failure.getClass().getSimpleName());
                });
                if (mode.equals("transact")) {
                    producer.flush();
                    producer.commitTransaction();
                    System.out.println(System.currentTimeMillis() + " DONE " + name + " 100 " + settings.get("group.id"));
                }
            } catch (RuntimeException failure) {
                System.out.println(System.currentTimeMillis() + " FAILED " + name + " " + failure);
                return;
            }
        }
    }
}
