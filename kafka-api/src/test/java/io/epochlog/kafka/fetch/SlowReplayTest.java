package io.epochlog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.common.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Fetch does not wait for the disk beyond its maximum wait, and the next one gets its reads. Broker 1 leads. */
class SlowReplayTest {
    private static final int VALUE_BYTES = 200_000;
    private static final long MAX_WAIT_MS = 500;

    /** The value in {@code config/clients/java.properties}. */
    private static final long REQUEST_TIMEOUT_MS = 1_200;

    private final TestCluster cluster =
            new TestCluster(KafkaApiSettings.DEFAULTS, StorageSettings.DEFAULTS.withCacheBytes(4 << 20));
    private final Topic topic = cluster.createTopic("events", 2);
    private final TestClient consumer = cluster.connectClient(1);

    @BeforeEach
    void produceRecords() {
        cluster.connectClient(1).produceRecords(topic, 0, 0, 60, VALUE_BYTES);
    }

    /** At the throttle's rate, the last of these reads starts after more than twice the request timeout. */
    @Test
    void queueLongerThanTheRequestTimeoutServesEachConsumerWithOneRead() {
        cluster.setSaturated(1, true);
        long readCount = countReads();
        List<TestClient> consumers = new ArrayList<>(
                Stream.generate(() -> cluster.connectClient(1)).limit(600).toList());
        int roundCount = 0;

        for (; !consumers.isEmpty() && roundCount < 10; roundCount++) {
            long startMs = cluster.simulation.getNowMs();
            consumers.forEach(client -> client.sendRequest(Requests.createFetch(topic, Requests.createPosition(0, 0))));
            consumers.removeIf(client -> !receiveOffsets(client).isEmpty());
            assertThat(cluster.simulation.getNowMs() - startMs).isLessThan(REQUEST_TIMEOUT_MS);
        }

        assertThat(consumers).isEmpty();
        assertThat(roundCount * MAX_WAIT_MS).isGreaterThan(2 * REQUEST_TIMEOUT_MS);
        assertThat(countReads() - readCount).isEqualTo(600);
    }

    @Test
    void responseHasTheCachedPartitionAndTheNextHasTheRead() {
        consumer.produceRecords(topic, 1, 0, 1, 100);
        long readCount = countReads();
        stallReads();

        consumer.sendRequest(Requests.createFetch(topic, Requests.createPosition(0, 0), Requests.createPosition(1, 0)));
        assertThat(consumer.receiveFetchResults())
                .extracting(Requests::listOffsets)
                .containsExactly(List.of(), List.of(0L));
        cluster.simulation.runForMs(MAX_WAIT_MS);

        assertThat(fetchOffsets(0)).startsWith(0L);
        assertThat(countReads() - readCount).isEqualTo(1);
    }

    @ParameterizedTest(name = "delayMs={0}")
    @ValueSource(longs = {0, MAX_WAIT_MS})
    void requestForAnotherOffsetDoesNotGetTheEarlierRead(long delayMs) {
        stallReads();
        assertThat(fetchOffsets(0)).isEmpty();
        cluster.simulation.runForMs(delayMs);

        assertThat(fetchOffsets(20)).startsWith(20L);
    }

    @Test
    void readWithoutAnotherRequestFreesItsMemory() {
        stallReads();
        assertThat(fetchOffsets(0)).isEmpty();
        assertThat(cluster.readGauge(1, "kafka_disk_read_bytes_in_progress")).isPositive();

        cluster.simulation.runUntil(() -> cluster.readGauge(1, "kafka_disk_read_bytes_in_progress") == 0, 3_000);

        assertThat(fetchOffsets(0)).startsWith(0L);
    }

    private void stallReads() {
        cluster.simulation.getNode(1).stallLoops("segment-reader-", MAX_WAIT_MS * 3 / 2);
    }

    private long countReads() {
        return cluster.getCount(1, "storage_segment_reads_total");
    }

    private List<Long> fetchOffsets(long offset) {
        consumer.sendRequest(Requests.createFetch(topic, Requests.createPosition(0, offset)));
        return receiveOffsets(consumer);
    }

    private static List<Long> receiveOffsets(TestClient client) {
        FetchResponseData.PartitionData result = client.receiveFetchResults().getFirst();
        assertThat(result.errorCode()).isZero();
        return Requests.listOffsets(result);
    }
}
