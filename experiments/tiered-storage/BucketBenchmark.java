import io.epochlog.server.monitoring.Logging;
import io.epochlog.server.objectstore.S3ObjectStore;
import io.epochlog.server.objectstore.S3Settings;
import io.epochlog.testkit.GarageServer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * Runs {@code bin/epochlog bench ARGUMENTS} with a Garage server on loopback, or without arguments measures the S3 client alone. With
 * {@code -Doutage=START_S:LENGTH_S} it pauses the server meanwhile. See run-row.
 */
public final class BucketBenchmark {
    private static final int OBJECT_COUNT = 16;
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int BLOCKS_PER_OBJECT = 32;
    private static final int PARALLEL_READ_COUNT = 16;

    public static void main(String[] arguments) throws Exception {
        Logging.configureLogging(false);
        try (GarageServer garage = new GarageServer(Files.createTempDirectory(Path.of(System.getProperty("work")), "garage"))) {
            if (arguments.length == 0) {
                measureClient(garage);
            } else {
                runBench(garage, List.of(arguments));
            }
        }
    }

    private static void runBench(GarageServer garage, List<String> arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                "bin/epochlog",
                "bench",
                "--broker-set=object.store.endpoint=" + garage.getEndpoint(),
                "--broker-set=object.store.region=" + GarageServer.REGION,
                "--broker-set=object.store.bucket=" + GarageServer.BUCKET));
        command.addAll(arguments);
        Process bench = new ProcessBuilder(command).inheritIO().start();
        if (System.getProperty("outage") != null) {
            String[] seconds = System.getProperty("outage").split(":");
            Thread.sleep(1_000 * Long.parseLong(seconds[0]));
            new ProcessBuilder("kill", "-STOP", Long.toString(garage.getPid())).start().waitFor();
            Thread.sleep(1_000 * Long.parseLong(seconds[1]));
            new ProcessBuilder("kill", "-CONT", Long.toString(garage.getPid())).start().waitFor();
        }
        System.out.println("exitCode=" + bench.waitFor());
    }

    private static void measureClient(GarageServer garage) {
        try (S3ObjectStore store = new S3ObjectStore(
                new S3Settings(GarageServer.BUCKET, GarageServer.REGION, garage.getEndpoint(), false, 60_000))) {
            byte[] content = new byte[BLOCK_BYTES * BLOCKS_PER_OBJECT];
            for (int index = 0; index < OBJECT_COUNT; index++) {
                new Random(index).nextBytes(content);
                store.putObject("object" + index, List.of(ByteBuffer.wrap(content))).join();
            }
            for (int round = 0; round < 4; round++) {
                long startNanos = System.nanoTime();
                Deque<CompletableFuture<ByteBuffer>> reads = new ArrayDeque<>();
                for (int index = 0; index < OBJECT_COUNT * BLOCKS_PER_OBJECT; index++) {
                    reads.add(store.readRange(
                            "object" + index / BLOCKS_PER_OBJECT, (long) index % BLOCKS_PER_OBJECT * BLOCK_BYTES, BLOCK_BYTES));
                    if (reads.size() == PARALLEL_READ_COUNT) {
                        reads.remove().join();
                    }
                }
                reads.forEach(CompletableFuture::join);
                System.out.printf(
                        "round=%d: %.0f MB/s%n", round, 1e3 * OBJECT_COUNT * content.length / (System.nanoTime() - startNanos));
            }
        }
    }
}
