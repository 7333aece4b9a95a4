package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.simulator.client.RetriedAppend;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.testkit.Simulation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine brokers, of which one or all are slow, under a steady load. Times are virtual. */
final class SlowBrokerTest {
    private static final int BROKER_COUNT = 9;
    private static final String DEMOTIONS = "controller_broker_demotions_total";

    private final ClusterScenario scenario = createScenario();
    private final Simulation simulation = scenario.simulation;
    private final Set<Integer> slowBrokerIds = new HashSet<>();
    private final int[] sequences = new int[BROKER_COUNT];
    private long maxLatencyMs;

    enum Slowdown {
        STARVED_CPU,
        SLOW_DISK,
        PACKET_LOSS,
        FREEZES
    }

    @ParameterizedTest
    @EnumSource(Slowdown.class)
    @Tag("long")
    void slowBrokerIsExcludedUntilItRecovers(Slowdown slowdown) {
        startLoad();
        startSlowdown(B, slowdown);

        simulation.runUntil(() -> isExcluded(B), 9_000);
        scenario.runForMs(1_000);
        maxLatencyMs = 0;
        long imageIndex = scenario.getImage().getIndex();
        scenario.runForMs(25_000);

        assertThat(maxLatencyMs).isBetween(1L, 100L);
        assertThat(scenario.getImage().getIndex()).isEqualTo(imageIndex);
        slowBrokerIds.clear();
        scenario.waitUntil(() -> scenario.cluster.isHealthy() && leadsAnyPartition(B));
        assertThat(scenario.cluster.getCount(DEMOTIONS)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 9000, 1", "12, 9000, 0", "12, 30000, 1"})
    void coordinatorOfLargeGroupIsMarkedOnlyIfItStaysSlow(int memberCount, long slowdownMs, int expectedMarkCount) {
        int coordinatorId = scenario.connectClient(A).findCoordinatorId();
        List<KafkaTestClient> members = Stream.generate(() -> scenario.connectClient(coordinatorId))
                .limit(memberCount)
                .toList();
        for (int step = 0; step < 3_000; step++) {
            members.forEach(KafkaTestClient::sendHeartbeat);
            scenario.runForMs(10);
        }
        startLoad();

        startSlowdown(coordinatorId, Slowdown.STARVED_CPU);
        scenario.runForMs(slowdownMs);
        slowBrokerIds.clear();
        scenario.runForMs(15_000);

        assertThat(scenario.cluster.getCount(DEMOTIONS)).isEqualTo(expectedMarkCount);
    }

    @ParameterizedTest
    @EnumSource(Slowdown.class)
    @Tag("long")
    void noBrokerIsMarkedWhenAllAreSlow(Slowdown slowdown) {
        startLoad();
        for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
            startSlowdown(brokerId, slowdown);
            scenario.runForMs(70);
        }
        scenario.runForMs(30_000);

        assertThat(maxLatencyMs).isGreaterThan(100);
        assertThat(scenario.cluster.getCount(DEMOTIONS)).isZero();
    }

    @Test
    void singleFreezeMarksNoBroker() {
        startLoad();
        for (int round = 0; round < 3; round++) {
            scenario.getNode(B).stallLoops("", 800);
            scenario.runForMs(12_300);
        }
        assertThat(scenario.cluster.getCount(DEMOTIONS)).isZero();
    }

    /** Partition 0 has the replicas A, B and C. */
    @ParameterizedTest
    @ValueSource(ints = {A, C})
    void excludedBrokerRejoinsAtOnceWhenASecondReplicaIsKilled(int killedId) {
        startLoad();
        startSlowdown(B, Slowdown.SLOW_DISK);
        scenario.waitUntil(() -> isExcluded(B));

        scenario.getNode(killedId).kill();

        int leaderId = killedId == A ? C : A;
        simulation.runUntil(
                () -> scenario.listIsr().contains(B) && scenario.isEpochCommitted(leaderId, Scenario.PARTITION_ID),
                1_500);
        scenario.runForMs(10);
        scenario.commitRecords(leaderId, 1);
        scenario.startBrokers(killedId);
        scenario.waitUntil(() -> isExcluded(B));
    }

    @Test
    void brokerThatIsSlowOnlyWhileItLeadsIsMarkedForLongerEachTime() {
        scenario.runForMs(4_000);
        for (int round = 0; round < 100; round++) {
            if (leadsAnyPartition(B)) {
                scenario.getNode(B).stallLoops("", 800);
            }
            scenario.runForMs(2_000);
        }
        // Held for 10 s, 1 minute and 6 minutes.
        assertThat(scenario.cluster.getCount(DEMOTIONS)).isEqualTo(3);
    }

    @Test
    void separateIncidentOnlyDoublesTheMark() {
        for (long expectedMs : List.of(10_000L, 20_000L)) {
            scenario.waitUntil(() -> leadsAnyPartition(B));
            scenario.runForMs(12_000);
            startSlowdown(B, Slowdown.FREEZES);
            scenario.waitUntil(() -> isExcluded(B));
            slowBrokerIds.clear();
            long startMs = simulation.getNowMs();

            simulation.runUntil(scenario.cluster::isHealthy, 70_000);

            assertThat(simulation.getNowMs() - startMs).isBetween(expectedMs - 1_000, expectedMs + 3_000);
        }
    }

    @Test
    void markSurvivesAControllerFailoverButNotARestart() {
        startLoad();
        startSlowdown(B, Slowdown.SLOW_DISK);
        scenario.waitUntil(() -> isExcluded(B));

        scenario.getNode(scenario.cluster.findActiveControllerId()).kill();
        assertThat(simulation.tryRunUntil(
                        () -> !Objects.requireNonNull(scenario.getImage().findBroker(B))
                                .slow(),
                        15_000))
                .isFalse();

        slowBrokerIds.clear();
        scenario.getNode(B).kill();
        scenario.startBrokers(B);
        simulation.runUntil(scenario.cluster::isHealthy, 5_000);
    }

    @Test
    void restartedBrokerIsMarkedForAModerateDelayOnlyAfterItsWarmUp() {
        restartUnderLoad(B);
        startSlowdown(B, Slowdown.STARVED_CPU);
        scenario.runForMs(30_000);
        assertThat(scenario.cluster.getCount(DEMOTIONS)).isZero();

        simulation.runUntil(() -> isExcluded(B), 20_000);
    }

    @Test
    void restartedBrokerThatFreezesIsMarkedAtOnce() {
        restartUnderLoad(B);
        startSlowdown(B, Slowdown.FREEZES);

        simulation.runUntil(() -> isExcluded(B), 9_000);
    }

    @Test
    void atMostAFifthOfTheBrokersIsMarked() {
        startLoad();
        List.of(1, 4, 7).forEach(brokerId -> startSlowdown(brokerId, Slowdown.SLOW_DISK));
        scenario.runForMs(15_000);

        assertThat(scenario.cluster.getCount(DEMOTIONS)).isEqualTo(1);
    }

    private static ClusterScenario createScenario() {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        return new ClusterScenario(
                BROKER_COUNT,
                IntStream.range(0, BROKER_COUNT)
                        .mapToObj(id -> List.of(id, (id + 1) % BROKER_COUNT, (id + 2) % BROKER_COUNT))
                        .toList(),
                new NodeSettings(
                        base.storage(), base.replication(), base.kafkaApi(), ControllerSettings.DEFAULTS, base.raft()),
                Map.of());
    }

    private void startLoad() {
        IntStream.range(0, BROKER_COUNT).forEach(this::appendNextBatch);
        scenario.runForMs(4_000);
    }

    private void restartUnderLoad(int brokerId) {
        startLoad();
        scenario.getNode(brokerId).kill();
        scenario.runForMs(2_000);
        scenario.startBrokers(brokerId);
        scenario.waitUntil(scenario.cluster::isHealthy);
    }

    private void appendNextBatch(int partitionIndex) {
        PartitionId partitionId = new PartitionId(Scenario.TOPIC_ID, partitionIndex);
        long startMs = simulation.getNowMs();
        new RetriedAppend(
                        scenario.cluster,
                        partitionId,
                        () -> KafkaTestClient.createBatch(7, sequences[partitionIndex], 1)
                                .buffer(),
                        () -> {
                            sequences[partitionIndex]++;
                            maxLatencyMs = Math.max(maxLatencyMs, simulation.getNowMs() - startMs);
                            simulation.scheduleMs(25, () -> appendNextBatch(partitionIndex));
                        })
                .sendBatch();
    }

    private void startSlowdown(int brokerId, Slowdown slowdown) {
        slowBrokerIds.add(brokerId);
        repeatSlowdown(brokerId, slowdown);
    }

    private void repeatSlowdown(int brokerId, Slowdown slowdown) {
        if (!slowBrokerIds.contains(brokerId)) {
            simulation.getNetwork().setPacketLossRate(brokerId, 0);
            return;
        }
        switch (slowdown) {
            case STARVED_CPU -> scenario.getNode(brokerId).stallLoops("", 140);
            case SLOW_DISK -> scenario.getNode(brokerId).stallLoops("wal", 145);
            case PACKET_LOSS -> simulation.getNetwork().setPacketLossRate(brokerId, 0.05);
            case FREEZES -> scenario.getNode(brokerId).stallLoops("", 800);
        }
        simulation.scheduleMs(slowdown == Slowdown.FREEZES ? 2_500 : 150, () -> repeatSlowdown(brokerId, slowdown));
    }

    private boolean isExcluded(int brokerId) {
        return streamPartitions().allMatch(state -> state.findIsrMember(brokerId) == null);
    }

    private boolean leadsAnyPartition(int brokerId) {
        return streamPartitions()
                .anyMatch(state -> state.leader() != null && state.leader().brokerId() == brokerId);
    }

    private Stream<PartitionState> streamPartitions() {
        return scenario.getImage().getTopics().stream().flatMap(topic -> topic.partitions().stream());
    }
}
