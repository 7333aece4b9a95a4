package io.epochlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.controller.TestCluster;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The feature version of new, upgraded and partly upgraded clusters. */
class FeatureUpgradeTest {
    private static final ControllerRequest FINALIZE = new ControllerRequest.FinalizeUpgrade();

    private final TestCluster cluster =
            new TestCluster(1, 3, TestCluster.WITHOUT_BALANCING.withInitialFeatureVersion(FeatureVersion.V1));

    @Test
    void keepsEmptiedControllerOfEarlierReleaseOutOfFinalizedQuorum() {
        assertThat(cluster.getError(FINALIZE)).isEqualTo(ControllerError.NONE);
        cluster.runForMs(500);
        int controllerId = TestCluster.CONTROLLER_IDS.getFirst();
        SimulatedNode node = cluster.simulation.getNode(controllerId);
        node.kill();
        node.getDisk().wipe();
        node.setMaxProtocolVersion(FeatureVersion.V1);
        cluster.startController(controllerId);
        cluster.runForMs(5_000);
        assertThat(node.getMetrics().readGauge("raft_term")).isZero();
        assertThat(cluster.getError(FINALIZE)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void finalizationGivesBrokersTheOriginalReplicaCountOfRunningMoves() {
        TestCluster largeCluster =
                new TestCluster(1, 5, TestCluster.WITHOUT_BALANCING.withInitialFeatureVersion(FeatureVersion.V2));
        PartitionId partitionId = largeCluster.createPartition(1, 2, 3, 4);
        largeCluster.brokers.values().forEach(broker -> broker.changesIsr = false);
        assertThat(largeCluster.getError(new ControllerRequest.Reassign(partitionId, List.of(3, 4, 5))))
                .isEqualTo(ControllerError.NONE);
        assertThat(largeCluster.getError(FINALIZE)).isEqualTo(ControllerError.NONE);
        largeCluster.runForMs(500);

        assertThat(largeCluster
                        .getBroker(1)
                        .client
                        .getImage()
                        .findPartition(partitionId)
                        .originalReplicaCount())
                .isEqualTo(4);
    }

    @Test
    void startsNewClusterAtLatestVersion() {
        assertThat(new TestCluster(3).getBroker(1).client.getImage().getFeatureVersion())
                .isEqualTo(FeatureVersion.LATEST);
    }

    @Test
    void keepsVersionUntilFinalizedAndDistributesItInDeltasAndSnapshots() {
        cluster.failOverController();
        assertThat(cluster.getImage().getFeatureVersion()).isEqualTo(FeatureVersion.V1);
        cluster.runForMs(1_000);

        assertThat(cluster.getError(FINALIZE)).isEqualTo(ControllerError.NONE);
        cluster.failOverController();
        cluster.startBrokers(4);

        assertThat(cluster.brokers.values())
                .extracting(broker -> broker.client.getImage().getFeatureVersion())
                .containsOnly(FeatureVersion.LATEST);
        assertThat(cluster.getError(FINALIZE)).isEqualTo(ControllerError.NONE);
    }

    @Test
    void createsOneDecoySecretAtFinalization() {
        assertThat(cluster.getImage().getSecurity().findDecoySecret()).isNull();
        assertThat(cluster.getError(FINALIZE)).isEqualTo(ControllerError.NONE);
        UUID secret = cluster.getImage().getSecurity().findDecoySecret();

        cluster.failOverController();
        cluster.startBrokers(4);

        assertThat(secret).isNotNull().isNotEqualTo(cluster.getImage().getClusterId());
        assertThat(cluster.brokers.values())
                .extracting(broker -> broker.client.getImage().getSecurity().findDecoySecret())
                .containsOnly(secret);
    }

    @Test
    void createsDecoySecretOfNewCluster() {
        assertThat(new TestCluster(3)
                        .getBroker(1)
                        .client
                        .getImage()
                        .getSecurity()
                        .findDecoySecret())
                .isNotNull();
    }

    @Test
    void refusesToFinalizeWhileBrokerIsDownOrOld() {
        restartAsOldRelease(1);
        cluster.killBrokers(2);

        assertThat(getFinalizeFailure()).contains("brokers [1, 2] and controllers []");
    }

    @Test
    void refusesToFinalizeWhileControllerIsDown() {
        int standbyId = cluster.getActiveId() == 9001 ? 9002 : 9001;
        cluster.simulation.getNode(standbyId).kill();
        cluster.runForMs(1_000);

        assertThat(getFinalizeFailure()).contains("brokers [] and controllers [" + standbyId + "]");
    }

    @Test
    void failsRequestThatActiveControllerCannotDecode() {
        restartAsOldRelease(3);

        assertThat(getFinalizeFailure()).contains("FinalizeUpgrade", "earlier release");
    }

    @Test
    void marksLogFileBeforeTheFinalizationCommits() throws IOException {
        int activeId = cluster.getActiveId();
        TestCluster.CONTROLLER_IDS.stream()
                .filter(id -> id != activeId)
                .forEach(id -> cluster.simulation.getNode(id).pause());

        assertThat(getFinalizeFailure()).contains("no active controller");
        int formatVersion = cluster.simulation
                .getNode(activeId)
                .getDisk()
                .readFile("raft/log")
                .getInt(Integer.BYTES);
        assertThat(formatVersion).isEqualTo(FeatureVersion.LATEST);
    }

    @Test
    void backupFromBeforeFinalizationDoesNotActWithOnlyAnEmptiedBroker() {
        Map<Integer, SimulatedDisk.Snapshot> backup = new TreeMap<>();
        TestCluster.CONTROLLER_IDS.forEach(
                id -> backup.put(id, cluster.simulation.getNode(id).getDisk().captureSnapshot()));
        assertThat(cluster.getError(FINALIZE)).isEqualTo(ControllerError.NONE);
        cluster.killBrokers(1, 2, 3);
        backup.forEach((id, disk) -> {
            cluster.simulation.getNode(id).losePower();
            cluster.simulation.getNode(id).getDisk().restoreSnapshot(disk);
            cluster.startController(id);
        });
        cluster.getBroker(1).wipeDisk();
        cluster.getBroker(1).startProcess();
        cluster.runForMs(5_000);

        assertThat(cluster.getActiveId()).isEqualTo(-1);
    }

    @Test
    void refusesTopicDeletionAndRestartsWithBrokersOfTheFirstRelease() {
        List.of(1, 2, 3).forEach(this::restartAsOldRelease);
        assertThat(cluster.getError(new ControllerRequest.DeleteTopic(cluster.createTopic("events", 1))))
                .isEqualTo(ControllerError.INVALID_REQUEST);

        cluster.killBrokers(1);
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).kill());
        TestCluster.CONTROLLER_IDS.forEach(cluster::startController);
        assertThat(cluster.getError(new ControllerRequest.RefreshMetadata())).isEqualTo(ControllerError.NONE);
    }

    @Test
    void stopsOldBrokerAfterFinalization() {
        assertThat(cluster.getError(FINALIZE)).isEqualTo(ControllerError.NONE);

        assertThatThrownBy(() -> restartAsOldRelease(1)).hasMessageContaining("upgrade this broker");
    }

    private void restartAsOldRelease(int brokerId) {
        cluster.killBrokers(brokerId);
        cluster.getBroker(brokerId).node.setMaxProtocolVersion(FeatureVersion.V1);
        cluster.startBrokers(brokerId);
    }

    private String getFinalizeFailure() {
        String message = ((ControllerReply.Failure) cluster.sendRequest(FINALIZE)).message();
        assertThat(cluster.getImage().getFeatureVersion()).isEqualTo(FeatureVersion.V1);
        return message;
    }
}
