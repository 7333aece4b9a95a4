package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.common.StorageSettings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** ISR membership under continuous load, while replication takes hundreds of milliseconds. */
final class SlowLinkTest {
    private static final long LINK_DELAY_NANOS = 300_000_000;

    @Test
    void restartedFollowerRejoins() {
        ScriptedScenario scenario = new ScriptedScenario();
        scenario.startBrokers(A, B, C);
        scenario.electLeader(1, A, B, C);
        scenario.stopBroker(C);
        scenario.waitUntil(() -> scenario.listIsr().size() == 2);
        produceContinuously(scenario);
        scenario.startBrokers(C);
        scenario.simulation.getNetwork().setLinkDelayNanos(A, C, LINK_DELAY_NANOS);

        assertThat(scenario.simulation.tryRunUntil(() -> scenario.listIsr().size() == 3, Scenario.TIMEOUT_MS))
                .as("broker C has joined the ISR")
                .isTrue();
        int version = scenario.getState().version();
        scenario.runForMs(5_000);
        assertThat(scenario.getState().version()).isEqualTo(version);
    }

    @Test
    void reassignmentCompletes() {
        ClusterScenario scenario = new ClusterScenario(4, List.of(List.of(A, B, C)));
        produceContinuously(scenario);
        scenario.simulation.getNetwork().setLinkDelayNanos(A, D, LINK_DELAY_NANOS);
        scenario.callController(A, new ControllerRequest.Reassign(Scenario.PARTITION_ID, List.of(A, B, D)));
        scenario.runForMs(Scenario.TIMEOUT_MS);

        assertThat(scenario.getState().replicas()).containsExactly(A, B, D);
    }

    /** Models a round trip of 800 ms. The simulated handshake ignores link delays, so a blocked link stands for its duration. */
    @Test
    void followerKeepsItsFirstConnectionAfterASlowHandshake() {
        long endOffset = Scenario.runSetUp(() -> {
            long roundTripMs = 800;
            ScriptedScenario scenario = new ScriptedScenario();
            scenario.startBrokers(A, B, C);
            scenario.electLeader(1, A, B, C);
            scenario.stopBroker(C);
            scenario.commitRecords(A, 1);
            scenario.simulation.getNetwork().setLinkDelayNanos(A, C, roundTripMs * 1_000_000);
            scenario.simulation.getNetwork().partition(A, C);
            scenario.startBrokers(C);
            scenario.runForMs(roundTripMs);
            scenario.simulation.getNetwork().unblockAllLinks();
            scenario.runForMs(2 * roundTripMs + 400);
            return scenario.getLog(C).getLogEndOffset();
        });
        assertThat(endOffset).isEqualTo(1);
    }

    /** The delay applies to one direction, and is the whole round trip. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void followerCopiesOverRoundTripOfTwoSeconds() {
        long endOffset = Scenario.runSetUp(() -> {
            ScriptedScenario scenario = new ScriptedScenario();
            scenario.startBrokers(A, B, C);
            scenario.electLeader(1, A, B, C);
            scenario.stopBroker(C);
            scenario.commitRecords(A, 1);
            scenario.simulation.getNetwork().setLinkDelayNanos(A, C, 2_000_000_000);
            scenario.simulation.getNetwork().setConnectDelayNanos(C, A, 2_000_000_000);
            scenario.startBrokers(C);
            scenario.runForMs(60_000);
            return scenario.getLog(C).getLogEndOffset();
        });

        assertThat(endOffset).as("logEndOffset of broker C").isEqualTo(1);
    }

    /** Each link carries its 8 MiB window in 4 s. */
    @Test
    void saturatedLinksShrinkNoIsr() {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        ClusterScenario scenario = new ClusterScenario(
                3,
                List.of(List.of(A, B, C)),
                new NodeSettings(
                        StorageSettings.DEFAULTS.withCacheBytes(64 << 20),
                        base.replication(),
                        base.kafkaApi(),
                        base.controller(),
                        base.raft()),
                Map.of());
        scenario.simulation.getNetwork().setBytesPerSecond(2_000_000);
        scenario.simulation.getNetwork().setLinkDelayNanos(A, C, LINK_DELAY_NANOS / 2);
        for (int producerId = 0; producerId < 300; producerId++) {
            scenario.connectClient(A)
                    .sendProduce(
                            0,
                            MemoryRecords.withIdempotentRecords(
                                    Compression.NONE,
                                    producerId,
                                    (short) 0,
                                    0,
                                    new SimpleRecord(
                                            0,
                                            ByteBuffer.allocate(100_000)
                                                    .putLong(0, (long) producerId << 32)
                                                    .array())));
            scenario.runForMs(30);
        }
        scenario.runForMs(5_000);

        assertThat(scenario.cluster.getCount("isr_shrinks_total")).isZero();
        assertThat(scenario.getHighWatermark(A)).isGreaterThan(200);
    }

    /** Broker A follows no partition, so no leader proposes its removal from an ISR. */
    @Test
    void frozenLeaderIsReplacedSoonWhileAllHeartbeatsAreLate() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 1);
        for (long delayMs = 100; delayMs <= 900; delayMs += 100) {
            for (int controllerId : SimulatedCluster.CONTROLLER_IDS) {
                for (int brokerId : List.of(A, B, C)) {
                    scenario.simulation.getNetwork().setLinkDelayNanos(brokerId, controllerId, delayMs * 1_000_000);
                }
            }
            scenario.runForMs(500);
        }
        assertThat(scenario.getLeaderId()).isEqualTo(A);
        long startMs = scenario.simulation.getNowMs();

        scenario.getNode(A).pause();
        scenario.waitUntil(() -> scenario.getLeaderId() != A);

        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(900 + 1_000 + 400);
    }

    private static void produceContinuously(Scenario scenario) {
        scenario.sendRecords(A, 1);
        scenario.simulation.scheduleMs(50, () -> produceContinuously(scenario));
    }
}
