package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.systemtests.faults.ClusterControl;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import io.epochlog.testkit.GarageServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Tiered storage on real processes, with stock clients and a Garage server. */
@Tag("long")
@EnabledIfEnvironmentVariable(named = GarageServer.PROGRAM_VARIABLE, matches = ".+")
class BucketTest {
    private static final int TRANSACTION_COUNT = 30;
    private static final int RECORDS_PER_TRANSACTION = 100;

    /** Ahead of the markers, which have the current time. */
    private static final long FIRST_TIMESTAMP_MS = System.currentTimeMillis() + 1_800_000;

    private static GarageServer garage;
    private static Path credentialsFile;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS
            .withControllerCount(1)
            .withJvmOptions(List.of("-Daws.sharedCredentialsFile=" + credentialsFile))
            .withSettings(Map.of(
                    "object.store.endpoint",
                    garage.getEndpoint().toString(),
                    "object.store.region",
                    GarageServer.REGION,
                    "object.store.bucket",
                    GarageServer.BUCKET,
                    "object.store.object.bytes",
                    "262144",
                    "object.store.upload.delay.ms",
                    "200")));

    @BeforeAll
    static void startServer(@TempDir Path directory) throws Exception {
        garage = new GarageServer(directory);
        credentialsFile = Files.writeString(
                directory.resolve("credentials"),
                "[default]\naws_access_key_id=" + GarageServer.ACCESS_KEY + "\naws_secret_access_key="
                        + GarageServer.SECRET_KEY + "\n");
    }

    @AfterAll
    static void stopServer() {
        garage.close();
    }

    @Test
    void stockConsumerReadsDroppedRecordsFromReplacedBroker() throws Exception {
        StockClients clients = fixture.getClients();
        ClusterControl control = new ClusterControl(fixture);
        String topic = clients.createTopic("tiered", 1);
        TopicPartition partition = new TopicPartition(topic, 0);
        List<String> committedValues = produceTransactions(clients, topic);
        enableDrops(topic);
        ClusterControl.waitUntil(
                "all records are dropped",
                () -> listLocalStart(clients, partition) >= TRANSACTION_COUNT * (RECORDS_PER_TRANSACTION + 1L));

        int leaderId = control.fetchLeaderIds(topic).getFirst();
        fixture.getCluster().killNode(leaderId);
        fixture.getCluster().wipeDisk(leaderId);
        fixture.getCluster().startNode(leaderId);
        control.waitForPreferredLeaders(topic);

        try (KafkaConsumer<String, String> consumer =
                clients.createConsumer(Map.of("isolation.level", "read_committed"))) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            assertThat(StockClients.pollRecords(consumer, committedValues.size()))
                    .extracting(LogRecord::value)
                    .isEqualTo(committedValues);
            assertThat(consumer.offsetsForTimes(Map.of(partition, FIRST_TIMESTAMP_MS + 1_205))
                            .get(partition)
                            .offset())
                    .isEqualTo(1_205 + 12);
        }
        assertThat(fixture.readMetric(leaderId, "tiering_read_bytes_total")).isGreaterThan(2_000_000);

        int purgerId = fixture.getCluster().getBrokers().getFirst().id();
        long deletedCount = fixture.readMetric(purgerId, "tiering_deleted_objects_total");
        fixture.runCommandInJvm("topic", "delete", topic, "--purge").assertSuccess();
        ClusterControl.waitUntil(
                "the objects are deleted",
                () -> fixture.readMetric(purgerId, "tiering_deleted_objects_total") > deletedCount + 10);
    }

    @Test
    void restoredBackupReadsLaterUploadsAndWritesOnlyAfterItsClaim() throws Exception {
        StockClients clients = fixture.getClients();
        LocalCluster cluster = fixture.getCluster();
        String topic = clients.createTopic("restored", 1);
        TopicPartition partition = new TopicPartition(topic, 0);
        List<LogRecord> records = new ArrayList<>(clients.produceRecords(topic, 1_000));
        enableDrops(topic);
        cluster.getBrokers().forEach(broker -> cluster.stopNode(broker.id()));
        cluster.getBrokers().forEach(broker -> cluster.snapshotDisk(broker.id()));
        cluster.getBrokers().forEach(broker -> cluster.startNode(broker.id()));
        cluster.waitUntilHealthy();
        records.addAll(clients.produceRecords(topic, 1_000));
        ClusterControl.waitUntil("all records are dropped", () -> listLocalStart(clients, partition) == 2_000);

        cluster.killCluster();
        cluster.getBrokers().forEach(broker -> cluster.rollbackDisk(broker.id()));
        cluster.getControllers().forEach(controller -> cluster.wipeDisk(controller.id()));
        cluster.getBrokers().forEach(broker -> cluster.startNode(broker.id()));
        TestProcess.createEpochlog(
                        "cluster",
                        "recover",
                        "--data-directory=" + cluster.getDirectory().root())
                .run()
                .assertSuccess();
        ClusterControl.waitUntil(
                "health names the remedy",
                () -> fixture.runCommandInJvm("cluster", "health").output().contains("cluster claim-bucket"));
        assertThat(clients.readTopic(topic)).isEqualTo(records);
        records.addAll(clients.produceRecords(topic, 1_000));
        assertThat(listLocalStart(clients, partition))
                .isEqualTo(records.get(2_000).offset());

        fixture.runCommandInJvm("cluster", "claim-bucket").assertSuccess();
        assertThat(records.get(2_000).offset()).isGreaterThanOrEqualTo(2_000 + OffsetGap.OFFSET_INCREMENT);
        ClusterControl.waitUntil(
                "uploads resume",
                () -> listLocalStart(clients, partition) == records.getLast().offset() + 1);
        fixture.runCommandInJvm("cluster", "health", "--wait").assertSuccess();
        assertThat(clients.readTopic(topic)).isEqualTo(records);
    }

    private void enableDrops(String topic) {
        ClusterControl.waitUntil(
                "a broker has reached the bucket",
                () -> fixture.runCommandInJvm(
                                        "topic",
                                        "alter",
                                        topic,
                                        "--config",
                                        "remote.storage.enable=true",
                                        "--config",
                                        "local.retention.bytes=0")
                                .exitCode()
                        == 0);
    }

    /** Every third transaction aborts. Timestamps increase by 1 ms with each record. */
    private static List<String> produceTransactions(StockClients clients, String topic) {
        List<String> committedValues = new ArrayList<>();
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of("transactional.id", "billing"))) {
            producer.initTransactions();
            for (int index = 0; index < TRANSACTION_COUNT; index++) {
                producer.beginTransaction();
                List<String> values = new ArrayList<>();
                for (long number = index * (long) RECORDS_PER_TRANSACTION;
                        values.size() < RECORDS_PER_TRANSACTION;
                        number++) {
                    values.add(number + "x".repeat(1_000));
                    producer.send(new ProducerRecord<>(topic, 0, FIRST_TIMESTAMP_MS + number, "key", values.getLast()));
                }
                producer.flush();
                if (index % 3 == 1) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                    committedValues.addAll(values);
                }
            }
        }
        return committedValues;
    }

    private static long listLocalStart(StockClients clients, TopicPartition partition) {
        try (Admin admin = clients.createAdmin()) {
            return admin.listOffsets(Map.of(partition, OffsetSpec.earliestLocal()))
                    .partitionResult(partition)
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .offset();
        }
    }
}
