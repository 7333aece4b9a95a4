package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.simulator.restore.RestorableCluster;
import io.epochlog.simulator.restore.RestorableCluster.Backup;
import io.epochlog.simulator.restore.RestoreClient;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R16: the abandoned history has decided the end of a backup differently than its restore does. */
final class RestoredTailTest {
    private final RestorableCluster restorable = new RestorableCluster(1, NodeSettings.FIXED_LEADERS, 1, Map.of());
    private final SimulatedCluster cluster = restorable.getCluster();
    private final RestoreClient client = new RestoreClient(restorable);

    private record Epochs(int recordEpoch, int markerEpoch) {}

    @Test
    void consumerAfterMarkerDivergesAtTransactionThatTheRestoreAborts() {
        Epochs epochs = restoreOpenTransaction(restorable::createBackup, this::restoreBackup);

        assertThat(findDivergenceOffset(4, epochs.markerEpoch())).isEqualTo(2);
        assertThat(findDivergenceOffset(2, epochs.recordEpoch())).isNegative();
    }

    /** A {@code read_uncommitted} consumer has this position after a recovery without a restore, and has not diverged. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void consumerBeforeMarkerDivergesAtTransactionThatTheRestoreAborts() {
        assertThat(Scenario.runSetUp(() -> findDivergenceOffset(
                        3,
                        restoreOpenTransaction(restorable::createBackup, this::restoreBackup)
                                .recordEpoch())))
                .isEqualTo(2);
    }

    /** The marker has the record's epoch, and OffsetForLeaderEpoch carries no position. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void consumerDivergesAtTransactionThatTheRestoreOfSnapshotsAborts() {
        assertThat(Scenario.runSetUp(() -> findDivergenceOffset(
                        4,
                        restoreOpenTransaction(restorable::captureSnapshots, this::restoreBackup)
                                .markerEpoch())))
                .isEqualTo(2);
    }

    /** After other forced elections, the coordinator repeats the commit, and offset 3 is exact. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void consumerDivergesAtTransactionThatIsAbortedAfterRestoreOfBrokers() {
        assertThat(Scenario.runSetUp(() -> findDivergenceOffset(
                        4,
                        restoreOpenTransaction(restorable::createBackup, this::restoreBrokers)
                                .markerEpoch())))
                .isEqualTo(2);
    }

    /** The bucket keeps the records of epochs that the leader's history has pruned. */
    @Test
    void prunedEpochsKeepTheirDivergences() {
        Epochs epochs = restoreOpenTransaction(restorable::createBackup, this::restoreBackup);
        restorable.alterSettings(TieredScenario.DROPS);
        restorable.claimBucket();
        for (int count = 0; !restorable.getLeaderLog().getEpochHistory().isEpochPruned(epochs.markerEpoch()); count++) {
            assertThat(count).isLessThan(3 * ReplicationSettings.DEFAULTS.expiredEpochCount());
            client.produceRecords(5);
            restartLeader();
        }

        assertThat(client.readRecords(0, false)).containsKeys(0L, 2L);
        assertThat(findDivergenceOffset(3, epochs.recordEpoch())).isNegative();
        assertThat(findDivergenceOffset(4, epochs.markerEpoch())).isEqualTo(2);
    }

    @Test
    void consumerDivergesBeforeUncommittedTailThatTheRestoreKeeps() {
        appendUncommittedRecord();
        int tailEpoch = restorable.getState().epoch();
        Backup backup = restorable.createBackup();
        int laterEpoch = restorable.getState().epoch();

        restoreBackup(backup);

        assertThat(restorable.getState().lastStart().startOffset()).isEqualTo(3);
        assertThat(findDivergenceOffset(3, laterEpoch)).isBetween(0L, 2L);
        assertThat(findDivergenceOffset(3, tailEpoch)).isNegative();
    }

    /** The backup and the consumer's epoch are the same if the abandoned history has replaced the record at offset 2. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void consumerDivergesAfterUncommittedTailThatBothHistoriesKeep() {
        assertThat(Scenario.runSetUp(() -> {
                    List<Integer> followerIds = appendUncommittedRecord();
                    Backup backup = restorable.captureSnapshots();
                    followerIds.forEach(brokerId ->
                            cluster.getSimulation().getNode(brokerId).resume());
                    restorable.waitUntil(
                            "the commit", () -> restorable.getLeaderLog().getHighWatermark() == 3);
                    restorable.awaitHealth();
                    restartLeader();
                    assertThat(client.produceRecords(1)).containsOnlyKeys(3L);
                    int laterEpoch = restorable.getState().epoch();
                    restoreBackup(backup);
                    assertThat(client.readRecords(0, false)).containsOnlyKeys(0L, 1L, 2L);
                    return findDivergenceOffset(4, laterEpoch);
                }))
                .isEqualTo(3);
    }

    /** Only the leader has the record at offset 2. Returns the IDs of the followers, which stay paused. */
    private List<Integer> appendUncommittedRecord() {
        client.produceRecords(2);
        int leaderId = restorable.findLeaderId();
        cluster.getSimulation().runForMs(500);
        List<Integer> followerIds = cluster.getBrokerIds().stream()
                .filter(brokerId -> brokerId != leaderId)
                .toList();
        followerIds.forEach(
                brokerId -> cluster.getSimulation().getNode(brokerId).pause());
        client.sendRecord();
        return followerIds;
    }

    /** The transaction has a record at offset 2, and commits after the backup. */
    private Epochs restoreOpenTransaction(Supplier<Backup> backupProcedure, Consumer<Backup> restoreProcedure) {
        client.produceRecords(2);
        RestoreClient.Producer transfer = client.initProducer("transfer", 2);
        transfer.produceRecord();
        int recordEpoch = restorable.getState().epoch();
        // The brokers store their copies of the metadata meanwhile.
        cluster.getSimulation().runForMs(200);
        Backup backup = backupProcedure.get();
        transfer.endTransaction(true);
        assertThat(client.readRecords(0, true)).containsKey(2L);
        int markerEpoch = restorable.getState().epoch();
        restoreProcedure.accept(backup);
        restorable.waitUntil("the abort", () -> restorable.getLeaderLog().getStableOffset() > 2);
        assertThat(client.readRecords(0, true)).containsOnlyKeys(0L, 1L);
        return new Epochs(recordEpoch, markerEpoch);
    }

    private void restoreBackup(Backup backup) {
        restorable.restoreBackup(backup);
        restorable.awaitHealth();
    }

    /** The restored coordinator lacks the commit, so the operator aborts the transaction. */
    private void restoreBrokers(Backup backup) {
        restorable.restoreBrokers(backup);
        for (var topic : cluster.getImage().getTopics()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                var request = new ControllerRequest.ForceElection(new PartitionId(topic.id(), index), -1);
                restorable.executeRequest(() -> request);
            }
        }
        restorable.awaitHealth();
        client.abortOpenTransactions();
    }

    private void restartLeader() {
        int leaderId = restorable.findLeaderId();
        cluster.getSimulation().getNode(leaderId).kill();
        cluster.startNode(leaderId);
        restorable.awaitHealth();
    }

    /** Returns -1 if the position is valid. */
    private long findDivergenceOffset(long position, int epoch) {
        return client.fetchOnce(position, epoch).divergingEpoch().endOffset();
    }
}
