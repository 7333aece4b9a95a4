package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R16: no transaction continues across a restore gap, and none loses its decision there. */
final class RestoreGapTransactionTest {
    private static final int COORDINATOR_ID = 3;

    private TransactionScenario producer;
    private ClusterScenario scenario;

    @ParameterizedTest(name = "protocolVersion={0}")
    @ValueSource(ints = {1, 2})
    void decidedTransactionIsCompleted(int protocolVersion) {
        writeValue(protocolVersion);
        scenario.partitionNode(COORDINATOR_ID, List.of(A));
        assertThat(producer.requestEnd(true)).isEqualTo(Errors.NONE);
        assertThat(scenario.getLog(A).getLogEndOffset()).isOne();

        recoverRestartedBrokers();

        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }

    @ParameterizedTest(name = "protocolVersion={0}")
    @ValueSource(ints = {1, 2})
    void ongoingTransactionIsAborted(int protocolVersion) {
        writeValue(protocolVersion);

        recoverRestartedBrokers();

        assertThat(producer.requestEnd(true)).isEqualTo(Errors.PRODUCER_FENCED);
        assertThat(producer.readCommitted(0)).isEmpty();
    }

    private void writeValue(int protocolVersion) {
        producer = new TransactionScenario(protocolVersion, NodeSettings.FIXED_LEADERS, List.of(COORDINATOR_ID, 4, C));
        scenario = producer.scenario;
        producer.initProducer();
        producer.writeValue(0, "charge");
        scenario.runForMs(200);
    }

    private void recoverRestartedBrokers() {
        scenario.cluster.restoreControllers(Map.of());
        scenario.cluster
                .getBrokerIds()
                .forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.cluster.getBrokerIds().forEach(scenario.cluster::startNode);
        scenario.runForMs(500);
        scenario.waitUntil(scenario.cluster.startRecovery(101, Set.of(), 10_000)::isDone);
        scenario.cluster.endRecovery();
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0 && scenario.cluster.isHealthy());
        assertThat(scenario.getState().offsetGaps()).hasSize(1);
        scenario.waitUntil(() -> scenario.getLog(A).getStableOffset()
                > scenario.getState().getGaps().getMinRecordOffset());
    }
}
