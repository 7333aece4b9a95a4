package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults that must not block a transactional producer. */
final class TransactionStallsTest {
    @Test
    void topicDeletionUnblocksTransactionalId() {
        TransactionScenario producer = createProducerScenario();
        commitWithoutMarkers(producer, 1);
        deleteTopic(producer);

        Errors initError = producer.callCoordinator(
                producer.requests.withIdentity(-1, (short) -1).createInit(TransactionScenario.TRANSACTION_TIMEOUT_MS),
                4);

        assertThat(initError).isEqualTo(Errors.NONE);
    }

    /** T23. The next transaction has the other outcome, and in version 1 the same producer epoch. */
    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "2, true", "2, false"})
    void undeletedPartitionGetsOutcomeOfItsOwnTransaction(int protocolVersion, boolean committed) {
        TransactionScenario producer = postponeMarker(protocolVersion, committed);
        assertThat(producer.callCoordinator(producer.requests.createAddOffsets(), 0))
                .isEqualTo(Errors.NONE);
        producer.endTransaction(!committed);
        // The new leader must ask about the transaction, and the new coordinator must load its outcome.
        List.of(A, C).forEach(brokerId -> producer.scenario.getNode(brokerId).kill());
        producer.scenario.recoverBrokers(A, B, C);
        producer.scenario.runForMs(5_000);
        undeleteTopic(producer);

        assertThat(producer.listStableOffset()).isGreaterThan(1);
        assertThat(producer.readCommitted(0)).isEqualTo(committed ? List.of("value") : List.of());
        assertThat(producer.scenario.cluster.getCount("transaction_orphans_total"))
                .isZero();
    }

    @Test
    void commitSurvivesLaterAbortOfSameIdentity() {
        undeletedPartitionGetsOutcomeOfItsOwnTransaction(1, true);
    }

    /** T23. */
    @Test
    void nextTransactionWaitsForMarkerOfUndeletedPartition() {
        TransactionScenario producer = postponeMarker(1, true);
        undeleteTopic(producer);

        assertThat(producer.callCoordinator(producer.requests.createAddPartitions(List.of(0)), 0))
                .isEqualTo(Errors.CONCURRENT_TRANSACTIONS);

        producer.scenario.recoverBrokers(B);
        producer.scenario.runForMs(5_000);
        producer.writeValue(1, "aborted");
        producer.endTransaction(false);
        assertThat(producer.readCommitted(0)).containsExactly("value");
    }

    /** Only a disconnect ends the hang of librdkafka's {@code send_offsets_to_transaction}. */
    @Test
    void restartedCoordinatorDisconnectsStalledLibrdkafkaProducer() {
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

        assertThat(stalledClient.isClosed())
                .as("the stalled producer is disconnected")
                .isTrue();
    }

    private static TransactionScenario postponeMarker(int protocolVersion, boolean committed) {
        TransactionScenario producer = createProducerScenario(protocolVersion);
        producer.initProducer();
        producer.writeValue(0, "value");
        producer.scenario.getNode(B).kill();
        producer.scenario.runForMs(3_000);
        producer.endTransaction(committed);
        deleteTopic(producer);
        return producer;
    }

    private static void deleteTopic(TransactionScenario producer) {
        assertThat(producer.scenario.connectClient(A).deleteTopic()).isEqualTo("deleted");
        producer.scenario.runForMs(10_000);
    }

    private static void undeleteTopic(TransactionScenario producer) {
        assertThat(producer.scenario.callController(
                        A, new ControllerRequest.UndeleteTopic(Scenario.TOPIC_ID, Scenario.TOPIC_NAME, new UUID(4, 4))))
                .isInstanceOf(ControllerReply.Success.class);
        producer.scenario.runForMs(1_000);
    }

    /** The topic refuses writes without broker B, and its deletion hides it. */
    static TransactionScenario createProducerScenario() {
        return createProducerScenario(2);
    }

    private static TransactionScenario createProducerScenario(int protocolVersion) {
        return new TransactionScenario(
                protocolVersion,
                NodeSettings.FIXED_LEADERS,
                List.of(C, A, B),
                Map.of("min.insync.replicas", "3", "undelete.retention.ms", "86400000"));
    }

    /** Returns producers whose commits are acknowledged, while the partition refuses their markers. */
    static List<TransactionRequests> commitWithoutMarkers(TransactionScenario producer, int producerCount) {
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
}
