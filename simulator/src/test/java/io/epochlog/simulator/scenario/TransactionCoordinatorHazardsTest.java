package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.TransactionScenario.startProducer;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator's side of transactions, on whole brokers. */
final class TransactionCoordinatorHazardsTest {
    @Test
    void delayedEndOfVersion1DoesNotCommitNextTransaction() {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "first");
        KafkaTestClient abandoned = producer.connectCoordinator();
        producer.endTransaction(true);
        producer.writeValue(1, "second");

        abandoned.sendRequest(producer.requests.createEnd(true), 1);
        producer.scenario.waitUntil(abandoned::isClosed);
        producer.endTransaction(false);

        assertThat(producer.readCommitted(0)).containsExactly("first");
    }

    @Test
    void delayedAdditionOfVersion1BeginsNoTransactionWhoseTimeoutWouldFenceTheProducer() {
        TransactionScenario producer = startProducer(1);
        KafkaTestClient abandoned = producer.connectCoordinator();
        producer.scenario.runForMs(1);
        producer.writeValue(0, "first");
        producer.endTransaction(true);

        abandoned.sendRequest(producer.requests.createAddOffsets(), 0);
        producer.scenario.runForMs(TransactionScenario.TRANSACTION_TIMEOUT_MS + 1_000L);

        assertThat(producer.callCoordinator(producer.requests.createAddOffsets(), 0))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void unconfirmedCoordinatorSendsNoFinalError() {
        TransactionScenario producer = startProducer(2);
        ApiMessage request = producer.requests
                .withIdentity(producer.requests.producerId(), (short) 1)
                .createEnd(true);
        assertThat(producer.callCoordinator(request, 5)).isEqualTo(Errors.PRODUCER_FENCED);

        producer.scenario.partitionNode(B, producer.scenario.cluster.listNodeIds());

        assertThat(producer.callCoordinator(request, 5)).isEqualTo(Errors.NOT_COORDINATOR);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void unknownOutcomeGetsErrorThatClientsRetry(int protocolVersion) {
        TransactionScenario producer = startProducer(protocolVersion);
        producer.writeValue(0, "charge");
        producer.scenario.partitionNode(B, producer.scenario.cluster.listNodeIds());

        assertThat(producer.requestEnd(true)).isEqualTo(Errors.NOT_COORDINATOR);
        producer.scenario.runForMs(2_000);
        producer.endTransaction(true);

        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }

    @Test
    void frozenCoordinatorCausesRetriableErrorAndIsReplaced() {
        TransactionScenario producer = startProducer(2);
        ClusterScenario scenario = producer.scenario;
        scenario.getNode(B).pause();
        long deadlineMs = scenario.simulation.getNowMs() + 3_000;

        assertThat(producer.sendValue(0, "charge").receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        scenario.runForMs(200);
        producer.writeValue(0, "charge");
        producer.endTransaction(true);

        assertThat(scenario.simulation.getNowMs()).isLessThan(deadlineMs);
        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void consecutiveTransactionsNeedNoRetryAndNoController(int protocolVersion) {
        TransactionScenario producer = new TransactionScenario(protocolVersion, NodeSettings.FIXED_LEADERS);
        producer.scenario
                .cluster
                .getControllerIds()
                .forEach(nodeId -> producer.scenario.getNode(nodeId).kill());
        producer.scenario.runForMs(3_000);
        producer.initProducer();

        for (int index = 0; index < 10; index++) {
            producer.writeValue(protocolVersion == 1 ? index : 0, "charge");
            assertThat(producer.requestEnd(true)).isEqualTo(Errors.NONE);
        }

        assertThat(producer.readCommitted(0)).hasSize(10);
    }

    @Test
    void featureVersion1RefusesTransactionsUntilTheUpgradeIsFinalized() {
        NodeSettings defaults = NodeSettings.FIXED_LEADERS;
        TransactionScenario producer = new TransactionScenario(
                2,
                new NodeSettings(
                        defaults.storage(),
                        defaults.replication(),
                        defaults.kafkaApi(),
                        defaults.controller().withInitialFeatureVersion(FeatureVersion.V1),
                        defaults.raft()));
        TransactionRequests uninitialized = producer.requests;
        assertThat(producer.callCoordinator(uninitialized.createInit(1_000), 4)).isEqualTo(Errors.UNSUPPORTED_VERSION);

        producer.requests = uninitialized.withIdentity(7, (short) 0);
        assertThat(producer.sendValue(0, "charge").receiveProduceResult()).isEqualTo("INVALID_PRODUCER_ID_MAPPING");
        assertThat(List.<ApiMessage>of(
                        producer.requests.createAddPartitions(List.of(0)),
                        producer.requests.createAddOffsets(),
                        producer.requests.createOffsetCommit(1),
                        producer.requests.createEnd(false)))
                .extracting(request -> producer.callCoordinator(request, 3))
                .containsOnly(Errors.INVALID_PRODUCER_ID_MAPPING);
        assertThat(producer.scenario.getLog(A).getLogEndOffset()).isZero();

        producer.scenario.callController(A, new ControllerRequest.FinalizeUpgrade());
        producer.scenario.runForMs(500);
        producer.requests = uninitialized;
        producer.initProducer();
        producer.writeValue(0, "charge");
        producer.endTransaction(true);
        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }
}
