import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.*;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.sink.*;
import org.apache.kafka.connect.source.*;

/** A source of numbered records, and a sink that appends what it receives to a file. */
public class Connectors {
    static List<Map<String, String>> createTaskConfigs(Map<String, String> config, int taskCount) {
        return IntStream.range(0, taskCount).mapToObj(index -> {
            Map<String, String> taskConfig = new HashMap<>(config);
            taskConfig.put("task.index", "" + index);
            return taskConfig;
        }).toList();
    }

    public static class Source extends SourceConnector {
        private Map<String, String> config;
        public String version() { return "1"; }
        public void start(Map<String, String> config) { this.config = config; }
        public Class<? extends Task> taskClass() { return SequenceTask.class; }
        public List<Map<String, String>> taskConfigs(int taskCount) { return createTaskConfigs(config, taskCount); }
        public void stop() {}
        public ConfigDef config() { return new ConfigDef(); }
        public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> config) { return ExactlyOnceSupport.SUPPORTED; }
        public ConnectorTransactionBoundaries canDefineTransactionBoundaries(Map<String, String> config) { return ConnectorTransactionBoundaries.SUPPORTED; }
        public boolean alterOffsets(Map<String, String> config, Map<Map<String, ?>, Map<String, ?>> offsets) { return true; }
    }

    /** Emits "NAME-TASK:SEQUENCE". With transaction.boundary=connector, every fifth transaction has "aborted" records and is aborted. */
    public static class SequenceTask extends SourceTask {
        private Map<String, String> config;
        private Map<String, String> partition;
        private long nextSequence;
        private int pollCount;
        public String version() { return "1"; }
        public void stop() {}

        public void start(Map<String, String> config) {
            this.config = config;
            partition = Map.of("task", config.get("task.index"));
            Map<String, Object> offset = context.offsetStorageReader().offset(partition);
            nextSequence = offset == null ? 0 : ((Number) offset.get("next")).longValue();
        }

        public List<SourceRecord> poll() throws InterruptedException {
            long intervalMs = Long.parseLong(config.getOrDefault("interval.ms", "200"));
            Thread.sleep(config.containsKey("interval.random") ? new Random().nextLong(2 * intervalMs) : intervalMs);
            boolean aborted = context.transactionContext() != null && ++pollCount % 5 == 0;
            String name = config.get("name") + "-" + config.get("task.index");
            List<SourceRecord> records = new ArrayList<>();
            for (int index = 0; index < 12 && nextSequence < Long.parseLong(config.getOrDefault("record.limit", "1000000000")); index++) {
                long sequence = aborted ? nextSequence + index : nextSequence++;
                records.add(new SourceRecord(partition, Map.of("next", nextSequence), config.get("topic"),
                        (int) (sequence % Integer.parseInt(config.getOrDefault("partition.count", "1"))),
                        Schema.STRING_SCHEMA, name + ":" + sequence, Schema.STRING_SCHEMA, (aborted ? "aborted" : name) + ":" + sequence,
                        1_700_000_000_000L + sequence));
            }
            if (context.transactionContext() != null && !records.isEmpty()) {
                if (aborted) context.transactionContext().abortTransaction(); else context.transactionContext().commitTransaction();
            }
            return records;
        }
    }

    public static class Sink extends SinkConnector {
        private Map<String, String> config;
        public String version() { return "1"; }
        public void start(Map<String, String> config) { this.config = config; }
        public Class<? extends Task> taskClass() { return FileTask.class; }
        public List<Map<String, String>> taskConfigs(int taskCount) { return createTaskConfigs(config, taskCount); }
        public void stop() {}
        public ConfigDef config() { return new ConfigDef(); }
    }

    public static class FileTask extends SinkTask {
        private String path;
        public String version() { return "1"; }
        public void start(Map<String, String> config) { path = config.get("file"); }
        public void stop() {}

        public void put(Collection<SinkRecord> records) {
            StringBuilder lines = new StringBuilder();
            records.forEach(record -> lines.append(record.topic() + " " + record.kafkaPartition() + " " + record.kafkaOffset() + " " + record.value() + "\n"));
            try (FileOutputStream output = new FileOutputStream(path, true)) {
                output.write(lines.toString().getBytes());
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }
}
