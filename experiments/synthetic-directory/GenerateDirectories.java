import io.epochlog.server.disk.FileDisk;
import io.epochlog.storage.SyntheticLogs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Fills the data directories of a stopped cluster's brokers with synthetic segments. See README.md. */
public final class GenerateDirectories {
    public static void main(String[] arguments) throws IOException {
        if (arguments.length < 3) {
            System.err.println("usage: GenerateDirectories DAYS BATCH_BYTES DATA_DIRECTORY...");
            System.exit(2);
        }
        List<FileDisk> disks =
                Stream.of(arguments).skip(2).map(Path::of).map(FileDisk::lockDirectory).toList();
        int dayCount = Integer.parseInt(arguments[0]);
        int batchBytes = Integer.parseInt(arguments[1]);
        new SyntheticLogs(dayCount, batchBytes, System.currentTimeMillis(), SyntheticLogs.Layout.SPARSE).fillDirectories(disks);
    }
}
