package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_ID;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R16 and R17: a recovery can undo an undeletion whose barrier is not stable. */
final class UndeleteRecoveryTest {
    private final ClusterScenario scenario = new ClusterScenario(
            3, List.of(List.of(A, B, C)), NodeSettings.FIXED_LEADERS, Map.of("undelete.retention.ms", "60000"));

    @Test
    void acknowledgesNoRecordThatRecoveryHidesAgain() {
        String produceResult = produceDuringUnstableUndeletion();
        recoverWithoutBroker(A);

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsOffsetOfTransactionIfRecoveryUndoesChange(boolean purges) {
        scenario.commitRecords(A, 3);
        OffsetTransaction transaction = new OffsetTransaction(connectToCoordinator());
        transaction.addOffset(2, -1);
        scenario.callController(A, new ControllerRequest.DeleteTopic(TOPIC_ID));
        int coordinatorId = scenario.connectClient(A).findCoordinatorId();
        sendUnstableChange(
                coordinatorId,
                purges ? new ControllerRequest.DeleteTopic(TOPIC_ID, true) : createUndeletion("restored"));
        transaction.commitTransaction();
        scenario.runForMs(100);
        recoverWithoutBroker(coordinatorId);
        assertThat(scenario.getImage().findTopic(TOPIC_ID).isHidden()).isTrue();
        scenario.startBrokers(coordinatorId);
        scenario.waitUntil(scenario.cluster::isHealthy);

        assertThat(scenario.callController(A, createUndeletion(TOPIC_NAME)))
                .isInstanceOf(ControllerReply.Success.class);
        assertThat(connectToCoordinator().fetchGroupOffset()).isEqualTo("offset=2");
    }

    private String produceDuringUnstableUndeletion() {
        scenario.commitRecords(A, 3);
        scenario.callController(A, new ControllerRequest.DeleteTopic(TOPIC_ID));
        sendUnstableChange(A, createUndeletion(TOPIC_NAME));
        return scenario.sendRecords(A, 3).receiveProduceResult();
    }

    /** Returns once {@code brokerId}, and no other broker, has applied the change. */
    private void sendUnstableChange(int brokerId, ControllerRequest request) {
        scenario.runForMs(3_000);
        listOtherBrokers(brokerId)
                .forEach(otherId -> scenario.partitionNode(otherId, scenario.cluster.getControllerIds()));
        scenario.cluster.sendRequest(brokerId, request, _ -> {});
        scenario.waitUntil(() -> scenario.getBroker(brokerId)
                .node()
                .getController()
                .getImage()
                .listHiddenTopics()
                .isEmpty());
        assertThat(scenario.getImage().getHistory().isStable()).isFalse();
    }

    private void recoverWithoutBroker(int brokerId) {
        List.of(A, B, C).forEach(nodeId -> scenario.getNode(nodeId).losePower());
        scenario.getNode(brokerId).getDisk().wipe();
        scenario.cluster.restoreControllers(Map.of());
        scenario.simulation.getNetwork().unblockAllLinks();
        listOtherBrokers(brokerId).forEach(scenario.cluster::startNode);
        scenario.waitUntil(scenario.cluster.startRecovery(101, Set.of(brokerId), 10_000)::isDone);
        scenario.cluster.endRecovery();
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0);
    }

    private static List<Integer> listOtherBrokers(int brokerId) {
        return Stream.of(A, B, C).filter(otherId -> otherId != brokerId).toList();
    }

    private ControllerRequest createUndeletion(String name) {
        return new ControllerRequest.UndeleteTopic(
                TOPIC_ID, name, TopicIds.generateId(scenario.getImage(), scenario.simulation.getRandom()));
    }

    private KafkaTestClient connectToCoordinator() {
        scenario.connectClient(B).findCoordinatorId();
        scenario.runForMs(2_000);
        return scenario.connectClient(scenario.connectClient(B).findCoordinatorId());
    }
}
