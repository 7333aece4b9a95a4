package io.epochlog.kafka.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.common.StorageSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Consumers fetch again as soon as they have a response, and the transport takes one response at a time. */
class ResponseQueueTest {
    private static final int SMALL_PARTITION = 0;
    private static final int LARGE_PARTITION = 1;

    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS, StorageSettings.DEFAULTS);
    private final Topic topic = cluster.createTopic("events", 2);
    private final List<String> servedConsumers = new ArrayList<>();
    private final Queue<Runnable> retryTasks = new ArrayDeque<>();
    private boolean transportBehind = true;

    @BeforeEach
    void produceRecords() {
        TestClient producer = cluster.connectClient(1);
        producer.produceRecords(topic, LARGE_PARTITION, 0, 1, 500_000);
        producer.produceRecords(topic, SMALL_PARTITION, 0, 1, 10);
    }

    @Test
    void servesConnectionsInArrivalOrderWhateverTheirResponseSize() {
        startConsumer("lagging", LARGE_PARTITION);
        startConsumer("a", SMALL_PARTITION);
        startConsumer("b", SMALL_PARTITION);
        assertThat(servedConsumers).isEmpty();
        resumeTransport(6);
        assertThat(servedConsumers).containsExactly("lagging", "a", "b", "lagging", "a", "b");
    }

    @Test
    void largeResponsesBypassALongQueueButTakeABoundedShare() {
        startConsumer("hot", LARGE_PARTITION);
        for (int index = 0; index < 200; index++) {
            startConsumer("small", SMALL_PARTITION);
        }
        resumeTransport(150);
        // The first interval of 64 writes includes the two Produce responses.
        assertThat(IntStream.range(0, 150)
                        .filter(index -> servedConsumers.get(index).equals("hot")))
                .containsExactly(0, 62, 127);
    }

    @ParameterizedTest
    @CsvSource({"200, 10, 20", "30, 100, 10", "1, 100, 10"})
    void membersTakeAQuarterOfTheTurnsOrHalfWhileTheyAreTheMajority(
            int memberCount, int consumerCount, int expectedTurnCount) {
        IntStream.range(0, memberCount).forEach(_ -> startMember());
        IntStream.range(0, consumerCount).forEach(_ -> startConsumer("consumer", SMALL_PARTITION));
        resumeTransport(40);
        assertThat(servedConsumers).hasSize(40).filteredOn("member"::equals).hasSize(expectedTurnCount);
    }

    @Test
    void newRequestDoesNotOvertakeWaitingOne() {
        startConsumer("waiting", SMALL_PARTITION);
        transportBehind = false;
        startConsumer("new", SMALL_PARTITION);
        resumeTransport(1);
        assertThat(servedConsumers).containsExactly("waiting");
    }

    @Test
    void responseHasTheRecordsThatWereCommittedWhileItWasQueued() {
        TestClient consumer = startConsumer("waiting", SMALL_PARTITION);
        cluster.connectClient(1)
                .sendRequest(Requests.createProduce(topic, SMALL_PARTITION, Requests.createBatch(1, 1, 10)));
        cluster.simulation.runForMs(50);
        resumeTransport(1);
        assertThat(Requests.listOffsets(consumer.receiveFetchResults().getFirst()))
                .containsExactly(0L, 1L);
    }

    @Test
    void responseHasNoRecordsOfLeadershipThatEndedWhileItWasQueued() {
        TestClient consumer = startConsumer("waiting", SMALL_PARTITION);
        cluster.moveLeader(topic, SMALL_PARTITION, 2);
        resumeTransport(1);
        FetchResponseData.PartitionData result = consumer.receiveFetchResults().getFirst();
        assertThat(result.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        assertThat(Requests.listOffsets(result)).isEmpty();
    }

    @Test
    void openLoopProducerYieldsUntilItsResponseIsOverdue() {
        TestClient producer = connectProducer(100);
        for (int index = 0; index < 40; index++) {
            startConsumer("other", SMALL_PARTITION);
        }
        sendBatches(producer, 1);
        startConsumer("early", SMALL_PARTITION);
        cluster.simulation.runForMs(300);
        resumeTransport(1);
        startConsumer("late", SMALL_PARTITION);
        resumeTransport(43);
        assertThat(servedConsumers)
                .filteredOn(name -> !name.equals("other"))
                .containsExactly("early", "producer", "late");
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "100, 4"})
    void producerThatWaitsOrFillsItsWindowDoesNotYield(int silenceMs, int batchCount) {
        TestClient producer = connectProducer(silenceMs);
        sendBatches(producer, batchCount);
        startConsumer("later", SMALL_PARTITION);
        resumeTransport(2);
        assertThat(servedConsumers.getFirst()).isEqualTo("producer");
    }

    /** Returns a producer whose last response was {@code silenceMs} ago. */
    private TestClient connectProducer(int silenceMs) {
        cluster.setSaturated(1, true);
        TestClient producer = cluster.connectClient(1);
        producer.produceRecords(topic, SMALL_PARTITION, 1, 2, 10);
        cluster.simulation.runForMs(silenceMs);
        producer.transportBehind = retryTask -> transportBehind && retryTasks.add(retryTask);
        producer.responseListener = () -> {
            servedConsumers.add("producer");
            transportBehind = true;
        };
        return producer;
    }

    private void sendBatches(TestClient producer, int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            producer.sendRequest(
                    Requests.createProduce(topic, SMALL_PARTITION, Requests.createBatch(2 + index, 1, 10)));
        }
        cluster.simulation.runForMs(100);
    }

    private TestClient startConsumer(String name, int partitionIndex) {
        TestClient consumer = cluster.connectClient(1);
        Runnable fetchTask =
                () -> consumer.sendRequest(Requests.createFetch(topic, Requests.createPosition(partitionIndex, 0)));
        consumer.transportBehind = retryTask -> transportBehind && retryTasks.add(retryTask);
        consumer.responseListener = () -> {
            servedConsumers.add(name);
            transportBehind = true;
            fetchTask.run();
        };
        fetchTask.run();
        cluster.simulation.runForMs(5);
        return consumer;
    }

    /** The member sends its next heartbeat as soon as it has a response. */
    private void startMember() {
        TestClient member = cluster.connectClient(1);
        Runnable heartbeatTask = () -> member.sendRequest(
                new HeartbeatRequestData().setGroupId("billing").setMemberId("member"));
        member.transportBehind = retryTask -> transportBehind && retryTasks.add(retryTask);
        member.responseListener = () -> {
            servedConsumers.add("member");
            transportBehind = true;
            heartbeatTask.run();
        };
        heartbeatTask.run();
        cluster.simulation.runForMs(5);
        answerHeartbeats();
    }

    private void answerHeartbeats() {
        List<Consumer<ApiMessage>> callbacks = List.copyOf(cluster.groupCallbacks);
        cluster.groupCallbacks.clear();
        callbacks.forEach(callback ->
                cluster.getBroker(1).runtime().loop().execute(() -> callback.accept(new HeartbeatResponseData())));
    }

    private void resumeTransport(int repeatCount) {
        for (int index = 0; index < repeatCount; index++) {
            answerHeartbeats();
            transportBehind = false;
            cluster.getBroker(1).runtime().loop().execute(retryTasks.remove());
            cluster.simulation.runForMs(50);
        }
    }
}
