import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The event file of one process, in the format of history.py. Thread-safe. */
final class History {
    private final Path directory;
    private final BufferedWriter writer;

    History(Path directory, String processName) throws IOException {
        this.directory = directory;
        writer = Files.newBufferedWriter(directory.resolve(processName + ".history"));
    }

    static long getMicros() {
        return System.nanoTime() / 1000;
    }

    static long computeChecksum(byte[] value) {
        if (value == null) {
            return -1;
        }
        CRC32 checksum = new CRC32();
        checksum.update(value);
        return checksum.getValue();
    }

    boolean hasSignal(String fileName) {
        return Files.exists(directory.resolve(fileName));
    }

    void recordRead(String client, ConsumerRecord<String, byte[]> record) {
        String id = new String(record.headers().lastHeader("id").value(), StandardCharsets.UTF_8);
        recordEvent("READ", client, record.topic(), record.partition(), record.offset(), id, computeChecksum(record.value()), record.key());
    }

    void recordError(String client, Throwable failure) {
        recordEvent("ERROR", client, "-", -1, -1, "-", -1, failure.toString().replaceAll("\\s", " "));
    }

    synchronized void recordEvent(String kind, String client, String topic, int partition, long offset, String id, long number, String text) {
        try {
            writer.write(getMicros() + "\t" + kind + "\t" + client + "\t" + topic + "\t" + partition + "\t" + offset + "\t" + id + "\t" + number + "\t" + text + "\n");
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    synchronized void flushEvents() throws IOException {
        writer.flush();
    }
}
