package io.epochlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestBroker;
import io.epochlog.controller.TestCluster;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.testkit.AliasedNetwork;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A deletion or forced election does not succeed while the recorded ISR of brokers 1 to 3 can acknowledge writes. */
class WriteFencingTest {
    private final TestCluster cluster = new TestCluster(7);
    private final PartitionId partitionId = cluster.createPartition(1, 2, 3);
    private final ControllerRequest deletion = new ControllerRequest.DeleteTopic(partitionId.topicId());
    private final ControllerRequest recreation = new ControllerRequest.CreateTopic(
            cluster.createTopicId(), partitionId.topicId().toString(), 1, 3, List.of(), Map.of(), false);

    @Test
    void refusesDeletionUntilAnIsolatedMemberIsDeclaredLost() {
        isolateBrokers(1, 2, 3);
        cluster.runForMs(5_000);
        assertRefused(deletion, "[1, 2, 3]");
        assertThat(cluster.getPartition(partitionId)).isNotNull();

        cluster.sendRequest(
                new ControllerRequest.DeclareLost(cluster.getBroker(2).getIdentity()));
        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void deletionThatNoMemberReceivedBlocksRecreationAcrossFailover() {
        isolateBrokers(1, 2, 3);
        assertRefused(deletion, "[1, 2, 3]");
        cluster.failOverController();
        assertRefused(deletion, "[1, 2, 3]");
        assertRefused(recreation, "[1, 2, 3]");

        cluster.simulation.getNetwork().unblockAllLinks();
        cluster.runForMs(5_000);
        assertThat(cluster.getError(recreation)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void recreationWaitsForDeletionInProgress() {
        cluster.getBroker(7).client.sendRequest(deletion, 5_000, _ -> {});

        assertThat(cluster.getError(recreation)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void refusesForcedElectionUntilTheProcessOfAMemberHasEnded() {
        ControllerRequest election = new ControllerRequest.ForceElection(partitionId, 3);
        cluster.killBrokers(3);
        cluster.waitUntil(() -> cluster.listIsrIds(partitionId).equals(List.of(1, 2)));
        isolateBrokers(1, 2);
        cluster.startBrokers(3);
        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) == -1);
        assertRefused(election, "[1, 2]");

        List.of(1, 2).forEach(brokerId -> cluster.getBroker(brokerId).node.kill());
        cluster.simulation.getNetwork().unblockAllLinks();
        cluster.failOverController();
        cluster.runForMs(500);
        assertThat(cluster.getError(election)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void refusesDeletionIfFirewallRejectsConnectionsToRunningMember() {
        cluster.getBroker(8).refusesConnections = true;
        cluster.startBrokers(8, 9);
        PartitionId rejectedId = cluster.createPartition(1, 2, 8);
        isolateBrokers(1, 2, 8);
        cluster.runForMs(5_000);

        assertThat(cluster.getError(new ControllerRequest.DeleteTopic(rejectedId.topicId())))
                .isEqualTo(ControllerError.TIMED_OUT);
    }

    @Test
    void refusesForcedElectionIfFirewallResetsAndRejectsConnections() {
        cluster.killBrokers(3);
        cluster.waitUntil(() -> cluster.listIsrIds(partitionId).equals(List.of(1, 2)));
        refuseControllerConnections(cluster.simulation.getNetwork()::resetConnections, 1, 2);
        cluster.startBrokers(3);
        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) == -1);

        assertRefused(new ControllerRequest.ForceElection(partitionId, 3), "[1, 2]");
        assertRefused(deletion, "[1, 2]");
    }

    @Test
    void replacementOnAnotherDirectoryDoesNotFenceAnIsolatedMember() {
        cluster.killBrokers(3);
        cluster.waitUntil(() -> cluster.listIsrIds(partitionId).equals(List.of(1, 2)));
        isolateBrokers(1, 2);
        cluster.startBrokers(3, 1 + AliasedNetwork.DUPLICATE_OFFSET);
        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) == -1);
        ControllerRequest election = new ControllerRequest.ForceElection(partitionId, 3);

        assertRefused(election, "[2]");
        assertRefused(deletion, "[2]");

        cluster.sendRequest(
                new ControllerRequest.DeclareLost(cluster.getBroker(2).getIdentity()));
        assertThat(cluster.getError(election)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void refusesDeletionIfEveryRunningMemberHasAReplacement() {
        isolateBrokers(1, 2, 3);
        List.of(1, 2, 3).forEach(brokerId -> cluster.startBrokers(brokerId + AliasedNetwork.DUPLICATE_OFFSET));

        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.TIMED_OUT);
        assertThat(cluster.sendRequest(deletion).toString()).contains("'epochlog broker declare-stopped 1 2 3'");

        cluster.getBroker(2).node.killWithWatchdog();
        BrokerIncarnation successor = cluster.getImage().findBroker(2).identity();
        assertThat(cluster.getError(
                        new ControllerRequest.DeclareStopped(new BrokerIncarnation(2, successor.incarnation() + 1))))
                .isEqualTo(ControllerError.INVALID_REQUEST);
        cluster.sendRequest(new ControllerRequest.DeclareStopped(successor));
        restartControllers();
        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void copiesOfEveryRunningMemberElectNoLeaderUntilOneIsDeclaredStopped() {
        isolateBrokers(1, 2, 3);
        List.of(1, 2, 3).forEach(this::startCopy);
        cluster.runForMs(5_000);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(-1);
        restartControllers();
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(-1);

        cluster.getBroker(2).node.killWithWatchdog();
        cluster.sendRequest(new ControllerRequest.DeclareStopped(
                cluster.getImage().findBroker(2).identity()));

        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) != -1);
    }

    @Test
    void copiesElectALeaderIfOneMemberHasReportedItsExit() {
        cluster.killBrokers(2);
        isolateBrokers(1, 3);
        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) == -1);

        List.of(1, 2, 3).forEach(this::startCopy);

        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) != -1);
    }

    @Test
    void reportedExitFencesAlsoAfterControllersRestart() {
        cluster.killBrokers(1, 2, 3);
        restartControllers();

        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void unreportedExitDoesNotFence() {
        List.of(1, 2, 3).forEach(brokerId -> cluster.getBroker(brokerId).node.killWithWatchdog());
        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) == -1);

        assertRefused(deletion, "[1, 2, 3]");
    }

    @Test
    void provenRestartCompletesAPendingDeletion() {
        isolateBrokers(1, 2, 3);
        assertRefused(deletion, "[1, 2, 3]");
        List.of(1, 2, 3).forEach(brokerId -> cluster.getBroker(brokerId).node.killWithWatchdog());
        cluster.simulation.getNetwork().unblockAllLinks();

        cluster.getBroker(1).node.reboot();
        cluster.startBrokers(1);
        assertRefused(recreation, "[2, 3]");

        cluster.startBrokers(2);
        assertThat(cluster.getError(recreation)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void exitOfAReplacementDoesNotFenceTheMember() {
        replaceIsolatedMemberWithCopy();
        cluster.getBroker(1 + AliasedNetwork.DUPLICATE_OFFSET).node.kill();
        cluster.waitUntil(() -> !cluster.isLive(1));

        assertRefused(deletion, "[2, 3]");
    }

    @Test
    void replacementOnACurrentCopyDoesNotFenceAnIsolatedMember() {
        replaceIsolatedMemberWithCopy();
        assertRefused(deletion, "[2, 3]");
        cluster.failOverController();
        assertRefused(deletion, "[2, 3]");

        cluster.sendRequest(
                new ControllerRequest.DeclareLost(cluster.getBroker(2).getIdentity()));
        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void replacementOnACurrentCopyDoesNotFenceAfterControllersRestartFromSnapshots() {
        replaceIsolatedMemberWithCopy();
        for (int entryIndex = 0; entryIndex < cluster.raftSettings.snapshotIntervalEntries(); entryIndex++) {
            cluster.sendRequest(new ControllerRequest.AllocateProducerIds());
        }
        restartControllers();

        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.TIMED_OUT);
    }

    /** The controllers receive the same segments as after the exit of these brokers. */
    @Test
    void refusesDeletionIfProxyOfRunningMembersHasStopped() {
        refuseControllerConnections(cluster.simulation.getNetwork()::closeConnections, 1, 2, 3);
        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) == -1);

        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.TIMED_OUT);
    }

    private void refuseControllerConnections(BiConsumer<Integer, Integer> disconnectNodes, int... brokerIds) {
        for (int brokerId : brokerIds) {
            for (int controllerId : TestCluster.CONTROLLER_IDS) {
                cluster.simulation.getNetwork().refuseConnections(brokerId, controllerId);
                disconnectNodes.accept(brokerId, controllerId);
            }
        }
    }

    private void replaceIsolatedMemberWithCopy() {
        isolateBrokers(1, 2, 3);
        startCopy(1);
    }

    private void startCopy(int brokerId) {
        TestBroker original = cluster.getBroker(brokerId);
        TestBroker replacement = cluster.getBroker(brokerId + AliasedNetwork.DUPLICATE_OFFSET);
        replacement.clusterId = original.clusterId;
        replacement.directoryId = original.directoryId;
        replacement.walPosition = original.walPosition;
        replacement.metadataIndex = original.metadataIndex;
        cluster.startBrokers(brokerId + AliasedNetwork.DUPLICATE_OFFSET);
    }

    private void restartControllers() {
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).kill());
        TestCluster.CONTROLLER_IDS.forEach(cluster::startController);
        cluster.runForMs(5_000);
    }

    private void isolateBrokers(int... brokerIds) {
        for (int brokerId : brokerIds) {
            TestCluster.CONTROLLER_IDS.forEach(
                    controllerId -> cluster.simulation.getNetwork().partition(brokerId, controllerId));
        }
    }

    private void assertRefused(ControllerRequest request, String brokerIds) {
        assertThat(cluster.sendRequest(request))
                .isInstanceOfSatisfying(
                        ControllerReply.Failure.class,
                        failure -> assertThat(failure.message()).contains("brokers " + brokerIds, "declare-lost"));
    }
}
