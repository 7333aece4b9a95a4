import java.util.*;
import org.apache.kafka.clients.admin.*;

/** Arguments: servers, directory. Fetches all offsets of groups in every offsets partition, like a lag exporter. */
public class OffsetReader {
    public static void main(String[] arguments) throws Exception {
        Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
        Map<String, ListConsumerGroupOffsetsSpec> specs = new HashMap<>();
        for (int index = 0; index < 300; index++) specs.put("exporter-" + index, new ListConsumerGroupOffsetsSpec());
        while (true) {
            long startMs = System.currentTimeMillis();
            admin.listConsumerGroupOffsets(specs).all().get();
            System.out.printf("time_ms=%d fetch_ms=%d%n", System.currentTimeMillis(), System.currentTimeMillis() - startMs);
            Thread.sleep(100);
        }
    }
}
