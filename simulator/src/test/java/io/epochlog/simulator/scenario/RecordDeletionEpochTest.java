package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.check.CommittedLog;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Records are deleted in the second of two epochs that have committed nothing, while the first one's leader still runs. */
final class RecordDeletionEpochTest {
    private final ClusterScenario scenario = new ClusterScenario();
    private final CommittedLog committed = scenario.checker.getCommittedLog(PARTITION_ID);

    @Test
    void deletionHoldsWhenTheDeposedLeaderIsElectedAgain() {
        deleteRecordsInSecondUncommittedEpoch();
        committed.recordDeletion(4, scenario.getState().epoch());
        committed.checkDeletion(B, scenario.getLog(B), scenario.getLog(B).getLogStartOffset());

        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> scenario.getLeaderId() == B && scenario.isEpochCommitted(B, PARTITION_ID));
        assertThat(scenario.connectClient(B).fetchRecords(0, -1)).isEqualTo("OFFSET_OUT_OF_RANGE");
        assertThat(scenario.getLog(B).getLogStartOffset()).isEqualTo(4);
    }

    @Test
    void acknowledgedDeletionHoldsBeforeTheLeaderHasSyncedItsMetadata() {
        scenario.commitRecords(A, 10);
        scenario.getNode(A).stallLoops("metadata", 10_000);
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, 4);

        assertThat(scenario.connectClient(A).deleteRecords(4)).isEqualTo("logStartOffset=4");

        assertThat(scenario.connectClient(A).fetchRecords(0, -1)).isEqualTo("OFFSET_OUT_OF_RANGE");
    }

    @Test
    void checkerReportsTheSameLogInTheEpochOfTheRequest() {
        deleteRecordsInSecondUncommittedEpoch();
        committed.recordDeletion(4, scenario.getLog(B).getEndPosition().epoch());

        assertThatThrownBy(() -> committed.checkDeletion(
                        B, scenario.getLog(B), scenario.getLog(B).getLogStartOffset()))
                .hasMessageContaining("below deletedOffset=4");
    }

    private void deleteRecordsInSecondUncommittedEpoch() {
        scenario.commitRecords(A, 10);
        scenario.runForMs(1_000);
        scenario.partitionNode(A, List.of(B, C));
        scenario.partitionNode(B, List.of(C));
        moveLeadership(A, B);
        scenario.partitionNode(B, SimulatedCluster.CONTROLLER_IDS);
        moveLeadership(B, C);
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, 4);
        assertThat(scenario.connectClient(C).deleteRecords(4)).isEqualTo("logStartOffset=4");
        assertThat(scenario.isEpochCommitted(C, PARTITION_ID)).isFalse();
        scenario.callController(C, new ControllerRequest.SetDraining(B, false));
    }

    private void moveLeadership(int leaderId, int successorId) {
        scenario.callController(C, new ControllerRequest.SetDraining(leaderId, true));
        scenario.waitUntil(() -> scenario.getLeaderId() == successorId
                && scenario.getLog(successorId).getEndPosition().epoch()
                        == scenario.getState().epoch());
    }
}
