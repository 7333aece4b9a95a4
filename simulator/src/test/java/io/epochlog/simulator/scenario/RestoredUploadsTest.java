package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.simulator.restore.RestorableCluster;
import io.epochlog.simulator.restore.RestorableCluster.Backup;
import io.epochlog.simulator.restore.RestoreClient;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** S19: what a restored leader does not learn about the bucket and its followers. */
final class RestoredUploadsTest {
    private final RestorableCluster restorable =
            new RestorableCluster(1, NodeSettings.FIXED_LEADERS, 1, TieredScenario.UPLOADS);
    private final SimulatedCluster cluster = restorable.getCluster();
    private final RestoreClient client = new RestoreClient(restorable);

    /** Lag and {@code --shift-by} count records by the gaps in the metadata. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void recordCountExcludesGapOfAdoptedUploads() {
        assertThat(Scenario.runSetUp(() -> {
                    client.produceRecords(10);
                    Backup backup = restorable.createBackup();
                    restorable.restoreBackup(backup);
                    restorable.awaitHealth();
                    restorable.claimBucket();
                    client.produceRecords(10);
                    restorable.awaitUploads();
                    restorable.restoreBackup(backup);
                    restorable.awaitHealth();
                    long endOffset = client.produceRecords(5).lastKey() + 1;
                    assertThat(client.readRecords(0, false)).hasSize(25);
                    return restorable.getState().getGaps().countRecords(0, endOffset);
                }))
                .isEqualTo(25);
    }

    /** The abandoned history has deleted the objects between the replicas' local starts. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void restoreKeepsRecordsThatOnlyOneReplicaHasNotDropped() {
        assertThat(Scenario.runSetUp(() -> {
                    int followerId = restoreDifferentLocalStarts();
                    // The balancer also moves the leadership before `cluster claim-bucket` permits uploads.
                    cluster.getSimulation().getNode(followerId).kill();
                    cluster.startNode(followerId);
                    restorable.awaitHealth();
                    cluster.getSimulation().runForMs(2_000);
                    return getLocalStartOffset(followerId);
                }))
                .isZero();
    }

    /** Returns the ID of the only broker whose copy has the first records. */
    private int restoreDifferentLocalStarts() {
        client.produceRecords(10);
        restorable.awaitUploads();
        int followerId = restorable.getState().replicas().getLast();
        cluster.getSimulation().getNode(followerId).kill();
        restorable.alterSettings(TieredScenario.DROPS);
        restorable.waitUntil("the drops", () -> restorable.getLeaderLog().getLogStartOffset() == 10);
        cluster.getSimulation().runForMs(1_000);
        restorable.alterSettings(Map.of("local.retention.bytes", "-2"));
        cluster.startNode(followerId);
        restorable.awaitHealth();
        client.produceRecords(5);
        Backup backup = restorable.createBackup();
        assertThat(getLocalStartOffset(followerId)).isZero();

        restorable.purgeRecords(15);
        restorable.waitUntil(
                "the deletion of all data objects",
                () -> restorable.getBucket().getObjects().keySet().stream().noneMatch(key -> key.endsWith(".data")));
        restorable.restoreBackup(backup);
        restorable.awaitHealth();
        cluster.getSimulation().runForMs(2_000);
        return followerId;
    }

    private long getLocalStartOffset(int brokerId) {
        return Objects.requireNonNull(
                        Objects.requireNonNull(cluster.findBroker(brokerId)).findLog(restorable.getPartitionId()))
                .getLogStartOffset();
    }
}
