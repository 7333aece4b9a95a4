package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_ID;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** R16 and R17: a recovery can undo an undeletion whose barrier is not stable. */
final class UndeleteRecoveryTest {
    private final ClusterScenario scenario = new ClusterScenario(
            3, List.of(List.of(A, B, C)), NodeSettings.FIXED_LEADERS, Map.of("undelete.retention.ms", "60000"));

    @Test
    void acknowledgesNoRecordThatRecoveryHidesAgain() {
        String produceResult = produceDuringUnstableUndeletion();
        recoverWithoutLeader();

        assertThat(scenario.getImage().findTopic(TOPIC_ID).isHidden()).isTrue();
        assertThat(produceResult).isEqualTo("NOT_LEADER_OR_FOLLOWER");
    }

    @Test
    void acceptsRecordsOnceUndeletionIsStable() {
        produceDuringUnstableUndeletion();
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.waitUntil(() -> scenario.cluster.isHealthy()
                && scenario.getBroker(A)
                        .node()
                        .getController()
                        .getImage()
                        .getHistory()
                        .isStable());

        assertThat(scenario.sendRecords(A, 1).receiveProduceResult()).isEqualTo("offset=3");
    }

    private String produceDuringUnstableUndeletion() {
        scenario.commitRecords(A, 3);
        scenario.callController(A, new ControllerRequest.DeleteTopic(TOPIC_ID));
        scenario.runForMs(3_000);
        List.of(B, C).forEach(brokerId -> scenario.partitionNode(brokerId, scenario.cluster.getControllerIds()));
        scenario.cluster.sendRequest(
                A,
                new ControllerRequest.UndeleteTopic(
                        TOPIC_ID,
                        TOPIC_NAME,
                        TopicIds.generateId(scenario.getImage(), scenario.simulation.getRandom())),
                _ -> {});
        scenario.waitUntil(
                () -> scenario.getBroker(A).node().getController().getImage().findTopic(TOPIC_NAME) != null);
        assertThat(scenario.getImage().getHistory().isStable()).isFalse();
        return scenario.sendRecords(A, 3).receiveProduceResult();
    }

    private void recoverWithoutLeader() {
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.getNode(A).getDisk().wipe();
        scenario.cluster.restoreControllers(Map.of());
        scenario.simulation.getNetwork().unblockAllLinks();
        List.of(B, C).forEach(scenario.cluster::startNode);
        scenario.waitUntil(scenario.cluster.startRecovery(101, Set.of(A), 10_000)::isDone);
        scenario.cluster.endRecovery();
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0);
    }
}
