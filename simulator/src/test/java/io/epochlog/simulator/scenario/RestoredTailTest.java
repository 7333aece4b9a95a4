package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.restore.RestorableCluster;
import io.epochlog.simulator.restore.RestorableCluster.Backup;
import io.epochlog.simulator.restore.RestoreClient;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R16: the abandoned history has decided the end of a backup differently than its restore does. */
final class RestoredTailTest {
    private final RestorableCluster restorable = new RestorableCluster(1, NodeSettings.FIXED_LEADERS, 1, Map.of());
    private final RestoreClient client = new RestoreClient(restorable);

    private record Epochs(int recordEpoch, int markerEpoch) {}

    @Test
    void consumerAfterMarkerDivergesAtTransactionThatTheRestoreAborts() {
        Epochs epochs = restoreOpenTransaction();

        assertThat(findDivergenceOffset(4, epochs.markerEpoch())).isEqualTo(2);
        assertThat(findDivergenceOffset(2, epochs.recordEpoch())).isNegative();
    }

    /** A {@code read_uncommitted} consumer has this position after a recovery without a restore, and has not diverged. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void consumerBeforeMarkerDivergesAtTransactionThatTheRestoreAborts() {
        assertThat(Scenario.runSetUp(
                        () -> findDivergenceOffset(3, restoreOpenTransaction().recordEpoch())))
                .isEqualTo(2);
    }

    @Test
    void consumerDivergesBeforeUncommittedTailThatTheRestoreKeeps() {
        client.produceRecords(2);
        int leaderId = restorable.findLeaderId();
        int tailEpoch = restorable.getState().epoch();
        var cluster = restorable.getCluster();
        cluster.getSimulation().runForMs(500);
        cluster.getBrokerIds().stream()
                .filter(brokerId -> brokerId != leaderId)
                .forEach(brokerId -> cluster.getSimulation().getNode(brokerId).pause());
        client.sendRecord();
        Backup backup = restorable.createBackup();
        int laterEpoch = restorable.getState().epoch();

        restoreBackup(backup);

        assertThat(restorable.getState().lastStart().startOffset()).isEqualTo(3);
        assertThat(findDivergenceOffset(3, laterEpoch)).isBetween(0L, 2L);
        assertThat(findDivergenceOffset(3, tailEpoch)).isNegative();
    }

    /** The transaction has a record at offset 2, and commits after the backup. */
    private Epochs restoreOpenTransaction() {
        client.produceRecords(2);
        RestoreClient.Producer transfer = client.initProducer("transfer", 2);
        transfer.produceRecord();
        int recordEpoch = restorable.getState().epoch();
        Backup backup = restorable.createBackup();
        transfer.endTransaction(true);
        int markerEpoch = restorable.getState().epoch();
        restoreBackup(backup);
        return new Epochs(recordEpoch, markerEpoch);
    }

    private void restoreBackup(Backup backup) {
        restorable.restoreBackup(backup);
        restorable.awaitHealth();
    }

    /** Returns -1 if the position is valid. */
    private long findDivergenceOffset(long position, int epoch) {
        return client.fetchOnce(position, epoch).divergingEpoch().endOffset();
    }
}
