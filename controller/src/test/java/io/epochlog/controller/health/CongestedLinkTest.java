package io.epochlog.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestBroker;
import io.epochlog.controller.TestCluster;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.testkit.ExpectedFailures;
import io.epochlog.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Failure detection while the links between all brokers and all controllers are slow. Times are simulated. */
class CongestedLinkTest {
    private static final String FAILURES = "controller_broker_failures_total";

    private final TestCluster cluster = new TestCluster(1, 6, ControllerSettings.DEFAULTS);
    private final SimulatedNetwork network = cluster.simulation.getNetwork();

    @Test
    void retransmissionsOnACongestedLinkFailNoBroker() {
        delayLinks(600);
        for (int brokerId : cluster.brokers.keySet()) {
            TestCluster.CONTROLLER_IDS.forEach(controllerId -> network.partition(brokerId, controllerId));
            cluster.runForMs(1_800);
            network.unblockAllLinks();
            cluster.runForMs(1_500);
        }

        assertThat(cluster.getControllerCount(FAILURES)).isZero();
    }

    @Test
    void brokerThatItsLeaderMissesFailsAfterTheUsualTimeout() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        cluster.getBroker(1).changesIsr = false;
        delayLinks(600);
        cluster.getBroker(3).node.pause();
        cluster.runForMs(1_000);
        cluster.getBroker(1).client.sendProposals(List.of(createRemoval(partitionId, 3)));

        // The proposal and the last heartbeat are in transit for equally long.
        assertThat(cluster.waitUntil(() -> !cluster.isLive(3))).isLessThan(600 + 100);
    }

    @Test
    void brokerThatNoLeaderReportsFailsAfterFourTimesTheDelay() {
        delayLinks(600);
        cluster.getBroker(3).node.pause();

        // The controller measures a delay in ticks of 50 ms, at both of its ends.
        assertThat(cluster.waitUntil(() -> !cluster.isLive(3))).isLessThan(600 + 1_000 + 4 * 700 + 100);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void brokerThatNoLeaderReportsFailsWithinFiveSeconds() {
        long delayMs = ExpectedFailures.runSetUp(() -> {
            delayLinks(1_000);
            assertThat(cluster.getControllerCount(FAILURES)).isZero();
            cluster.getBroker(3).node.pause();
            return cluster.waitUntil(() -> !cluster.isLive(3));
        });

        assertThat(delayMs).isLessThan(5_000);
    }

    @Test
    void oneFollowerWithCutLinksFailsNoLateBroker() {
        delayLinks(600);
        TestCluster.CONTROLLER_IDS.forEach(controllerId -> network.partition(3, controllerId));
        for (int reportIndex = 0; reportIndex < 3; reportIndex++) {
            cluster.getBroker(1)
                    .client
                    .reportCutLink(cluster.getImage().findBroker(3).identity());
            cluster.runForMs(600);
        }
        network.unblockAllLinks();
        cluster.runForMs(1_500);

        assertThat(cluster.getControllerCount(FAILURES)).isZero();
    }

    @Test
    void lateMinorityDoesNotDelayTheFailureOfAnotherBroker() {
        delayLinks(600, List.of(5, 6));
        cluster.getBroker(3).node.pause();

        assertThat(cluster.waitUntil(() -> !cluster.isLive(3))).isLessThan(1_100);
    }

    @Test
    void lateMinorityDoesNotPauseTheReturnOfLeadership() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        delayLinks(600, List.of(5, 6));
        interruptLeader(partitionId);
        cluster.runForMs(12_000);

        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(1);
    }

    @Test
    void congestionPausesTheReturnOfLeadershipForAtMostTwentySeconds() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        delayLinks(600, List.of(2, 3, 4, 5, 6));
        interruptLeader(partitionId);
        cluster.runForMs(12_000);
        assertThat(cluster.getLeaderId(partitionId)).isNotEqualTo(1);

        cluster.runForMs(12_000);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(1);
    }

    @Test
    void usualTimeoutReturnsAfterTheCongestion() {
        delayLinks(600);
        delayLinks(0);
        cluster.runForMs(2_000);
        cluster.getBroker(3).node.pause();

        assertThat(cluster.waitUntil(() -> !cluster.isLive(3))).isLessThan(1_100);
    }

    @Test
    void pausesOfBrokersAndOfTheControllerAreNoCongestion() {
        for (int nodeId : List.of(1, 2, cluster.getActiveId())) {
            cluster.simulation.getNode(nodeId).pause();
            cluster.runForMs(nodeId <= 2 ? 800 : 300);
            cluster.simulation.getNode(nodeId).resume();
            cluster.runForMs(100);
        }
        cluster.getBroker(3).node.pause();

        assertThat(cluster.waitUntil(() -> !cluster.isLive(3))).isLessThan(1_100);
    }

    @Test
    void repeatedFailuresDoubleTheRevivalDelayForAMinute() {
        List<Long> delaysMs = new ArrayList<>();
        for (int round = 0; round < 7; round++) {
            cluster.runForMs(round == 6 ? 60_000 : 0);
            cluster.getBroker(1).node.pause();
            cluster.waitUntil(() -> !cluster.isLive(1));
            cluster.getBroker(1).node.resume();
            delaysMs.add(cluster.waitUntil(() -> cluster.isLive(1)) / 200 * 200);
        }

        assertThat(delaysMs).containsExactly(200L, 400L, 800L, 1_600L, 3_200L, 3_200L, 200L);
    }

    @Test
    void revivalIsNotDelayedWhileAnotherBrokerIsDown() {
        cluster.getBroker(2).node.kill();
        for (int round = 0; round < 4; round++) {
            cluster.getBroker(1).node.pause();
            cluster.waitUntil(() -> !cluster.isLive(1));
            cluster.getBroker(1).node.resume();

            assertThat(cluster.waitUntil(() -> cluster.isLive(1))).isLessThan(400);
        }
    }

    /** Each round of proposals takes the link twice the interval of the resends. */
    @Test
    void repeatedProposalsDoNotDisplaceHeartbeats() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        TestBroker broker = cluster.getBroker(4);
        List<PartitionProposal> proposals =
                Collections.nCopies(500, new PartitionProposal.HandOver(partitionId, 0, false));
        network.setBytesPerSecond(25_000);
        broker.loop.repeatEveryMs(250, () -> broker.client.sendProposals(proposals));
        cluster.runForMs(15_000);

        assertThat(broker.loop.getMonotonicMs() - broker.client.getLastConfirmationMs())
                .isLessThan(2_000);
        assertThat(cluster.getControllerCount(FAILURES)).isZero();
    }

    private PartitionProposal createRemoval(PartitionId partitionId, int brokerId) {
        PartitionState state = cluster.getPartition(partitionId);
        return new PartitionProposal.ChangeIsr(
                partitionId,
                state.epoch(),
                state.version(),
                state.isr().stream()
                        .filter(member -> member.brokerId() != brokerId)
                        .toList());
    }

    /** Pauses broker 1 until another broker leads {@code partitionId}. */
    private void interruptLeader(PartitionId partitionId) {
        cluster.getBroker(1).node.pause();
        cluster.waitUntil(() -> cluster.getLeaderId(partitionId) > 1);
        cluster.getBroker(1).node.resume();
    }

    private void delayLinks(long delayMs) {
        delayLinks(delayMs, List.copyOf(cluster.brokers.keySet()));
    }

    /** Sets the delay of each direction in steps, as a queue fills. */
    private void delayLinks(long delayMs, List<Integer> brokerIds) {
        for (int step = 1; step <= 4; step++) {
            for (int controllerId : TestCluster.CONTROLLER_IDS) {
                for (int brokerId : brokerIds) {
                    network.setLinkDelayNanos(brokerId, controllerId, delayMs * 1_000_000 * step / 4);
                    network.setLinkDelayNanos(controllerId, brokerId, delayMs * 1_000_000 * step / 4);
                }
            }
            cluster.runForMs(500);
        }
    }
}
