package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in which transactions overload a broker or block a producer. */
final class OpenTransactionStallsTest {
    private static final int LARGE_VALUE_BYTES = 900_000;

    /** Each review repeats the request for every inherited transaction, so the backlog of a slow coordinator grows without a limit. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void newLeaderDoesNotRepeatUnansweredResolveRequest() {
        List<TransactionRequest> unansweredRequests = runSetUp(() -> {
            TransactionScenario producer = TransactionScenario.startProducer(2);
            producer.writeValue(0, "open");
            List<TransactionRequest> requests = new ArrayList<>();
            producer.scenario
                    .getBroker(B)
                    .node()
                    .getReplicas(0)
                    .getTransactionParticipants()
                    .getChannel()
                    .setCoordinatorHandler((request, _) -> requests.add(request));
            producer.moveLeaders(B);
            producer.scenario.waitUntil(() -> !requests.isEmpty());
            producer.scenario.runForMs(4_500);
            return requests;
        });

        assertThat(unansweredRequests).hasSize(1);
    }

    /** Batches that wait for the markers of their producers' previous transactions hold the shard's memory for large requests. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void unavailablePartitionDoesNotDelayLargeRequestOfOtherProducer() {
        long admissionDelayMs = runSetUp(() -> {
            TransactionScenario producer = createProducerScenario();
            ClusterScenario scenario = producer.scenario;
            scenario.callController(
                    A,
                    new ControllerRequest.CreateTopic(
                            new UUID(3, 3), "healthy", -1, -1, List.of(List.of(A, B, C)), Map.of(), false));
            for (TransactionRequests requests : commitWithoutMarkers(producer, 20)) {
                sendLargeBatch(
                        scenario,
                        new TransactionRequests(
                                requests.transactionalId(),
                                requests.groupId(),
                                "healthy",
                                requests.producerId(),
                                requests.epoch()));
            }
            scenario.runForMs(100);

            long startMs = scenario.simulation.getNowMs();
            AtomicBoolean admitted = new AtomicBoolean();
            scenario.connectClient(A).announceLargeRequest(LARGE_VALUE_BYTES, false, () -> admitted.set(true));
            scenario.waitUntil(admitted::get);
            return scenario.simulation.getNowMs() - startMs;
        });

        assertThat(admissionDelayMs).isLessThan(500);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void topicDeletionUnblocksTransactionalId() {
        Errors initError = runSetUp(() -> {
            TransactionScenario producer = createProducerScenario();
            commitWithoutMarkers(producer, 1);
            assertThat(producer.scenario.connectClient(A).deleteTopic()).isEqualTo("deleted");
            producer.scenario.runForMs(10_000);
            return producer.callCoordinator(
                    producer.requests
                            .withIdentity(-1, (short) -1)
                            .createInit(TransactionScenario.TRANSACTION_TIMEOUT_MS),
                    4);
        });

        assertThat(initError).isEqualTo(Errors.NONE);
    }

    /** Only a disconnect ends the hang of librdkafka's {@code send_offsets_to_transaction}. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void restartedCoordinatorDisconnectsStalledLibrdkafkaProducer() {
        KafkaTestClient client = runSetUp(() -> {
            TransactionScenario producer = TransactionScenario.startProducer(1);
            ClusterScenario scenario = producer.scenario;
            scenario.getNode(B).kill();
            scenario.waitUntil(() -> !scenario.getImage().findBroker(B).live());
            scenario.recoverBrokers(B);
            producer.moveLeaders(B);
            KafkaTestClient stalledClient = producer.connectCoordinator();
            stalledClient.sendSoftwareName("librdkafka");
            assertThat(TransactionRequests.readError(stalledClient.callApi(producer.requests.createAddOffsets(), 0)))
                    .isEqualTo(Errors.NONE);
            scenario.runForMs(5_000);
            return stalledClient;
        });

        assertThat(client.isClosed()).as("the stalled producer is disconnected").isTrue();
    }

    /** The topic refuses writes without broker B, and its deletion hides it. */
    private static TransactionScenario createProducerScenario() {
        return new TransactionScenario(
                2,
                NodeSettings.FIXED_LEADERS,
                List.of(C, A, B),
                Map.of("min.insync.replicas", "3", "undelete.retention.ms", "86400000"));
    }

    /** Returns producers whose commits are acknowledged, while the partition refuses their markers. */
    private static List<TransactionRequests> commitWithoutMarkers(TransactionScenario producer, int producerCount) {
        List<TransactionRequests> producers = new ArrayList<>();
        for (int index = 0; index < producerCount; index++) {
            producer.requests = TransactionRequests.createUninitialized(
                    "processor-" + index, TransactionScenario.GROUP_ID, Scenario.TOPIC_NAME);
            producer.initProducer();
            producer.writeValue(0, "value");
            producers.add(producer.requests);
        }
        producer.scenario.getNode(B).kill();
        producer.scenario.runForMs(3_000);
        producers.replaceAll(requests -> {
            producer.requests = requests;
            producer.endTransaction(true);
            return producer.requests;
        });
        return producers;
    }

    private static void sendLargeBatch(ClusterScenario scenario, TransactionRequests requests) {
        MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                requests.producerId(),
                requests.epoch(),
                0,
                new SimpleRecord(0, new byte[LARGE_VALUE_BYTES]));
        KafkaTestClient client = scenario.connectClient(A);
        client.announceLargeRequest(
                batch.sizeInBytes(), false, () -> client.sendRequest(requests.createProduce(0, batch), 12));
    }
}
