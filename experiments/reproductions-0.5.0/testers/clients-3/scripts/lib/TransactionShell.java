import java.util.Map;
import java.util.Scanner;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Runs one command for each input line: begin, send TOPIC VALUE, commit or abort. Arguments: BOOTSTRAP_SERVERS TRANSACTIONAL_ID */
public final class TransactionShell {
    public static void main(String[] arguments) {
        var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", arguments[0], "transactional.id", arguments[1], "transaction.timeout.ms", 600_000),
                new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
            String[] fields = input.nextLine().split(" ");
            try {
                switch (fields[0]) {
                    case "begin" -> producer.beginTransaction();
                    case "send" -> producer.send(new ProducerRecord<>(fields[1], 0, fields[2], fields[2])).get();
                    case "commit" -> producer.commitTransaction();
                    default -> producer.abortTransaction();
                }
                System.out.println("OK");
            } catch (Exception e) {
                System.out.println(e.toString().replace('\n', ' '));
            }
        }
    }
}
