package io.epochlog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.common.StorageSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rate limit of a replay, in virtual time. Broker 1 leads. */
class ReplayThrottleTest {
    private static final int VALUE_BYTES = 200_000;
    private static final int CONSUMER_COUNT = 8;

    private final TestCluster cluster =
            new TestCluster(KafkaApiSettings.DEFAULTS, StorageSettings.DEFAULTS.withCacheBytes(4 << 20));
    private final Topic topic = cluster.createTopic("events", 1);
    private final TestClient producer = cluster.connectClient(1);

    @Test
    void limitsReplayOnlyWhileTheBrokerIsBusy() {
        producer.produceRecords(topic, 0, 0, 100, VALUE_BYTES);

        cluster.setSaturated(1, true);
        assertThat(measureReplayMegabytesPerSecond()).isBetween(210.0, 245.0);
        cluster.setSaturated(1, false);
        assertThat(measureReplayMegabytesPerSecond()).isGreaterThan(600);
    }

    @Test
    void connectionsThatCloseWhileThrottledFreeTheirMemory() {
        producer.produceRecords(topic, 0, 0, 60, VALUE_BYTES);
        cluster.setSaturated(1, true);
        List<TestClient> consumers = connectConsumers(30);
        cluster.simulation.runForMs(10);
        assertThat(cluster.readGauge(1, "kafka_disk_read_bytes_in_progress")).isPositive();

        consumers.forEach(TestClient::close);
        cluster.simulation.runForMs(100);

        assertThat(cluster.readGauge(1, "kafka_disk_read_bytes_in_progress")).isZero();
        assertThat(cluster.getCount(1, "storage_segment_reads_total")).isLessThan(15);
    }

    @Test
    void doesNotChargeWhatWasCommittedSinceThePreviousResponse() {
        producer.produceRecords(topic, 0, 0, 60, VALUE_BYTES);
        List<TestClient> consumers = connectConsumers(40);
        consumers.forEach(TestClient::receiveFetchResults);
        producer.produceRecords(topic, 0, 60, 65, VALUE_BYTES);
        cluster.setSaturated(1, true);

        // At the limit, 40 responses of 1 MB take 190 ms.
        assertThat(measureFetchMs(consumers, 5)).isLessThan(80);
        assertThat(measureFetchMs(consumers, 10)).isGreaterThan(150);
    }

    @Test
    void responsesThatWaitForTheTransportKeepTheirPooledBuffers() {
        producer.produceRecords(topic, 0, 0, 60, VALUE_BYTES);
        List<TestClient> consumers = connectConsumers(CONSUMER_COUNT);
        consumers.forEach(TestClient::receiveFetchResults);
        cluster.setSaturated(1, true);
        List<Runnable> retryTasks = new ArrayList<>();
        long earlierReadCount = cluster.getCount(1, "storage_segment_reads_total");
        for (int index = 0; index < CONSUMER_COUNT; index++) {
            consumers.get(index).transportBehind = retryTask ->
                    cluster.readGauge(1, "kafka_disk_read_bytes_in_progress") == CONSUMER_COUNT << 20
                            && retryTasks.add(retryTask);
            sendFetch(consumers.get(index), index);
        }
        cluster.simulation.runForMs(200);
        assertThat(cluster.getCount(1, "storage_segment_reads_total")).isEqualTo(earlierReadCount + CONSUMER_COUNT);
        assertThat(consumers).allMatch(consumer -> consumer.getResponseCount() == 0);

        consumers.forEach(consumer -> consumer.transportBehind = _ -> false);
        retryTasks.forEach(cluster.getBroker(1).runtime().loop()::execute);

        for (int index = 0; index < CONSUMER_COUNT; index++) {
            assertThat(Requests.listOffsets(
                            consumers.get(index).receiveFetchResults().getFirst()))
                    .startsWith((long) index);
        }
    }

    /** Each consumer has sent a Fetch for offset 0. */
    private List<TestClient> connectConsumers(int count) {
        List<TestClient> consumers =
                Stream.generate(() -> cluster.connectClient(1)).limit(count).toList();
        consumers.forEach(consumer -> sendFetch(consumer, 0));
        return consumers;
    }

    private void sendFetch(TestClient consumer, long offset) {
        consumer.sendRequest(Requests.createFetch(topic, Requests.createPosition(0, offset)));
    }

    private long measureFetchMs(List<TestClient> consumers, long offset) {
        long startMs = cluster.simulation.getNowMs();
        consumers.forEach(consumer -> sendFetch(consumer, offset));
        consumers.forEach(consumer -> assertThat(
                        Requests.listOffsets(consumer.receiveFetchResults().getFirst()))
                .startsWith(offset));
        return cluster.simulation.getNowMs() - startMs;
    }

    private double measureReplayMegabytesPerSecond() {
        long startMs = cluster.simulation.getNowMs();
        List<TestClient> consumers = connectConsumers(CONSUMER_COUNT);
        long[] offsets = new long[CONSUMER_COUNT];
        while (offsets[CONSUMER_COUNT - 1] < 50) {
            for (int index = 0; index < CONSUMER_COUNT; index++) {
                for (long offset : Requests.listOffsets(
                        consumers.get(index).receiveFetchResults().getFirst())) {
                    assertThat(offset).isEqualTo(offsets[index]++);
                }
                sendFetch(consumers.get(index), offsets[index]);
            }
        }
        return computeMegabytesPerSecond(Arrays.stream(offsets).sum(), startMs);
    }

    private double computeMegabytesPerSecond(long recordCount, long startMs) {
        return recordCount * VALUE_BYTES / 1e3 / (cluster.simulation.getNowMs() - startMs);
    }
}
