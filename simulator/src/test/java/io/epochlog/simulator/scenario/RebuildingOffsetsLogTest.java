package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.storage.PartitionLog;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A replica of the offsets log has installed the leader's snapshot, but not the compaction's copy that follows it. */
final class RebuildingOffsetsLogTest {
    private final ClusterScenario scenario = new ClusterScenario();
    private PartitionId partitionId;

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void forcedElectionKeepsCommitOfIntactReplica() {
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);
        partitionId = new PartitionId(
                scenario.getImage().getTopics().stream()
                        .filter(Topic::isInternal)
                        .findFirst()
                        .orElseThrow()
                        .id(),
                0);
        int leaderId = getState().leader().brokerId();
        int rebuildingId = getState().replicas().get(1);
        int staleId = getState().replicas().getLast();
        KafkaTestClient client = scenario.connectClient(leaderId);
        assertThat(client.commitGroupOffset(7)).isEqualTo("committed");
        long endOffset = getLog(staleId).getLogEndOffset();
        scenario.getNode(staleId).kill();
        while (getLog(leaderId).getLogStartOffset() <= endOffset) {
            assertThat(client.commitGroupOffset(7)).isEqualTo("committed");
        }
        scenario.getNode(rebuildingId).kill();
        scenario.getNode(rebuildingId).getDisk().wipe();
        scenario.startBrokers(rebuildingId);
        scenario.waitUntil(
                () -> getLog(rebuildingId) != null && getLog(rebuildingId).getLogStartOffset() > 0);
        scenario.getNode(leaderId).kill();
        scenario.startBrokers(staleId);
        scenario.runForMs(10_000);
        assertThat(scenario.callController(staleId, new ControllerRequest.ForceElection(partitionId, -1)))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.runForMs(5_000);

        assertThat(scenario.connectClient(getState().leader().brokerId()).fetchGroupOffset())
                .as("the commit after the forced election")
                .isEqualTo("offset=7");
    }

    private PartitionState getState() {
        return scenario.getImage().findPartition(partitionId);
    }

    private PartitionLog getLog(int brokerId) {
        return scenario.getBroker(brokerId).node().getStore().findLog(partitionId);
    }
}
