package io.epochlog.controller.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestBroker;
import io.epochlog.controller.TestCluster;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.disk.WalPosition;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R8 and R9. Brokers 1, 2 and 3 are the replicas A, B and C; broker 4 only carries the operator's requests. */
class RecoveryElectionTest {
    private final TestCluster cluster = new TestCluster(4);
    private final PartitionId partitionId = cluster.createPartition(1, 2, 3);

    @Test
    void electsHighestPositionOnceAllHaveReported() {
        cutPowerOfLeaderLast();
        assertThat(getState().leader()).isNull();
        assertThat(getState().epoch()).isEqualTo(1);
        restartBroker(1, 0, 100);
        restartBroker(2, 0, 100);
        restartBroker(3, 0, 101);
        assertThat(waitForLeader(3)).isLessThan(50);
        assertThat(getState().lastRecoveryEpoch()).isEqualTo(2);
        assertThat(getState().lastForcedEpoch()).isEqualTo(-1);
    }

    @Test
    void waitsForEveryReplicaWithoutAProvenMember() {
        cluster.cutPower(1, 2, 3);
        restartBroker(1, 0, 100);
        restartBroker(2, 0, 102);
        assertStaysOffline();
        assertThat(describeRecovery().provenBrokerIds()).containsExactly(3);

        restartBroker(3, 0, 103);
        waitForLeader(3);
    }

    @Test
    void electsAProvenMemberAtOnce() {
        killLeaderLast();
        restartBroker(1, 0, 100);

        assertThat(waitForLeader(1)).isLessThan(50);
        assertThat(getState().lastRecoveryEpoch()).isEqualTo(-1);
    }

    @Test
    void provenRestartDoesNotMakeUpForAnUnprovenOne() {
        cluster.cutPower(1, 2, 3);
        restartBroker(1, 0, 100);
        cluster.killBrokers(1);
        restartBroker(1, 0, 100);

        assertStaysOffline();
    }

    @Test
    void provenReplicaOutsideTheIsrIsNotElected() {
        removeCFromIsr();
        cluster.cutPower(1, 2);
        restartBroker(3, 0, 100);

        assertStaysOffline();
    }

    @Test
    void provenMemberWithADamagedLogIsNotElected() {
        killLeaderLast();
        cluster.getBroker(1).damagedPartitions = List.of(partitionId);
        restartBroker(1, 0, 100);

        assertStaysOffline();
    }

    @Test
    void h14WaitsForTheMemberThatHoldsAllData() {
        removeCFromIsr();
        cluster.cutPower(1, 2);
        restartBroker(3, 0, 60);
        restartBroker(1, 0, 80);
        assertStaysOffline();
        restartBroker(2, 0, 100);
        waitForLeader(2);
    }

    @Test
    void h15PrefersEmptyCommittedEpochToStaleTail() {
        cluster.killBrokers(3);
        for (int epoch = 0; epoch < 3; epoch++) {
            cluster.runForMs(4_000);
            cluster.getBroker(cluster.getLeaderId(partitionId))
                    .client
                    .sendProposals(List.of(new PartitionProposal.HandOver(partitionId, epoch, false)));
            cluster.runForMs(50);
        }
        assertThat(getState().lastStart().epoch()).isEqualTo(3);
        cluster.cutPower(1, 2);
        restartBroker(3, 2, 8);
        assertStaysOffline();
        restartBroker(1, 3, 10);
        restartBroker(2, 3, 10);
        waitForLeader(1);
    }

    @Test
    void distrustsEmptyOldAndDamagedDisksAcrossLaterRestarts() {
        cluster.getBroker(2).walPosition = new WalPosition(1, 500);
        cluster.runForMs(1_200);
        cluster.failOverController();
        cluster.cutPower(1, 2, 3);
        cluster.failOverController();
        cluster.getBroker(1).wipeDisk();
        cluster.getBroker(2).walPosition = new WalPosition(1, 499);
        cluster.getBroker(3).damagedPartitions = List.of(partitionId);
        cluster.startBrokers(1, 2, 3);
        assertStaysOffline();
        cluster.killBrokers(1, 2, 3);
        cluster.startBrokers(1, 2, 3);
        assertStaysOffline();
        assertThat(describeRecovery().credibleBrokerIds()).isEmpty();
        assertThat(describeRecovery().positions()).containsOnlyKeys(1, 2, 3);
    }

    @Test
    void limitsDamageToItsPartitionAndForgetsItAfterRejoining() {
        PartitionId otherId = cluster.createPartition(1, 2, 3);
        cluster.cutPower(1, 2, 3);
        cluster.getBroker(1).damagedPartitions = List.of(partitionId);
        cluster.startBrokers(1);
        declareLost(2);
        declareLost(3);
        cluster.waitUntil(() -> cluster.getLeaderId(otherId) > 0);
        assertStaysOffline();

        cluster.startBrokers(2, 3);
        cluster.waitUntil(() ->
                getState().isr().stream().filter(cluster.getImage()::isLive).count() == 3);
        cluster.cutPower(1, 2, 3);
        assertThat(describeRecovery().credibleBrokerIds()).containsExactly(1, 2, 3);
    }

    @Test
    void detectsDiskFromBeforeTheIncarnationThatJoined() {
        WalPosition oldPosition = cluster.getBroker(3).walPosition;
        removeCFromIsr();
        cluster.startBrokers(3);
        cluster.getBroker(3).walPosition = oldPosition;
        cluster.waitUntil(() -> getState().isr().size() == 3);
        cluster.cutPower(1, 2, 3);
        cluster.startBrokers(3);
        assertThat(describeRecovery().credibleBrokerIds()).containsExactly(1, 2);
    }

    @Test
    void directoryThatReturnsIntactIsCredibleAgain() {
        List<TestBroker> brokers = List.of(cluster.getBroker(1), cluster.getBroker(2), cluster.getBroker(3));
        List<UUID> directoryIds =
                brokers.stream().map(broker -> broker.directoryId).toList();
        brokers.forEach(broker -> broker.walPosition = new WalPosition(1, 500));
        cluster.runForMs(1_200);
        for (int startCount = 0; startCount < 2; startCount++) {
            cluster.cutPower(1, 2, 3);
            brokers.forEach(TestBroker::wipeDisk);
            cluster.startBrokers(1, 2, 3);
        }
        assertStaysOffline();
        cluster.cutPower(1, 2, 3);
        for (TestBroker broker : brokers) {
            broker.directoryId = directoryIds.get(broker.brokerId - 1);
            broker.walPosition = new WalPosition(1, broker.brokerId == 1 ? 499 : 500);
        }
        cluster.getBroker(2).damagedPartitions = List.of(partitionId);
        cluster.startBrokers(1, 2);
        assertThat(describeRecovery().credibleBrokerIds()).isEmpty();

        restartBroker(3, 0, 100);
        waitForLeader(3);
    }

    /** The log may be a backup, after which A replaced B with C in the ISR. */
    @Test
    void electsNoMemberCleanlyIfTheLeaderIsSilentSinceAllControllersRestarted() {
        removeCFromIsr();
        cluster.getBroker(1).changesIsr = false;
        cluster.startBrokers(3);
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).reboot());
        cluster.getBroker(1).node.kill();
        TestCluster.CONTROLLER_IDS.forEach(cluster::startController);
        cluster.waitUntil(() -> !cluster.isLive(1));
        assertStaysOffline();

        declareLost(1);
        cluster.waitUntil(() -> getState().leader() != null);
    }

    @Test
    void threeOfFiveReplicasElectLeaderAfterTotalOutage() {
        TestCluster largeCluster = new TestCluster(5);
        PartitionId largeId = largeCluster.createPartition(1, 2, 3, 4, 5);
        TestCluster.CONTROLLER_IDS.forEach(
                id -> largeCluster.simulation.getNode(id).kill());
        largeCluster.brokers.values().forEach(broker -> broker.node.kill());
        TestCluster.CONTROLLER_IDS.forEach(largeCluster::startController);
        largeCluster.startBrokers(1, 2, 3);
        largeCluster.runForMs(10_000);

        assertThat(largeCluster.getLeaderId(largeId)).isBetween(1, 3);
    }

    @Test
    void countsLostIncarnationAsEmptyReport() {
        assertThat(cluster.getError(new ControllerRequest.DeclareLost(new BrokerIncarnation(3, 1))))
                .isEqualTo(ControllerError.INVALID_REQUEST);
        cluster.cutPower(1, 2, 3);
        cluster.getBroker(1).wipeDisk();
        cluster.startBrokers(1);
        restartBroker(2, 0, 100);
        assertStaysOffline();
        assertThat(describeRecovery().missingBrokerIds()).containsExactly(3);
        assertThat(cluster.getError(new ControllerRequest.DeclareLost(new BrokerIncarnation(3, 7))))
                .isEqualTo(ControllerError.INVALID_REQUEST);
        declareLost(3);
        waitForLeader(2);
    }

    @Test
    void neverCountsLostIncarnationAsCredible() {
        removeCFromIsr();
        cluster.cutPower(1, 2);
        restartBroker(3, 0, 60);
        declareLost(1);
        declareLost(2);
        assertStaysOffline();
    }

    @Test
    void repeatsElectionWhenElectedLeaderDiesBeforeStart() {
        cutPowerOfLeaderLast();
        cluster.getBroker(3).startsEpochs = false;
        restartBroker(1, 0, 100);
        restartBroker(2, 0, 101);
        restartBroker(3, 0, 102);
        waitForLeader(3);
        cluster.killBrokers(3);
        assertStaysOffline();
        declareLost(3);
        waitForLeader(2);
        assertThat(getState().epoch()).isEqualTo(4);
    }

    @Test
    void discardsReportOfReplacedIncarnation() {
        cluster.cutPower(1, 2, 3);
        restartBroker(1, 0, 200);
        cluster.runForMs(50);
        cluster.killBrokers(1);
        cluster.getBroker(1).wipeDisk();
        cluster.startBrokers(1);
        restartBroker(2, 0, 100);
        restartBroker(3, 0, 101);
        waitForLeader(3);
    }

    @Test
    void keepsDeadPairNotCredibleThroughStartEpoch() {
        removeCFromIsr();
        cluster.brokers.values().forEach(broker -> broker.changesIsr = false);
        cluster.cutPower(1, 2);
        cluster.getBroker(2).wipeDisk();
        restartBroker(1, 0, 100);
        cluster.startBrokers(2, 3);
        cluster.waitUntil(() -> getState().isEpochStarted());
        assertThat(getState().isr()).containsExactly(new BrokerIncarnation(1, 2), new BrokerIncarnation(2, 1));
        cluster.killBrokers(1);
        cluster.getBroker(1).wipeDisk();
        cluster.startBrokers(1);
        assertStaysOffline();
    }

    @Test
    void ordersIsrSoThatNewLeaderKeepsCrediblePair() {
        cluster.brokers.values().forEach(broker -> broker.changesIsr = false);
        cluster.cutPower(1, 2, 3);
        cluster.getBroker(2).wipeDisk();
        restartBroker(1, 0, 100);
        restartBroker(3, 0, 100);
        cluster.startBrokers(2);
        cluster.waitUntil(() -> getState().isEpochStarted());
        assertThat(cluster.listIsrIds(partitionId)).containsExactly(1, 3);
    }

    @Test
    void electsSilentMemberThatReturnsInItsIncarnation() {
        cluster.getBroker(2).node.pause();
        cluster.cutPower(1, 3);
        cluster.waitUntil(() -> getState().leader() == null);
        restartBroker(1, 0, 150);
        cluster.getBroker(2).node.resume();
        waitForLeader(2);
        assertThat(getState().lastRecoveryEpoch()).isEqualTo(-1);
    }

    @Test
    void completesElectionAcrossControllerFailover() {
        cluster.cutPower(1, 2, 3);
        restartBroker(1, 0, 100);
        restartBroker(2, 0, 102);
        cluster.runForMs(500);
        cluster.failOverController();
        restartBroker(3, 0, 101);
        assertThat(waitForLeader(2)).isLessThan(600);
    }

    @Test
    void r9ForcesElectionOnlyOnLeaderlessPartition() {
        assertThat(forceElection(-1)).isEqualTo(ControllerError.ELECTION_NOT_NEEDED);
        cluster.cutPower(1, 2, 3);
        assertThat(forceElection(-1)).isEqualTo(ControllerError.TIMED_OUT);
        declareLost(1);
        assertThat(forceElection(-1)).isEqualTo(ControllerError.NO_ELIGIBLE_LEADER);
        cluster.getBroker(1).wipeDisk();
        cluster.getBroker(2).damagedPartitions = List.of(partitionId);
        cluster.startBrokers(1);
        restartBroker(2, 0, 40);
        assertStaysOffline();
        assertThat(forceElection(3)).isEqualTo(ControllerError.NO_ELIGIBLE_LEADER);
        assertThat(forceElection(4)).isEqualTo(ControllerError.NO_ELIGIBLE_LEADER);
        assertThat(forceElection(-1)).isEqualTo(ControllerError.NONE);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(2);
        assertThat(getState().lastForcedEpoch()).isEqualTo(getState().epoch());
    }

    @Test
    void recoveryElectionSkipsIncompleteLogThatIsNotCredible() {
        cluster.cutPower(1, 2, 3);
        restartWithIncompleteLog(1, 200);
        restartBroker(2, 0, 100);
        restartBroker(3, 0, 101);
        waitForLeader(3);
    }

    @Test
    void recoveryElectionElectsCredibleLogDespiteIncompleteFlag() {
        cluster.cutPower(1, 2, 3);
        cluster.getBroker(2).reportsIncompleteLogs = true;
        restartBroker(1, 0, 100);
        restartBroker(2, 0, 200);
        restartBroker(3, 0, 101);
        waitForLeader(2);
    }

    @ParameterizedTest(name = "secondLogIsEmpty={0}")
    @ValueSource(booleans = {false, true})
    void forcedElectionWaitsForCompleteLog(boolean secondLogIsEmpty) {
        cluster.cutPower(1, 2, 3);
        restartWithIncompleteLog(1, 200);
        if (secondLogIsEmpty) {
            cluster.getBroker(2).wipeDisk();
            cluster.startBrokers(2);
        } else {
            restartWithIncompleteLog(2, 201);
        }
        assertStaysOffline();
        assertThat(forceElection(-1)).isEqualTo(ControllerError.TIMED_OUT);
        declareLost(3);
        assertThat(forceElection(-1)).isEqualTo(ControllerError.NO_ELIGIBLE_LEADER);

        cluster.getBroker(3).damagedPartitions = List.of(partitionId);
        restartBroker(3, 0, 40);
        assertStaysOffline();
        assertThat(forceElection(-1)).isEqualTo(ControllerError.NONE);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(3);
    }

    @Test
    void forcedElectionElectsHighestPositionIfEveryReplicaIsIncomplete() {
        cluster.cutPower(1, 2, 3);
        restartWithIncompleteLog(1, 200);
        restartWithIncompleteLog(2, 202);
        restartWithIncompleteLog(3, 201);
        assertStaysOffline();
        cluster.sendRequest(
                new ControllerRequest.DeclareStopped(cluster.getBroker(2).getIdentity()));
        assertThat(forceElection(-1)).isEqualTo(ControllerError.NONE);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(2);
    }

    @Test
    void forcedElectionOfEmptiedOffsetsLogNeedsANamedBroker() {
        PartitionId offsetsId = new PartitionId(cluster.createTopicId(), 0);
        cluster.sendRequest(new ControllerRequest.CreateTopic(
                offsetsId.topicId(), Topic.OFFSETS_TOPIC_NAME, -1, -1, List.of(List.of(1, 2, 3)), Map.of(), false));
        cluster.runForMs(200);
        cluster.cutPower(1, 2, 3);
        cluster.getBroker(2).wipeDisk();
        cluster.getBroker(3).wipeDisk();
        cluster.startBrokers(2, 3);
        assertStaysOffline();
        assertThat(forceElection(-1)).isEqualTo(ControllerError.TIMED_OUT);
        declareLost(1);

        assertThat(cluster.getError(new ControllerRequest.ForceElection(offsetsId, -1)))
                .isEqualTo(ControllerError.NO_ELIGIBLE_LEADER);
        assertThat(cluster.getError(new ControllerRequest.ForceElection(offsetsId, 2)))
                .isEqualTo(ControllerError.NONE);
        assertThat(forceElection(-1)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void forcedElectionElectsCredibleLogDespiteIncompleteFlag() {
        cluster.cutPower(1, 2, 3);
        cluster.getBroker(2).reportsIncompleteLogs = true;
        restartBroker(2, 0, 200);
        cluster.getBroker(3).damagedPartitions = List.of(partitionId);
        restartBroker(3, 0, 40);
        assertStaysOffline();
        cluster.sendRequest(
                new ControllerRequest.DeclareStopped(cluster.getBroker(2).getIdentity()));

        assertThat(forceElection(-1)).isEqualTo(ControllerError.NONE);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(2);
    }

    private void restartWithIncompleteLog(int brokerId, long offset) {
        cluster.getBroker(brokerId).wipeDisk();
        cluster.getBroker(brokerId).reportsIncompleteLogs = true;
        restartBroker(brokerId, 0, offset);
    }

    private PartitionState getState() {
        return cluster.getPartition(partitionId);
    }

    /** If the leader timed out one tick before a follower, that follower would be elected, which adds an epoch. */
    private void cutPowerOfLeaderLast() {
        cluster.getBroker(2).node.losePower();
        cluster.getBroker(3).node.losePower();
        cluster.runForMs(200);
        cluster.cutPower(1, 2, 3);
    }

    private void killLeaderLast() {
        cluster.killBrokers(2, 3);
        cluster.killBrokers(1);
    }

    private void removeCFromIsr() {
        cluster.killBrokers(3);
        cluster.waitUntil(() -> getState().isr().size() == 2);
    }

    private void restartBroker(int brokerId, int epoch, long offset) {
        cluster.getBroker(brokerId).positions.put(partitionId, new LogPosition(epoch, offset));
        cluster.startBrokers(brokerId);
    }

    private long waitForLeader(int expectedId) {
        long elapsedMs = cluster.waitUntil(() -> getState().leader() != null);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(expectedId);
        return elapsedMs;
    }

    private void assertStaysOffline() {
        assertThat(cluster.simulation.tryRunUntil(() -> getState().leader() != null, 10_000))
                .isFalse();
    }

    private void declareLost(int brokerId) {
        assertThat(cluster.getError(new ControllerRequest.DeclareLost(
                        cluster.getImage().findBroker(brokerId).identity())))
                .isEqualTo(ControllerError.NONE);
    }

    private ControllerError forceElection(int brokerId) {
        return cluster.getError(new ControllerRequest.ForceElection(partitionId, brokerId));
    }

    private ControllerReply.RecoveryStatus describeRecovery() {
        return ((ControllerReply.ControllerStatus) cluster.sendRequest(new ControllerRequest.DescribeControllers()))
                .recoveries().stream()
                        .filter(recovery -> recovery.partitionId().equals(partitionId))
                        .findFirst()
                        .orElseThrow();
    }
}
