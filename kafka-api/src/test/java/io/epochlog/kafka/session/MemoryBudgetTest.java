package io.epochlog.kafka.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.common.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class MemoryBudgetTest {
    private static final int MIB = 1 << 20;
    private static final int VALUE_BYTES = 30_000;

    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS, StorageSettings.DEFAULTS);
    private final Topic topic = cluster.createTopic("events", 2);
    private final TestClient producer = cluster.connectClient(1);
    private final List<TestClient> admittedClients = new ArrayList<>();

    @Test
    void laggingConsumerGetsFullResponseAfterManyOthersHaveRead() {
        producer.produceRecords(topic, 0, 0, 50, VALUE_BYTES);
        producer.produceRecords(topic, 1, 0, 3, VALUE_BYTES);
        for (int count = 0; count < 150; count++) {
            assertThat(measureResponseBytes(1)).isGreaterThan(90_000);
        }
        assertThat(measureResponseBytes(0)).isBetween(MIB - VALUE_BYTES, MIB);
    }

    @Test
    void responsesShrinkOnlyWhileMostOfTheBudgetIsUnsent() {
        producer.produceRecords(topic, 0, 0, 50, VALUE_BYTES);
        TestClient stalled = cluster.connectClient(1);
        stalled.setUnsentBytes(48 * MIB);
        assertThat(measureResponseBytes(0)).isBetween(MIB - VALUE_BYTES, MIB);
        stalled.setUnsentBytes(100 * MIB);
        assertThat(measureResponseBytes(0)).isBetween(VALUE_BYTES, 128 * 1024);
        stalled.close();
        assertThat(measureResponseBytes(0)).isBetween(MIB - VALUE_BYTES, MIB);
    }

    @Test
    void largeProduceRequestHoldsItsMemoryUntilItCommits() {
        cluster.partitionBroker(1);
        TestClient first = announceRequest();
        first.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 10)));
        TestClient closed = announceRequest();
        TestClient second = announceRequest();
        announceRequest();
        closed.close();
        cluster.simulation.runForMs(500);
        assertThat(admittedClients).containsExactly(first);

        cluster.simulation.getNetwork().unblockAllLinks();
        first.receiveProduceResponse();
        assertThat(admittedClients).containsExactly(first, second);
    }

    @Test
    void largeRequestThatNeverArrivesOrWaitsLosesItsMemory() {
        TestClient silent = announceRequest();
        TestClient joining = announceRequest();
        TestClient last = announceRequest();
        cluster.simulation.runUntil(() -> admittedClients.contains(joining), 1_000);
        joining.sendRequest(new JoinGroupRequestData());
        cluster.simulation.runForMs(5);
        assertThat(admittedClients).containsExactly(silent, joining, last);
    }

    /** On a slow link all admitted requests are still arriving, and the transport closes connections above 192 MiB. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void admitsNoMoreIncompleteRequestsThanTheTransportHolds() {
        for (int count = 0; count < 80; count++) {
            announceRequest();
        }
        cluster.simulation.runForMs(10_000);

        assertThat(admittedClients.size() * 10 <= 192)
                .as("admittedCount=%d fits", admittedClients.size())
                .isTrue();
    }

    /** A broker whose response queue is long has committed these requests, and holds only their results. */
    @Test
    void committedProduceRequestsThatAwaitTheirResponsesCloseNoConnection() {
        List<Runnable> deferredTasks = new ArrayList<>();
        List<TestClient> producers =
                Stream.generate(() -> cluster.connectClient(1)).limit(200).toList();
        producers.getFirst().transportBehind = deferredTasks::add;
        for (int index = 0; index < producers.size(); index++) {
            producers.get(index).sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(index, 1, 900_000)));
            cluster.simulation.runForMs(20);
        }
        assertThat(producers).noneMatch(client -> client.closed || client.readingPaused);
        assertThat(producers).allMatch(client -> client.getResponseCount() == 0);

        producers.getFirst().transportBehind = _ -> false;
        deferredTasks.forEach(Runnable::run);
        cluster.simulation.runUntil(() -> producers.stream().allMatch(client -> client.getResponseCount() == 1), 1_000);
    }

    @Test
    void suspendedRequestFreesItsMemoryAtOnceAndResumesBeforeNewOnes() {
        TestClient distant = announceRequest();
        TestClient frozen = announceRequest();
        TestClient last = announceRequest();
        distant.suspendLargeRequest();
        distant.announceLargeRequest(10 * MIB, true, () -> admittedClients.add(distant));
        cluster.simulation.runForMs(5);
        assertThat(admittedClients).containsExactly(distant, frozen);

        frozen.suspendLargeRequest();
        cluster.simulation.runForMs(5);
        assertThat(admittedClients).containsExactly(distant, frozen, distant);

        distant.produceRecords(topic, 0, 0, 1, 10);
        assertThat(admittedClients).containsExactly(distant, frozen, distant, last);
    }

    @Test
    void smallRequestsDoNotStarveLargeOnes() {
        cluster.partitionBroker(1);
        for (int sequence = 0; sequence < 200; sequence++) {
            cluster.connectClient(1)
                    .sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(sequence, 1, 100_000)));
        }
        TestClient large = announceRequest();
        cluster.simulation.runForMs(100);
        assertThat(cluster.readGauge(1, "kafka_produce_bytes_in_progress")).isGreaterThan(16 * MIB);
        assertThat(admittedClients).containsExactly(large);
    }

    @Test
    void diskReadsStayWithinLimitAndAreFreedByClosedConnections() {
        TestCluster coldCluster = new TestCluster();
        Topic coldTopic = coldCluster.createTopic("events", 1);
        coldCluster.connectClient(1).produceRecords(coldTopic, 0, 0, 400, 1_000);
        List<TestClient> consumers =
                Stream.generate(() -> coldCluster.connectClient(1)).limit(100).toList();
        consumers.forEach(
                consumer -> consumer.sendRequest(Requests.createFetch(coldTopic, Requests.createPosition(0, 0))));
        LongSupplier reservedBytes = () -> coldCluster.readGauge(1, "kafka_disk_read_bytes_in_progress");
        long limitBytes = KafkaApiSettings.DEFAULTS.maxColdReadBytes();
        coldCluster.simulation.runUntil(() -> reservedBytes.getAsLong() == limitBytes, 100);

        IntStream.range(0, 50).forEach(index -> consumers.get(2 * index).close());
        coldCluster.simulation.runUntil(
                () -> {
                    assertThat(reservedBytes.getAsLong()).isLessThanOrEqualTo(limitBytes);
                    return reservedBytes.getAsLong() == 0
                            && consumers.stream()
                                    .allMatch(consumer -> consumer.closed || consumer.getResponseCount() > 0);
                },
                5_000);
        assertThat(Requests.listOffsets(
                        consumers.getLast().receiveFetchResults().getFirst()))
                .startsWith(0L);
    }

    private int measureResponseBytes(int partitionIndex) {
        return cluster.connectClient(1)
                .fetchPartition(topic, Requests.createPosition(partitionIndex, 0))
                .records()
                .sizeInBytes();
    }

    /** Two such requests exceed the share of large ones. */
    private TestClient announceRequest() {
        TestClient client = cluster.connectClient(1);
        client.announceLargeRequest(10 * MIB, false, () -> admittedClients.add(client));
        return client;
    }
}
