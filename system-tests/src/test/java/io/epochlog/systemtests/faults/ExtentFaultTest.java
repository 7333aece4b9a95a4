package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two topics share extents on a real file system, and one of them is deleted. */
@Tag("long")
class ExtentFaultTest {
    private static final int RECORD_COUNT = 500;
    private static final int VALUE_BYTES = 100_000;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final StockClients clients = CLUSTER.getClients();

    @Test
    void deletedTopicFreesItsBlocksAndTheOtherSurvivesKillOfEveryProcess() throws Exception {
        clients.createTopic("kept", 1);
        clients.createTopic("deleted", 1);
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < RECORD_COUNT; index++) {
                var _ = producer.send(new ProducerRecord<>("kept", "key", createValue(index)));
                producer.send(new ProducerRecord<>("deleted", "key", createValue(-index)))
                        .get();
            }
        }
        LocalCluster cluster = CLUSTER.getCluster();
        CLUSTER.runCommandInJvm("topic", "delete", "deleted", "--purge").assertSuccess();
        // The first checkpoint covers 64 MiB of the 100 MB, and does not adopt the last WAL file of 16 MiB.
        long minHoleBytes = (long) RECORD_COUNT * VALUE_BYTES / 3;
        Path logs = cluster.getDirectory().getDataDirectory(0).resolve("logs");
        assertThat(Polling.pollUntil(
                        StockClients.TIMEOUT,
                        StockClients.POLL_TIMEOUT,
                        () -> measureHoleBytes(logs),
                        holeBytes -> holeBytes >= minHoleBytes))
                .isGreaterThanOrEqualTo(minHoleBytes);

        cluster.killCluster();
        cluster.startCluster();
        cluster.waitUntilHealthy();

        List<LogRecord> records = clients.readTopic("kept");
        assertThat(records.size()).isEqualTo(RECORD_COUNT);
        assertThat(IntStream.range(0, RECORD_COUNT)
                        .filter(index ->
                                !createValue(index).equals(records.get(index).value())))
                .as("indexes of changed records")
                .isEmpty();
        CLUSTER.runCommand("cluster", "verify").assertSuccess();
        checkDumpOfQuarantinedExtent(cluster);
    }

    /** A broker that has lost both manifests quarantines its extents, which have holes where the deleted topic was. */
    private static void checkDumpOfQuarantinedExtent(LocalCluster cluster) throws IOException {
        Path dataDirectory = cluster.getDirectory().getDataDirectory(0);
        cluster.killNode(0);
        Files.delete(dataDirectory.resolve("manifest.0"));
        Files.delete(dataDirectory.resolve("manifest.1"));
        cluster.startCluster();
        cluster.waitUntilHealthy();
        try (Stream<Path> files = Files.list(dataDirectory.resolve("quarantine"))) {
            Path extent = files.filter(file -> file.toString().endsWith(".extent"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
            // The command reports the batches in the holes as damaged.
            String output = TestProcess.createEpochlog("log", "dump", "--quarantine", extent.toString(), "--records")
                    .run()
                    .assertExitCode(1)
                    .output();
            List<Integer> indexes = Pattern.compile("( {5}[ \\d-]{3}\\d);(?:\\1;){" + (VALUE_BYTES / 10 - 1) + "}+")
                    .matcher(output)
                    .results()
                    .map(match -> Integer.valueOf(match.group(1).strip()))
                    .toList();
            assertThat(indexes).hasSizeGreaterThan(20);
            assertThat(indexes)
                    .isEqualTo(IntStream.range(0, indexes.size())
                            .mapToObj(index -> indexes.getFirst() + index)
                            .toList());
        }
    }

    private static String createValue(int index) {
        return "%9d;".formatted(index).repeat(VALUE_BYTES / 10);
    }

    /** Returns the size of the extents minus their allocated bytes. */
    private static long measureHoleBytes(Path logs) {
        return new TestProcess(
                        "find", logs.toString(), "-ignore_readdir_race", "-name", "*.extent", "-printf", "%s %b\\n")
                .run()
                .output()
                .lines()
                .map(line -> line.split(" ", 2))
                .mapToLong(fields -> Long.parseLong(fields[0]) - 512 * Long.parseLong(fields[1]))
                .sum();
    }
}
