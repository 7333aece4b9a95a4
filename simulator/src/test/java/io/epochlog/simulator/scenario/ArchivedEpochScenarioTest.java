package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.NodeSettings;
import io.epochlog.simulator.check.CommittedLog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** R15: replication of a log whose archive is too large for the cache, so that every lookup in it is interrupted. */
final class ArchivedEpochScenarioTest {
    private static final int EPOCH_COUNT = 12;

    private final ClusterScenario scenario = createScenario();

    private static ClusterScenario createScenario() {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        NodeSettings settings = new NodeSettings(
                base.storage().withMaxResidentEpochs(2),
                base.replication(),
                base.kafkaApi(),
                base.controller(),
                base.raft());
        return new ClusterScenario(3, List.of(List.of(A, B, C)), settings, Map.of());
    }

    @Test
    void emptyReplicaReceivesEveryArchivedEpoch() {
        for (int index = 0; index < EPOCH_COUNT; index++) {
            if (index % 3 != 1) {
                scenario.commitRecords(A, 10);
            }
            scenario.callController(
                    A,
                    new ControllerRequest.Reassign(
                            Scenario.PARTITION_ID, index % 2 == 0 ? List.of(A, C, B) : List.of(A, B, C)));
            scenario.runForMs(100);
            scenario.waitUntil(scenario.cluster::isHealthy);
        }
        assertThat(scenario.getLog(A).getEpochHistory().getResidentEntries()).hasSizeLessThan(EPOCH_COUNT / 2);

        scenario.getNode(C).losePower();
        scenario.getNode(C).getDisk().wipe();
        scenario.recoverBrokers(C);

        CommittedLog committed = scenario.checker.getCommittedLog(Scenario.PARTITION_ID);
        assertThat(committed.getWholeHistory(scenario.getLog(C)).getEntries())
                .hasSizeGreaterThan(EPOCH_COUNT)
                .isEqualTo(committed.getWholeHistory(scenario.getLog(A)).getEntries());
        scenario.runForMs(500);
        assertThat(scenario.checker.verifyWholeLogs()).isTrue();
    }

    @Test
    void forcedLeaderTruncatesBelowItsLogStartIntoAnArchivedEpoch() {
        scenario.commitRecords(A, 3);
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 5);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 6);
        scenario.callController(
                A,
                new ControllerRequest.DeleteRecords(
                        Scenario.PARTITION_ID, scenario.getState().epoch(), 6));
        for (int index = 0; index < EPOCH_COUNT; index++) {
            scenario.commitRecords(A, 10);
            scenario.callController(
                    A,
                    new ControllerRequest.Reassign(
                            Scenario.PARTITION_ID, index % 2 == 0 ? List.of(A, C, B) : List.of(A, B, C)));
            scenario.runForMs(100);
        }
        assertThat(scenario.getLog(A).getEpochHistory().findArchive()).isNotNull();

        scenario.forceElection(2, C, A, B);
        scenario.forceElection(3, A, C);
        scenario.recoverBrokers(B, C);

        scenario.runForMs(500);
        assertThat(scenario.checker.verifyWholeLogs()).isTrue();
    }
}
