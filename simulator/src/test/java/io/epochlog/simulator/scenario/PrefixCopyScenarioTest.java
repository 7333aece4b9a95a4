package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a forced election, the other replicas replace their compacted range with the leader's. */
final class PrefixCopyScenarioTest extends CompactionTestBase {
    /** With {@code rebuildsFollower}, the election cuts a filler in B's tail cache. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followersRegainRecordsWhoseSuccessorsForcedElectionLost(boolean rebuildsFollower) {
        startCluster(WITHOUT_DELAYS);
        commitRecords(A, "b=1", "a=1");
        scenario.getNode(C).kill();
        scenario.runForMs(1_000);
        commitRecords(A, Collections.nCopies(8, "a=2").toArray(String[]::new));
        scenario.runForMs(4_000);
        if (rebuildsFollower) {
            scenario.getNode(B).losePower();
            scenario.getNode(B).getDisk().wipe();
            scenario.startBrokers(B);
            scenario.waitUntil(() -> scenario.getLog(B).getDurablePosition().offset() == 10);
        }
        assertThat(readRecords(B)).containsExactly("b=1", "a=2");
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        nextSequence = 2;
        commitRecords(C, "b=2");
        awaitRecords("a=1", "b=2");
        assertThat(scenario.connectClient(C).fetchRecords(0, -1)).isEqualTo("offsets=[1]");
    }

    @Test
    void forcedLeaderThatRestartsDuringPrefixCopyLeadsAgain() {
        killForcedLeaderDuringPrefixCopy();

        assertAllReplicasRegainRecord();
    }

    @Test
    void partlyCopiedPrefixLeadsOnlyByForcedElectionAfterItsSourceLosesItsDisk() {
        killForcedLeaderDuringPrefixCopy();
        scenario.getNode(C).getDisk().wipe();
        scenario.startBrokers(C);
        scenario.runForMs(10_000);
        assertThat(scenario.getLeaderId()).as("the leader's ID").isEqualTo(-1);

        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, -1)))
                .isInstanceOf(ControllerReply.Success.class);

        scenario.recoverBrokers(A, B, C);
        assertThat(List.of(A, B, C)).extracting(this::readRecords).containsOnly(readRecords(A));
    }

    @Test
    void partlyCopiedPrefixAwaitsSourceThatIsDeclaredLost() {
        killForcedLeaderDuringPrefixCopy();
        assertThat(scenario.callController(A, new ControllerRequest.DeclareLost(getIncarnation(C))))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.runForMs(10_000);
        assertThat(scenario.getLeaderId()).as("the leader's ID").isEqualTo(-1);

        assertAllReplicasRegainRecord();
    }

    @Test
    void copiedPrefixLeadsAfterItsSourceLosesItsDisk() {
        forceLeaderWithRecordThatOthersHaveCompacted();
        scenario.recoverBrokers(A, B);
        scenario.runForMs(4_000);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.getNode(C).getDisk().wipe();

        assertAllReplicasRegainRecord();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondForcedElectionPrefersWholePrefix(boolean interrupted) {
        forceLeaderWithRecordThatOthersHaveCompacted();
        beginPrefixCopy(A);
        List.of(A, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.startBrokers(A, C);
        scenario.runForMs(3_000);
        scenario.getNode(C).stallLoops("wal", interrupted ? 500 : 0);

        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, -1)))
                .isInstanceOf(ControllerReply.Success.class);
        if (interrupted) {
            scenario.getNode(C).losePower();
        }

        assertAllReplicasRegainRecord();
    }

    @Test
    void reportFromBeforeForcedElectionElectsNoPartlyCopiedPrefix() {
        forceLeaderWithRecordThatOthersHaveCompacted();
        beginPrefixCopy(A);
        scenario.getNode(C).kill();
        scenario.startBrokers(B);
        scenario.runForMs(3_000);

        assertAllReplicasRegainRecord();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void longerUncommittedTailElectsNoPartlyCopiedPrefix(boolean losesControllers) {
        forceLeaderWithRecordThatOthersHaveCompacted();
        admitFollower(B);
        commitRecords(C, "b=0");
        beginPrefixCopy(A);
        long endOffset = scenario.getLog(C).getLogEndOffset();
        List.of(B, C).forEach(brokerId -> scenario.getNode(brokerId).stallLoops("wal", 1_000));
        scenario.connectClient(C).sendProduce(0, createBatch("b=1"));
        scenario.waitUntil(() -> scenario.getLog(A).getDurablePosition().offset() > endOffset);
        assertThat(readRecords(A)).doesNotContain("a=1");
        assertThat(scenario.getLog(C).getDurablePosition().offset()).isEqualTo(endOffset);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        if (losesControllers) {
            scenario.cluster.restoreControllers(Map.of());
            List.of(A, B, C).forEach(scenario.cluster::startNode);
            scenario.runForMs(500);
            scenario.waitUntil(scenario.cluster.startRecovery(101, Set.of(), 300)::isDone);
            scenario.cluster.endRecovery();
            scenario.runForMs(5_000);
            scenario.declareStopped(A);
            assertThat(scenario.callController(A, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, -1)))
                    .isInstanceOf(ControllerReply.Success.class);
        }

        assertAllReplicasRegainRecord();
    }

    @Test
    void reconnectedMemberLeadsOnlyAfterCopyingForcedLeadersPrefix() {
        compactRecordThatStoppedReplicaHas();
        scenario.getNode(B).kill();
        scenario.partitionNode(A, scenario.cluster.listNodeIds());
        scenario.forceElection(2, C, B);
        scenario.simulation.getNetwork().unblockAllLinks();
        beginPrefixCopy(A);
        scenario.getNode(C).kill();
        scenario.runForMs(3_000);

        assertAllReplicasRegainRecord();
    }

    @Test
    void repairAwaitsMemberInsteadOfCopyFromBeforeForcedElection() {
        forceLeaderWithRecordThatOthersHaveCompacted();
        admitFollower(B);
        // Evicts the record from the tail cache.
        commitRecords(C, Collections.nCopies(200, "b=" + "1".repeat(2_000)).toArray(String[]::new));
        scenario.getNode(B).kill();
        scenario.runForMs(2_000);
        DamageTest.flipBits(scenario.getNode(C).getDisk(), Scenario.PARTITION_ID, 100, 3);
        scenario.startBrokers(A);
        scenario.runForMs(5_000);
        assertThat(scenario.cluster.getCount("storage_damage_detections_total")).isPositive();

        assertAllReplicasRegainRecord();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void repairDoesNotAwaitMemberThatIsDeclaredLost() {
        Scenario.runSetUp(this::damageForcedLeaderAfterLossOfMember);

        assertThat(scenario.listIsr()).as("the ISR").containsExactly(A, C);
    }

    @Test
    void restartAndForcedElectionEndWaitForLostMember() {
        damageForcedLeaderAfterLossOfMember();
        scenario.getNode(C).kill();
        scenario.startBrokers(C);
        scenario.runForMs(20_000);
        assertThat(scenario.listIsr()).as("the ISR after the restart").containsExactly(B, C);

        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, C)))
                .isInstanceOf(ControllerReply.Success.class);

        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, C)));
        scenario.runForMs(8_000);
        assertThat(readRecords(C)).hasSize(102).contains("a=1").isEqualTo(readRecords(A));
    }

    /** Broker A returns with an intact copy of the damaged batch, which no replica has compacted. */
    private ClusterScenario damageForcedLeaderAfterLossOfMember() {
        forceLeaderWithRecordThatOthersHaveCompacted();
        admitFollower(B);
        // Evicts the record from the tail cache.
        commitRecords(C, Collections.nCopies(200, "b=" + "1".repeat(2_000)).toArray(String[]::new));
        scenario.getNode(B).kill();
        scenario.declareLost(C, B);
        scenario.runForMs(2_000);
        DamageTest.flipBits(scenario.getNode(C).getDisk(), Scenario.PARTITION_ID, 5, 3);
        scenario.startBrokers(A);
        scenario.runForMs(60_000);
        assertThat(scenario.cluster.getCount("storage_damage_detections_total")).isPositive();
        assertThat(scenario.getLeaderId()).isEqualTo(C);
        return scenario;
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void partlyCopiedPrefixDoesNotLeadAfterSecondForcedLeaderLosesItsDisk() {
        int leaderId = Scenario.runSetUp(() -> {
            forceLeaderWithRecordThatOthersHaveCompacted();
            beginPrefixCopy(A);
            List.of(A, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
            scenario.startBrokers(A, C);
            scenario.runForMs(3_000);
            scenario.getNode(C).stallLoops("wal", 500);
            assertThat(scenario.callController(A, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, C)))
                    .isInstanceOf(ControllerReply.Success.class);
            scenario.getNode(C).losePower();
            scenario.getNode(C).getDisk().wipe();
            scenario.startBrokers(B, C);
            scenario.runForMs(10_000);
            assertThat(readRecords(A)).doesNotContain("a=1");
            return scenario.getLeaderId();
        });

        assertThat(leaderId).as("the leader's ID").isEqualTo(-1);
    }

    /** Damage interrupts the copy. The follower's pass then keeps a record whose successor arrives from a source that has cleaned it. */
    @Test
    void passDuringPrefixCopyIsRepeated() {
        compactRecordThatStoppedReplicaHas("a=0");
        scenario.forceElection(2, C, A, B);
        scenario.getNode(C).stallLoops("storage-producers", 12_000);
        admitFollower(B);
        nextSequence++;
        commitRecords(C, Collections.nCopies(200, "b=" + "1".repeat(2_000)).toArray(String[]::new));
        scenario.getNode(B).kill();
        scenario.runForMs(1_000);
        DamageTest.flipBits(scenario.getNode(C).getDisk(), Scenario.PARTITION_ID, 101, 3);
        scenario.startBrokers(A);
        scenario.runForMs(12_000);
        assertThat(readRecords(A)).contains("a=0").doesNotContain("a=1");
        scenario.partitionNode(A, List.of(B, C));
        scenario.startBrokers(B);
        scenario.runForMs(15_000);
        assertThat(readRecords(C)).contains("a=1").doesNotContain("a=0");

        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.runForMs(15_000);

        assertThat(readRecords(A)).contains("a=1").doesNotContain("a=0");
    }

    private void admitFollower(int brokerId) {
        scenario.startBrokers(brokerId);
        scenario.waitUntil(() -> getIncarnation(brokerId).equals(findIsrMember(brokerId)));
        scenario.runForMs(500);
        nextSequence = 101;
    }

    private void assertAllReplicasRegainRecord() {
        scenario.recoverBrokers(A, B, C);
        scenario.runForMs(4_000);
        assertThat(List.of(A, B, C))
                .allSatisfy(brokerId -> assertThat(readRecords(brokerId)).contains("a=1"));
    }

    private void beginPrefixCopy(int... brokerIds) {
        scenario.startBrokers(brokerIds);
        int forcedEpoch = scenario.getState().epoch();
        scenario.waitUntil(() -> scenario.getLog(A).getDurablePosition().epoch() == forcedEpoch);
        assertThat(readRecords(A)).doesNotContain("a=1");
    }

    private void killForcedLeaderDuringPrefixCopy() {
        forceLeaderWithRecordThatOthersHaveCompacted();
        beginPrefixCopy(A, B);
        scenario.getNode(C).kill();
        scenario.runForMs(1_500);
    }

    private void forceLeaderWithRecordThatOthersHaveCompacted() {
        compactRecordThatStoppedReplicaHas();
        scenario.forceElection(2, C, A, B);
    }

    private void compactRecordThatStoppedReplicaHas(String... firstRecords) {
        startCluster(WITHOUT_DELAYS);
        commitRecords(A, firstRecords);
        commitRecords(
                A,
                IntStream.range(0, 100)
                        .mapToObj(index -> index + "=" + "1".repeat(2_000))
                        .toArray(String[]::new));
        commitRecords(A, "a=1");
        scenario.getNode(C).kill();
        scenario.runForMs(1_000);
        commitRecords(A, Collections.nCopies(200, "a=" + "2".repeat(2_000)).toArray(String[]::new));
        scenario.runForMs(4_000);
        assertThat(readRecords(A)).doesNotContain("a=1");
    }

    @Test
    void followerJoinsOnlyAfterCopyingForcedLeadersPrefix() {
        forceLeaderWithRecordThatOthersHaveCompacted();

        scenario.startBrokers(A, B);
        scenario.waitUntil(() -> getIncarnation(A).equals(findIsrMember(A))
                && scenario.getImage().isLive(getIncarnation(A)));

        assertThat(scenario.getLog(A).getCompaction().getState().baseEpoch())
                .as("the member's base epoch")
                .isEqualTo(scenario.getLog(C).getCompaction().getState().baseEpoch())
                .isNotNegative();
        scenario.getNode(C).kill();
        scenario.runForMs(3_000);
        assertThat(readRecords(A)).contains("a=1");
    }

    @Test
    void followersJoinForcedLeaderAlthoughNoReplicaHasOneBatchIntact() {
        startCluster(WITHOUT_DELAYS);
        commitRecords(
                A,
                IntStream.range(0, 100)
                        .mapToObj(index -> index + "=" + "1".repeat(2_000))
                        .toArray(String[]::new));
        scenario.runForMs(4_000);
        scenario.getNode(C).kill();
        scenario.runForMs(1_000);
        commitRecords(A, "lost=1");
        scenario.forceElection(2, C, A, B);
        for (int brokerId : List.of(A, B, C)) {
            DamageTest.flipBits(scenario.getNode(brokerId).getDisk(), Scenario.PARTITION_ID, 5, 3);
        }

        scenario.recoverBrokers(A, B);

        assertThat(scenario.cluster.getCount("storage_damage_detections_total")).isPositive();
        assertThat(scenario.getHighWatermark(C)).isGreaterThanOrEqualTo(100);
    }

    /** The followers wait to copy the leader's prefix, and the leader must first take several segments of it from them. */
    @Test
    void forcedLeaderRepairsItsPrefixFromFollowersOfEarlierBaseEpoch() throws IOException {
        startCluster(WITHOUT_DELAYS);
        String[] records = IntStream.range(0, 40)
                .mapToObj(index -> index + "=" + "1".repeat(2_000))
                .toArray(String[]::new);
        commitRecords(A, records);
        scenario.runForMs(4_000);
        scenario.getNode(C).kill();
        scenario.runForMs(1_000);
        commitRecords(A, "lost=1");
        scenario.forceElection(2, C, A, B);
        scenario.getNode(C).getDisk().deleteTree("logs");

        scenario.recoverBrokers(A, B);

        awaitRecords(records);
    }
}
