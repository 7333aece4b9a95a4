package io.epochlog.controller.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestBroker;
import io.epochlog.controller.TestCluster;
import io.epochlog.controller.client.ControllerClient;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.testkit.InMemoryMetrics;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataDistributionTest {
    private static final String SNAPSHOTS = "controller_metadata_snapshots_total";

    /** Chunks of 3 records, 500 bytes of deltas, and no push to unaffected brokers. */
    private final TestCluster cluster = new TestCluster(
            1, 6, TestCluster.WITHOUT_BALANCING.withDistribution(new ControllerSettings.Distribution(3, 500, 0)));

    @Test
    void sendsSnapshotsFromStandbysOnStartAndAfterLongAbsence() {
        cluster.createTopic("t", 20);
        InMemoryMetrics activeMetrics =
                cluster.simulation.getNode(cluster.getActiveId()).getMetrics();
        long activeSnapshotCount = activeMetrics.getCount(SNAPSHOTS);
        cluster.startBrokers(7);
        MetadataUpdate first = cluster.getBroker(7).updates.getFirst();
        assertThat(first.records())
                .isEqualTo(first.image().toRecords().stream()
                        .filter(record -> !(record instanceof MetadataRecord.PutPartition))
                        .toList());
        assertThat(first.changedPartitionsByTopicId().values())
                .singleElement()
                .matches(indexes -> indexes.cardinality() == 20);
        assertThat(first.image().findBroker(7)).isNotNull();
        assertThat(activeMetrics.getCount(SNAPSHOTS)).isEqualTo(activeSnapshotCount);

        long snapshotCount = cluster.getControllerCount(SNAPSHOTS);
        cluster.getBroker(1).node.pause();
        cluster.runForMs(12_000);
        cluster.createTopic("u", 20);
        cluster.getBroker(1).node.resume();
        cluster.runForMs(3_000);
        assertThat(cluster.getControllerCount(SNAPSHOTS)).isGreaterThan(snapshotCount);
        for (TestBroker broker : cluster.brokers.values()) {
            assertThat(broker.client.getImage().toRecords())
                    .isEqualTo(cluster.getImage().toRecords());
        }
    }

    @Test
    void servesAffectedBrokersDirectlyAndReplacesSilentSources() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        for (int controllerId : TestCluster.CONTROLLER_IDS) {
            if (controllerId != cluster.getActiveId()) {
                cluster.simulation.getNetwork().partition(controllerId, 2);
                cluster.simulation.getNetwork().partition(controllerId, 4);
            }
        }
        cluster.getBroker(1).node.kill();
        assertThat(cluster.waitUntil(() -> getKnownEpoch(2, partitionId) == 1)).isLessThan(20);
        cluster.runForMs(150);
        assertThat(getKnownEpoch(5, partitionId)).isEqualTo(1);
        assertThat(getKnownEpoch(4, partitionId)).isZero();
        assertThat(cluster.waitUntil(() -> getKnownEpoch(4, partitionId) == 1)).isLessThan(1_200);
    }

    @Test
    void sendsNoMetadataAtRest() {
        TestBroker broker = cluster.getBroker(1);
        broker.updates.clear();
        broker.walPosition = new WalPosition(1, 99);
        long confirmationMs = broker.client.getLastConfirmationMs();
        cluster.runForMs(5_000);
        assertThat(broker.updates).isEmpty();
        assertThat(broker.client.getLastConfirmationMs() - confirmationMs).isBetween(4_900L, 5_100L);
    }

    @Test
    void timesOutOnceWithoutQuorumAndResendsAfterFailover() {
        List<ControllerReply> replies = new ArrayList<>();
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).kill());
        ControllerClient client = cluster.getBroker(1).client;
        client.sendRequest(new ControllerRequest.RefreshMetadata(), 1_000, replies::add);
        client.sendRequest(new ControllerRequest.RefreshMetadata(), 15_000, replies::add);
        cluster.runForMs(2_000);
        TestCluster.CONTROLLER_IDS.forEach(cluster::startController);
        cluster.runForMs(20_000);
        assertThat(replies).hasSize(2).endsWith(new ControllerReply.Success());
        assertThat(((ControllerReply.Failure) replies.getFirst()).error()).isEqualTo(ControllerError.TIMED_OUT);
    }

    private int getKnownEpoch(int brokerId, PartitionId partitionId) {
        return cluster.getBroker(brokerId)
                .client
                .getImage()
                .findPartition(partitionId)
                .epoch();
    }
}
