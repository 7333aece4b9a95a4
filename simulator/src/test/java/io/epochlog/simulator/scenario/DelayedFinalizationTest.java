package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.List;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.junit.jupiter.api.Test;

/** One broker has not seen the finalization of the upgrade, while the others already use the new feature version. */
final class DelayedFinalizationTest {
    private static final NodeSettings BASE = NodeSettings.FIXED_LEADERS;
    private static final NodeSettings SETTINGS = new NodeSettings(
            BASE.storage(),
            BASE.replication(),
            BASE.kafkaApi(),
            BASE.controller().withInitialFeatureVersion(FeatureVersion.V3),
            BASE.raft());

    private final TransactionScenario producer = new TransactionScenario(2, SETTINGS, List.of(C, B, A));
    private final ClusterScenario scenario = producer.scenario;

    @Test
    void followerKeepsOpenTransactionThroughCheckpointAndRestart() {
        finalizeUpgradeWithout(B);
        producer.initProducer();
        producer.writeValue(0, "open");
        for (int index = 0; index < 50; index++) {
            scenario.commitRecords(A, 10);
        }
        assertThat(scenario.getLog(B).getLogEndOffset()).isGreaterThan(100);

        scenario.getNode(B).kill();
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.recoverBrokers(B);
        producer.moveLeaders(B);

        assertThat(producer.listStableOffset()).isZero();
        producer.endTransaction(false);
        assertThat(producer.readCommitted(0)).isEmpty();
    }

    @Test
    void leaderGivesTransactionalBatchARetriableError() {
        finalizeUpgradeWithout(A);
        producer.initProducer();

        assertThat(producer.sendValue(0, "charge").receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
    }

    @Test
    void firstFlaggedProducerIdSeparatesEarlierProducersFromLaterOnes() {
        long earlierId = requestProducerId(A);
        finalizeUpgradeWithout(B);
        scenario.runForMs(500);

        assertThat(scenario.getImage().getFirstFlaggedProducerId())
                .isGreaterThan(earlierId)
                .isLessThanOrEqualTo(requestProducerId(A));
    }

    @Test
    void leaderWritesNoMarker() {
        finalizeUpgradeWithout(A);
        producer.initProducer();
        assertThat(producer.callCoordinator(producer.requests.createAddPartitions(List.of(0)), 0))
                .isEqualTo(Errors.NONE);

        producer.endTransaction(false);

        assertThat(scenario.getLog(A).getLogEndOffset()).isZero();
    }

    @Test
    void lookupOfCoordinatorGetsARetriableError() {
        finalizeUpgradeWithout(A);

        var response = (FindCoordinatorResponseData) scenario.connectClient(A)
                .callApi(
                        new FindCoordinatorRequestData()
                                .setKey("processor")
                                .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id()),
                        3);

        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    }

    @Test
    void coordinatorUpdatesItsMetadataBeforeItAnswers() {
        finalizeUpgradeWithout(C);
        scenario.simulation.scheduleMs(100, scenario.simulation.getNetwork()::unblockAllLinks);

        producer.initProducer();

        assertThat(producer.requests.producerId()).isPositive();
    }

    private void finalizeUpgradeWithout(int brokerId) {
        scenario.partitionNode(brokerId, SimulatedCluster.CONTROLLER_IDS);
        assertThat(scenario.callController((brokerId + 1) % 3, new ControllerRequest.FinalizeUpgrade()))
                .isInstanceOf(ControllerReply.Success.class);
        assertThat(scenario.getBroker(brokerId)
                        .node()
                        .getController()
                        .getImage()
                        .getFeatureVersion())
                .isEqualTo(FeatureVersion.V3);
    }

    private long requestProducerId(int brokerId) {
        InitProducerIdResponseData response = (InitProducerIdResponseData)
                scenario.connectClient(brokerId).callApi(new InitProducerIdRequestData().setTransactionalId(null), 4);
        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
        return response.producerId();
    }
}
