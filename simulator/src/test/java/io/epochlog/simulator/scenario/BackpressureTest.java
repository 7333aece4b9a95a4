package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.replication.protocol.FollowerMessage;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A follower that limits the rate is told apart from one that has stopped. */
final class BackpressureTest {
    private final ScriptedScenario scenario = new ScriptedScenario();

    @BeforeEach
    void startPartition() {
        scenario.startBrokers(A, B, C);
        scenario.electLeader(1, A, B, C);
        scenario.commitRecords(A, 10);
    }

    @Test
    void followerThatWithholdsCreditStaysInTheIsrForThreeSeconds() {
        withholdCredit();
        scenario.runForMs(1_000);
        scenario.sendRecords(A, 1);

        scenario.runForMs(2_800);
        assertThat(scenario.listIsr()).contains(C);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(10);

        scenario.runForMs(500);
        assertThat(scenario.listIsr()).containsExactly(A, B);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(11);
    }

    @Test
    void brokersThatRestartOnFullDisksCommitTheNextEpoch() throws IOException {
        for (int brokerId : List.of(A, B, C)) {
            scenario.stopBroker(brokerId);
            SimulatedDisk disk = scenario.getNode(brokerId).getDisk();
            // The reserve is at most an eighth of the disk.
            long reserveBytes = StorageSettings.TINY.diskReserveBytes();
            disk.replaceFile("quarantine/padding", ByteBuffer.allocate(Math.toIntExact(8 * reserveBytes)));
            disk.setCapacityBytes(disk.getUsedBytes() + reserveBytes - 1);
        }
        scenario.startBrokers(A, B, C);
        scenario.electLeader(2, B, A, C);

        scenario.runForMs(1_000);

        assertThat(List.of(A, B, C)).allMatch(scenario::isDiskFull);
        assertThat(scenario.isEpochCommitted(B, Scenario.PARTITION_ID))
                .as("epoch 2 is committed")
                .isTrue();
        assertThat(scenario.getHighWatermark(B)).isEqualTo(10);
    }

    @Test
    void followerThatStopsSyncingLeavesTheIsrAfterOneSecond() {
        scenario.getNode(C).stallLoops("wal", 10_000);
        scenario.sendRecords(A, 1);

        scenario.runForMs(1_300);

        assertThat(scenario.listIsr()).containsExactly(A, B);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(11);
    }

    @Test
    void leaderAppendsOneBatchBeyondAMembersCreditUntilThatMemberLeaves() {
        withholdCredit();
        scenario.runForMs(1_000);
        for (int count = 0; count < 5; count++) {
            scenario.sendRecords(A, 1);
        }

        scenario.runForMs(2_000);
        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(11);

        scenario.runForMs(1_500);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(15);
    }

    @Test
    void slowSyncOfLaggingFollowerKeepsTheIsrIfTheLeadersDiskIsSlowToo() {
        delayRecordAndItsSync(800, 1_300);

        assertThat(scenario.listIsr()).containsExactly(A, B, C);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(11);
    }

    @Test
    void slowSyncOfLaggingFollowerShrinksTheIsrIfTheLeadersDiskIsFast() {
        delayRecordAndItsSync(0, 1_300);

        assertThat(scenario.listIsr()).containsExactly(A, B);
    }

    @Test
    void syncBelowASecondOfLaggingFollowerKeepsTheIsr() {
        delayRecordAndItsSync(0, 800);

        assertThat(scenario.listIsr()).containsExactly(A, B, C);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(11);
    }

    @Test
    void delayThatAllFollowersHadRecentlyKeepsTheIsr() {
        delaySyncs(500, B, C);
        delaySyncs(1_600, C);

        assertThat(scenario.listIsr()).containsExactly(A, B, C);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(12);
    }

    @Test
    void followerDoesNotExtendItsOwnTimeout() {
        delaySyncs(500, C);
        delaySyncs(1_300, C);

        assertThat(scenario.listIsr()).containsExactly(A, B);
    }

    @Test
    void extendedTimeoutExpires() {
        delaySyncs(500, B, C);
        scenario.runForMs(10_000);
        delaySyncs(1_300, C);

        assertThat(scenario.listIsr()).containsExactly(A, B);
    }

    @Test
    void silentFollowerLeavesTheIsrAfterOneSecondDespiteSharedDelays() {
        delaySyncs(700, B, C);
        scenario.simulation.getNetwork().partition(A, C);
        scenario.sendRecords(A, 1);

        scenario.runForMs(1_200);

        assertThat(scenario.listIsr()).containsExactly(A, B);
    }

    /** Three retransmissions of one packet take 1.4 s. Meanwhile the leader cannot tell them from a failure. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void followerStaysInTheIsrThroughRetransmissions() {
        List<Integer> isr = Scenario.runSetUp(() -> {
            scenario.simulation.getNetwork().partition(A, C);
            scenario.sendRecords(A, 1);
            scenario.runForMs(1_400);
            scenario.simulation.getNetwork().unblockAllLinks();
            return scenario.listIsr();
        });

        assertThat(isr).containsExactly(A, B, C);
    }

    @Test
    void followerThatStopsSyncingLeavesTheIsrOfALeaderWithASlowDisk() {
        scenario.getNode(A).stallLoops("wal", 300);
        scenario.getNode(C).stallLoops("wal", 10_000);
        scenario.sendRecords(A, 1);

        scenario.runForMs(1_300);

        assertThat(scenario.listIsr()).containsExactly(A, B);
    }

    @Test
    void syncOverASecondKeepsTheIsrIfTheLeadersSyncWasAlmostAsSlow() {
        scenario.getNode(A).stallLoops("wal", 1_200);
        scenario.getNode(C).stallLoops("wal", 1_800);
        scenario.sendRecords(A, 1);

        scenario.runForMs(2_000);

        assertThat(scenario.listIsr()).containsExactly(A, B, C);
        assertThat(scenario.getHighWatermark(A)).isEqualTo(11);
    }

    @Test
    void delayedShrinkBelowMinInSyncReplicasAcknowledgesNothing() {
        scenario.controller.setTopicSettings(Map.of("min.insync.replicas", "3"));
        scenario.runForMs(100);
        scenario.controller.holdMetadata(A);
        scenario.getNode(C).stallLoops("wal", 1_300);
        scenario.sendRecords(A, 1);
        scenario.runForMs(1_500);
        assertThat(scenario.listIsr()).containsExactly(A, B);
        scenario.stopBroker(C);
        KafkaTestClient client = scenario.sendRecords(A, 1);
        scenario.awaitLog("1:[0,12)", A, B);
        scenario.runForMs(20);

        scenario.controller.releaseMetadata();

        assertThat(client.receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS_AFTER_APPEND");
    }

    private void delaySyncs(long syncMs, Integer... followerIds) {
        List.of(followerIds).forEach(followerId -> scenario.getNode(followerId).stallLoops("wal", syncMs));
        scenario.sendRecords(A, 1);
        scenario.runForMs(syncMs + 100);
    }

    /** One record waits 1.2 s for C's credit, and then for C's sync. */
    private void delayRecordAndItsSync(long leaderSyncMs, long followerSyncMs) {
        withholdCredit();
        scenario.runForMs(1_000);
        scenario.getNode(A).stallLoops("wal", leaderSyncMs);
        scenario.sendRecords(A, 1);
        scenario.runForMs(1_200);
        scenario.getProxy(C).editRequests(message -> message);
        scenario.waitUntil(() -> scenario.getLog(C).getLogEndOffset() == 11);
        scenario.getNode(C).stallLoops("wal", followerSyncMs);
        scenario.runForMs(followerSyncMs + 200);
    }

    private void withholdCredit() {
        scenario.getProxy(C)
                .editRequests(
                        message -> FollowerMessage.CODEC.decode(message.duplicate(), ProtocolVersions.SUPPORTED.max())
                                        instanceof FollowerMessage.Fetch fetch
                                ? FollowerMessage.CODEC.encode(new FollowerMessage.Fetch(
                                        fetch.departures(),
                                        fetch.lookups(),
                                        fetch.starts(),
                                        fetch.durableResponseCount(),
                                        0,
                                        0,
                                        fetch.probeSequence(),
                                        false))
                                : message);
    }
}
