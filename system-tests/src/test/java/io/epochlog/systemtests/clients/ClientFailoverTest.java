package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each client produces and consumes in a group while its coordinator, which also leads partitions, is killed. */
@Tag("long")
class ClientFailoverTest {
    private static final int PARTITION_COUNT = 6;
    private static final int KEY_COUNT = 60;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final LocalCluster cluster = CLUSTER.getCluster();
    private final StockClients clients = CLUSTER.getClients();
    private final List<String> inputLines = new ArrayList<>();

    @AfterEach
    void restoreCluster() {
        cluster.startCluster();
        cluster.waitUntilHealthy();
    }

    @ParameterizedTest
    @EnumSource
    void keepsEveryRecordThroughFailover(ClientProgram program) throws Exception {
        String topic = program.name().toLowerCase(Locale.ROOT).replace('_', '-');
        TestProcess producer = program.createProcess("produce", cluster.getBootstrapServers(), topic)
                .pipeInput();
        TestProcess consumer = program.createProcess("consume", cluster.getBootstrapServers(), topic);
        int coordinatorId = createTopicAndGroup(topic);
        try (TestProcess _ = producer.start();
                TestProcess _ = consumer.start()) {
            try (Writer input = producer.getProcess().outputWriter()) {
                writeUntilDelivered(input, producer, consumer);
                killWithBatchesInFlight(coordinatorId, input);
                writeUntilDelivered(input, producer, consumer);
                cluster.startNode(coordinatorId);
                writeUntilDelivered(input, producer, consumer);
            }
            String acknowledgements = producer.waitForExit().assertSuccess().output();
            List<LogRecord> log = clients.readTopic(topic);
            waitForCommits(topic, log, consumer);
            waitForDeliveries(log, consumer);
            ClientOutput.checkHistory(
                    inputLines,
                    program.printsAcknowledgements() ? ClientOutput.parseRecords(acknowledgements) : log,
                    ClientOutput.parseRecords(consumer.readOutput()),
                    log);
        }
    }

    /** Commits offset 0, so that the consumers can run without an offset reset policy. Returns the coordinator's ID. */
    private int createTopicAndGroup(String topic) throws Exception {
        clients.createTopic(topic, PARTITION_COUNT);
        try (Admin admin = clients.createAdmin()) {
            admin.alterConsumerGroupOffsets(
                            topic,
                            IntStream.range(0, PARTITION_COUNT)
                                    .boxed()
                                    .collect(Collectors.toMap(
                                            index -> new TopicPartition(topic, index), _ -> new OffsetAndMetadata(0))))
                    .all()
                    .get();
            return admin.describeConsumerGroups(List.of(topic))
                    .all()
                    .get()
                    .get(topic)
                    .coordinator()
                    .id();
        }
    }

    /** The paused followers hold unacknowledged batches in their sockets, so the client's retries are duplicates. */
    private void killWithBatchesInFlight(int brokerId, Writer input) throws Exception {
        List<Integer> followerIds =
                Stream.of(0, 1, 2).filter(id -> id != brokerId).toList();
        followerIds.forEach(cluster::pauseNode);
        for (int round = 0; round < 3; round++) {
            writeLineForEachKey(input);
        }
        cluster.killNode(brokerId);
        followerIds.forEach(cluster::resumeNode);
    }

    /** Writes until the consumer has received all lines up to the first ones that this call writes. */
    private void writeUntilDelivered(Writer input, TestProcess producer, TestProcess consumer) throws Exception {
        long deadlineNanos = System.nanoTime() + StockClients.TIMEOUT.toNanos();
        List<String> expectedSuffixes = writeLineForEachKey(input).stream()
                .map(line -> " " + line.replace(':', ' ') + "\n")
                .toList();
        while (!expectedSuffixes.stream().allMatch(consumer.readOutput()::contains)) {
            assertThat(System.nanoTime() - deadlineNanos < 0
                            && producer.getProcess().isAlive()
                            && consumer.getProcess().isAlive())
                    .as(() -> "delivery within " + StockClients.TIMEOUT + "\nproducer: " + producer.readErrorOutput()
                            + "\nconsumer: " + consumer.readErrorOutput())
                    .isTrue();
            writeLineForEachKey(input);
        }
    }

    private List<String> writeLineForEachKey(Writer input) throws Exception {
        List<String> lines = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> "container-" + index + ":event-" + (inputLines.size() + index))
                .toList();
        inputLines.addAll(lines);
        input.write(String.join("\n", lines) + "\n");
        input.flush();
        Thread.sleep(100);
        return lines;
    }

    private void waitForCommits(String topic, List<LogRecord> log, TestProcess consumer) {
        Map<TopicPartition, Long> expectedOffsets = log.stream()
                .collect(Collectors.groupingBy(
                        record -> new TopicPartition(topic, record.partition()), Collectors.counting()));
        assertThat(Polling.pollUntil(
                        StockClients.TIMEOUT,
                        StockClients.POLL_TIMEOUT,
                        () -> fetchOffsets(topic),
                        expectedOffsets::equals))
                .as(() -> "committed offsets; consumer: " + consumer.readErrorOutput())
                .isEqualTo(expectedOffsets);
    }

    /** librdkafka can commit a record's offset before the program has printed it. */
    private static void waitForDeliveries(List<LogRecord> log, TestProcess consumer) {
        Polling.pollUntil(
                StockClients.TIMEOUT,
                StockClients.POLL_TIMEOUT,
                consumer::readOutput,
                output -> output.endsWith("\n") && output.lines().distinct().count() >= log.size());
    }

    private Map<TopicPartition, Long> fetchOffsets(String groupId) {
        try {
            return clients.fetchCommittedOffsets(groupId);
        } catch (Exception e) {
            throw new AssertionError("cannot fetch the offsets of groupId=" + groupId, e);
        }
    }
}
