package io.epochlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestCluster;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A decommissioning moves no replica to a broker that cannot store it. */
class DecommissionTargetTest {
    @ParameterizedTest(name = "diskIsFull={0}")
    @ValueSource(booleans = {false, true})
    void skipsFullOrLostBroker(boolean diskIsFull) {
        TestCluster cluster = new TestCluster(5);
        List<PartitionId> partitionIds =
                Stream.generate(() -> cluster.createPartition(1, 2, 3)).limit(4).toList();
        if (diskIsFull) {
            cluster.getBroker(4).diskFull = true;
            cluster.runForMs(500);
        } else {
            cluster.killBrokers(4);
            cluster.sendRequest(
                    new ControllerRequest.DeclareLost(cluster.getBroker(4).getIdentity()));
        }

        assertThat(cluster.getError(new ControllerRequest.Decommission(1))).isEqualTo(ControllerError.NONE);
        assertThat(partitionIds)
                .extracting(partitionId -> cluster.getPartition(partitionId).getFinalReplicas())
                .containsOnly(List.of(5, 2, 3));
        assertThat(cluster.getError(new ControllerRequest.Decommission(2)))
                .isEqualTo(ControllerError.INVALID_REPLICATION_FACTOR);
    }

    /** Only brokers 11 to 17 are within the placement span of both remaining replicas. */
    @Test
    void prefersLiveBrokerOutsidePlacementSpan() {
        TestCluster cluster = new TestCluster(30);
        // The ring is ordered by host name: host1, host10, host11, and so on.
        PartitionId partitionId = cluster.createPartition(10, 18, 19);
        cluster.killBrokers(11, 12, 13, 14, 15, 16, 17);

        assertThat(cluster.getError(new ControllerRequest.Decommission(19))).isEqualTo(ControllerError.NONE);

        assertThat(cluster.getPartition(partitionId).getFinalReplicas())
                .doesNotContain(19)
                .allMatch(cluster::isLive);
    }

    @Test
    void alsoReplacesRemainingReplicaThatCannotCatchUp() {
        TestCluster cluster = new TestCluster(5);
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        cluster.getBroker(3).diskFull = true;
        cluster.runForMs(500);

        cluster.sendRequest(new ControllerRequest.Decommission(1));

        assertThat(cluster.getPartition(partitionId).getFinalReplicas()).containsExactlyInAnyOrder(2, 4, 5);
    }

    @Test
    void cancellingOneOfItsMovesEndsTheDecommissioning() {
        TestCluster cluster = new TestCluster(4);
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        cluster.brokers.values().forEach(broker -> broker.changesIsr = false);
        cluster.sendRequest(new ControllerRequest.Decommission(1));

        assertThat(cluster.getError(new ControllerRequest.CancelReassignment(partitionId)))
                .isEqualTo(ControllerError.NONE);
        assertThat(cluster.getPartition(partitionId).getFinalReplicas()).containsExactly(1, 2, 3);
        assertThat(cluster.getImage().findBroker(1).draining()).isFalse();
    }
}
