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
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions whose batches or markers a forced election removes. The coordinator is on brokers that stay up. */
final class TransactionForcedElectionTest {
    private static final List<Integer> COORDINATOR_REPLICAS = List.of(3, 4, C);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void transactionThatLostAllItsBatchesCannotCommit(int protocolVersion) {
        TransactionScenario producer = startCluster(protocolVersion);
        isolateSurvivor(producer.scenario);
        producer.writeValue(0, "removed");
        producer.writeGroupOffset(5);

        forceElection(producer.scenario);

        assertThat(producer.requestEnd(true)).isEqualTo(Errors.PRODUCER_FENCED);
        producer.scenario.runForMs(500);
        assertThat(producer.fetchStableGroupOffset()).isEqualTo("offset=-1");
    }

    /** The first batch's acknowledgement was lost, so the client retries only that one at the forced leader. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void transactionThatRetriesPartOfItsRemovedBatchesCannotCommit(int protocolVersion) {
        TransactionScenario producer = startCluster(protocolVersion);
        isolateSurvivor(producer.scenario);
        producer.writeValue(0, "retried");
        producer.writeValue(1, "removed");
        forceElection(producer.scenario);

        assertThat(producer.sendValue(0, "retried").receiveProduceResult()).startsWith("offset=");

        assertThat(producer.requestEnd(true)).isEqualTo(Errors.PRODUCER_FENCED);
        producer.scenario.runForMs(500);
        assertThat(producer.readCommitted(0)).isEmpty();
    }

    @Test
    void abortedBatchIsNotCommittedWithLaterTransactionOfItsEpoch() {
        TransactionScenario producer = startCluster(1);
        producer.writeValue(0, "aborted");
        isolateSurvivor(producer.scenario);
        producer.endTransaction(false);
        producer.writeValue(1, "removed");
        List.of(A, B).forEach(brokerId -> producer.scenario.getNode(brokerId).kill());
        producer.endTransaction(true);

        forceElection(producer.scenario);

        assertThat(producer.listStableOffset()).isZero();
        assertThat(producer.writeMarker(false)).isEqualTo(Errors.NONE);
        assertThat(producer.listStableOffset()).isPositive();
        assertThat(producer.readCommitted(0)).isEmpty();
    }

    /** The coordinator knows only the later transaction, which is ongoing or has ended. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void earlierTransactionThatLostItsCommitMarkerWaitsForAnOperator(int protocolVersion, boolean laterEnded) {
        TransactionScenario producer = startCluster(protocolVersion);
        TransactionRequests writer = producer.requests;
        producer.writeValue(0, "charge");
        isolateSurvivor(producer.scenario);
        producer.endTransaction(true);
        producer.writeValue(protocolVersion == 1 ? 1 : 0, "removed");
        if (laterEnded) {
            producer.endTransaction(false);
        }

        forceElection(producer.scenario);

        assertThat(producer.listStableOffset()).isZero();
        assertThat(producer.scenario.cluster.getCount("transaction_orphans_total"))
                .isPositive();
        producer.requests = TransactionRequests.createUninitialized("processor", "", Scenario.TOPIC_NAME);
        producer.initProducer();
        producer.beginTransaction();
        assertThat(producer.sendValue(0, "blocked").receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        producer.endTransaction(false);
        producer.requests = writer;
        assertThat(producer.writeMarker(true)).isEqualTo(Errors.NONE);
        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void removedCommitMarkerOfOnlyTransactionOfEpochIsWrittenAgain(int protocolVersion) {
        TransactionScenario producer = startCluster(protocolVersion);
        producer.writeValue(0, "charge");
        isolateSurvivor(producer.scenario);
        producer.endTransaction(true);

        forceElection(producer.scenario);

        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }

    @Test
    void abortedBatchThatPrefixCopyRestoresIsNotCommittedWithLaterTransaction() {
        TransactionScenario producer = startCluster(2);
        ClusterScenario scenario = producer.scenario;
        producer.writeValue(0, "aborted");
        isolateSurvivor(scenario);
        producer.endTransaction(false);
        scenario.commitRecords(A, 1);
        alterSettings(scenario, Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1"));
        scenario.runForMs(4_000);
        assertThat(scenario.getLog(A).getCompaction().getState().cleanedOffset())
                .isPositive();
        alterSettings(scenario, Map.of("cleanup.policy", "delete"));

        // Without its coordinator, the forced leader cannot write the abort marker again.
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.partitionNode(C, List.of(3, 4));
        scenario.forceElection(2, C, A, B);
        scenario.startBrokers(A, B);
        scenario.runForMs(3_000);
        scenario.callController(A, new ControllerRequest.SetDraining(C, true));
        scenario.waitUntil(() -> List.of(A, B).contains(scenario.getLeaderId()));
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.runForMs(3_000);
        producer.writeValue(0, "charge");
        producer.endTransaction(true);

        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }

    private static void alterSettings(ClusterScenario scenario, Map<String, String> settings) {
        scenario.callController(
                A, new ControllerRequest.AlterTopicSettings(Scenario.TOPIC_ID, settings, List.of(), false));
    }

    private static TransactionScenario startCluster(int protocolVersion) {
        TransactionScenario producer =
                new TransactionScenario(protocolVersion, NodeSettings.FIXED_LEADERS, COORDINATOR_REPLICAS);
        producer.initProducer();
        return producer;
    }

    private static void isolateSurvivor(ClusterScenario scenario) {
        scenario.partitionNode(C, List.of(A, B));
        scenario.commitRecords(A, 1);
    }

    private static void forceElection(ClusterScenario scenario) {
        scenario.forceElection(2, C, A, B);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.recoverBrokers(A, B);
        scenario.runForMs(3_000);
    }
}
