package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** P3: a forced election removes a consumer's epoch from offset 2 on, and its leader's disk and the controllers are lost before a follower has truncated. */
final class RecoveredDivergenceTest {
    private final TransactionScenario producer =
            new TransactionScenario(1, NodeSettings.FIXED_LEADERS, List.of(D, 4, C));
    private final ClusterScenario scenario = producer.scenario;

    @Test
    void divergenceIsExactWithoutTransactions() {
        assertThat(findEpochEndAfterRecovery(() -> scenario.commitRecords(scenario.getLeaderId(), 2)))
                .endsWith(":2");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void divergenceIsExactAfterTruncationOfCommittedTransaction() {
        String epochEnd = Scenario.runSetUp(() -> findEpochEndAfterRecovery(() -> {
            producer.initProducer();
            producer.writeValue(0, "value");
            producer.endTransaction(true);
        }));

        assertThat(epochEnd).endsWith(":2");
    }

    /** {@code commitTwoOffsets} runs once in the retained epoch, and ten times in the removed one. */
    private String findEpochEndAfterRecovery(Runnable commitTwoOffsets) {
        commitTwoOffsets.run();
        scenario.runForMs(2_000);
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        scenario.waitUntil(() -> scenario.isEpochCommitted(B, Scenario.PARTITION_ID));
        int consumerEpoch = scenario.getState().epoch();
        // Later checkpoints evict the transaction table's anchor at offset 2.
        for (int index = 0; index < 10; index++) {
            commitTwoOffsets.run();
            scenario.runForMs(2_000);
        }
        scenario.awaitLog("1:[0,2) 2:[2,22)", B, C);
        scenario.forceElection(3, A, B, C);
        scenario.runForMs(500);

        scenario.cluster.restoreControllers(Map.of());
        scenario.getNode(A).losePower();
        scenario.getNode(A).getDisk().wipe();
        List.of(A, B, C).forEach(scenario.cluster::startNode);
        scenario.runForMs(500);
        CompletableFuture<?> recovery = scenario.cluster.startRecovery(101, Set.of(A), 300);
        scenario.waitUntil(recovery::isDone);
        recovery.join();
        scenario.cluster.endRecovery();
        scenario.runForMs(10_000);
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getState().offsetGaps()).allMatch(gap -> gap.startOffset() == 2);
        return scenario.connectClient(scenario.getLeaderId()).findEpochEnd(consumerEpoch);
    }
}
