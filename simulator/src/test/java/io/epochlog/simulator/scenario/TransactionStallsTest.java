package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in which transactions block a producer. */
final class OpenTransactionStallsTest {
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
    static TransactionScenario createProducerScenario() {
        return new TransactionScenario(
                2,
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
