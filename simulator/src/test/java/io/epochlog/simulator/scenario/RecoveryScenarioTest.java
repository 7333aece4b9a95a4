package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scenarios of R16 on a whole cluster. */
final class RecoveryScenarioTest {
    private static final UUID NEWER_TOPIC_ID = new UUID(2, 2);
    private static final ControllerRequest CREATE_NEWER_TOPIC =
            new ControllerRequest.CreateTopic(NEWER_TOPIC_ID, "newer", 1, 3, List.of(), Map.of(), false);

    private ClusterScenario scenario = new ClusterScenario();

    @Test
    void restoreFromBeforeReassignmentTopicAndProducerIdsLosesNothing() {
        scenario = new ClusterScenario(6, List.of(List.of(A, B, C)));
        scenario.commitRecords(A, 10);
        Map<Integer, SimulatedDisk.Snapshot> backup = scenario.cluster.backUpControllers();
        executeRequest(A, new ControllerRequest.Reassign(PARTITION_ID, List.of(3, 4, 5)));
        executeRequest(A, CREATE_NEWER_TOPIC);
        long producerId = allocateProducerId();
        scenario.waitUntil(
                () -> scenario.cluster.isHealthy() && scenario.describeLog(A).equals("no log"));

        killNodes(scenario.cluster.getBrokerIds());
        scenario.cluster.restoreControllers(backup);
        startNodes(scenario.cluster.listNodeIds());
        assertInactive("does not descend", "epochlog cluster recover");
        scenario.awaitLog("1:[0,10)", 3, 4, 5);

        recoverCluster();
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.awaitLog("1:[0,10)", 3, 4, 5);
        assertThat(scenario.getState().replicas()).containsExactly(3, 4, 5);
        assertThat(scenario.getImage().findTopic(NEWER_TOPIC_ID)).isNotNull();
        assertThat(allocateProducerId()).isGreaterThan(producerId);
        scenario.commitRecords(scenario.getLeaderId(), 1);
    }

    @Test
    void higherIndexOfAnotherBranchIsRefusedAndTheHaltOutlastsItsCause() {
        scenario.runForMs(500);
        Map<Integer, SimulatedDisk.Snapshot> backup = scenario.cluster.backUpControllers();
        stallMetadataWrites(A, B);
        scenario.partitionNode(A, SimulatedCluster.CONTROLLER_IDS);
        scenario.partitionNode(B, SimulatedCluster.CONTROLLER_IDS);
        executeRequest(C, new ControllerRequest.SetDraining(C, true));
        scenario.cluster.restoreControllers(backup);
        scenario.getNode(C).pause();
        scenario.simulation.getNetwork().unblockAllLinks();
        killNodes(List.of(A, B));
        startNodes(scenario.cluster.listNodeIds());
        scenario.startBrokers(A, B);
        executeRequest(A, CREATE_NEWER_TOPIC);
        ControllerChannel channel = scenario.getBroker(C).node().getController();
        long refusingIndex = channel.getImage().getIndex();
        assertThat(scenario.getImage().getIndex()).isGreaterThan(refusingIndex);

        scenario.getNode(C).resume();
        assertInactive("does not descend from that of brokerId=2");
        assertThat(channel.getImage().getIndex()).isEqualTo(refusingIndex);
        killNodes(scenario.cluster.listNodeIds());
        startNodes(List.of(A, B, 100, 101, 102));
        assertInactive("does not descend from that of brokerId=2");

        scenario.cluster.startNode(C);
        recoverCluster();
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getImage().findTopic(NEWER_TOPIC_ID)).isNotNull();
    }

    @Test
    void staleBrokerAndEmptyDiskAreNoMajority() {
        scenario.runForMs(500);
        scenario.getNode(C).kill();
        scenario.runForMs(500);
        Map<Integer, SimulatedDisk.Snapshot> backup = scenario.cluster.backUpControllers();
        executeRequest(A, CREATE_NEWER_TOPIC);
        killNodes(List.of(A, B));
        scenario.getNode(B).getDisk().wipe();
        scenario.cluster.restoreControllers(backup);
        startNodes(List.of(B, C, 100, 101, 102));

        assertInactive("a majority of brokers [0, 1, 2] confirms their metadata; so far [2] did");
        assertThat(runRecovery(100, Set.of()).exceptionNow())
                .hasMessageContaining("majority of brokers [0, 1, 2], but only [2]");
        assertThat(runRecovery(100, Set.of(B, C)).exceptionNow())
                .hasMessageContaining("brokerId=2 is named in --lost-brokers");

        scenario.cluster.startNode(A);
        recoverCluster();
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getImage().findTopic(NEWER_TOPIC_ID)).isNotNull();
    }

    @Test
    void emptyControllersLeaveRunningBrokersServing() {
        scenario.cluster.restoreControllers(Map.of());
        startNodes(SimulatedCluster.CONTROLLER_IDS);
        assertInactive("the controllers have no metadata", "epochlog cluster recover");
        scenario.commitRecords(A, 5);

        recoverCluster();
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.awaitLog("1:[0,5)", A, B, C);
    }

    @ParameterizedTest(name = "controllersAreLost={0}")
    @ValueSource(booleans = {false, true})
    void changesTakeEffectOnlyOnceAMajorityHasPersistedThem(boolean controllersAreLost) {
        scenario = new ClusterScenario(4, List.of(List.of(A, B, C)));
        scenario.commitRecords(A, 10);
        // Retention keeps the last batch.
        scenario.commitRecords(A, 1);
        stallMetadataWrites(A, B, C);
        List<ControllerReply> replies = new ArrayList<>();
        List<ControllerRequest> requests = List.of(
                CREATE_NEWER_TOPIC,
                new ControllerRequest.AllocateProducerIds(),
                new ControllerRequest.DeleteRecords(
                        PARTITION_ID, scenario.getState().epoch(), 4),
                new ControllerRequest.AlterTopicSettings(TOPIC_ID, Map.of("retention.bytes", "0"), List.of(), false),
                new ControllerRequest.Reassign(PARTITION_ID, List.of(A, B, D)));
        requests.forEach(request -> scenario.cluster.sendRequest(A, request, replies::add));
        scenario.runForMs(2_500);

        assertThat(replies).isEmpty();
        assertThat(scenario.getImage()
                        .findPartition(new PartitionId(NEWER_TOPIC_ID, 0))
                        .lastStart())
                .isNull();
        assertThat(scenario.getState().replicas()).containsExactly(A, B, C);
        assertThat(scenario.getLog(A).getLogStartOffset()).isZero();

        if (controllersAreLost) {
            killNodes(scenario.cluster.listNodeIds());
            startNodes(List.of(A, B, C));
            loseAndRecoverControllers();
            declareLost(A, D);
            scenario.waitUntil(() -> scenario.getImage().getHistory().isGenerationStable());
            scenario.startBrokers(D);
        } else {
            scenario.waitUntil(() -> replies.size() == requests.size());
            assertThat(replies).noneMatch(ControllerReply.Failure.class::isInstance);
        }
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.runForMs(10_000);
        assertThat(scenario.getState().replicas()).containsExactly(A, B, controllersAreLost ? C : D);
        assertThat(scenario.getLog(A).getLogStartOffset()).isEqualTo(controllersAreLost ? 0 : 10);
    }

    @Test
    void topicWhoseDeletionIsUndoneKeepsItsRecords() {
        scenario.commitRecords(A, 10);
        stallMetadataWrites(A, B);
        scenario.cluster.sendRequest(A, new ControllerRequest.DeleteTopic(TOPIC_ID), _ -> {});
        scenario.runForMs(2_000);
        assertThat(scenario.getImage().isTopicDeleted(TOPIC_ID)).isTrue();
        killNodes(scenario.cluster.listNodeIds());
        startNodes(List.of(A, B));

        loseAndRecoverControllers();
        declareLost(A, C);
        scenario.waitUntil(() -> scenario.getImage().getHistory().isGenerationStable());
        scenario.startBrokers(C);
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.awaitLog("1:[0,10)", A, B, C);
    }

    @Test
    void nothingIsElectedUntilAMajorityHasPersistedTheGeneration() {
        scenario.runForMs(500);
        scenario.cluster.restoreControllers(Map.of());
        runRecovery(100, Set.of()).join();
        stallMetadataWrites(A, B);
        scenario.cluster.endRecovery();
        scenario.runForMs(2_500);
        assertThat(scenario.getImage().getBrokers()).allMatch(BrokerState::live);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
        scenario.waitUntil(scenario.cluster::isHealthy);
    }

    @Test
    void failoverDoesNotWaitForTheBrokersCopies() {
        stallMetadataWrites(A, B, C);
        scenario.cluster.sendRequest(B, CREATE_NEWER_TOPIC, _ -> {});
        scenario.runForMs(100);
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        scenario.commitRecords(B, 1);
        assertThat(scenario.getImage().getHistory().isStable()).isFalse();
    }

    @ParameterizedTest(name = "controllersAreLost={0}")
    @ValueSource(booleans = {false, true})
    void newLeaderDeletesRecordsOnlyOnceAMajorityHasPersistedTheDeletion(boolean controllersAreLost) {
        scenario.commitRecords(A, 10);
        stallMetadataWrites(A, B, C);
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, 4);
        scenario.cluster.sendRequest(
                A,
                new ControllerRequest.DeleteRecords(
                        PARTITION_ID, scenario.getState().epoch(), 4),
                _ -> {});
        scenario.runForMs(100);
        scenario.getNode(A).kill();
        scenario.runForMs(2_000);
        assertThat(scenario.getLeaderId()).isEqualTo(B);
        assertThat(scenario.getLog(B).getLogStartOffset()).isZero();

        if (controllersAreLost) {
            killNodes(scenario.cluster.listNodeIds());
            startNodes(List.of(A, B, C));
            loseAndRecoverControllers();
        }
        scenario.startBrokers(A);
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getLog(scenario.getLeaderId()).getLogStartOffset()).isEqualTo(controllersAreLost ? 0 : 4);
    }

    @Test
    void emptiedBrokerThatConnectsFirstCreatesNoClusterOnEmptyControllers() {
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();
        scenario.cluster.restoreControllers(Map.of());
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).pause());
        startNodes(scenario.cluster.listNodeIds());
        scenario.runForMs(250);
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).resume());

        assertInactive("have no metadata", "epochlog cluster recover");
    }

    @Test
    void recoveredIsrIsNotTrustedAndSilentReplicaMustBeDeclaredLost() {
        scenario = new ClusterScenario(5, List.of(List.of(A, B, C)));
        stallMetadataWrites(3, 4);
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 10);
        killNodes(scenario.cluster.listNodeIds());
        startNodes(List.of(C, 3, 4));
        scenario.cluster.restoreControllers(Map.of());
        recoverCluster(B);
        scenario.runForMs(10_000);
        assertThat(scenario.listIsr()).containsExactly(A, B, C);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);

        scenario.startBrokers(B);
        scenario.runForMs(10_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);

        declareLost(B, A);
        scenario.awaitLog("1:[0,10)", B, C);
    }

    @ParameterizedTest(name = "diskIsRolledBack={0}")
    @ValueSource(booleans = {false, true})
    void lostLogDoesNotCountUntilItHasRejoinedTheIsr(boolean diskIsRolledBack) {
        scenario.runForMs(500);
        SimulatedDisk.Snapshot oldDisk = scenario.getNode(B).getDisk().captureSnapshot();
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 10);
        scenario.runForMs(1_500);
        killNodes(List.of(A, B));
        if (diskIsRolledBack) {
            scenario.getNode(B).getDisk().restoreSnapshot(oldDisk);
        } else {
            scenario.getNode(B).getDisk().wipe();
        }
        scenario.startBrokers(B, C);
        scenario.runForMs(500);
        killNodes(scenario.cluster.listNodeIds());
        startNodes(List.of(B, C));

        loseAndRecoverControllers();
        scenario.runForMs(10_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);

        scenario.startBrokers(A);
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.runForMs(500);
        scenario.getNode(A).kill();
        loseAndRecoverControllers();
        declareLost(B, A);
        scenario.waitUntil(() -> scenario.getLeaderId() >= 0);
        scenario.awaitLog("1:[0,10)", B, C);
    }

    /** The record counts move the end of the WAL across several files. */
    @ParameterizedTest(name = "batchCount={0}")
    @ValueSource(ints = {3, 6, 9, 12, 15})
    void brokerWithoutItsNewestWalFileIsNotElectedByARecovery(int batchCount) throws IOException {
        scenario.runForMs(500);
        scenario.getNode(C).kill();
        for (int index = 1; index < batchCount; index++) {
            scenario.commitRecords(A, 1);
        }
        SimulatedDisk disk = scenario.getNode(B).getDisk();
        Map<String, ByteBuffer> previousContents = new HashMap<>();
        for (String path : disk.listFiles("wal/")) {
            previousContents.put(path, disk.readFile(path));
        }
        scenario.commitRecords(A, 1);
        killNodes(scenario.cluster.listNodeIds());
        for (String path : disk.listFiles("wal/")) {
            if (!disk.readFile(path).equals(previousContents.get(path))) {
                disk.deleteTree(path);
            }
        }

        startNodes(List.of(B, C));
        loseAndRecoverControllers();
        scenario.startBrokers(B);
        declareLost(B, A);
        scenario.runForMs(10_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);

        scenario.recoverBrokers(A);
        scenario.awaitLog("1:[0," + batchCount + ")", A, B, C);
    }

    @Test
    void lastBrokerIsForcedToLeadWithTheControllersNewerMetadata() {
        scenario.commitRecords(A, 3);
        scenario.runForMs(500);
        scenario.getNode(C).kill();
        executeRequest(A, CREATE_NEWER_TOPIC);
        scenario.runForMs(500);
        killNodes(scenario.cluster.listNodeIds());
        startNodes(List.of(C, 100, 101, 102));
        assertInactive("--lost-brokers");

        recoverCluster(A, B);
        scenario.runForMs(1_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);
        assertThat(scenario.getImage().findTopic(NEWER_TOPIC_ID)).isNotNull();
        executeRequest(C, new ControllerRequest.ForceElection(PARTITION_ID, C));
        scenario.awaitLeader(2, C);
        scenario.getNode(A).getDisk().wipe();
        scenario.startBrokers(A);
        scenario.waitUntil(() -> scenario.isEpochCommitted(C, PARTITION_ID));
        assertThat(scenario.connectClient(C).fetchRecords(0, -1)).isEqualTo("offsets=[0, 1, 2]");
    }

    @Test
    void forcedLeaderKeepsEpochsThatTheRecoveredImageLacks() {
        stallMetadataWrites(C);
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        scenario.commitRecords(B, 3);
        killNodes(scenario.cluster.listNodeIds());
        scenario.cluster.restoreControllers(Map.of());
        scenario.cluster.startNode(C);

        recoverCluster(A, B);
        scenario.runForMs(1_000);
        executeRequest(C, new ControllerRequest.ForceElection(PARTITION_ID, C));
        scenario.awaitLeader(3, C);
        assertThat(scenario.describeLog(C)).contains("2:[0,3)");
    }

    /** A consumer has read epoch 2, which begins at offset 5. C ends at 3, and is forced to lead before the recovery. */
    @ParameterizedTest(name = "holderReturns={0}")
    @ValueSource(booleans = {false, true})
    void divergenceIsExactWithARebuiltOrLostLineage(boolean holderReturns) {
        scenario.commitRecords(A, 3);
        scenario.awaitLog("1:[0,3)", A, B, C);
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 2);
        executeRequest(A, new ControllerRequest.SetDraining(A, true));
        scenario.awaitLeader(2, B);
        int consumerEpoch = scenario.getState().epoch();
        scenario.commitRecords(B, 2);
        killNodes(List.of(A, B));
        scenario.startBrokers(C);
        scenario.waitUntil(() -> scenario.getLeaderId() == -1);
        executeRequest(C, new ControllerRequest.ForceElection(PARTITION_ID, C));
        scenario.awaitLeader(3, C);

        loseAndRecoverControllers();
        scenario.getNode(A).getDisk().wipe();
        if (!holderReturns) {
            scenario.getNode(B).getDisk().wipe();
        }
        scenario.startBrokers(A);
        declareLost(C, B);
        scenario.runForMs(1_000);
        executeRequest(C, new ControllerRequest.ForceElection(PARTITION_ID, C));
        scenario.startBrokers(B);
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.connectClient(C).findEpochEnd(consumerEpoch)).endsWith(":3");
    }

    /** Offset 2 is inside the only batch. */
    @ParameterizedTest(name = "logStartOffset={0}")
    @ValueSource(longs = {0, 2})
    void unassignedReplicaQuarantinesItsRecordsWhileTheLineageIsUnknown(long logStartOffset) {
        scenario = new ClusterScenario(5, List.of(List.of(A, B, C)));
        scenario.runForMs(500);
        scenario.getNode(C).kill();
        SimulatedDisk.Snapshot diskWithoutRecords =
                scenario.getNode(C).getDisk().captureSnapshot();
        scenario.commitRecords(A, 5);
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, logStartOffset);
        assertThat(scenario.connectClient(A).deleteRecords(logStartOffset))
                .isEqualTo("logStartOffset=" + logStartOffset);
        scenario.runForMs(500);
        killNodes(List.of(A, B));
        scenario.startBrokers(C);
        scenario.waitUntil(() -> scenario.getLeaderId() == -1);
        executeRequest(C, new ControllerRequest.ForceElection(PARTITION_ID, C));
        executeRequest(C, new ControllerRequest.Reassign(PARTITION_ID, List.of(C, 3, 4)));
        scenario.waitUntil(() -> scenario.getState().targetReplicas().isEmpty());
        scenario.runForMs(500);
        scenario.cluster.restoreControllers(Map.of());
        startNodes(List.of(A, B));
        runRecovery(100, Set.of()).join();
        killNodes(List.of(C, 3, 4));
        scenario.getNode(C).getDisk().restoreSnapshot(diskWithoutRecords);
        scenario.cluster.endRecovery();

        scenario.startBrokers(A, B, C);
        declareLost(C, 3);
        declareLost(C, 4);
        scenario.waitUntil(() -> scenario.describeLog(A).equals("no log"));
        assertThat(scenario.getNode(A).getDisk().listFiles("quarantine/")).isNotEmpty();
    }

    @Test
    void brokerWithNewIdRegistersOnceAfterRecovery() {
        scenario.runForMs(500);
        loseAndRecoverControllers();
        scenario.cluster.startNode(D);
        scenario.runForMs(3_000);

        assertThat(scenario.getImage().findBroker(D).identity().incarnation())
                .isEqualTo(Generations.getRecoveredIncarnation(1) + 1);
        assertThat(scenario.getBroker(D).node().isServing()).isTrue();
    }

    @Test
    void brokerRestoredAfterRecoveryIsNotElectedWhileIntactReplicaIsSilent() {
        scenario = new ClusterScenario(5, List.of(List.of(A, B, C)));
        scenario.runForMs(500);
        SimulatedDisk.Snapshot oldDisk = scenario.getNode(B).getDisk().captureSnapshot();
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 10);
        killNodes(scenario.cluster.listNodeIds());
        scenario.cluster.restoreControllers(Map.of());
        startNodes(scenario.cluster.getBrokerIds());
        runRecovery(100, Set.of()).join();

        killNodes(List.of(A, B));
        scenario.getNode(B).getDisk().restoreSnapshot(oldDisk);
        scenario.cluster.endRecovery();
        scenario.startBrokers(B, C);
        scenario.runForMs(10_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);

        scenario.recoverBrokers(A);
        scenario.awaitLog("1:[0,10)", A, B, C);
    }

    @Test
    void restoredControllersElectNothingThatTwoSilentReplicasCouldContradict() {
        scenario = new ClusterScenario(5, List.of(List.of(A, B, C, D)));
        scenario.runForMs(500);
        Map<Integer, SimulatedDisk.Snapshot> backup = scenario.cluster.backUpControllers();
        killNodes(List.of(C, D, 4));
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B)));
        scenario.commitRecords(A, 10);
        scenario.runForMs(500);
        killNodes(List.of(A, B));
        scenario.cluster.restoreControllers(backup);
        startNodes(List.of(C, D, 4, 100, 101, 102));
        scenario.runForMs(10_000);
        scenario.getNode(scenario.cluster.findActiveControllerId()).kill();
        scenario.runForMs(10_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);

        startNodes(List.of(A, B));
        assertInactive("does not descend");
        recoverCluster();
        scenario.awaitLog("1:[0,10)", A, B, C, D);
    }

    @Test
    void brokersThatWereDeclaredLostCannotRecoverAlone() {
        scenario = new ClusterScenario(5, List.of(List.of(A, B, C)));
        scenario.runForMs(500);
        killNodes(List.of(A, B, C));
        scenario.runForMs(500);
        List.of(A, B, C).forEach(brokerId -> declareLost(D, brokerId));
        executeRequest(D, CREATE_NEWER_TOPIC);
        killNodes(scenario.cluster.listNodeIds());
        scenario.cluster.restoreControllers(Map.of());
        startNodes(List.of(A, B, C));

        assertThatThrownBy(runRecovery(100, Set.of())::join).hasMessageContaining("brokers [3, 4] did not answer");
    }

    @ParameterizedTest(name = "silentBrokerKeepsRunning={0}")
    @ValueSource(booleans = {false, true})
    void changeThatOnlyTheSilentBrokerHoldsSurvivesRecovery(boolean silentBrokerKeepsRunning) {
        scenario.runForMs(500);
        SimulatedDisk.Snapshot oldDisk = scenario.getNode(B).getDisk().captureSnapshot();
        scenario.getNode(C).kill();
        executeRequest(A, CREATE_NEWER_TOPIC);
        scenario.getNode(A).pause();
        killNodes(silentBrokerKeepsRunning ? List.of(B) : List.of(A, B));
        scenario.cluster.restoreControllers(Map.of());
        scenario.getNode(B).getDisk().restoreSnapshot(oldDisk);
        startNodes(List.of(B, C));
        recoverCluster();
        scenario.runForMs(5_000);

        scenario.getNode(A).resume();
        scenario.cluster.startNode(A);
        assertInactive("does not descend from that of brokerId=0");
        recoverCluster();
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getImage().findTopic(NEWER_TOPIC_ID)).isNotNull();
    }

    @Test
    void controllersKeepTheirMetadataIfAllBrokersAreLost() {
        scenario.runForMs(2_000);
        killNodes(scenario.cluster.listNodeIds());
        List.of(A, B, C)
                .forEach(brokerId -> scenario.getNode(brokerId).getDisk().wipe());
        startNodes(scenario.cluster.listNodeIds());
        assertInactive("--lost-brokers");

        recoverCluster(A, B, C);
        scenario.startBrokers(A, B, C);
        executeRequest(A, CREATE_NEWER_TOPIC);
        assertThat(scenario.getImage().findTopic(TOPIC_ID)).isNotNull();
    }

    @ParameterizedTest(name = "targetCount={0}")
    @ValueSource(ints = {3, 4, 5})
    void cancellationAfterRecoveryRestoresTheOriginalReplicas(int targetCount) {
        scenario = new ClusterScenario(5, List.of(List.of(A, B, C, D)));
        scenario.runForMs(500);
        scenario.partitionNode(4, List.of(A, B, C, D));
        executeRequest(
                A,
                new ControllerRequest.Reassign(
                        PARTITION_ID, List.of(4, D, C, B, A).subList(0, targetCount)));
        loseAndRecoverControllers();
        scenario.runForMs(2_000);

        executeRequest(A, new ControllerRequest.CancelReassignment(PARTITION_ID));
        assertThat(scenario.getState().getFinalReplicas()).containsExactly(A, B, C, D);
    }

    /** The delays interrupt each query of the command. The first query waits 300 ms for the powered-off controllers. */
    @ParameterizedTest(name = "killDelayMs={0}")
    @ValueSource(ints = {100, 320, 340, 360, 380, 400})
    void brokerThatOnlyInterruptedRecoveriesReachedAcceptsTheSuccessfulOne(int killDelayMs) {
        scenario.commitRecords(A, 10);
        scenario.runForMs(2_000);
        scenario.simulation.getNetwork().setDelayNanos(9_000_000, 10_000_000);
        scenario.cluster.restoreControllers(Map.of());
        for (int attemptIndex = 0; attemptIndex < 3; attemptIndex++) {
            CompletableFuture<ClusterRecovery.Result> attempt = scenario.cluster.startRecovery(100, Set.of(), 300);
            scenario.runForMs(killDelayMs);
            killNodes(List.of(A, B));
            scenario.waitUntil(attempt::isDone);
            startNodes(List.of(A, B));
            scenario.runForMs(500);
        }
        scenario.getNode(C).kill();
        recoverCluster();

        scenario.cluster.startNode(C);
        scenario.runForMs(5_000);

        assertThat(scenario.cluster.findInactiveReason()).isNull();
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.awaitLog("1:[0,10)", A, B, C);
    }

    @Test
    void interruptedRecoveryIsRepeatedOnAnyController() {
        scenario.commitRecords(A, 10);
        scenario.cluster.restoreControllers(Map.of());
        int operationCount = 0;
        for (boolean completed = false; !completed; operationCount++) {
            int controllerId = SimulatedCluster.CONTROLLER_IDS.get(operationCount % 3);
            scenario.getNode(controllerId).kill();
            scenario.getNode(controllerId).getDisk().wipe();
            CompletableFuture<ClusterRecovery.Result> attempt =
                    scenario.cluster.startRecovery(controllerId, Set.of(), 300);
            scenario.getNode(controllerId).getDisk().crashAfterOperations(operationCount);
            scenario.waitUntil(
                    () -> attempt.isDone() || !scenario.getNode(controllerId).isRunning());
            completed = attempt.isDone();
            scenario.getNode(controllerId).getDisk().clearFaults();
            scenario.cluster.endRecovery();
            scenario.runForMs(operationCount % 2 * 1_500L);
        }
        assertThat(operationCount).isGreaterThan(10);

        recoverCluster();
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.awaitLog("1:[0,10)", A, B, C);
    }

    private void executeRequest(int brokerId, ControllerRequest request) {
        assertThat(scenario.callController(brokerId, request)).isNotInstanceOf(ControllerReply.Failure.class);
    }

    private void declareLost(int senderId, int brokerId) {
        executeRequest(
                senderId,
                new ControllerRequest.DeclareLost(
                        scenario.getImage().findBroker(brokerId).identity()));
    }

    private long allocateProducerId() {
        return ((ControllerReply.ProducerIdBlock)
                        scenario.callController(A, new ControllerRequest.AllocateProducerIds()))
                .firstProducerId();
    }

    private void stallMetadataWrites(int... brokerIds) {
        scenario.runForMs(500);
        Arrays.stream(brokerIds).forEach(brokerId -> scenario.getNode(brokerId).stallLoops("metadata", 3_000));
    }

    private void killNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> scenario.getNode(nodeId).kill());
    }

    private void startNodes(List<Integer> nodeIds) {
        nodeIds.forEach(scenario.cluster::startNode);
    }

    private void assertInactive(String... expectedParts) {
        scenario.runForMs(5_000);
        assertThat(scenario.cluster.findActiveControllerId()).isEqualTo(-1);
        assertThat(scenario.cluster.findInactiveReason()).contains(expectedParts);
    }

    private CompletableFuture<ClusterRecovery.Result> runRecovery(int controllerId, Set<Integer> lostBrokerIds) {
        killNodes(SimulatedCluster.CONTROLLER_IDS);
        scenario.runForMs(100);
        CompletableFuture<ClusterRecovery.Result> result =
                scenario.cluster.startRecovery(controllerId, lostBrokerIds, 300);
        scenario.waitUntil(result::isDone);
        return result;
    }

    private void recoverCluster(Integer... lostBrokerIds) {
        int generation = runRecovery(101, Set.of(lostBrokerIds)).join().generation();
        scenario.cluster.endRecovery();
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0);
        assertThat(scenario.getImage().getGeneration()).isEqualTo(generation);
    }

    private void loseAndRecoverControllers() {
        scenario.cluster.restoreControllers(Map.of());
        recoverCluster();
    }
}
