import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

public class KeylessProducer {
    public static void main(String[] arguments) throws Exception {
        String topic = arguments[1], mode = arguments[2];
        boolean transactional = mode.equals("transaction");
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", arguments[0], "linger.ms", 20, "compression.type", mode.equals("gzip") ? "gzip" : "none", "batch.size", mode.equals("pipelined") ? 250 : 16384));
        if (transactional) settings.put("transactional.id", topic);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        if (transactional) producer.initTransactions();
        Map<ProducerRecord<String, String>, Future<RecordMetadata>> futures = new LinkedHashMap<>();
        for (int round = 0; round < 30; round++) {
            if (transactional) producer.beginTransaction();
            for (int i = 0; i < 12; i++) {
                var record = new ProducerRecord<>(topic, 0, round % 3 == 1 && (i == 3 || round % 2 == 1 && i == 7) && System.getenv("CONTROL") == null ? null : round + "-" + i, round + "-" + i);
                try { futures.put(record, producer.send(record)); } catch (Exception e) { futures.put(record, CompletableFuture.failedFuture(e)); }
            }
            if (mode.equals("pipelined") && round < 29) continue;
            producer.flush();
            String status = "OK";
            if (transactional) try { producer.commitTransaction(); } catch (Exception e) { producer.abortTransaction(); status = "ABORTED"; }
            for (var entry : futures.entrySet()) {
                String result = status;
                long offset = -1;
                try { offset = entry.getValue().get().offset(); } catch (ExecutionException e) { result = e.getCause().getClass().getSimpleName(); }
                System.out.printf("[\"%s\", %b, \"%s\", %d]%n", entry.getKey().value(), entry.getKey().key() != null, result, offset);
            }
            futures.clear();
        }
        System.exit(0);
    }
}
