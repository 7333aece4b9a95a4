package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.WireClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Producers that each write one record to the same partition, whose retention deletes most records. A wiped broker then
 * copies their state, is killed, and must recognize their retries as the leader. Finally it repairs its deleted producer
 * files. The property {@code producer.count} sets the scale. The tag {@code timed} keeps the optimizing
 * compiler of the brokers, which a large scale needs.
 */
@Tag("long")
@Tag("timed")
class ProducerScaleTest {
    private static final TopicPartition PARTITION = new TopicPartition("short-lived", 0);
    private static final long PRODUCER_COUNT = Long.getLong("producer.count", 600_000);
    private static final int PRODUCERS_PER_ROUND = 500;
    private static final int CONNECTION_COUNT = 24;
    private static final int SAMPLE_COUNT = 200;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @RegisterExtension
    final ClusterFixture fixture =
            new ClusterFixture(ClusterSpec.DEFAULTS.withControllerCount(1).withJvmOptions(List.of("-Xmx512m")));

    private final AtomicLong startedCount = new AtomicLong();
    private final Map<Long, Long> sampledOffsets = new ConcurrentHashMap<>();
    private final long startNanos = System.nanoTime();

    @Test
    @Timeout(value = 60, unit = TimeUnit.MINUTES)
    void rebuiltReplicaRecognizesRetriesOfDeletedRecords() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        fixture.getClients()
                .createTopic(PARTITION.topic(), 1, Map.of("retention.bytes", Long.toString(PRODUCER_COUNT * 4)));
        try (var executor = Executors.newFixedThreadPool(CONNECTION_COUNT)) {
            List<Future<Long>> results = IntStream.range(0, CONNECTION_COUNT)
                    .mapToObj(index -> executor.submit(() -> runProducers(cluster.getNode(index % 3))))
                    .toList();
            long acceptedCount = 0;
            for (Future<Long> result : results) {
                acceptedCount += result.get();
            }
            assertThat(acceptedCount).isEqualTo(PRODUCER_COUNT);
        }
        reportStep("all producers accepted");
        fixture.getClients().waitForLogStart(PARTITION, PRODUCER_COUNT / 2);

        cluster.killNode(0);
        cluster.wipeDisk(0);
        cluster.startNode(0);
        waitForMetric("storage_downloaded_producer_bytes_total");
        waitForPartition(partition -> partition.isr().size() == 3);
        reportStep("rebuild, with producerBytes=" + fixture.readMetric(0, "storage_downloaded_producer_bytes_total"));

        cluster.killNode(0);
        cluster.startNode(0);
        cluster.waitUntilHealthy();
        reportStep("restart after SIGKILL");
        fixture.runCommand("broker", "drain", "1").assertSuccess();
        fixture.runCommand("broker", "drain", "2").assertSuccess();
        waitForPartition(
                partition -> partition.leader() != null && partition.leader().id() == 0);
        verifyRetries();
        reportStep("retries of " + sampledOffsets.size() + " producers on the rebuilt leader");

        try (var files = Files.newDirectoryStream(
                cluster.getDirectory().getDataDirectory(0).resolve("logs"), "*.producers")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
        long producerId = Collections.min(sampledOffsets.keySet());
        try (WireClient leader = WireClient.connectToLeader(fixture.getClients(), PARTITION)) {
            assertThat(leader.produceBatches(PARTITION, ShortLivedProducers.createBatch(producerId, 0))
                            .errorCode())
                    .as("error code of a retry without the producer state")
                    .isNotZero();
            waitForMetric("storage_repairs_total");
            reportStep("repair of the deleted producer files");
            verifyRetries();
            // Like a stock client, it retries the refused batch on its connection before it sends the next.
            assertThat(leader.produceBatches(PARTITION, ShortLivedProducers.createBatch(producerId, 0))
                            .baseOffset())
                    .isEqualTo(sampledOffsets.get(producerId));
            assertThat(leader.produceBatches(PARTITION, ShortLivedProducers.createBatch(producerId, 1))
                            .baseOffset())
                    .as("offset of the first record after one of each producer")
                    .isEqualTo(PRODUCER_COUNT);
        }
    }

    private long runProducers(NodeSpec allocator) throws Exception {
        long acceptedCount = 0;
        try (ShortLivedProducers producers = new ShortLivedProducers(
                fixture.getClients(), PARTITION, new WireClient(allocator.host(), allocator.kafkaPort()))) {
            for (long count = startedCount.addAndGet(PRODUCERS_PER_ROUND);
                    count <= PRODUCER_COUNT;
                    count = startedCount.addAndGet(PRODUCERS_PER_ROUND)) {
                Map<Long, Long> offsets = producers.runProducers(PRODUCERS_PER_ROUND);
                acceptedCount += offsets.size();
                if (count % (PRODUCER_COUNT / SAMPLE_COUNT) < PRODUCERS_PER_ROUND) {
                    sampledOffsets.computeIfAbsent(offsets.keySet().iterator().next(), offsets::get);
                }
                if (count % (PRODUCER_COUNT / 20) < PRODUCERS_PER_ROUND) {
                    reportStep("producerCount=" + count);
                }
            }
        }
        return acceptedCount;
    }

    private void verifyRetries() throws Exception {
        try (WireClient leader = WireClient.connectToLeader(fixture.getClients(), PARTITION)) {
            for (Map.Entry<Long, Long> sample : sampledOffsets.entrySet()) {
                var response = leader.produceBatches(PARTITION, ShortLivedProducers.createBatch(sample.getKey(), 0));
                assertThat(response.errorCode()).isZero();
                assertThat(response.baseOffset()).isEqualTo(sample.getValue());
            }
        }
    }

    private void waitForMetric(String name) {
        assertThat(Polling.waitUntil(TIMEOUT, () -> fixture.readMetric(0, name) > 0))
                .as(name)
                .isTrue();
    }

    private void waitForPartition(Predicate<TopicPartitionInfo> condition) {
        try (Admin admin = fixture.getClients().createAdmin()) {
            assertThat(Polling.waitUntil(
                            TIMEOUT,
                            () -> admin
                                    .describeTopics(List.of(PARTITION.topic()))
                                    .allTopicNames()
                                    .toCompletionStage()
                                    .toCompletableFuture()
                                    .join()
                                    .values()
                                    .stream()
                                    .allMatch(topic ->
                                            condition.test(topic.partitions().getFirst()))))
                    .isTrue();
        }
    }

    private void reportStep(String description) {
        System.out.println(description + ": elapsedMs=" + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
                + " usedHeapMiB=" + readSamples("jvm_memory_used_bytes{area=\"heap\"}", 1 << 20)
                + " writtenEntries=" + readSamples("epochlog_storage_written_producer_entries_total", 1)
                + " producerLoads=" + readSamples("epochlog_storage_producer_loads_total", 1));
    }

    private List<Long> readSamples(String series, long divisor) {
        return fixture.getCluster().getBrokers().stream()
                .map(broker -> fixture.readSample(broker.id(), series) / divisor)
                .toList();
    }
}
