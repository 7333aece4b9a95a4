package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.bench.verify.ViolationKind;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.WireClient;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Shows on real processes that the history check of the fault tests can fail, and accepts only a declared loss. */
@Tag("long")
class VerifiedLoadTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void historyCheckDetectsLostRecords() throws Exception {
        try (VerifiedLoad load = new VerifiedLoad(fixture, VerifiedLoad.ONE_PARTITION)) {
            forceElectionOfOldDisk(load);
            List.of(1, 2).forEach(control::startBroker);

            assertThat(load.finishHistory().violationsByKind()).containsKey(ViolationKind.LOST);
        }
    }

    @Test
    void historyCheckAcceptsDeclaredOffsetGap() throws Exception {
        try (VerifiedLoad load = new VerifiedLoad(fixture, VerifiedLoad.ONE_PARTITION)) {
            forceElectionOfOldDisk(load);
            fixture.refreshBrokerMetadata();
            NodeSpec broker = fixture.getCluster().getNode(0);
            try (ReplicaProbe leader = new ReplicaProbe(broker, load.getTopic());
                    WireClient client = new WireClient(broker.host(), broker.kafkaPort())) {
                var state = (OperatorResponse.TopicState)
                        client.callOperator(new OperatorRequest.DescribeTopic(load.getTopic()));
                load.declareOffsetGap(
                        0,
                        leader.fetchState().durablePosition().offset(),
                        state.topic().partitions().getFirst().getGaps().getMinRecordOffset());
            }
            long acknowledgedCount = load.getProgress().acknowledgedCount();
            List.of(1, 2).forEach(control::startBroker);
            ClusterControl.waitUntil(
                    "1000 records follow the gap",
                    () -> load.getProgress().acknowledgedCount() >= acknowledgedCount + 1_000);

            assertThat(load.finishHistory().examples()).isEmpty();
        }
    }

    /** The partition refuses writes until a second broker starts. */
    private void forceElectionOfOldDisk(VerifiedLoad load) {
        LocalCluster cluster = fixture.getCluster();
        cluster.snapshotDisk(0);
        load.waitForDelivery();
        load.waitForDelivery();
        control.killTogether(List.of(0, 1, 2));
        cluster.rollbackDisk(0);
        control.startBroker(0);
        control.runCommand("partition", "force-election", load.getTopic(), "0", "--broker", "0", "--accept-data-loss")
                .assertSuccess();
    }
}
