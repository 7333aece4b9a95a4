package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.NodeSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

    @Test
    void forcedLeaderOlderThanTheLineageDropsItsUncommittedTail() throws IOException {
        scenario.partitionNode(A, List.of(B, C));
        scenario.sendRecords(A, 4);
        scenario.awaitLog("1:[0,7)", A);
        scenario.getNode(A).kill();
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.awaitLeader(2, B);
        List<LogPosition> removedEnds = runEpochs(B, EPOCH_COUNT);

        scenario.forceElection(3, A, B, C);
        scenario.recoverBrokers(B, C);

        assertThat(scenario.cluster.getCount("pruned_epoch_lookups_total")).isPositive();
        assertThat(scenario.listQuarantinedRanges(A)).containsExactly("[3,7)");
        KafkaTestClient client = scenario.connectClient(A);
        assertThat(removedEnds)
                .extracting(end -> client.findEpochEnd(end.epoch()))
                .containsOnly(new LogPosition(firstEpoch, 3).toString());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedLeaderOlderThanTheLineageDropsWhatAnEarlierElectionRemoved(boolean isPrunedBefore) throws IOException {
        runEpochs(A, isPrunedBefore ? EPOCH_COUNT : 0);
        long offset = scenario.getHighWatermark(A);
        scenario.getNode(C).kill();
        runEpochs(A, 2);
        scenario.forceElection(2, C, A, B);
        scenario.startBrokers(B);
        runEpochs(C, EPOCH_COUNT);

        scenario.forceElection(3, A, B, C);

        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(offset);
        assertThat(scenario.listQuarantinedRanges(A)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskOlderThanTheHistoryIsRebuilt(boolean hasRecoveryElection) throws IOException {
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
        scenario.recoverBrokers(C);

        assertThat(scenario.readBatches(C)).isNotEmpty().isEqualTo(scenario.readBatches(A));
        assertThat(scenario.listQuarantinedRanges(C)).isEqualTo(hasRecoveryElection ? List.of("[0,3)") : List.of());
    }

    @Test
    void electedLeaderOlderThanTheLineageKeepsRecordsAboveItsHighWatermark() {
        scenario.commitRecords(A, 2);
        scenario.getNode(B).losePower();
        scenario.waitUntil(() -> scenario.getState().isr().size() == 2);
        scenario.getNode(C).losePower();
        scenario.getNode(A).losePower();
        scenario.forceElection(2, B, A, C);
        for (int count = 0; count < EPOCH_COUNT; count++) {
            int epoch = scenario.getState().epoch();
            scenario.getBroker(B)
                    .node()
                    .getController()
                    .sendProposals(List.of(new PartitionProposal.IncrementEpoch(Scenario.PARTITION_ID, epoch)));
            scenario.waitUntil(() -> scenario.getState().lastStart().epoch() > epoch);
        }
        scenario.getNode(B).losePower();
        scenario.getNode(B).getDisk().wipe();

        scenario.recoverBrokers(A, B, C);

        assertThat(scenario.cluster.getCount("pruned_epoch_lookups_total")).isPositive();
        assertThat(scenario.connectClient(scenario.getState().leader().brokerId())
                        .fetchRecords(3, -1))
                .startsWith("offsets=[3, 4");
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
    void emptiedReplicaCopiesAnArchiveThatDoesNotStayLoaded() {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        scenario = new ClusterScenario(
                3,
                List.of(List.of(A, B, C)),
                new NodeSettings(
                        base.storage().withMaxResidentEpochs(2),
                        base.replication(),
                        base.kafkaApi(),
                        base.controller(),
                        base.raft()),
                Map.of());
        scenario.commitRecords(A, 1);
        runEpochs(A, 12);
        for (int count = 0; count < 100; count++) {
            scenario.commitRecords(A, 10);
        }
        assertThat(scenario.getLog(A).getEpochHistory().findArchive()).isNotNull();
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();

        scenario.recoverBrokers(C);

        assertThat(scenario.getLog(C).getEndPosition())
                .isEqualTo(scenario.getLog(A).getEndPosition());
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
        scenario.callController(A, new ControllerRequest.DeleteTopic(topicIds.getFirst()));
        scenario.runForMs(250_000);
        assertThat(scenario.getImage().toRecords()).noneMatch(MetadataRecord.RemoveTopic.class::isInstance);

        scenario.recoverBrokers(C);

        assertThat(scenario.getBroker(C).node().getStore().listPartitions())
                .extracting(PartitionId::topicId)
                .containsExactlyInAnyOrder(Scenario.TOPIC_ID, topicIds.getLast());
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

    private void incrementEpoch(int leaderId) {
        int epoch = scenario.getState().epoch();
        scenario.getBroker(leaderId)
                .node()
                .getController()
                .sendProposals(List.of(new PartitionProposal.IncrementEpoch(Scenario.PARTITION_ID, epoch)));
        scenario.waitUntil(() -> scenario.getLog(leaderId).getEndPosition().epoch() > epoch
                && scenario.isEpochCommitted(leaderId, Scenario.PARTITION_ID));
    }
}
