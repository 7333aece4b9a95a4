package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** S17: a forced leader continues from uploads that end before a transaction's marker, while its followers keep that transaction's records. */
final class UploadedTransactionTest {
    private final TransactionScenario producer = new TransactionScenario(
            1,
            NodeSettings.FIXED_LEADERS,
            List.of(3, 4, C),
            Map.of("remote.storage.enable", "true", "undelete.retention.ms", "0"));
    private final TieredScenario tiered = new TieredScenario(producer.scenario);
    private final ClusterScenario scenario = tiered.scenario;

    /** With {@code uploadsAgain}, the last object is from another leader, and has no record of the transaction. */
    @ParameterizedTest(name = "committed={0}, uploadsAgain={1}")
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void allReplicasKeepUploadedOutcomeAfterNextTransaction(boolean committed, boolean uploadsAgain) {
        runNextTransactionAfterForcedElection(committed, uploadsAgain, false);

        List<String> expectedValues = List.of(committed ? "first" : "next");
        assertThat(producer.readCommitted(0)).isEqualTo(expectedValues);
        moveLeadershipToFollower();
        assertThat(producer.readCommitted(0)).isEqualTo(expectedValues);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void abortedRecordStaysHiddenAfterLossOfStateObject() {
        List<String> values = Scenario.runSetUp(() -> {
            runNextTransactionAfterForcedElection(false, true, true);
            assertThat(producer.readCommitted(0)).containsExactly("next");
            moveLeadershipToFollower();
            return producer.readCommitted(0);
        });

        assertThat(values).containsExactly("next");
    }

    @Test
    void transactionWhoseRecordsWereDeletedEndsWithoutOperator() {
        scenario.partitionNode(C, List.of(A, B));
        producer.initProducer();
        producer.writeValue(0, "deleted");
        TransactionRequests firstRequests = producer.requests;
        scenario.commitRecords(A, 1);
        var _ = beginTransaction("second");
        endTransaction(firstRequests, true);
        // The coordinator forgets the outcome.
        producer.initProducer();
        producer.writeGroupOffset(1);
        producer.endTransaction(false);
        scenario.waitUntil(() -> tiered.getPointer().endOffset() == 2);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 1);
        scenario.connectClient(A).deleteRecords(1);
        scenario.waitUntil(() -> tiered.getPointer().startOffset() == 1);
        scenario.runForMs(1_000);

        scenario.forceElection(2, C, A, B);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.recoverBrokers(A, B);
        scenario.runForMs(5_000);

        assertThat(scenario.getLog(C).getTransactions().listOpenTransactions()).isEmpty();
    }

    private void runNextTransactionAfterForcedElection(boolean committed, boolean uploadsAgain, boolean losesState) {
        scenario.partitionNode(C, List.of(A, B));
        producer.initProducer();
        producer.writeValue(0, "first");
        TransactionRequests firstRequests = producer.requests;
        TransactionRequests secondRequests = beginTransaction("second");
        var _ = beginTransaction("third");
        // The open transactions hold the stable offset, and so the uploads, below the first one's marker.
        endTransaction(firstRequests, committed);
        scenario.waitUntil(() -> tiered.getPointer().endOffset() == 1);
        if (uploadsAgain) {
            scenario.getNode(A).kill();
            if (losesState) {
                scenario.checker.getBucketChecker().setSuspended(true);
                assertThat(tiered.listKeys(".state")).isNotEmpty().allSatisfy(tiered.bucket.getObjects()::remove);
            }
            scenario.startBrokers(A);
            scenario.waitUntil(() -> scenario.getLeaderId() == B);
            endTransaction(secondRequests, false);
            scenario.waitUntil(() -> tiered.getPointer().endOffset() == 2);
        }
        scenario.runForMs(1_000);
        scenario.checker.getBucketChecker().setSuspended(false);
        assertThat(scenario.getLog(C).getLogEndOffset()).isZero();

        scenario.forceElection(uploadsAgain ? 3 : 2, C, A, B);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.recoverBrokers(A, B);
        // The leader reviews its open transactions meanwhile.
        scenario.runForMs(3_000);
        producer.requests = firstRequests;
        producer.initProducer();
        producer.writeValue(0, "next");
        producer.endTransaction(!committed);
        scenario.runForMs(3_000);
    }

    private void moveLeadershipToFollower() {
        scenario.callController(C, new ControllerRequest.SetDraining(C, true));
        scenario.waitUntil(() -> scenario.getLeaderId() == A || scenario.getLeaderId() == B);
        scenario.runForMs(3_000);
        assertThat(scenario.getLog(scenario.getLeaderId()).getLogStartOffset()).isZero();
    }

    private TransactionRequests beginTransaction(String transactionalId) {
        producer.requests = TransactionRequests.createUninitialized(
                transactionalId, TransactionScenario.GROUP_ID, Scenario.TOPIC_NAME);
        producer.initProducer();
        producer.writeValue(0, transactionalId);
        return producer.requests;
    }

    private void endTransaction(TransactionRequests requests, boolean committed) {
        producer.requests = requests;
        producer.endTransaction(committed);
    }
}
