package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced elections whose lineage a recovery of the metadata has lost. Broker A misses two epochs, and is then forced to lead. */
final class LostLineageTest {
    private final ClusterScenario scenario = new ClusterScenario(5, List.of(List.of(A, B, C)));
    private final int firstEpoch = scenario.getState().epoch();

    @BeforeEach
    void commitFirstRecords() {
        Scenario.runSetUp(() -> {
            scenario.commitRecords(A, 3);
            scenario.runForMs(500);
            return null;
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedLeaderDropsItsUncommittedTail(boolean losesObservedLineages) {
        scenario.partitionNode(A, List.of(B, C));
        scenario.sendRecords(A, 5);
        scenario.runForMs(50);
        runEpochsWithoutFirstLeader();
        if (losesObservedLineages) {
            restartSurvivors(true);
        }
        recoverMetadata();
        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(8);

        scenario.forceElection(4, A);
        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedLeaderKeepsCommittedRecordsAboveItsHighWatermark(boolean restartsBrokers) {
        scenario.commitRecords(A, 5);
        runEpochsWithoutFirstLeader();
        if (restartsBrokers) {
            restartSurvivors(false);
        }
        recoverMetadata();

        scenario.forceElection(4, A);
        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(8);
    }

    /** The surviving disks equal those of {@link #forcedLeaderDropsItsUncommittedTail} without observed lineages. */
    @Test
    void forcedLeaderQuarantinesItsUnprovenTailIfNoSurvivorSawTheNextEpoch() throws IOException {
        scenario.commitRecords(A, 5);
        runEpochsWithoutFirstLeader();
        restartSurvivors(true);
        recoverMetadata();
        scenario.forceElection(4, A);

        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(3);
        assertThat(scenario.listQuarantinedRanges(A)).containsExactly("[3,8)");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void divergenceStaysExact(boolean losesObservedLineages) {
        int consumerEpoch = runEpochsWithoutFirstLeader();
        if (losesObservedLineages) {
            restartSurvivors(true);
        }
        scenario.forceElection(4, A);
        recoverMetadata();
        scenario.forceElection(5, A);

        assertThat(scenario.connectClient(A).findEpochEnd(consumerEpoch))
                .isEqualTo(new LogPosition(firstEpoch, 3).toString());
    }

    /** Leaves only broker A running, and returns the epoch of the five records that it missed. */
    private int runEpochsWithoutFirstLeader() {
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        int epoch = scenario.getState().epoch();
        scenario.commitRecords(B, 5);
        scenario.getNode(B).kill();
        scenario.awaitLeader(3, C);
        scenario.runForMs(500);
        scenario.getNode(C).kill();
        scenario.startBrokers(A);
        return epoch;
    }

    private void restartSurvivors(boolean deletesObservedLineages) {
        scenario.runForMs(2_000);
        for (int brokerId : List.of(A, 3, 4)) {
            if (deletesObservedLineages) {
                deleteObservedLineages(brokerId);
            }
            scenario.getNode(brokerId).kill();
            scenario.startBrokers(brokerId);
        }
    }

    private void deleteObservedLineages(int brokerId) {
        try {
            scenario.getBroker(brokerId).runtime().disk().delete("metadata/lineages");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void recoverMetadata() {
        scenario.runForMs(500);
        scenario.cluster.restoreControllers(Map.of());
        CompletableFuture<?> recovery = scenario.cluster.startRecovery(101, Set.of(B, C), 300);
        scenario.waitUntil(recovery::isDone);
        recovery.join();
        scenario.cluster.endRecovery();
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0);
        scenario.runForMs(2_000);
    }
}
