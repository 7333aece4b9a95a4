package io.epochlog.controller.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestBroker;
import io.epochlog.controller.TestCluster;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The traffic between the controllers and more than 256 brokers. */
class LargeClusterTrafficTest {
    private final TestCluster cluster = new TestCluster(260);

    @Test
    void halvedHeartbeatRateDelaysNoDetection() {
        TestBroker broker = cluster.getBroker(1);
        Set<Long> confirmationTimesMs = new HashSet<>();
        for (int round = 0; round < 40; round++) {
            cluster.runForMs(50);
            confirmationTimesMs.add(broker.client.getLastConfirmationMs());
        }
        assertThat(confirmationTimesMs).hasSizeBetween(10, 11);

        broker.node.pause();
        assertThat(cluster.waitUntil(() -> !cluster.isLive(1))).isLessThan(1_100);
        for (int brokerId = 2; brokerId <= 3; brokerId++) {
            int stalledId = brokerId;
            cluster.getBroker(stalledId).walStallMs = 1_600;
            cluster.runForMs(1_000);
            assertThat(cluster.isLive(stalledId)).isFalse();
        }
    }

    @Test
    void frequentChangesShareMessages() {
        TestBroker observer = cluster.getBroker(1);
        observer.updates.clear();
        long startMs = cluster.simulation.getNowMs();
        for (int round = 0; round < 40; round++) {
            cluster.sendRequest(new ControllerRequest.SetDraining(2, round % 2 == 0));
        }
        cluster.runForMs(100);

        assertThat(observer.client.getImage().getIndex())
                .isEqualTo(cluster.getImage().getIndex());
        // Each standby has 130 subscribers.
        assertThat(observer.updates).hasSizeLessThanOrEqualTo((int) (cluster.simulation.getNowMs() - startMs) / 26 + 1);
    }
}
