package io.epochlog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.common.StorageSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** One broker's share of the Dovecote workload in virtual time: 444 partitions and three groups of 333 consumers. */
class FetchPacingTest {
    private static final int PARTITION_COUNT = 444;
    private static final int CONSUMERS_PER_GROUP = 333;
    private static final long WARMUP_MS = 1_200;
    private static final long MEASUREMENT_MS = 500;
    private static final long ROUND_TRIP_NANOS = 500_000;

    private record Result(double responsesPerDelivery, double p99Ms) {}

    @Test
    void savesResponsesAtPeakRate() {
        Result immediate = new Run(0).measureDeliveries(16_667);
        Run busy = new Run(30);
        busy.cluster.setSaturated(1, true);
        Result paced = busy.measureDeliveries(16_667);
        assertThat(paced.responsesPerDelivery()).isLessThan(0.7 * immediate.responsesPerDelivery());
        assertThat(paced.p99Ms()).isLessThan(immediate.p99Ms() + 30);
    }

    @Test
    void addsNoLatencyAtLowRate() {
        assertThat(new Run(30).measureDeliveries(2_000).p99Ms())
                .isLessThan(new Run(0).measureDeliveries(2_000).p99Ms() + 1);
    }

    @Test
    void keepsDelayWhileRoundTripsAreInflated() {
        Run run = new Run(30);
        run.cluster.setSaturated(1, true);
        run.measureDeliveries(4_000);
        for (long roundTripMs : new long[] {40, 1}) {
            run.roundTripNanos = roundTripMs * 1_000_000;
            run.cluster.simulation.runForMs(400);
            run.cluster.setSaturated(1, false);
            assertThat(run.cluster.readGauge(1, "kafka_fetch_pacing_milliseconds"))
                    .isEqualTo(roundTripMs == 1 ? 0 : 30);
        }
    }

    private static final class Run {
        private final TestCluster cluster;
        private final Topic topic;
        private final Random random = new Random(1);
        private final int[] sequences = new int[PARTITION_COUNT];
        private final List<Long> latenciesNanos = new ArrayList<>();
        private int responseCount;
        private long roundTripNanos = ROUND_TRIP_NANOS;

        Run(int maxPacingMs) {
            cluster = new TestCluster(
                    KafkaApiSettings.DEFAULTS.withMaxFetchPacingMs(maxPacingMs), StorageSettings.DEFAULTS);
            topic = cluster.createTopic("events", PARTITION_COUNT);
        }

        Result measureDeliveries(int messagesPerSecond) {
            for (int consumer = 0; consumer < 3 * CONSUMERS_PER_GROUP; consumer++) {
                startConsumer(IntStream.iterate(
                                consumer % CONSUMERS_PER_GROUP,
                                index -> index < PARTITION_COUNT,
                                index -> index + CONSUMERS_PER_GROUP)
                        .mapToObj(index -> Requests.createPosition(index, 0))
                        .toArray(FetchPartition[]::new));
            }
            produceContinuously(cluster.connectClient(1), messagesPerSecond);
            cluster.simulation.runForMs(WARMUP_MS);
            responseCount = 0;
            latenciesNanos.clear();
            cluster.simulation.runForMs(MEASUREMENT_MS);
            assertThat(latenciesNanos.size() / 3.0).isGreaterThan(0.9 * messagesPerSecond * MEASUREMENT_MS / 1000);
            Collections.sort(latenciesNanos);
            return new Result(
                    responseCount / (double) latenciesNanos.size(),
                    latenciesNanos.get(latenciesNanos.size() * 99 / 100) / 1e6);
        }

        /** Arrivals are Poisson, and a record's timestamp is its send time in nanoseconds. */
        private void produceContinuously(TestClient producer, int messagesPerSecond) {
            int index = random.nextInt(PARTITION_COUNT);
            SimpleRecord record = new SimpleRecord(cluster.simulation.getNowNanos(), new byte[10]);
            producer.sendRequest(Requests.createProduce(
                    topic,
                    index,
                    MemoryRecords.withIdempotentRecords(
                            Compression.NONE, Requests.PRODUCER_ID, (short) 0, sequences[index]++, record)));
            cluster.simulation.scheduleNanos(
                    (long) (random.nextExponential() * 1e9 / messagesPerSecond),
                    () -> produceContinuously(producer, messagesPerSecond));
        }

        private void startConsumer(FetchPartition[] positions) {
            TestClient consumer = cluster.connectClient(1);
            consumer.responseListener = () -> cluster.simulation.scheduleNanos(roundTripNanos, () -> {
                responseCount++;
                List<FetchResponseData.PartitionData> results = consumer.receiveFetchResults();
                for (int index = 0; index < positions.length; index++) {
                    for (var record : ((MemoryRecords) results.get(index).records()).records()) {
                        assertThat(record.offset()).isEqualTo(positions[index].fetchOffset());
                        positions[index].setFetchOffset(record.offset() + 1);
                        latenciesNanos.add(cluster.simulation.getNowNanos() - record.timestamp());
                    }
                }
                consumer.sendRequest(Requests.createFetch(topic, positions));
            });
            consumer.sendRequest(Requests.createFetch(topic, positions));
        }
    }
}
