package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leader A expires offsets 0 to 9, and no later leader serves them. */
final class EarliestOffsetTest {
    private static final long RETENTION_MS = 5_000;

    private final ClusterScenario scenario = new ClusterScenario(5, List.of(List.of(A, B, C)));

    @BeforeEach
    void commitExpiringRecords() {
        scenario.commitRecords(A, 10);
        setTopicSetting("retention.ms", RETENTION_MS);
    }

    @Test
    void expiryHoldsAfterTheLeaderIsKilled() {
        waitForExpiry();

        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);

        assertThat(listEarliestOffset(B)).isEqualTo("offset=10");
        assertThat(scenario.connectClient(B).fetchRecords(0, -1)).isEqualTo("OFFSET_OUT_OF_RANGE");
    }

    @Test
    void expiryHoldsAfterAllReplicasLosePower() {
        waitForExpiry();

        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.recoverBrokers(A, B, C);

        assertThat(listEarliestOffset(scenario.getLeaderId())).isEqualTo("offset=10");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 300, 600, 900})
    void expiryHoldsAfterADisconnectedMemberLeads(long isolationDelayMs) {
        scenario.runForMs(RETENTION_MS - 500 + isolationDelayMs);
        scenario.partitionNode(A, List.of(B));
        waitForExpiry();
        if (scenario.listIsr().contains(B)) {
            scenario.getNode(A).kill();
            scenario.awaitLeader(2, B);
        } else {
            scenario.getNode(B).kill();
            scenario.forceElection(2, B, A, C);
        }

        assertThat(listEarliestOffset(B)).isEqualTo("offset=10");
    }

    @Test
    void followerThatMissedTheExpiryAppliesItBeforeItRejoins() {
        scenario.getNode(B).kill();
        waitForExpiry();
        scenario.getNode(C).kill();
        scenario.runForMs(2_000);

        scenario.cluster.startNode(B);
        scenario.waitUntil(() -> scenario.listIsr().contains(B));

        assertThat(scenario.getLog(B).getLogStartOffset()).isEqualTo(10);
    }

    @Test
    void noFollowerAppliesAnExpiryBeforeItIsCommitted() {
        scenario.getNode(C).stallLoops("wal", 60_000);
        scenario.waitUntil(() -> scenario.getLog(B).getLogStartOffset() == 10);

        assertThat(scenario.getState().minLogStartOffset()).isEqualTo(10);
        assertThat(scenario.getLog(A).getLogStartOffset()).isEqualTo(10);
    }

    @Test
    void expiryThatOnlyTheSuccessorReceivedHoldsAfterASecondFailover() {
        electOnlyFollowerWithTheExpiry();
        String firstOffset = listEarliestOffset(B);

        scenario.getNode(B).kill();
        scenario.awaitLeader(3, C);

        assertThat(List.of(firstOffset, listEarliestOffset(C))).containsExactly("OFFSET_NOT_AVAILABLE", "offset=0");
    }

    @Test
    void fetchExposesNoExpiryThatOnlyTheSuccessorReceived() {
        electOnlyFollowerWithTheExpiry();
        KafkaTestClient client = scenario.connectClient(B);

        assertThat(List.of(client.fetchLogStartOffset(10), client.fetchRecords(0, -1)))
                .containsExactly("logStartOffset=-1", "OFFSET_NOT_AVAILABLE");
    }

    @Test
    void successorExposesTheExpiryOnceEveryMemberHasIt() {
        electOnlyFollowerWithTheExpiry();
        KafkaTestClient client = scenario.connectClient(B);

        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.simulation.getNetwork().resetConnections(B, C);
        scenario.waitUntil(() -> scenario.getLog(C).getEndPosition().epoch()
                == scenario.getState().epoch());

        assertThat(scenario.getLog(C).getLogStartOffset()).isEqualTo(10);
        assertThat(client.fetchRecords(0, -1)).isEqualTo("OFFSET_OUT_OF_RANGE");
        assertThat(client.fetchLogStartOffset(10)).isEqualTo("logStartOffset=10");
        assertThat(listEarliestOffset(B)).isEqualTo("offset=10");
    }

    @Test
    void leaderWithOnlyDeadMembersStillExpiresRecords() {
        scenario.commitRecords(A, 1);
        List.of(B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.runForMs(2_000);
        setTopicSetting("retention.bytes", 1);

        scenario.runForMs(2_000);

        assertThat(scenario.getLog(A).getLogStartOffset()).isEqualTo(10);
    }

    @Test
    void followerThatCannotSyncDelaysNoExpiry() {
        scenario.getNode(C).stallLoops("wal", 60_000);

        scenario.runForMs(RETENTION_MS + 2_000);

        assertThat(listEarliestOffset(A)).isEqualTo("offset=10");
    }

    @Test
    void expiryHoldsAfterAReplicaThatMissedItIsForcedToLead() {
        scenario.runForMs(1_000);
        scenario.getNode(C).kill();
        waitForExpiry();
        scenario.forceElection(2, C, A, B);

        assertThat(listEarliestOffset(C)).isEqualTo("offset=10");
    }

    @Test
    void expiryHoldsAfterAPowerLossAndAClusterRecovery() {
        assertThat(listEarliestOffsetAfterRecovery(Set.of())).isEqualTo("offset=10");
    }

    @Test
    void expiryThatOnlyALostLeaderSyncedHoldsAfterAClusterRecovery() {
        assertThat(listEarliestOffsetAfterRecovery(Set.of(A))).isEqualTo("offset=10");
    }

    @Test
    void noClientSeesAnExpiryThatOnlyAMinorityHasSynced() {
        scenario.runForMs(RETENTION_MS - 500);
        List.of(C, Scenario.D, 4).forEach(brokerId -> scenario.getNode(brokerId).stallLoops("metadata", 4_000));
        scenario.waitUntil(() -> scenario.getState().minLogStartOffset() == 10);
        scenario.runForMs(500);

        assertThat(listEarliestOffset(A)).isEqualTo("offset=0");
        assertThat(scenario.connectClient(A).fetchLogStartOffset(10)).isEqualTo("logStartOffset=0");
        waitForExpiry();
    }

    @Test
    void successorWaitsForAnExpiryThatOnlyAMinorityHasSynced() {
        scenario.runForMs(RETENTION_MS - 500);
        List.of(C, Scenario.D, 4).forEach(brokerId -> scenario.getNode(brokerId).stallLoops("metadata", 6_000));
        scenario.waitUntil(() -> scenario.getState().minLogStartOffset() == 10);
        scenario.getNode(A).kill();
        scenario.runForMs(2_000);
        assertThat(scenario.getLog(B).getLogStartOffset()).isZero();

        scenario.waitUntil(() -> scenario.getLog(B).getLogStartOffset() == 10);
        assertThat(listEarliestOffset(B)).isEqualTo("offset=10");
    }

    @Test
    void recordsExpireWhileMostBrokersAreDown() {
        List.of(C, Scenario.D, 4).forEach(brokerId -> scenario.getNode(brokerId).kill());

        waitForExpiry();
    }

    @Test
    void soleLiveBrokerExpiresNothingUntilASecondReturns() {
        List.of(B, C, Scenario.D, 4)
                .forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.runForMs(2 * RETENTION_MS);
        assertThat(scenario.getState().minLogStartOffset()).isZero();

        scenario.cluster.startNode(B);
        waitForExpiry();
    }

    private String listEarliestOffsetAfterRecovery(Set<Integer> lostBrokerIds) {
        List<Integer> brokerIds = List.of(A, B, C, Scenario.D, 4);
        List<Integer> survivorIds = brokerIds.stream()
                .filter(brokerId -> !lostBrokerIds.contains(brokerId))
                .toList();
        scenario.runForMs(RETENTION_MS - 500);
        survivorIds.forEach(brokerId -> scenario.getNode(brokerId).stallLoops("metadata", 2_000));
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).stallLoops("wal", 2_000));
        waitForExpiry();
        brokerIds.forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.cluster.restoreControllers(Map.of());
        survivorIds.forEach(scenario.cluster::startNode);
        scenario.waitUntil(scenario.cluster.startRecovery(101, lostBrokerIds, 10_000)::isDone);
        scenario.cluster.endRecovery();
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0
                && scenario.getState().leader() != null
                && scenario.isEpochCommitted(scenario.getLeaderId(), Scenario.PARTITION_ID));
        return listEarliestOffset(scenario.getLeaderId());
    }

    /** A leader before 0.4.0 commits no expiry, and sends it to its followers first. */
    private void electOnlyFollowerWithTheExpiry() {
        setTopicSetting("retention.ms", Long.MAX_VALUE);
        scenario.runForMs(RETENTION_MS);
        scenario.partitionNode(C, List.of(A, B));
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 10);
        scenario.getLog(B).advanceLogStart(10);
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
    }

    private void waitForExpiry() {
        scenario.waitUntil(() -> scenario.getLog(A).getLogStartOffset() == 10);
        assertThat(listEarliestOffset(A)).isEqualTo("offset=10");
    }

    private String listEarliestOffset(int brokerId) {
        return scenario.connectClient(brokerId).listOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP);
    }

    private void setTopicSetting(String key, long value) {
        ControllerRequest request = new ControllerRequest.AlterTopicSettings(
                Scenario.TOPIC_ID, Map.of(key, String.valueOf(value)), List.of(), false);
        assertThat(scenario.callController(A, request)).isInstanceOf(ControllerReply.Success.class);
    }
}
