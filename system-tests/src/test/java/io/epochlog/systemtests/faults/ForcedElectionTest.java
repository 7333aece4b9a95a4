package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** P3 after committed records were given up: the Java consumer is told the exact offset where it diverged. */
class ForcedElectionTest {
    private static final TopicPartition PARTITION = new TopicPartition("forced", 0);
    private static final String TOPIC = PARTITION.topic();

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);

    /**
     * The consumers read {@code 1:[0,5) 2:[5,8)}, and then the first leader is forced back with {@code 1:[0,5)} and its
     * uncommitted tail. With the tail {@code 1:[5,10)} this is H24, where an answer from the leader's epoch history alone
     * would let the consumers continue at offset 8.
     */
    @Test
    void reportsExactDivergenceOffsetDespiteUncommittedTail() throws Exception {
        checkDivergenceOffset(5);
    }

    @Test
    @Tag("long")
    void reportsExactDivergenceOffset() throws Exception {
        checkDivergenceOffset(0);
    }

    private void checkDivergenceOffset(int tailLength) throws Exception {
        LocalCluster cluster = fixture.getCluster();
        StockClients clients = fixture.getClients();
        List<LogRecord> sharedRecords = clients.produceRecords(clients.createTopic(TOPIC, 1), 5);
        control.waitForPreferredLeaders(TOPIC);
        int firstLeaderId = control.fetchLeaderIds(TOPIC).getFirst();
        List<Integer> followerIds =
                Stream.of(0, 1, 2).filter(id -> id != firstLeaderId).toList();
        killAllAfterUncommittedTail(firstLeaderId, followerIds, tailLength);
        followerIds.forEach(cluster::startNode);
        List<LogRecord> lostRecords = clients.produceRecords(TOPIC, 3);
        assertThat(lostRecords).extracting(LogRecord::offset).containsExactly(5L, 6L, 7L);

        try (KafkaConsumer<String, String> classicConsumer = createConsumer("classic");
                KafkaConsumer<String, String> asyncConsumer = createConsumer("consumer")) {
            List<KafkaConsumer<String, String>> consumers = List.of(classicConsumer, asyncConsumer);
            consumers.forEach(consumer ->
                    assertThat(StockClients.pollRecords(consumer, 8)).endsWith(lostRecords.getLast()));
            control.killTogether(followerIds);
            control.startBroker(firstLeaderId);
            control.runCommand("partition", "force-election", TOPIC, "0").assertFailure("--accept-data-loss");
            assertThat(control.fetchLeaderIds(TOPIC))
                    .as("R9: no automatic unclean election")
                    .containsExactly(-1);
            control.runCommand(
                            "partition",
                            "force-election",
                            TOPIC,
                            "0",
                            "--broker",
                            "" + firstLeaderId,
                            "--accept-data-loss")
                    .assertSuccess();
            cluster.startCluster();
            assertThat(clients.produceRecords(TOPIC, 10).getFirst().offset())
                    .isBetween(OffsetGap.OFFSET_INCREMENT + 5, OffsetGap.OFFSET_INCREMENT + 8);
            List<LogRecord> log = clients.readTopic(TOPIC);
            assertThat(log).as("the log without the uncommitted tail").hasSize(15);
            assertThat(log.subList(0, 5)).isEqualTo(sharedRecords);

            for (KafkaConsumer<String, String> consumer : consumers) {
                LogTruncationException truncation =
                        catchThrowableOfType(LogTruncationException.class, () -> StockClients.pollRecords(consumer, 1));
                assertThat(truncation)
                        .as("the consumer is told of the divergence")
                        .isNotNull();
                assertThat(truncation.offsetOutOfRangePartitions()).isEqualTo(Map.of(PARTITION, 8L));
                OffsetAndMetadata divergence =
                        Objects.requireNonNull(truncation.divergentOffsets().get(PARTITION));
                assertThat(divergence.offset()).isEqualTo(5);
                consumer.seek(PARTITION, divergence);
                assertThat(StockClients.pollRecords(consumer, log.size() - 5)).isEqualTo(log.subList(5, log.size()));
            }
        }
        control.verifyReplicas();
        for (int followerId : followerIds) {
            assertThat(dumpQuarantine(followerId))
                    .contains(lostRecords.stream().map(LogRecord::value).toList());
        }
    }

    private String dumpQuarantine(int brokerId) throws IOException {
        try (Stream<Path> files = Files.list(
                fixture.getCluster().getDirectory().getDataDirectory(brokerId).resolve("quarantine"))) {
            return files.map(file -> TestProcess.createEpochlog("log", "dump", "--records", "--quarantine=" + file)
                            .run()
                            .assertSuccess()
                            .output())
                    .collect(Collectors.joining());
        }
    }

    /** The paused followers never read the tail from their sockets. */
    private void killAllAfterUncommittedTail(int leaderId, List<Integer> followerIds, int tailLength) throws Exception {
        LocalCluster cluster = fixture.getCluster();
        KafkaProducer<String, String> producer = fixture.getClients().createProducer(Map.of());
        try (ReplicaProbe leader = new ReplicaProbe(cluster.getNode(leaderId), TOPIC)) {
            // The leader appends for only a second after its followers stop, so the producer connects beforehand.
            fixture.getClients().createTopic("connect", 3);
            for (int partition = 0; partition < 3; partition++) {
                producer.send(new ProducerRecord<>("connect", partition, "", ""))
                        .get();
            }
            producer.partitionsFor(TOPIC);
            followerIds.forEach(cluster::pauseNode);
            var results = IntStream.range(0, tailLength)
                    .mapToObj(index -> producer.send(new ProducerRecord<>(TOPIC, "tail-" + index)))
                    .toList();
            ClusterControl.waitUntil(
                    "the tail is durable",
                    () -> leader.fetchState().durablePosition().offset() == 5 + tailLength);
            cluster.killNode(leaderId);
            followerIds.forEach(cluster::killNode);
            assertThat(results).noneMatch(Future::isDone);
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    private KafkaConsumer<String, String> createConsumer(String groupProtocol) {
        KafkaConsumer<String, String> consumer = fixture.getClients()
                .createConsumer(Map.of("auto.offset.reset", "none", "group.protocol", groupProtocol));
        consumer.assign(List.of(PARTITION));
        consumer.seek(PARTITION, 0);
        return consumer;
    }
}
