package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.TemporaryCluster;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster on a small file system, which only root can mount. */
@Tag("long")
class FullFileSystemTest {
    /** Below the reserve, which is an eighth of the file system. */
    private static final long FREE_BYTES = 100 << 20;

    @TempDir
    Path directory;

    @Test
    void groupsJoinCommitAndResumeWhileAllDisksAreFull() throws Exception {
        assumeTrue(
                new TestProcess("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", directory.toString())
                                .run()
                                .exitCode()
                        == 0,
                "cannot mount a tmpfs");
        try (TemporaryCluster cluster = TemporaryCluster.start(directory, ClusterSpec.DEFAULTS)) {
            StockClients clients = new StockClients(cluster.getCluster().getBootstrapServers());
            String topic = clients.createTopic("events", 1);
            List<LogRecord> records = clients.produceRecords(topic, 10);
            long paddingBytes = Files.getFileStore(directory).getUsableSpace() - FREE_BYTES;
            new TestProcess(
                            "fallocate",
                            "-l",
                            "" + paddingBytes,
                            directory.resolve("padding").toString())
                    .run()
                    .assertSuccess();
            assertThatThrownBy(() -> {
                        // Brokers measure their free space after writes.
                        for (int attempt = 0; attempt < 1_000; attempt++) {
                            clients.produceRecords(
                                    topic, 1, Map.of("delivery.timeout.ms", 3_000, "request.timeout.ms", 2_000));
                        }
                    })
                    .hasCauseInstanceOf(RetriableException.class);

            for (String protocol : List.of("classic", "consumer")) {
                for (int offset = 0; offset < 2; offset++) {
                    try (KafkaConsumer<String, String> consumer =
                            clients.createConsumer(Map.of("group.id", protocol, "group.protocol", protocol))) {
                        consumer.subscribe(List.of(topic));
                        assertThat(StockClients.pollRecords(consumer, 1)).startsWith(records.get(offset));
                        consumer.commitSync(Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset + 1)));
                    }
                }
            }
        } finally {
            new TestProcess("umount", directory.toString()).run().assertSuccess();
        }
    }
}
