package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.launcher.Installation;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Consumers commit offset 8 and stop. The log is forced back to offset 3 and gets 8 new records, and then they resume. */
@Tag("long")
class ForcedElectionResumeTest {
    private static final String TOPIC = "resumed";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
    private static final int RECORD_COUNT = 8;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);

    @BeforeEach
    void commitRecordsWithoutFirstBroker() throws Exception {
        fixture.getClients().createTopic(TOPIC, 1);
        fixture.getClients().produceRecords(TOPIC, 3);
        // Creates the offsets topic, which needs three live brokers.
        fixture.getClients().fetchCommittedOffsets("unused");
        control.verifyReplicas();
        fixture.getCluster().killNode(0);
        fixture.getClients().produceRecords(TOPIC, 5);
    }

    @Test
    void librdkafkaReceivesEveryNewRecordOrIsToldTheDivergence() throws Exception {
        assertThat(runLibrdkafka("default", "earliest")).hasSize(RECORD_COUNT);
        assertThat(runLibrdkafka("strict", "earliest")).hasSize(RECORD_COUNT);

        List<LogRecord> newRecords = forceElectionAndProduce();

        assertThat(runLibrdkafka("default", "latest")).isEqualTo(formatRecords(newRecords));
        assertThat(runLibrdkafka("strict", "error"))
                .singleElement()
                .asString()
                .contains("log truncation detected at offset 8", "broker end offset is 3");
    }

    @Test
    void clientsWithoutEpochsReceiveEveryNewRecord() throws Exception {
        assertThat(runKcat("earliest")).hasSize(RECORD_COUNT);
        commitPosition("without-epoch", new OffsetAndMetadata(RECORD_COUNT));

        List<LogRecord> newRecords = forceElectionAndProduce();

        assertThat(runKcat("latest")).isEqualTo(formatRecords(newRecords));
        try (KafkaConsumer<String, String> consumer =
                fixture.getClients().createConsumer(Map.of("group.id", "without-epoch", "auto.offset.reset", "none"))) {
            consumer.assign(List.of(PARTITION));
            assertThat(StockClients.pollRecords(consumer, RECORD_COUNT)).isEqualTo(newRecords);
        }
    }

    @Test
    void positionWithEpochAboveTheLeadersDivergesAtTheLogStart() throws Exception {
        fixture.allowStoppedNodes();
        OffsetAndMetadata foreignPosition = new OffsetAndMetadata(5, Optional.of(1_000), "");
        try (KafkaConsumer<String, String> consumer =
                fixture.getClients().createConsumer(Map.of("auto.offset.reset", "none"))) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, foreignPosition);
            assertThatThrownBy(() -> StockClients.pollRecords(consumer, 1))
                    .isInstanceOfSatisfying(
                            LogTruncationException.class,
                            truncation -> assertThat(
                                            truncation.divergentOffsets().values())
                                    .extracting(OffsetAndMetadata::offset)
                                    .containsExactly(0L));
        }

        commitPosition("imported", foreignPosition);
        assertThat(fixture.getClients().fetchCommittedOffsets("imported")).containsValue(5L);
        ClusterControl.waitUntil(
                "the coordinator reports the committed epoch",
                () -> Stream.of(1, 2)
                        .anyMatch(
                                brokerId -> fixture.readMetric(brokerId, "kafka_unknown_committed_epochs_total") > 0));

        for (String protocol : List.of("classic", "consumer")) {
            assertThatThrownBy(() -> resumeImportedGroup(protocol))
                    .isInstanceOf(KafkaException.class)
                    .hasMessageContainingAll(PARTITION.toString(), "leader epoch");
        }
        control.runCommand("group", "reset-offsets", "imported", "--shift-by", "0", "--execute")
                .assertSuccess();
        assertThat(resumeImportedGroup("consumer"))
                .extracting(LogRecord::offset)
                .containsExactly(5L, 6L, 7L);
    }

    private List<LogRecord> resumeImportedGroup(String protocol) {
        try (KafkaConsumer<String, String> consumer =
                fixture.getClients().createConsumer(Map.of("group.id", "imported", "group.protocol", protocol))) {
            consumer.subscribe(List.of(TOPIC));
            return StockClients.pollRecords(consumer, 3);
        }
    }

    private void commitPosition(String groupId, OffsetAndMetadata position) throws Exception {
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.alterConsumerGroupOffsets(groupId, Map.of(PARTITION, position))
                    .all()
                    .get();
        }
    }

    private List<LogRecord> forceElectionAndProduce() throws Exception {
        control.killTogether(List.of(1, 2));
        control.startBroker(0);
        control.runCommand("partition", "force-election", TOPIC, "0", "--broker", "0", "--accept-data-loss")
                .assertSuccess();
        fixture.getCluster().startCluster();
        // A later move to the preferred leader would make librdkafka validate its position anyway.
        control.waitForPreferredLeaders(TOPIC);
        return fixture.getClients().produceRecords(TOPIC, RECORD_COUNT);
    }

    private List<String> runLibrdkafka(String groupId, String resetPolicy) {
        return new TestProcess(
                        ExternalPrograms.requirePython(),
                        Installation.getHomeDirectory()
                                .resolve("system-tests/src/test/clients/confluent_resume.py")
                                .toString(),
                        fixture.getBootstrapServers(),
                        TOPIC,
                        groupId,
                        Integer.toString(RECORD_COUNT),
                        resetPolicy)
                .run()
                .assertSuccess()
                .getLines();
    }

    private List<String> runKcat(String resetPolicy) {
        return new TestProcess(
                        ExternalPrograms.requireProgram(
                                "kcat"), // Without -E, kcat exits if its first bootstrap server is one of the dead
                        // brokers.
                        "-E",
                        "-F",
                        "/dev/null",
                        "-G",
                        "kcat")
                .addArguments("-b", fixture.getBootstrapServers(), "-c", Integer.toString(RECORD_COUNT))
                .addArguments("-f", "%o %s\\n", "-X", "auto.offset.reset=" + resetPolicy, TOPIC)
                .run()
                .assertSuccess()
                .getLines();
    }

    private static List<String> formatRecords(List<LogRecord> records) {
        return records.stream()
                .map(record -> record.offset() + " " + record.value())
                .toList();
    }
}
