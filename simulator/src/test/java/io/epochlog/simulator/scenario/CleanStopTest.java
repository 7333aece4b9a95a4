package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.cluster.SimulatedCluster.CONTROLLER_IDS;
import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R8: a broker records its clean stop, so that its successor on another host needs no declaration. No watchdog reports an exit. */
final class CleanStopTest {
    private static final List<Integer> BROKER_IDS = List.of(A, B, C);

    private final ClusterScenario scenario = new ClusterScenario();

    CleanStopTest() {
        scenario.commitRecords(A, 10);
    }

    @ParameterizedTest(name = "controllersMove={0}")
    @ValueSource(booleans = {false, true})
    void isrThatStoppedCleanlyElectsLeaderOnOtherHosts(boolean controllersMove) {
        if (controllersMove) {
            moveToOtherHosts(CONTROLLER_IDS);
        }
        stopBrokers();
        moveToOtherHosts(BROKER_IDS);

        startAllNodes();

        assertAllRecordsAreServed();
    }

    @Test
    void recordOutlastsProcessesThatNeverRegistered() {
        moveToOtherHosts(CONTROLLER_IDS);
        stopBrokers();
        moveToOtherHosts(BROKER_IDS);
        BROKER_IDS.forEach(scenario.cluster::startNode);
        scenario.runForMs(1_000);
        stopBrokers();
        BROKER_IDS.forEach(brokerId -> scenario.getNode(brokerId).losePower());

        startAllNodes();

        assertAllRecordsAreServed();
    }

    /** The controllers see the same if those processes still run, and their successors have copies of the disks. */
    @Test
    void recordOfAnEarlierProcessIsNoEvidenceForALaterOne() {
        stopBrokers();
        moveToOtherHosts(BROKER_IDS);
        startAllNodes();
        assertAllRecordsAreServed();

        moveToOtherHosts(BROKER_IDS);
        startAllNodes();

        assertDeclarationIsAwaited();
    }

    @Test
    void damagedRecordIsNoEvidence() throws IOException {
        stopBrokers();
        moveToOtherHosts(BROKER_IDS);
        for (int brokerId : BROKER_IDS) {
            SimulatedDisk disk = scenario.getNode(brokerId).getDisk();
            assertThat(disk.exists("metadata/stopped-processes")).isTrue();
            disk.replaceFile("metadata/stopped-processes", ByteBuffer.allocate(100));
        }

        startAllNodes();

        assertDeclarationIsAwaited();
    }

    /** Without controllers no leadership moves, and a process can run for long after its stop. {@code CleanStopMutationTest} runs this too. */
    @Test
    void processThatRecordedItsStopAcknowledgesNothing() {
        CONTROLLER_IDS.forEach(nodeId -> scenario.getNode(nodeId).kill());
        stopBrokers();

        assertThat(scenario.sendRecords(A, 1).receiveProduceResult()).doesNotStartWith("offset=");
    }

    @Test
    void stopDuringARegistrationIsFinal() {
        CONTROLLER_IDS.forEach(nodeId -> scenario.getNode(nodeId).pause());
        scenario.getNode(C).kill();
        scenario.cluster.startNode(C);
        scenario.runForMs(200);
        stopBrokers(List.of(C));

        CONTROLLER_IDS.forEach(nodeId -> scenario.getNode(nodeId).resume());
        scenario.waitUntil(() -> scenario.getBroker(C).node().getController().getIdentity() != null);

        assertThat(scenario.simulation.tryRunUntil(scenario.getBroker(C).node()::isServing, 5_000))
                .isFalse();
    }

    private void stopBrokers() {
        stopBrokers(BROKER_IDS);
    }

    /** Waits until the processes are ready to exit, and leaves them running. */
    private void stopBrokers(List<Integer> brokerIds) {
        List<Integer> readyIds = new ArrayList<>();
        for (int brokerId : brokerIds) {
            SimulatedBroker broker = scenario.getBroker(brokerId);
            broker.runtime().loop().execute(() -> broker.node().prepareStop(() -> readyIds.add(brokerId)));
        }
        scenario.waitUntil(() -> readyIds.containsAll(brokerIds));
    }

    private void moveToOtherHosts(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> scenario.getNode(nodeId).losePower());
        nodeIds.forEach(nodeId -> scenario.getNode(nodeId).moveToOtherHost());
    }

    private void startAllNodes() {
        scenario.cluster.listNodeIds().forEach(scenario.cluster::startNode);
        scenario.runForMs(10_000);
    }

    private void assertAllRecordsAreServed() {
        assertThat(scenario.getLeaderId()).isNotNegative();
        scenario.recoverBrokers();
        assertThat(scenario.getHighWatermark(scenario.getLeaderId())).isEqualTo(10);
    }

    private void assertDeclarationIsAwaited() {
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
        assertThat(scenario.callController(A, new ControllerRequest.DescribeControllers()))
                .hasFieldOrPropertyWithValue("movedBrokerIds", BROKER_IDS);
    }
}
