import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Arguments: BOOTSTRAP_SERVERS SETTINGS_FILE SIGNAL_DIRECTORY NAME...; a name is FAULT-ACTION-INDEX. Transaction 3 has the highest epoch, and ends once the file FAULT.signal exists. */
public final class EpochExhaustion {
    public static void main(String[] arguments) throws Exception {
        for (String name : List.of(arguments).subList(3, arguments.length)) {
            Properties settings = new Properties();
            settings.load(new java.io.FileReader(arguments[1]));
            settings.putAll(Map.of("bootstrap.servers", arguments[0], "transactional.id", name, "max.request.size", "5000000", "transaction.timeout.ms", name.contains("timeout") ? "6000" : "600000"));
            new Thread(() -> runTransactions(name, settings, new java.io.File(arguments[2], name.split("-")[0] + ".signal"))).start();
        }
    }

    static void logEvent(String event) {
        System.out.println(System.currentTimeMillis() + " " + event.replace('\n', ' '));
    }

    static KafkaProducer<String, byte[]> createProducer(Properties settings) {
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
        producer.initTransactions();
        return producer;
    }

    static void runTransactions(String name, Properties settings, java.io.File signalFile) {
        var producer = createProducer(settings);
        for (int number = 1; number <= 7; number++) {
            String outcome = "aborted";
            long startMs = System.currentTimeMillis();
            try {
                producer.beginTransaction();
                try {
                    for (int index = 0; index < 3; index++) producer.send(new ProducerRecord<>("events", index, name + ":" + number, new byte[10]));
                    producer.sendOffsetsToTransaction(Map.of(new TopicPartition("positions", number), new OffsetAndMetadata(number)), new ConsumerGroupMetadata(name));
                    producer.flush();
                    if (number == 3) {
                        logEvent("READY " + name);
                        while (!signalFile.exists()) Thread.sleep(20);
                        if (name.contains("timeout")) Thread.sleep(8000);
                        if (name.contains("send")) producer.send(new ProducerRecord<>("events", 0, name + ":99", new byte[10])).get();
                        if (name.contains("oversized")) producer.send(new ProducerRecord<>("events", 0, name + ":99", new byte[2_000_000])).get();
                        if (name.contains("fenced")) createProducer(settings).close();
                        startMs = System.currentTimeMillis();
                    }
                    if (number == 3 && name.contains("abort")) {
                        producer.abortTransaction();
                    } else {
                        outcome = "unknown";
                        producer.commitTransaction();
                        outcome = "committed";
                    }
                } catch (KafkaException | ExecutionException failure) {
                    logEvent("ERROR " + name + " " + number + " first " + failure + " " + failure.getCause());
                    producer.abortTransaction();
                    outcome = "aborted";
                }
            } catch (Exception failure) {
                logEvent("ERROR " + name + " " + number + " fatal " + failure + " " + failure.getCause());
                producer.close(Duration.ZERO);
                producer = createProducer(settings);
            }
            logEvent("TRANSACTION " + name + " " + number + " " + outcome + " " + (System.currentTimeMillis() - startMs));
        }
        producer.close();
    }
}
