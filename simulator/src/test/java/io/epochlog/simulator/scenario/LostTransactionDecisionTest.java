package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.retention.RetentionReply;
import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced election of the offsets partition removes a commit decision before its marker is written. */
final class LostTransactionDecisionTest {
    private static final List<Integer> LOST_BROKER_IDS = List.of(3, 4);

    private TransactionScenario producer;
    private ClusterScenario scenario;

    @ParameterizedTest
    @CsvSource({"1, false, true", "1, true, true", "2, false, true", "2, true, true", "2, true, false"})
    void transactionStaysOpenUntilAnOperatorEndsIt(
            int protocolVersion, boolean survivorKnowsTransaction, boolean committed) {
        startCluster(protocolVersion);
        if (!survivorKnowsTransaction) {
            isolateSurvivor();
        }
        producer.initProducer();
        producer.writeValue(0, "charge");
        assertThat(producer.writeMarker(true)).isEqualTo(Errors.INVALID_REQUEST);
        isolateSurvivor();
        scenario.partitionNode(A, LOST_BROKER_IDS);
        TransactionRequests writer = producer.requests;
        producer.endTransaction(true);
        producer.requests = writer;

        forceElection();
        scenario.runForMs(2 * TransactionScenario.TRANSACTION_TIMEOUT_MS);

        assertThat(producer.listStableOffset()).isZero();
        assertThat(producer.writeMarker(committed)).isEqualTo(Errors.NONE);
        assertThat(producer.listStableOffset()).isEqualTo(2);
        assertThat(producer.readCommitted(0)).isEqualTo(committed ? List.of("charge") : List.of());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void fencedInstanceCannotCommitItsAbortedTransaction(int protocolVersion) {
        startCluster(protocolVersion);
        TransactionRequests uninitialized = producer.requests;
        producer.initProducer();
        producer.writeValue(0, "aborted");
        TransactionRequests fenced = producer.requests;
        isolateSurvivor();
        producer.requests = uninitialized;
        producer.initProducer();

        forceElection();

        producer.requests = fenced;
        assertThat(producer.requestEnd(true)).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
        producer.requests = uninitialized;
        producer.initProducer();
        producer.writeValue(0, "charge");
        producer.endTransaction(true);
        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void pendingOffsetsStayUntilAnOperatorEndsThem(boolean committed) {
        startCluster(2);
        producer.initProducer();
        producer.writeGroupOffset(5);
        TransactionRequests writer = producer.requests;
        isolateSurvivor();
        producer.endTransaction(true);
        producer.requests = writer;

        forceElection();

        assertThat(producer.fetchStableGroupOffset()).isEqualTo("UNSTABLE_OFFSET_COMMIT");
        assertThat(producer.writeOffsetsMarker(committed)).isEqualTo(Errors.NONE);
        assertThat(producer.fetchStableGroupOffset()).isEqualTo(committed ? "offset=5" : "offset=-1");
    }

    @Test
    void logWithoutTheGroupsCommitReleasesNothing() {
        startCluster(2);
        isolateSurvivor();
        producer.initProducer();
        producer.writeValue(0, "charge");
        producer.writeGroupOffset(1);
        producer.endTransaction(true);
        assertThat(requestRelease()).isEqualTo(1);

        forceElection();

        assertThat(requestRelease()).isZero();
    }

    private void startCluster(int protocolVersion) {
        producer = new TransactionScenario(protocolVersion, NodeSettings.FIXED_LEADERS, List.of(3, 4, C));
        scenario = producer.scenario;
    }

    private void isolateSurvivor() {
        scenario.partitionNode(C, LOST_BROKER_IDS);
        scenario.runForMs(3_000);
    }

    private void forceElection() {
        LOST_BROKER_IDS.forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.waitUntil(() -> producer.getCoordinatorId() == -1);
        assertThat(scenario.callController(
                        C, new ControllerRequest.ForceElection(TransactionScenario.OFFSETS_PARTITION_ID, C)))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.recoverBrokers(3, 4);
        scenario.runForMs(3_000);
    }

    private long requestRelease() {
        List<RetentionReply> replies = new ArrayList<>();
        SimulatedBroker broker = scenario.getBroker(A);
        broker.runtime()
                .loop()
                .execute(() -> broker.node()
                        .getReplicas(0)
                        .getRetentionChannel()
                        .requestRelease(
                                TransactionScenario.GROUP_ID, Map.of(Scenario.PARTITION_ID, 2L), true, replies::add));
        scenario.waitUntil(() -> !replies.isEmpty());
        return replies.getFirst().offsets().get(Scenario.PARTITION_ID);
    }
}
