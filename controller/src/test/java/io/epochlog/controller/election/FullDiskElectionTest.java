package io.epochlog.controller.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestCluster;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerRequest;
import org.junit.jupiter.api.Test;

/** Elections avoid a broker whose disk is full, which could accept no writes. */
class FullDiskElectionTest {
    private final TestCluster cluster = new TestCluster(1, 3, ControllerSettings.DEFAULTS);
    private final PartitionId partitionId = cluster.createPartition(1, 2, 3);

    @Test
    void electsMemberWithFullDiskOnlyIfNoOtherIsLive() {
        cluster.getBroker(2).diskFull = true;
        cluster.runForMs(1_000);

        cluster.killBrokers(1);
        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) != 1);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(3);

        cluster.killBrokers(3);
        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) != 3);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(2);
    }

    @Test
    void drainsToMemberWithSpaceAndReturnsLeadershipOnlyOnceThePreferredDiskHasSpace() {
        cluster.getBroker(1).diskFull = true;
        cluster.getBroker(2).diskFull = true;
        cluster.runForMs(1_000);

        cluster.sendRequest(new ControllerRequest.SetDraining(1, true));
        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) != 1);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(3);

        cluster.sendRequest(new ControllerRequest.SetDraining(1, false));
        cluster.runForMs(20_000);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(3);

        cluster.getBroker(1).diskFull = false;
        cluster.runForMs(20_000);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(1);
    }
}
