import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** Sends 300 records in small batches per transaction, and aborts every second one without a flush. Prints the committed indexes last. */
public class PipelinedAborts {
    public static void main(String[] arguments) throws Exception {
        String topic = arguments[1];
        var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "transactional.id", topic, "batch.size", 200), new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        List<Integer> committedIndexes = new ArrayList<>();
        long deadlineMs = System.currentTimeMillis() + 45000;
        for (int index = 0; System.currentTimeMillis() < deadlineMs; index++) {
            producer.beginTransaction();
            for (int record = 0; record < 300; record++) producer.send(new ProducerRecord<>(topic, record % 6, null, index + "-" + record));
            if (index % 2 == 0) {
                Thread.sleep(new Random().nextInt(40));
                producer.abortTransaction();
            } else {
                producer.commitTransaction();
                committedIndexes.add(index);
            }
        }
        System.out.println(committedIndexes);
        System.exit(0);
    }
}
