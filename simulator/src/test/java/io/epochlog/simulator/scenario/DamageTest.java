package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Scenarios of R14 on a whole cluster. */
final class DamageTest {
    private static final List<Integer> REPLICA_IDS = List.of(A, B, C);

    /** False for a leader before 0.4.0. */
    private boolean commitsExpiries = true;

    private ClusterScenario scenario = new ClusterScenario(4, List.of(REPLICA_IDS));

    @Test
    void rebuildsFourthReplicaFromThreeDamagedOnes() {
        commitBatches(6);
        restartWithEmptyCaches(REPLICA_IDS);
        REPLICA_IDS.forEach(brokerId -> flipBit(brokerId, Scenario.PARTITION_ID, 1 + brokerId));
        List<BrokerIncarnation> incarnations = listIncarnations();
        scenario.callController(A, new ControllerRequest.Reassign(Scenario.PARTITION_ID, List.of(A, B, C, D)));
        scenario.waitUntil(() -> scenario.listIsr().contains(D));
        awaitIdenticalLogs(6, List.of(A, B, C, D));
        assertThat(listIncarnations()).isEqualTo(incarnations);
    }

    @Test
    void consumerGetsRetriableErrorUntilLeaderHasRepairedFromFollower() {
        commitBatches(6);
        restartWithEmptyCaches(REPLICA_IDS);
        PartitionState state = scenario.getState();
        KafkaTestClient client = scenario.connectClient(scenario.getLeaderId());

        flipBit(scenario.getLeaderId(), Scenario.PARTITION_ID, 0);
        assertThat(client.fetchRecords(0, -1)).isEqualTo("KAFKA_STORAGE_ERROR");
        scenario.runForMs(500);
        assertThat(client.fetchRecords(0, -1)).startsWith("offsets=[0, 1, 2");
        assertThat(scenario.getState()).isEqualTo(state);
    }

    @Test
    void repairsAllReplicasAboveTheirHighWatermarks() {
        commitBatches(1);
        scenario.getNode(C).kill();
        commitBatches(1);
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B)));
        scenario.simulation.getNetwork().blockLink(B, A);
        IntStream.range(0, 4).forEach(_ -> scenario.sendRecords(A, 1));
        scenario.runForMs(100);
        stopControllers();
        scenario.simulation.getNetwork().resetConnections(A, B);
        checkpointAndRestart(List.of(A, B));
        assertThat(Stream.of(A, B).map(scenario::getHighWatermark)).allMatch(offset -> offset <= 2);
        // C needs these batches before any epoch can commit without the other of A and B.
        flipBit(A, Scenario.PARTITION_ID, 3);
        flipBit(B, Scenario.PARTITION_ID, 4);
        scenario.simulation.getNetwork().unblockAllLinks();
        List.of(A, B).forEach(brokerId -> assertThat(isReadable(brokerId)).isFalse());
        scenario.cluster.startAllNodes();
        awaitIdenticalLogs(6, REPLICA_IDS);
        assertThat(scenario.cluster.getCount("controller_disk_losses_total")).isZero();
    }

    @Test
    void leaderDiscardsDamagedBatchThatNoFollowerReceived() {
        assertDamagedBatchIsDiscarded();
    }

    @Test
    @ExpectedToFail(
            value = "rebooted followers may be on snapshots that lack the batch although it was acknowledged",
            withExceptions = AssertionError.class)
    void leaderDiscardsDamagedBatchThatNoRebootedFollowerReceived() {
        boolean isHealthy = Scenario.runSetUp(() -> {
            damageUncommittedBatch();
            List.of(B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
            scenario.cluster.listNodeIds().forEach(scenario.cluster::startNode);
            scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0
                    && scenario.getState().isEpochStarted()
                    && scenario.getNode(A).getMetrics().readGauge("storage_damaged_ranges") > 0);
            return scenario.simulation.tryRunUntil(scenario.cluster::isHealthy, Scenario.TIMEOUT_MS);
        });
        assertThat(isHealthy).isTrue();
    }

    private void damageUncommittedBatch() {
        commitBatches(2);
        stopControllers();
        scenario.partitionNode(A, List.of(B, C));
        IntStream.range(0, 3).forEach(_ -> scenario.sendRecords(A, 1));
        scenario.runForMs(100);
        checkpointAndRestart(REPLICA_IDS);
        flipBit(A, Scenario.PARTITION_ID, 3);
        scenario.simulation.getNetwork().unblockAllLinks();
    }

    /** The unacknowledged batch before the damaged one remains only if the next leader has it. */
    private void assertDamagedBatchIsDiscarded() {
        damageUncommittedBatch();
        // The first proven member that reports is elected.
        scenario.cluster.getControllerIds().forEach(scenario.cluster::startNode);
        scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0);
        List.of(B, C).forEach(brokerId -> scenario.getNode(brokerId).stallLoops("wal", 1_000));
        scenario.cluster.startAllNodes();
        // After its cut, A is not credible. Another proven member leads, with or without a copy of the intact
        // uncommitted batch at offset 2.
        long startOffset =
                Objects.requireNonNull(scenario.getState().lastStart()).startOffset();
        assertThat(startOffset).isBetween(2L, 3L);
        awaitIdenticalLogs((int) startOffset, REPLICA_IDS);
        assertThat(scenario.getState().lastForcedEpoch()).isEqualTo(-1);
        assertThat(scenario.getNode(A).getDisk().listFiles("quarantine")).isNotEmpty();
    }

    /** The leader's high watermark is too low after its restart, and the only other ISR member has lost its disk. */
    @Test
    void emptiedMemberIsNoEvidenceThatADamagedBatchIsUncommitted() {
        loseOnlyCopyAboveHighWatermark();

        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(6);
        assertThat(scenario.getNode(A).getDisk().listFiles("quarantine")).isEmpty();
    }

    @Test
    void forcedElectionsRecoverALeaderWhoseOnlyCopyIsDamaged() throws IOException {
        loseOnlyCopyAboveHighWatermark();
        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, -1)))
                .isInstanceOf(ControllerReply.Failure.class);

        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, A)))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.forceElection(2, A);
        scenario.waitUntil(scenario.cluster::isHealthy);

        scenario.commitRecords(A, 1);
        assertThat(scenario.listQuarantinedRanges(A)).contains("[4,5)", "[5,6)");
    }

    @Test
    void memberThatRestartedBeforeTheFinalizationIsNoEvidenceThatADamagedBatchIsUncommitted() {
        startAtFeatureVersionOne();
        commitBatches(1);
        scenario.runForMs(500);
        scenario.partitionNode(A, List.of(B, C));
        scenario.sendRecords(A, 1);
        scenario.awaitLog("1:[0,2)", A);
        restartAroundFinalization();
        flipBit(A, Scenario.PARTITION_ID, 1);
        scenario.simulation.getNetwork().unblockAllLinks();

        scenario.runForMs(10_000);
        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(2);

        assertThat(scenario.callController(A, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, A)))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getNode(A).getDisk().listFiles("quarantine")).isNotEmpty();
        awaitIdenticalLogs(1, REPLICA_IDS);
    }

    /** After its second start, only the controller knows that B lost its disk. */
    @Test
    void emptiedMemberThatRestartedAtFeatureVersionOneIsNoEvidence() {
        startAtFeatureVersionOne();
        emptyOnlyOtherMember();
        scenario.partitionNode(A, List.of(B, C));
        restartAroundFinalization();
        assertThat(scenario.getHighWatermark(A)).isLessThan(3);
        flipBit(A, Scenario.PARTITION_ID, 3);

        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.runForMs(15_000);

        assertThat(scenario.getLog(B).getLogEndOffset()).isEqualTo(3);
        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(6);
        assertThat(scenario.getNode(A).getDisk().listFiles("quarantine")).isEmpty();
    }

    @ParameterizedTest(name = "flagged={0}, restarted={1}")
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void restoredMemberIsNoEvidenceThatADamagedBatchIsUncommitted(boolean flagged, boolean restarted) {
        SimulatedDisk disk = scenario.getNode(B).getDisk();
        disk.restoreSnapshot(commitAfterUnrecordedBackup());
        if (flagged) {
            disk.deleteTree("metadata/image");
        }
        List<String> copiedMarkers = disk.listFiles("wal/created-");

        startWithDamagedOnlyCopy();
        if (restarted) {
            assertThat(disk.listFiles("wal/created-")).doesNotContainAnyElementsOf(copiedMarkers);
            checkpointAndRestart(List.of(B));
            scenario.runForMs(30_000);
        }

        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(6);
        assertThat(scenario.getNode(A).getDisk().listFiles("quarantine")).isEmpty();
        assertThat(scenario.cluster.getCount("controller_disk_losses_total")).isZero();
    }

    @Test
    void memberOnABlockSnapshotIsNoEvidenceThatADamagedBatchIsUncommitted() {
        scenario.getNode(B).getDisk().restoreBlockSnapshot(commitAfterUnrecordedBackup());
        startWithDamagedOnlyCopy();

        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(6);
        assertThat(scenario.getNode(A).getDisk().listFiles("quarantine")).isEmpty();
    }

    @Test
    void restoredMembersThatRejoinedShowThatADamagedBatchIsUncommitted() {
        for (int brokerId : List.of(B, C)) {
            scenario.runForMs(1_000);
            scenario.getNode(brokerId).reboot();
            SimulatedDisk disk = scenario.getNode(brokerId).getDisk();
            disk.restoreSnapshot(disk.captureSnapshot());
            scenario.recoverBrokers(brokerId);
        }

        assertDamagedBatchIsDiscarded();
    }

    /** Returns a backup of B that lacks offsets 2 to 5, and is not below the WAL position that the controllers recorded. */
    private SimulatedDisk.Snapshot commitAfterUnrecordedBackup() {
        shrinkIsrToTwoMembers();
        scenario.runForMs(1_000);
        stopControllers();
        SimulatedDisk.Snapshot backup = scenario.getNode(B).getDisk().captureSnapshot();
        commitAndKillMembers();
        // Its proof file would reveal the restore.
        scenario.getNode(B).reboot();
        SimulatedCluster.CONTROLLER_IDS.forEach(scenario.cluster::startNode);
        return backup;
    }

    private void restartAroundFinalization() {
        checkpointAndRestart(REPLICA_IDS);
        assertThat(scenario.callController(A, new ControllerRequest.FinalizeUpgrade()))
                .isInstanceOf(ControllerReply.Success.class);
        checkpointAndRestart(REPLICA_IDS);
    }

    private void startAtFeatureVersionOne() {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        scenario = new ClusterScenario(
                3,
                List.of(REPLICA_IDS),
                new NodeSettings(
                        base.storage(),
                        base.replication(),
                        base.kafkaApi(),
                        base.controller().withInitialFeatureVersion(FeatureVersion.V1),
                        base.raft()),
                Map.of());
    }

    /** The followers empty their logs for the forced leader, which then finds its copy of deleted records damaged. */
    @Test
    void forcedLeaderThatDiscardsDeletedRecordsIsReplacedOnlyByAnOperator() {
        int discardCount = 0;
        for (long killDelayMs = 500; killDelayMs <= 800; killDelayMs += 50) {
            forceLeaderWithDamagedExpiredBatch(killDelayMs);
            // A follower that answers the repair before it empties its log proves the expiry, and nothing is discarded.
            if (scenario.getLog(A).getLogStartOffset() == 0) {
                discardCount++;
                assertThat(scenario.getLeaderId()).isEqualTo(-1);
                scenario.forceElection(4, A);
            } else {
                assertThat(scenario.getLog(A).getLogStartOffset()).isEqualTo(4);
                assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(4);
                assertThat(scenario.getLeaderId()).isEqualTo(A);
            }
            scenario.waitUntil(scenario.cluster::isHealthy);
            scenario.commitRecords(A, 1);
        }
        assertThat(discardCount).isPositive();
    }

    private void forceLeaderWithDamagedExpiredBatch(long killDelayMs) {
        scenario = new ClusterScenario(5, List.of(REPLICA_IDS));
        expireRecordsWithoutFirstBroker(killDelayMs);
        flipBit(A, Scenario.PARTITION_ID, 2);

        scenario.forceElection(3, A);
        scenario.startBrokers(B, C);
        scenario.runForMs(15_000);
    }

    @Test
    void restartedForcedLeaderRecoversFromLosingItsCopyOfDeletedRecords() {
        damageOnlyCopyOfRestartedForcedLeader(0);

        assertThat(scenario.simulation.tryRunUntil(scenario.cluster::isHealthy, Scenario.TIMEOUT_MS))
                .isTrue();
    }

    @ParameterizedTest(name = "damagedOffset={0}")
    @ValueSource(longs = {0, 5})
    void forcedFollowerReplacesLeaderThatLostItsCopyOfDeletedRecords(long damagedOffset) throws IOException {
        commitsExpiries = false;
        damageOnlyCopyOfRestartedForcedLeader(damagedOffset);

        scenario.forceElection(5, B, A);
        scenario.recoverBrokers(A);

        scenario.commitRecords(scenario.getLeaderId(), 1);
        assertThat(scenario.listQuarantinedRanges(A)).contains("[6,7)");
    }

    /** B and C have deleted every record of A, and empty their logs to follow it. That also removes the evidence of the deletion. */
    private void damageOnlyCopyOfRestartedForcedLeader(long damagedOffset) {
        scenario = new ClusterScenario(5, List.of(REPLICA_IDS));
        commitBatches(3);
        expireRecordsWithoutFirstBroker(800);
        scenario.forceElection(3, A);
        assertThat(scenario.getHighWatermark(A)).isBetween(1L, 5L);
        for (int brokerId : List.of(B, C)) {
            scenario.startBrokers(brokerId);
            scenario.waitUntil(() -> scenario.getLog(brokerId).getLogEndOffset() == 0);
            scenario.partitionNode(A, List.of(brokerId));
        }
        scenario.runForMs(100);
        checkpointAndRestart(List.of(A));
        flipBit(A, Scenario.PARTITION_ID, damagedOffset);
        List.of(B, C).forEach(brokerId -> scenario.simulation.getNetwork().resetConnections(A, brokerId));
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.awaitLeader(4, A);
        scenario.runForMs(10_000);
    }

    @Test
    void leaderThatMissedAnExpiryDeletesItsDamagedCopyOfAnExpiredBatch() {
        // A change of settings needs a majority of the brokers.
        scenario = new ClusterScenario(5, List.of(REPLICA_IDS));
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B)));
        commitBatches(6);
        scenario.runForMs(500);
        commitBatches(1);
        checkpointAndRestart(List.of(A));
        scenario.waitUntil(() -> scenario.isEpochCommitted(B, Scenario.PARTITION_ID));
        scenario.runForMs(1_000);
        scenario.getNode(A).kill();
        commitsExpiries = false;
        expireRecordsOfSecondBroker();
        scenario.runForMs(5_000);
        assertThat(scenario.getLog(B).getLogStartOffset()).isEqualTo(7);
        setRetention("-1");
        scenario.getNode(B).kill();
        flipBit(A, Scenario.PARTITION_ID, 3);

        scenario.startBrokers(A);
        scenario.awaitLeader(2, A);
        scenario.startBrokers(B, C);
        scenario.runForMs(10_000);

        assertThat(scenario.getLog(A).getLogStartOffset()).isGreaterThan(3);
        assertThat(scenario.listIsr()).isEqualTo(REPLICA_IDS);
    }

    @Test
    @ExpectedToFail(
            value = "a replica cannot hold a range that it has never copied",
            withExceptions = AssertionError.class)
    void replicasRebuildPastABatchWithoutAnyCopy() {
        long logEndOffset = Scenario.runSetUp(() -> {
            loseEveryCopyOfOneBatch();
            return scenario.getLog(B).getLogEndOffset();
        });
        assertThat(logEndOffset).isEqualTo(6);
    }

    private void loseEveryCopyOfOneBatch() {
        commitBatches(6);
        restartWithEmptyCaches(REPLICA_IDS);
        flipBit(A, Scenario.PARTITION_ID, 2);
        for (int brokerId : List.of(B, C)) {
            scenario.getNode(brokerId).kill();
            scenario.getNode(brokerId).getDisk().wipe();
        }
        scenario.startBrokers(B, C);
        scenario.runForMs(10_000);
    }

    @Test
    void deletingRecordWithoutAnyCopyLetsReplicasRebuild() {
        loseEveryCopyOfOneBatch();
        assertThat(REPLICA_IDS)
                .map(brokerId -> scenario.getLog(brokerId).getLogEndOffset())
                .containsExactly(6L, 2L, 2L);
        assertThat(scenario.connectClient(A).fetchRecords(2, -1)).isEqualTo("KAFKA_STORAGE_ERROR");
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 3);
        assertThat(scenario.connectClient(A).deleteRecords(3)).isEqualTo("logStartOffset=3");
        scenario.waitUntil(scenario.cluster::isHealthy);
        awaitIdenticalLogs(3, REPLICA_IDS);
    }

    @Test
    void coordinatorLoadsOffsetsFromDamagedReplicas() {
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);
        for (int offset = 1; offset <= 3; offset++) {
            scenario.connectClient(scenario.connectClient(A).findCoordinatorId())
                    .commitGroupOffset(offset);
        }
        Topic topic = scenario.getImage().getTopics().stream()
                .filter(Topic::isInternal)
                .findFirst()
                .orElseThrow();
        stopControllers();
        checkpointAndRestart(scenario.cluster.getBrokerIds());
        List<Integer> brokerIds = topic.partitions().get(0).replicas();
        brokerIds.forEach(
                brokerId -> flipBit(brokerId, new PartitionId(topic.id(), 0), 1 + brokerIds.indexOf(brokerId)));
        scenario.cluster.startAllNodes();
        scenario.runForMs(2_000);
        assertThat(scenario.connectClient(scenario.connectClient(A).findCoordinatorId())
                        .fetchGroupOffset())
                .isEqualTo("offset=3");
        assertThat(scenario.cluster.getCount("storage_repairs_total")).isPositive();
    }

    @Test
    void repairsDifferentGapBatchesOfAllReplicas() {
        commitBatches(1);
        scenario.getNode(C).kill();
        commitBatches(1);
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.startBrokers(C);
        scenario.runForMs(2_000);
        scenario.callController(C, new ControllerRequest.ForceElection(Scenario.PARTITION_ID, C));
        scenario.startBrokers(A, B);
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.commitRecords(C, 1);
        int batchCount = scenario.readBatches(C).size();
        restartWithEmptyCaches(REPLICA_IDS);
        // A gap batch is only a header, so the flipped bit is in the base offset of the next one.
        REPLICA_IDS.forEach(
                brokerId -> flipBit(brokerId, Scenario.PARTITION_ID, 1 + (2L * brokerId + 1) * Integer.MAX_VALUE));

        scenario.callController(A, new ControllerRequest.Reassign(Scenario.PARTITION_ID, List.of(A, B, C, D)));
        scenario.waitUntil(
                () -> scenario.listIsr().contains(D) && scenario.cluster.getCount("storage_repairs_total") >= 3);
        for (int brokerId : REPLICA_IDS) {
            assertThat(scenario.readBatches(brokerId)).hasSize(batchCount).isEqualTo(scenario.readBatches(D));
        }
    }

    /** Leaves only A running, with records that B and C have deleted. */
    private void expireRecordsOfSecondBroker() {
        setRetention(commitsExpiries ? "1000" : String.valueOf(Long.MAX_VALUE));
        if (!commitsExpiries) {
            scenario.checker
                    .getDeletionChecker()
                    .recordDeletionRequest(Scenario.PARTITION_ID, scenario.getHighWatermark(B));
            Objects.requireNonNull(scenario.findLeader(B, Scenario.PARTITION_ID))
                    .advanceLogStart(scenario.getHighWatermark(B));
        }
    }

    private void expireRecordsWithoutFirstBroker(long killDelayMs) {
        long startOffset = scenario.getHighWatermark(A);
        scenario.getNode(B).pause();
        IntStream.range(0, 4).forEach(_ -> scenario.sendRecords(A, 1));
        scenario.runForMs(50);
        scenario.getNode(B).resume();
        scenario.waitUntil(() -> scenario.getHighWatermark(A) == startOffset + 4);
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        scenario.commitRecords(B, 4);
        expireRecordsOfSecondBroker();
        scenario.waitUntil(() -> scenario.getLog(C).getLogStartOffset() == startOffset + 8);
        scenario.runForMs(killDelayMs);
        List.of(B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
        checkpointAndRestart(List.of(A));
    }

    private void loseOnlyCopyAboveHighWatermark() {
        emptyOnlyOtherMember();
        startWithDamagedOnlyCopy();
    }

    private void startWithDamagedOnlyCopy() {
        checkpointAndRestart(List.of(A));
        assertThat(scenario.getHighWatermark(A)).isLessThan(3);
        flipBit(A, Scenario.PARTITION_ID, 3);

        scenario.startBrokers(B, C);
        scenario.runForMs(10_000);
    }

    private void emptyOnlyOtherMember() {
        shrinkIsrToTwoMembers();
        commitAndKillMembers();
        scenario.getNode(B).getDisk().wipe();
    }

    private void shrinkIsrToTwoMembers() {
        commitBatches(1);
        scenario.getNode(C).kill();
        commitBatches(1);
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B)));
    }

    private void commitAndKillMembers() {
        scenario.getNode(B).pause();
        IntStream.range(0, 4).forEach(_ -> scenario.sendRecords(A, 1));
        scenario.runForMs(50);
        scenario.getNode(B).resume();
        scenario.waitUntil(() -> scenario.getHighWatermark(A) == 6);
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).kill());
    }

    private void commitBatches(int batchCount) {
        IntStream.range(0, batchCount).forEach(_ -> scenario.commitRecords(A, 1));
    }

    private void setRetention(String retentionMs) {
        assertThat(scenario.callController(
                        B,
                        new ControllerRequest.AlterTopicSettings(
                                Scenario.TOPIC_ID, Map.of("retention.ms", retentionMs), List.of(), false)))
                .isInstanceOf(ControllerReply.Success.class);
    }

    private void stopControllers() {
        SimulatedCluster.CONTROLLER_IDS.forEach(
                nodeId -> scenario.getNode(nodeId).kill());
    }

    private void restartWithEmptyCaches(List<Integer> brokerIds) {
        checkpointAndRestart(brokerIds);
        scenario.waitUntil(scenario.cluster::isHealthy);
    }

    /** The first start checkpoints what it has replayed. */
    private void checkpointAndRestart(List<Integer> brokerIds) {
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            brokerIds.forEach(brokerId -> scenario.getNode(brokerId).kill());
            brokerIds.forEach(scenario.cluster::startNode);
            scenario.runForMs(800);
        }
    }

    private List<BrokerIncarnation> listIncarnations() {
        return REPLICA_IDS.stream()
                .map(brokerId -> Objects.requireNonNull(scenario.getImage().findBroker(brokerId))
                        .identity())
                .toList();
    }

    private void flipBit(int brokerId, PartitionId partitionId, long offset) {
        flipBit(scenario, brokerId, partitionId, offset);
    }

    static void flipBit(Scenario scenario, int brokerId, PartitionId partitionId, long offset) {
        flipBits(scenario.getNode(brokerId).getDisk(), partitionId, offset, 1);
    }

    static void flipBits(SimulatedDisk disk, PartitionId partitionId, long offset, int bitCount) {
        for (String path : disk.listFiles("logs")) {
            ByteBuffer content = disk.copyContent(path);
            for (int position = 0; path.contains(partitionId.toString()) && position < content.limit(); position++) {
                if (BatchHeader.isIntactBatch(content, position)
                        && BatchHeader.getBaseOffset(content, position) == offset) {
                    for (int bitIndex = 0; bitIndex < bitCount; bitIndex++) {
                        disk.flipBit(path, (position + BatchHeader.SIZE_BYTES) * 8L + bitIndex);
                    }
                    return;
                }
            }
        }
        throw new AssertionError("the disk has no segment with offset=" + offset);
    }

    private boolean isReadable(int brokerId) {
        PartitionLog log = scenario.getLog(brokerId);
        List<ReadResult> results = new ArrayList<>();
        for (long offset = log.getLogStartOffset(); offset < log.getLogEndOffset(); offset++) {
            log.read(offset, log.getLogEndOffset(), 1, ReadPriority.CONSUMER, results::add);
        }
        scenario.runForMs(500);
        return results.stream().allMatch(ReadResult.Batches.class::isInstance);
    }

    private void awaitIdenticalLogs(int batchCount, List<Integer> brokerIds) {
        for (int brokerId : brokerIds) {
            assertThat(isReadable(brokerId) || isReadable(brokerId)).isTrue();
            assertThat(scenario.readBatches(brokerId))
                    .hasSize(batchCount)
                    .isEqualTo(scenario.readBatches(brokerIds.getFirst()));
        }
    }
}
