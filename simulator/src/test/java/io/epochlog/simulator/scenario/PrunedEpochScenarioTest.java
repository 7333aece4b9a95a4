package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers and replicas that are older than the default limits of histories and lineages. All replicas hold offsets 0 to 2. */
final class PrunedEpochScenarioTest {
    private static final int A = Scenario.A;
    private static final int B = Scenario.B;
    private static final int C = Scenario.C;
    private static final int EPOCH_COUNT = 100;

    private ClusterScenario scenario = new ClusterScenario(5, List.of(List.of(A, B, C)));
    private final int firstEpoch = scenario.getState().epoch();

    @BeforeEach
    void commitFirstRecords() {
        scenario.commitRecords(A, 3);
        scenario.awaitLog("1:[0,3)", A, B, C);
    }

    @Test
    void retainedPositionsStayExactAndExpiredOnesAreOutOfRange() {
        List<LogPosition> epochEnds = runEpochs(A, EPOCH_COUNT);
        long logStartOffset = scenario.getHighWatermark(A);
        epochEnds.addAll(pruneHistory(A));
        runEpochs(A, 1);

        KafkaTestClient client = scenario.connectClient(A);
        for (LogPosition end : epochEnds) {
            String result = client.fetchRecords(end.offset(), end.epoch());
            if (end.offset() < logStartOffset) {
                assertThat(result).isEqualTo("OFFSET_OUT_OF_RANGE");
            } else {
                assertThat(result).startsWith("offsets=[" + end.offset());
                assertThat(client.findEpochEnd(end.epoch())).isEqualTo(end.toString());
            }
        }
    }

    @Test
    void historyIsNotPrunedWhileAReplicaIsAbsent() {
        scenario.getNode(C).kill();
        runEpochs(A, EPOCH_COUNT);
        deleteRecords(A, EPOCH_COUNT);

        runEpochs(A, 1);

        assertThat(scenario.getLog(A).getEpochHistory().getStartOffset()).isZero();
    }

    @Test
    void divergenceStaysExactAfterLineageAndHistoryArePruned() {
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 5);
        LogPosition removedEnd = runEpochs(A, 1).getFirst();
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        runEpochs(C, 2 * EPOCH_COUNT);
        assertThat(scenario.connectClient(C).fetchRecords(9, removedEnd.epoch()))
                .matches("diverges at \\d+:3");

        pruneHistory(C);

        KafkaTestClient client = scenario.connectClient(C);
        assertThat(client.fetchRecords(9, removedEnd.epoch())).matches("diverges at \\d+:3");
        assertThat(client.fetchRecords(8, firstEpoch)).matches("diverges at \\d+:3");
        assertThat(client.fetchRecords(2, firstEpoch)).isEqualTo("OFFSET_OUT_OF_RANGE");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedLeaderThatMissedManyEpochsDropsItsUncommittedTail(boolean hasOldDisk) throws IOException {
        startWithShortLineage();
        scenario.partitionNode(A, List.of(B, C));
        scenario.sendRecords(A, 4);
        scenario.awaitLog("1:[0,7)", A);
        scenario.getNode(A).kill();
        scenario.awaitLeader(2, B);
        scenario.simulation.getNetwork().unblockAllLinks();
        assertThat(scenario.getLog(B).getLogEndOffset()).isEqualTo(3);
        List<LogPosition> removedEnds = runEpochsWithoutFirstLeader(B, hasOldDisk);

        scenario.forceElection(3, A, B, C);
        scenario.recoverBrokers(B, C);

        assertThat(scenario.cluster.getCount("pruned_epoch_lookups_total") > 0).isEqualTo(hasOldDisk);
        assertThat(scenario.listQuarantinedRanges(A)).containsExactly("[3,7)");
        KafkaTestClient client = scenario.connectClient(A);
        assertThat(removedEnds)
                .extracting(end -> client.findEpochEnd(end.epoch()))
                .containsOnly(new LogPosition(firstEpoch, 3).toString());
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void forcedLeaderThatMissedManyEpochsDropsWhatAnEarlierElectionRemoved(boolean isPrunedBefore, boolean hasOldDisk)
            throws IOException {
        startWithShortLineage();
        runEpochs(A, isPrunedBefore ? EPOCH_COUNT : 0);
        long offset = scenario.getHighWatermark(A);
        scenario.getNode(C).kill();
        runEpochs(A, 2);
        scenario.forceElection(2, C, A, B);
        scenario.startBrokers(B);
        runEpochsWithoutFirstLeader(C, hasOldDisk);

        scenario.forceElection(3, A, B, C);

        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(offset);
        assertThat(scenario.listQuarantinedRanges(A)).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "true, 3000"})
    void diskOlderThanTheHistoryIsRebuilt(boolean hasRecoveryElection, long snapshotDelayMs) throws IOException {
        scenario.getNode(C).kill();
        SimulatedDisk.Snapshot oldDisk = scenario.getNode(C).getDisk().captureSnapshot();
        scenario.recoverBrokers(C);
        runEpochs(A, EPOCH_COUNT);
        pruneHistory(A);
        // The checkpoint after this deletion persists the pruned history.
        pruneHistory(A);
        if (hasRecoveryElection) {
            List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
            scenario.recoverBrokers(A, B, C);
        }

        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().restoreSnapshot(oldDisk);
        scenario.getNode(scenario.getLeaderId()).stallLoops("storage-producers", snapshotDelayMs);
        scenario.recoverBrokers(C);

        assertThat(scenario.readBatches(C)).isNotEmpty().isEqualTo(scenario.readBatches(A));
        assertThat(scenario.listQuarantinedRanges(C)).isEqualTo(hasRecoveryElection ? List.of("[0,3)") : List.of());
    }

    /** A is elected again before the forced epoch commits, so its last epoch follows the election that removed offsets 3 to 7. */
    @ParameterizedTest
    @ValueSource(longs = {0, 3000})
    void diskThatSpansAForcedElectionQuarantinesWhatItRemoved(long snapshotDelayMs) throws IOException {
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 5);
        scenario.getNode(B).kill();
        scenario.partitionNode(A, List.of(C));
        scenario.getNode(A).pause();
        scenario.forceElection(2, C);
        scenario.getNode(C).pause();
        scenario.getNode(A).resume();
        scenario.awaitLeader(3, A);
        scenario.runForMs(100);
        scenario.getNode(A).kill();
        SimulatedDisk.Snapshot oldDisk = scenario.getNode(A).getDisk().captureSnapshot();
        scenario.getNode(C).resume();
        scenario.awaitLeader(4, C);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.recoverBrokers(A, B);
        runEpochs(C, EPOCH_COUNT);
        pruneHistory(C);
        pruneHistory(C);

        scenario.getNode(A).kill();
        scenario.getNode(A).getDisk().restoreSnapshot(oldDisk);
        scenario.getNode(C).stallLoops("storage-producers", snapshotDelayMs);
        scenario.recoverBrokers(A);

        assertThat(scenario.listQuarantinedRanges(A)).contains("[3,8)");
    }

    /** A followed the leader of the recovery election, so its disk already has the removed records in quarantine. */
    @ParameterizedTest
    @ValueSource(longs = {0, 3000})
    void diskThatSpansARecoveryElectionKeepsWhatItRemoved(long snapshotDelayMs) throws IOException {
        scenario.partitionNode(A, List.of(B, C));
        scenario.sendRecords(A, 4);
        scenario.awaitLog("1:[0,7)", A);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.startBrokers(B, C);
        scenario.declareLost(B, A);
        scenario.waitUntil(() -> scenario.getState().lastRecoveryEpoch() >= 0);
        scenario.recoverBrokers(A);
        int leaderId = scenario.getLeaderId();
        scenario.getNode(A).kill();
        SimulatedDisk.Snapshot oldDisk = scenario.getNode(A).getDisk().captureSnapshot();
        scenario.recoverBrokers(A);
        runEpochs(leaderId, EPOCH_COUNT);
        pruneHistory(leaderId);
        pruneHistory(leaderId);

        scenario.getNode(A).kill();
        scenario.getNode(A).getDisk().restoreSnapshot(oldDisk);
        scenario.getNode(leaderId).stallLoops("storage-producers", snapshotDelayMs);
        scenario.recoverBrokers(A);
        assertThat(scenario.listQuarantinedRanges(A)).contains("[3,7)");
    }

    @Test
    void restoredLogLargerThanTheFreeSpaceBlocksNoOtherPartition() {
        assertThat(listOtherIsrAfterRestoringLargeLog(false)).contains(C);
    }

    @Test
    void quarantineLargerThanTheFreeSpaceBlocksNoOtherPartition() throws IOException {
        assertThat(listOtherIsrAfterRestoringLargeLog(true)).contains(C);
        assertLogIsKeptUntilItsCopyFits(C);
        scenario.waitUntil(() -> scenario.listIsr().contains(C));
    }

    @Test
    void quarantineLargerThanTheFreeSpaceBlocksNoOtherPartitionAfterClusterRecovery() throws IOException {
        PartitionState otherPartition = Scenario.runSetUp(() -> {
            assertThat(listOtherIsrAfterRestoringLargeLog(true)).contains(C);
            scenario.cluster.restoreControllers(Map.of());
            CompletableFuture<?> recovery = scenario.cluster.startRecovery(101, Set.of(), 300);
            scenario.waitUntil(recovery::isDone);
            recovery.join();
            scenario.cluster.endRecovery();
            scenario.waitUntil(() -> scenario.cluster.findActiveControllerId() >= 0);
            scenario.runForMs(Scenario.TIMEOUT_MS);
            return Objects.requireNonNull(scenario.getImage().findPartition(new PartitionId(Scenario.TOPIC_ID, 1)));
        });
        assertThat(otherPartition.leader()).as("leader of partition 1").isNotNull();
        assertLogIsKeptUntilItsCopyFits(C);
    }

    @Test
    void unassignedReplicaKeepsItsLogUntilItsQuarantineFits() throws IOException {
        startWithShortLineage();
        long freeBytes = 3 * NodeSettings.FIXED_LEADERS.storage().diskReserveBytes();
        commitBytes(2 * freeBytes);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        SimulatedDisk disk = scenario.getNode(A).getDisk();
        disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);

        restartFirstLeaderUnassigned(EPOCH_COUNT);
        scenario.runForMs(Scenario.TIMEOUT_MS);

        assertLogIsKeptUntilItsCopyFits(A);
        scenario.waitUntil(() -> scenario.findLog(A, Scenario.PARTITION_ID) == null);
    }

    @Test
    void electionWithoutGapStaysInTheLineage() throws IOException {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        scenario = new ClusterScenario(
                5,
                List.of(List.of(A, B, C)),
                new NodeSettings(
                        base.storage(),
                        base.replication(),
                        base.kafkaApi(),
                        base.controller().withInitialFeatureVersion(FeatureVersion.V1),
                        base.raft()),
                Map.of());
        commitFirstRecords();
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 5);
        runEpochs(A, 1);
        scenario.forceElection(2, C, A, B);
        SimulatedDisk.Snapshot oldDisk = scenario.getNode(A).getDisk().captureSnapshot();
        scenario.recoverBrokers(A, B);
        assertThat(scenario.callController(C, new ControllerRequest.FinalizeUpgrade()))
                .isInstanceOf(ControllerReply.Success.class);
        // The epochs are empty, because a record would reuse an offset, which the checkers refuse.
        for (int count = 0; count < EPOCH_COUNT; count++) {
            incrementEpoch(C);
        }
        scenario.getNode(A).kill();
        scenario.getNode(A).getDisk().restoreSnapshot(oldDisk);

        scenario.forceElection(3, A, B, C);

        assertThat(scenario.cluster.getCount("pruned_epoch_lookups_total")).isPositive();
        assertThat(scenario.listQuarantinedRanges(A)).containsExactly("[3,8)", "[8,9)");
    }

    @Test
    void returningBrokerDeletesOnlyTheTopicsWhoseRetiredIdsAreGone() {
        SplittableRandom random = new SplittableRandom(1);
        List<UUID> topicIds = new ArrayList<>();
        for (String name : List.of("deleted", "kept")) {
            topicIds.add(TopicIds.generateId(scenario.getImage(), random));
            scenario.callController(
                    A,
                    new ControllerRequest.CreateTopic(
                            topicIds.getLast(), name, -1, -1, List.of(List.of(A, B, C)), Map.of(), false));
        }
        scenario.runForMs(1_000);
        scenario.getNode(C).kill();
        scenario.callController(A, new ControllerRequest.DeleteTopic(topicIds.getFirst(), true));
        scenario.runForMs(250_000);
        assertThat(scenario.getImage().toRecords()).noneMatch(MetadataRecord.RemoveTopic.class::isInstance);

        scenario.recoverBrokers(C);

        assertThat(scenario.getBroker(C).listPartitions())
                .extracting(PartitionId::topicId)
                .containsExactlyInAnyOrder(Scenario.TOPIC_ID, topicIds.getLast());
    }

    @Test
    void forcedLeaderThatMissedManyEpochsKeepsItsCommittedRecords() {
        assertThat(forceReplicaAfterEpochs(EPOCH_COUNT)).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {EPOCH_COUNT, 3 * EPOCH_COUNT})
    void forcedLeaderThatMissedFarMoreEpochsThanTheLimitKeepsItsCommittedRecords(int epochCount) {
        startWithShortLineage();
        assertThat(forceReplicaAfterEpochs(epochCount)).isEqualTo(5);
    }

    /** The high watermark on the disk of C is below its last two records. */
    @Test
    void forcedLeaderThatFollowedOutsideTheIsrKeepsItsCommittedRecords() {
        startWithShortLineage();
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> !scenario.listIsr().contains(C));
        runEpochs(A, 1);
        scenario.startBrokers(C);
        scenario.waitUntil(() -> scenario.getLog(C).getLogEndOffset() == 4);
        runEpochs(A, 10);
        scenario.commitRecords(A, 2);
        scenario.runForMs(20);
        assertThat(scenario.getLog(C).getLogEndOffset()).isEqualTo(16);
        assertThat(scenario.listIsr()).doesNotContain(C);
        scenario.getNode(C).losePower();
        runEpochs(A, EPOCH_COUNT);
        scenario.forceElection(2, C, A, B);

        assertThat(scenario.getLog(C).getLogEndOffset()).isEqualTo(16);
    }

    @Test
    void forcedLeaderKeepsItsCommittedRecordsAfterAnEarlierAbsenceHasEnded() {
        startWithShortLineage();
        scenario.getNode(B).kill();
        runEpochs(A, EPOCH_COUNT);
        scenario.recoverBrokers(B);

        assertThat(forceReplicaAfterEpochs(EPOCH_COUNT)).isEqualTo(5 + EPOCH_COUNT);
    }

    @Test
    void forcedLeaderThatLeftLongAfterAnotherReplicaKeepsItsCommittedRecords() {
        runEpochsWithoutFourthReplica();

        assertThat(forceReplicaAfterEpochs(EPOCH_COUNT)).isEqualTo(5 + EPOCH_COUNT);
    }

    @Test
    void lineageOfAnAbsentReplicaSurvivesRestartsOfTheControllers() {
        runEpochsWithoutFourthReplica();
        scenario.commitRecords(A, 2);
        scenario.getNode(C).losePower();
        runEpochs(A, EPOCH_COUNT);
        for (int nodeId : scenario.cluster.getControllerIds()) {
            scenario.getNode(nodeId).kill();
            scenario.cluster.startNode(nodeId);
            scenario.runForMs(3_000);
        }
        runEpochs(A, EPOCH_COUNT);

        scenario.forceElection(2, C, A, B);

        assertThat(scenario.getLog(C).getLogEndOffset()).isEqualTo(5 + EPOCH_COUNT);
    }

    private void runEpochsWithoutFourthReplica() {
        startWithShortLineage();
        scenario.callController(A, new ControllerRequest.Reassign(Scenario.PARTITION_ID, List.of(A, B, C, Scenario.D)));
        scenario.waitUntil(() -> scenario.listIsr().size() == 4);
        scenario.getNode(Scenario.D).kill();
        runEpochs(A, EPOCH_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, '[3,7)'", "100, 0, '[0,3) [3,7)'", "100, 61000, '[3,7)'"})
    void unassignedReplicaOlderThanTheLineageQuarantinesWhatARecoveryElectionRemoved(
            int epochCount, long committedAgeMs, String expectedRanges) throws IOException {
        startWithShortLineage();
        scenario.runForMs(committedAgeMs);
        scenario.partitionNode(A, List.of(B, C));
        scenario.sendRecords(A, 4);
        scenario.awaitLog("1:[0,7)", A);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.simulation.getNetwork().unblockAllLinks();

        unassignFirstLeaderAfterRecoveryElection(epochCount);

        assertThat(scenario.listQuarantinedRanges(A)).containsExactly(expectedRanges.split(" "));
    }

    /** Without a lineage, broker A cannot tell whether the other two disks dropped these synced batches. */
    @Test
    void unassignedReplicaOlderThanTheLineageQuarantinesItsLastCommittedBatches() throws IOException {
        startWithShortLineage();
        scenario.runForMs(61_000);
        scenario.commitRecords(A, 4);
        scenario.commitRecords(A, 1);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());

        unassignFirstLeaderAfterRecoveryElection(EPOCH_COUNT);

        assertThat(scenario.listQuarantinedRanges(A)).containsExactly("[3,7)", "[7,8)");
    }

    @Test
    void electedLeaderThatMissedManyEpochsKeepsRecordsAboveItsHighWatermark() {
        startWithShortLineage();
        scenario.commitRecords(A, 2);
        scenario.getNode(B).losePower();
        scenario.waitUntil(() -> scenario.getState().isr().size() == 2);
        scenario.getNode(C).losePower();
        scenario.getNode(A).losePower();
        scenario.forceElection(2, B, A, C);
        for (int count = 0; count < EPOCH_COUNT; count++) {
            int epoch = requestNextEpoch(B);
            scenario.waitUntil(() -> scenario.getState().lastStart().epoch() > epoch);
        }
        scenario.getNode(B).losePower();
        scenario.getNode(B).getDisk().wipe();
        scenario.recoverBrokers(A, B, C);

        assertThat(scenario.cluster.getCount("pruned_epoch_lookups_total")).isZero();
        assertThat(scenario.connectClient(scenario.getLeaderId()).fetchRecords(3, -1))
                .startsWith("offsets=[3, 4");
    }

    @Test
    void runningBrokerDeletesATopicThatASnapshotOmits() {
        startCluster(
                3,
                NodeSettings.FIXED_LEADERS
                        .controller()
                        .withDistribution(new ControllerSettings.Distribution(100, 1, 32)));
        UUID topicId = TopicIds.generateId(scenario.getImage(), new SplittableRandom(1));
        scenario.callController(
                A,
                new ControllerRequest.CreateTopic(
                        topicId, "deleted", -1, -1, List.of(List.of(A, B, C)), Map.of(), false));
        scenario.runForMs(250_000);
        assertThat(scenario.findLog(C, new PartitionId(topicId, 0))).isNotNull();

        scenario.partitionNode(C, scenario.cluster.listNodeIds());
        scenario.runForMs(10_000);
        scenario.callController(A, new ControllerRequest.DeleteTopic(topicId, true));
        scenario.runForMs(10_000);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.runForMs(10_000);

        assertThat(scenario.findLog(C, new PartitionId(topicId, 0))).isNull();
    }

    /** Returns the ISR of partition 1 after C restarts with a log of partition 0 that has only pruned epochs and exceeds its free space. */
    private List<Integer> listOtherIsrAfterRestoringLargeLog(boolean hasRecoveryElection) {
        scenario = new ClusterScenario(5, List.of(List.of(A, B, C), List.of(Scenario.D, 4, C)));
        long freeBytes = 3 * NodeSettings.FIXED_LEADERS.storage().diskReserveBytes();
        commitBytes(2 * freeBytes);
        scenario.getNode(C).kill();
        SimulatedDisk disk = scenario.getNode(C).getDisk();
        SimulatedDisk.Snapshot oldDisk = disk.captureSnapshot();
        scenario.recoverBrokers(C);
        runEpochs(A, EPOCH_COUNT);
        pruneHistory(A);
        // The checkpoint after this deletion persists the pruned history.
        pruneHistory(A);
        if (hasRecoveryElection) {
            List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
            scenario.recoverBrokers(A, B, C);
        }
        assertThat(scenario.connectClient(Scenario.D).produceBatch(1, KafkaTestClient.createBatch(1, 0, 1)))
                .startsWith("offset=");

        scenario.getNode(C).kill();
        disk.restoreSnapshot(oldDisk);
        disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
        scenario.startBrokers(C);
        scenario.runForMs(5_000);
        scenario.connectClient(Scenario.D).sendProduce(1, KafkaTestClient.createBatch(2, 0, 1));
        scenario.runForMs(Scenario.TIMEOUT_MS);
        return Objects.requireNonNull(scenario.getImage().findPartition(new PartitionId(Scenario.TOPIC_ID, 1)))
                .isr()
                .stream()
                .map(BrokerIncarnation::brokerId)
                .toList();
    }

    private void commitBytes(long sizeBytes) {
        int batchBytes = KafkaTestClient.createBatch(1, 0, 50).sizeInBytes();
        for (long logBytes = 0; logBytes < sizeBytes; logBytes += batchBytes) {
            scenario.commitRecords(A, 50);
        }
        scenario.runForMs(1_000);
    }

    private void assertLogIsKeptUntilItsCopyFits(int brokerId) throws IOException {
        SimulatedDisk disk = scenario.getNode(brokerId).getDisk();
        assertThat(disk.getUsableBytes())
                .isGreaterThan(NodeSettings.FIXED_LEADERS.storage().diskReserveBytes());
        assertThat(scenario.getLog(brokerId).getLogStartOffset()).isZero();
        long endOffset = scenario.getLog(brokerId).getLogEndOffset();

        disk.setCapacityBytes(3 * disk.getTotalBytes());
        scenario.runForMs(5_000);

        String nextOffset = "0";
        for (String range : scenario.listQuarantinedRanges(brokerId)) {
            assertThat(range).startsWith("[" + nextOffset + ",");
            nextOffset = range.substring(range.indexOf(',') + 1, range.length() - 1);
        }
        assertThat(nextOffset).isEqualTo(Long.toString(endOffset));
    }

    /** Requires that all replicas are down. Returns once broker A has deleted its log. */
    private void unassignFirstLeaderAfterRecoveryElection(int epochCount) {
        restartFirstLeaderUnassigned(epochCount);
        scenario.waitUntil(() -> scenario.findLog(A, Scenario.PARTITION_ID) == null);
    }

    private void restartFirstLeaderUnassigned(int epochCount) {
        scenario.startBrokers(B, C);
        scenario.declareLost(B, A);
        scenario.waitUntil(() -> scenario.getState().lastRecoveryEpoch() >= 0);
        runEpochs(scenario.getLeaderId(), epochCount);
        scenario.callController(B, new ControllerRequest.Reassign(Scenario.PARTITION_ID, List.of(B, C, Scenario.D)));
        scenario.waitUntil(() -> !scenario.getState().replicas().contains(A));
        scenario.runForMs(1_000);

        scenario.startBrokers(A);
    }

    /** Replaces the cluster by one whose lineage keeps only 4 epochs while all replicas are in sync. */
    private void startWithShortLineage() {
        startCluster(
                5,
                NodeSettings.FIXED_LEADERS
                        .controller()
                        .withLimits(new ControllerSettings.StateLimits(4, 1_000, 100, 1_000, 1_000)));
        commitFirstRecords();
    }

    private void startCluster(int brokerCount, ControllerSettings controller) {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        scenario = new ClusterScenario(
                brokerCount,
                List.of(List.of(A, B, C)),
                new NodeSettings(base.storage(), base.replication(), base.kafkaApi(), controller, base.raft()),
                Map.of());
    }

    /** Returns the log end of a forced leader that held five committed records, two of them above its high watermark. */
    private long forceReplicaAfterEpochs(int epochCount) {
        scenario.commitRecords(A, 2);
        scenario.getNode(C).losePower();
        runEpochs(A, epochCount);
        scenario.forceElection(2, C, A, B);
        return scenario.getLog(C).getLogEndOffset();
    }

    /** Requires that A is down. With {@code hasOldDisk} it follows the epochs, so the lineage is pruned, and then gets its earlier disk. */
    private List<LogPosition> runEpochsWithoutFirstLeader(int leaderId, boolean hasOldDisk) {
        if (!hasOldDisk) {
            return runEpochs(leaderId, EPOCH_COUNT);
        }
        SimulatedDisk.Snapshot oldDisk = scenario.getNode(A).getDisk().captureSnapshot();
        scenario.recoverBrokers(A);
        List<LogPosition> epochEnds = runEpochs(leaderId, EPOCH_COUNT);
        scenario.getNode(A).kill();
        scenario.getNode(A).getDisk().restoreSnapshot(oldDisk);
        return epochEnds;
    }

    /** Commits one record in each of {@code epochCount} new epochs, and returns their ends. */
    private List<LogPosition> runEpochs(int leaderId, int epochCount) {
        List<LogPosition> epochEnds = new ArrayList<>();
        scenario.waitUntil(() -> scenario.isEpochCommitted(leaderId, Scenario.PARTITION_ID));
        while (epochEnds.size() < epochCount) {
            incrementEpoch(leaderId);
            scenario.commitRecords(leaderId, 1);
            epochEnds.add(scenario.getLog(leaderId).getEndPosition());
        }
        return epochEnds;
    }

    private void deleteRecords(int leaderId, long offset) {
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, offset);
        scenario.connectClient(leaderId).deleteRecords(offset);
        scenario.runForMs(1_000);
        assertThat(scenario.getLog(leaderId).getLogStartOffset()).isEqualTo(offset);
    }

    /** Deletes all records, so that no segment remains, and returns the ends of three further epochs. */
    private List<LogPosition> pruneHistory(int leaderId) {
        deleteRecords(leaderId, scenario.getHighWatermark(leaderId));
        List<LogPosition> epochEnds = runEpochs(leaderId, 3);
        assertThat(scenario.getLog(leaderId).getEpochHistory().isEpochPruned(firstEpoch))
                .isTrue();
        return epochEnds;
    }

    /** Returns the current epoch. */
    private int requestNextEpoch(int leaderId) {
        int epoch = scenario.getState().epoch();
        scenario.getBroker(leaderId)
                .node()
                .getController()
                .sendProposals(List.of(new PartitionProposal.IncrementEpoch(Scenario.PARTITION_ID, epoch, 0)));
        return epoch;
    }

    private void incrementEpoch(int leaderId) {
        int epoch = requestNextEpoch(leaderId);
        scenario.waitUntil(() -> scenario.getLog(leaderId).getEndPosition().epoch() > epoch
                && scenario.isEpochCommitted(leaderId, Scenario.PARTITION_ID));
    }
}
