package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.common.StorageSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Producers on one broker in virtual time. Each has its own partition. */
class AcknowledgementDelayTest {
    private static final int BUSY_PRODUCER_COUNT = 150;
    private static final long SEND_INTERVAL_NANOS = 12_000_000;

    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS, StorageSettings.DEFAULTS);
    private final Topic topic = cluster.createTopic("events", BUSY_PRODUCER_COUNT + 1);
    private int producerCount;

    @Test
    void sharesWritesOnABusyBrokerWithoutFillingTheProducersWindow() {
        Producer producer = startPeriodicProducers(BUSY_PRODUCER_COUNT);
        measure(producer, 500);
        assertThat(producer.latenciesMs).hasSizeGreaterThan(35).allMatch(latencyMs -> latencyMs < 50);
        assertThat(producer.writeTimesNanos.size()).isLessThan(producer.latenciesMs.size() * 2 / 3);
        assertThat(producer.maxUnansweredCount).isLessThan(5);
    }

    @Test
    void delaysNothingOnAQuietBroker() {
        Producer producer = startPeriodicProducers(10);
        measure(producer, 500);
        assertThat(producer.latenciesMs).hasSizeGreaterThan(35).allMatch(latencyMs -> latencyMs < 10);
    }

    @Test
    void doesNotDelayAProducerThatWaitsForItsResponses() {
        startPeriodicProducers(BUSY_PRODUCER_COUNT);
        Producer producer = new Producer();
        producer.onAllAnswered = () -> {
            producer.sendBatch();
            producer.sendBatch();
        };
        producer.onAllAnswered.run();
        measure(producer, 1_000);
        // Its two pipelined requests earn one trial delay a second.
        assertThat(producer.latenciesMs).hasSizeGreaterThan(100);
        assertThat(producer.latenciesMs.stream().filter(latencyMs -> latencyMs > 20))
                .hasSizeLessThanOrEqualTo(4);
    }

    @Test
    void sendsDelayedResponsesWithTheFirstError() {
        Producer producer = startPeriodicProducers(BUSY_PRODUCER_COUNT);
        measure(producer, 100);
        producer.stopped = true;
        producer.client.responseListener = () -> {};
        int unansweredCount = producer.sendTimesNanos.size();
        producer.client.sendRequest(Requests.createProduce(topic, -1, Requests.createBatch(0, 1, 10)));
        cluster.simulation.runForMs(15);
        assertThat(producer.client.getResponseCount()).isEqualTo(unansweredCount + 1);
    }

    /** Returns one of the producers. */
    private Producer startPeriodicProducers(int count) {
        cluster.setSaturated(1, count == BUSY_PRODUCER_COUNT);
        Producer producer = null;
        for (int index = 0; index < count; index++) {
            producer = new Producer();
            cluster.simulation.scheduleNanos(SEND_INTERVAL_NANOS * index / count, producer::sendPeriodically);
        }
        return producer;
    }

    private void measure(Producer producer, long durationMs) {
        cluster.simulation.runForMs(1_500);
        producer.latenciesMs.clear();
        producer.writeTimesNanos.clear();
        producer.maxUnansweredCount = 0;
        cluster.simulation.runForMs(durationMs);
    }

    private final class Producer {
        final TestClient client = cluster.connectClient(1);
        final int partitionIndex = producerCount++;
        final Queue<Long> sendTimesNanos = new ArrayDeque<>();
        final List<Long> latenciesMs = new ArrayList<>();
        final Set<Long> writeTimesNanos = new HashSet<>();
        Runnable onAllAnswered = () -> {};
        int sequence;
        long nextOffset;
        int maxUnansweredCount;
        boolean stopped;

        Producer() {
            client.responseListener = () -> cluster.simulation.scheduleNanos(0, this::receiveResponse);
        }

        void sendPeriodically() {
            if (!stopped) {
                sendBatch();
                // The jitter makes some requests overlap, as those of real producers do.
                cluster.simulation.scheduleNanos(
                        sequence % 5 == 0 ? 100_000 : SEND_INTERVAL_NANOS * 5 / 4, this::sendPeriodically);
            }
        }

        void sendBatch() {
            sendTimesNanos.add(cluster.simulation.getNowNanos());
            maxUnansweredCount = Math.max(maxUnansweredCount, sendTimesNanos.size());
            client.sendRequest(Requests.createProduce(topic, partitionIndex, Requests.createBatch(sequence++, 1, 10)));
        }

        private void receiveResponse() {
            var result = client.receiveProduceResponse();
            assertThat(result.errorCode()).isEqualTo(Errors.NONE.code());
            assertThat(result.baseOffset()).isEqualTo(nextOffset++);
            writeTimesNanos.add(cluster.simulation.getNowNanos());
            latenciesMs.add((cluster.simulation.getNowNanos() - sendTimesNanos.remove()) / 1_000_000);
            if (sendTimesNanos.isEmpty()) {
                onAllAnswered.run();
            }
        }
    }
}
