package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.testkit.AliasedNetwork;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R16: the brokers' copies of the metadata, and the members of their majority. */
class BrokerQuorumTest {
    private static final String IMAGE_PATH = "metadata/image";
    private static final ControllerRequest CHANGE = new ControllerRequest.AllocateProducerIds();

    private TestCluster cluster = new TestCluster(3);

    @Test
    void refusesChangesWithoutMajorityUntilBrokersAreDeclaredLost() {
        cluster.killBrokers(1, 2);
        assertThat(((ControllerReply.Failure) cluster.sendRequest(CHANGE)).message())
                .contains("brokers [1, 2] are down", "declare-lost");

        for (int brokerId : List.of(1, 2)) {
            assertThat(cluster.getError(new ControllerRequest.DeclareLost(new BrokerIncarnation(brokerId, 1))))
                    .isEqualTo(ControllerError.NONE);
        }
        assertThat(cluster.getError(CHANGE)).isEqualTo(ControllerError.NONE);
        assertThat(listMemberIds()).containsExactly(3);

        cluster.startBrokers(1, 2);
        assertThat(listMemberIds()).containsExactly(1, 2, 3);
    }

    @Test
    void soleMemberAfterAForcedElectionRefusesChangesUntilTheOthersAreDeclaredLost() {
        PartitionId partitionId = createPartitionWithoutBroker3InIsr();
        cluster.killBrokers(1, 2);
        forceElectionOfBroker3(partitionId);

        for (int brokerId : List.of(1, 2)) {
            assertThat(cluster.sendRequest(CHANGE))
                    .isInstanceOfSatisfying(
                            ControllerReply.Failure.class,
                            failure -> assertThat(failure.message()).contains("a second broker", "declare-lost"));
            cluster.sendRequest(new ControllerRequest.DeclareLost(new BrokerIncarnation(brokerId, 1)));
        }
        assertThat(cluster.getError(CHANGE)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void changeThatPrecedesAForcedElectionIsAcknowledgedOnlyOnceASecondBrokerHasPersistedIt() {
        PartitionId partitionId = createPartitionWithoutBroker3InIsr();
        List.of(1, 2).forEach(id -> cluster.simulation.getNode(id).stallLoops("metadata", 60_000));
        CompletableFuture<ControllerReply> reply = new CompletableFuture<>();
        cluster.getBroker(3).client.sendRequest(CHANGE, 60_000, reply::complete);
        cluster.runForMs(100);
        cluster.killBrokers(1, 2);
        forceElectionOfBroker3(partitionId);
        assertThat(reply).isNotDone();

        cluster.startBrokers(1);
        cluster.waitUntil(reply::isDone);
        assertThat(reply.join()).isInstanceOf(ControllerReply.ProducerIdBlock.class);
        assertThat(listMemberIds()).containsExactly(1, 3);
    }

    private PartitionId createPartitionWithoutBroker3InIsr() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        cluster.killBrokers(3);
        cluster.waitUntil(() -> cluster.listIsrIds(partitionId).equals(List.of(1, 2)));
        List.of(1, 2).forEach(id -> cluster.getBroker(id).changesIsr = false);
        cluster.startBrokers(3);
        return partitionId;
    }

    private void forceElectionOfBroker3(PartitionId partitionId) {
        assertThat(cluster.getError(new ControllerRequest.ForceElection(partitionId, 3)))
                .isEqualTo(ControllerError.NONE);
        assertThat(listMemberIds()).containsExactly(3);
    }

    @Test
    void oneOfTwoMembersConfirmsRestartedControllersOnlyIfTheOtherHasAnEmptyDisk() {
        cluster.killBrokers(1);
        cluster.sendRequest(new ControllerRequest.DeclareLost(new BrokerIncarnation(1, 1)));
        assertThat(listMemberIds()).containsExactly(2, 3);
        cluster.killBrokers(2);
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).kill());
        TestCluster.CONTROLLER_IDS.forEach(cluster::startController);
        cluster.runForMs(5_000);
        assertThat(cluster.controllers.values()).noneMatch(ControllerNode::isActive);

        cluster.getBroker(2).wipeDisk();
        cluster.getBroker(2).startProcess();
        cluster.runForMs(5_000);
        assertThat(cluster.controllers.values()).anyMatch(ControllerNode::isActive);
    }

    @Test
    void firstMembersAreAMajorityOfAllBrokersUnlessOthersAreDeclaredLost() {
        cluster = new TestCluster(1, 3, ControllerSettings.DEFAULTS.withInitialFeatureVersion(FeatureVersion.V1));
        cluster.runForMs(500);
        List.of(1, 2).forEach(id -> cluster.simulation.getNode(id).stallLoops("metadata", 60_000));
        cluster.sendRequest(new ControllerRequest.FinalizeUpgrade());
        cluster.killBrokers(1, 2);
        assertThat(cluster.getImage().getFeatureVersion()).isEqualTo(FeatureVersion.LATEST);
        assertThat(listMemberIds()).isEmpty();

        List.of(1, 2)
                .forEach(id -> cluster.sendRequest(new ControllerRequest.DeclareLost(new BrokerIncarnation(id, 1))));
        assertThat(cluster.getError(CHANGE)).isEqualTo(ControllerError.NONE);
        assertThat(listMemberIds()).containsExactly(3);
    }

    /** Otherwise brokers 1, 4 and 5, whose copies name no members, could recover without the change. */
    @Test
    void noChangeIsAcknowledgedUntilAMajorityOfAllBrokersKnowsTheFirstMembers() {
        cluster = new TestCluster(1, 5, ControllerSettings.DEFAULTS.withInitialFeatureVersion(FeatureVersion.V1));
        cluster.runForMs(500);
        List.of(2, 3, 4, 5).forEach(id -> cluster.simulation.getNode(id).stallLoops("metadata", 60_000));
        cluster.sendRequest(new ControllerRequest.FinalizeUpgrade());
        cluster.killBrokers(2, 3, 4, 5);
        cluster.simulation.getNode(1).stallLoops("metadata", 600_000);
        cluster.startBrokers(2, 3);
        cluster.runForMs(1_000);
        assertThat(cluster.getImage().getHistory().quorum().memberIds()).containsExactly(1, 2, 3);

        assertThat(cluster.getError(CHANGE)).isEqualTo(ControllerError.TIMED_OUT);
        cluster.startBrokers(4);
        assertThat(cluster.getError(CHANGE)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void controllerFailoverNeedsNoMajorityOfBrokers() {
        cluster.killBrokers(1, 2);
        for (int count = 0; count < 6; count++) {
            cluster.failOverController();
            cluster.runForMs(500);
        }
        assertThat(cluster.getError(new ControllerRequest.RefreshMetadata())).isEqualTo(ControllerError.NONE);
    }

    @Test
    void majorityOfTheOldMembersCannotRecoverAfterBrokersWereAdded() {
        cluster.killBrokers(1);
        cluster.startBrokers(4, 5, 6, 7);
        assertThat(listMemberIds()).containsExactly(1, 2, 3, 4, 5, 6, 7);
        cluster.killBrokers(2);
        UUID topicId = cluster.createTopic("newer", 1);
        cluster.killBrokers(3, 4, 5, 6, 7);
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).kill());
        List.of(1, 2).forEach(id -> cluster.getBroker(id).startProcess());
        assertThat(runRecovery(9001).exceptionNow()).hasMessageContaining("[1, 2, 3, 4, 5, 6, 7], but only [1, 2]");

        List.of(6, 7).forEach(id -> cluster.getBroker(id).startProcess());
        assertThat(runRecovery(9001).exceptionNow()).hasMessageContaining("brokers [3, 4, 5] did not answer");

        List.of(4, 5).forEach(id -> cluster.getBroker(id).startProcess());
        assertThat(runRecovery(9001).join().image().findTopic(topicId)).isNotNull();
    }

    @Test
    void decommissionedBrokersLeaveTheMajorityBeforeTheyStop() {
        cluster.startBrokers(4, 5, 6);
        List.of(1, 2, 3).forEach(id -> cluster.sendRequest(new ControllerRequest.Decommission(id)));
        assertThat(listMemberIds()).containsExactly(4, 5, 6);
    }

    @Test
    void onlyAControllerMayReadTheImageOrRaiseTheGeneration() {
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).kill());
        assertThat(runRecovery(8).exceptionNow()).hasMessageContaining("no broker answered");
        assertThat(runRecovery(9001).join().generation()).isEqualTo(1);
    }

    @Test
    void concurrentRecoveriesNeverShareAGeneration() {
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).kill());
        List<CompletableFuture<ClusterRecovery.Result>> results =
                TestCluster.CONTROLLER_IDS.stream().map(this::startRecovery).toList();
        cluster.waitUntil(() -> results.stream().allMatch(CompletableFuture::isDone));
        assertThat(results)
                .filteredOn(result -> !result.isCompletedExceptionally())
                .extracting(result -> result.join().generation())
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    /** 257 divides 2^40 + 1, so a snapshot at the generation's first index would be followed by another after one entry. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void recoveredLogReplicatesWithAnySnapshotInterval(long seed) {
        cluster = new TestCluster(seed, 3, TestCluster.WITHOUT_BALANCING);
        cluster.raftSettings = RaftSettings.DEFAULTS.withSnapshotIntervalEntries(257);
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).kill());
        runRecovery(9001).join();
        cluster.simulation.getNode(9001).kill();
        TestCluster.CONTROLLER_IDS.forEach(cluster::startController);
        cluster.waitUntil(() -> cluster.controllers.get(9003).getImage().getGeneration() == 1);
        cluster.simulation.getNode(9003).stallLoops("raft", 30);
        cluster.waitUntil(() -> cluster.controllers.values().stream().allMatch(ControllerNode::isCaughtUp));
        assertThat(cluster.getError(CHANGE)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void writesNothingUntilTheUpgradeIsFinalized() {
        cluster = new TestCluster(1, 3, TestCluster.WITHOUT_BALANCING.withInitialFeatureVersion(FeatureVersion.V1));
        UUID topicId = cluster.createTopic("t", 1);
        assertThat(cluster.brokers.values())
                .allMatch(broker -> broker.node.getDisk().listDirectory("").isEmpty());

        assertThat(cluster.getError(new ControllerRequest.FinalizeUpgrade())).isEqualTo(ControllerError.NONE);
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).kill());
        assertThat(runRecovery(9001).join().image().findTopic(topicId)).isNotNull();
    }

    @Test
    void appendsOnlyTheChangeAndBoundsTheFile() {
        SimulatedDisk disk = cluster.getBroker(1).node.getDisk();
        cluster.brokers.values().forEach(broker -> broker.startsEpochs = false);
        cluster.createTopic("t", 100);
        long initialBytes = disk.getFileSize(IMAGE_PATH);
        cluster.sendRequest(CHANGE);
        cluster.runForMs(500);
        assertThat(disk.getFileSize(IMAGE_PATH) - initialBytes).isBetween(1L, 100L);

        long syncCount = disk.getSyncCount();
        cluster.runForMs(5_000);
        assertThat(disk.getSyncCount()).isEqualTo(syncCount);

        for (int count = 0; count < 50; count++) {
            cluster.sendRequest(new ControllerRequest.DeleteTopic(cluster.createTopic("u", 100)));
        }
        assertThat(disk.getFileSize(IMAGE_PATH)).isLessThan(80_000).isLessThan(25 * initialBytes);
    }

    @Test
    void replacesADamagedCopyAndRetriesOnAFullDisk() {
        SimulatedDisk disk = cluster.getBroker(1).node.getDisk();
        cluster.killBrokers(1, 2);
        disk.flipBit(IMAGE_PATH, 8 * 40);
        cluster.startBrokers(1);
        assertThat(cluster.getError(CHANGE)).isEqualTo(ControllerError.NONE);

        disk.setCapacityBytes(0);
        disk.failNextSync();
        assertThat(((ControllerReply.Failure) cluster.sendRequest(CHANGE)).message())
                .contains("has not persisted");
        disk.setCapacityBytes(1 << 20);
        assertThat(cluster.getError(CHANGE)).isEqualTo(ControllerError.NONE);
        assertThat(disk.getOpenFileCount()).isEqualTo(1);
    }

    @Test
    void replacementAfterRecoveryDoesNotFenceAnIsolatedMember() {
        ControllerRequest election = new ControllerRequest.ForceElection(recoverWithIsolatedIsr(false), 3);
        cluster.startBrokers(4 + AliasedNetwork.DUPLICATE_OFFSET);

        assertThat(((ControllerReply.Failure) cluster.sendRequest(election)).message())
                .contains("brokers [5] are unreachable and may still acknowledge writes");
    }

    @Test
    void refusesForcedElectionAfterRecoveryWhileADecommissioningMemberIsIsolated() {
        ControllerRequest election = new ControllerRequest.ForceElection(recoverWithIsolatedIsr(true), 3);

        assertThat(cluster.getError(election)).isEqualTo(ControllerError.TIMED_OUT);
    }

    @Test
    void replacementAfterRecoveryDoesNotFenceADecommissioningMember() {
        ControllerRequest election = new ControllerRequest.ForceElection(recoverWithIsolatedIsr(true), 3);
        cluster.startBrokers(4 + AliasedNetwork.DUPLICATE_OFFSET);
        cluster.runForMs(5_000);

        assertThat(cluster.getError(election)).isEqualTo(ControllerError.TIMED_OUT);
        assertThat(((ControllerReply.Failure) cluster.sendRequest(election)).message())
                .contains("brokers [5] are unreachable and may still acknowledge writes");
    }

    /** Brokers 4 and 5 form the ISR. They take part in the recovery, and lose the controllers before they register. */
    private PartitionId recoverWithIsolatedIsr(boolean decommissionsFollower) {
        cluster.startBrokers(4, 5, 6);
        PartitionId partitionId = cluster.createPartition(4, 5, 3);
        cluster.killBrokers(3);
        cluster.waitUntil(() -> cluster.listIsrIds(partitionId).equals(List.of(4, 5)));
        if (decommissionsFollower) {
            cluster.getBroker(4).changesIsr = false;
            cluster.sendRequest(new ControllerRequest.Decommission(5));
            cluster.waitUntil(() ->
                    !cluster.getImage().getHistory().quorum().listBrokerIds().contains(5));
        }
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).kill());
        runRecovery(9001).join();
        cluster.simulation.getNode(9001).kill();
        for (int controllerId : TestCluster.CONTROLLER_IDS) {
            List.of(4, 5).forEach(brokerId -> cluster.simulation.getNetwork().partition(brokerId, controllerId));
            cluster.startController(controllerId);
        }
        cluster.waitUntil(() -> cluster.controllers.values().stream().allMatch(ControllerNode::isCaughtUp));
        cluster.runForMs(5_000);
        cluster.startBrokers(3);
        return partitionId;
    }

    private List<Integer> listMemberIds() {
        cluster.runForMs(1_000);
        return cluster.getImage().getHistory().quorum().listBrokerIds();
    }

    /** Runs on an empty disk, and knows only broker 1. */
    private CompletableFuture<ClusterRecovery.Result> startRecovery(int nodeId) {
        SimulatedNode node = cluster.simulation.getNode(nodeId);
        node.kill();
        node.getDisk().wipe();
        return ClusterRecovery.recoverMetadata(
                AliasedNetwork.startRuntime(node),
                new ClusterRecovery.Options(
                        cluster.voters.containsKey(nodeId)
                                ? cluster.voters
                                : Map.of(nodeId, new Endpoint("localhost", nodeId)),
                        cluster.raftSettings,
                        Map.of(1, new Endpoint("localhost", 1)),
                        Set.of(),
                        300));
    }

    private CompletableFuture<ClusterRecovery.Result> runRecovery(int nodeId) {
        CompletableFuture<ClusterRecovery.Result> result = startRecovery(nodeId);
        cluster.waitUntil(result::isDone);
        return result;
    }
}
