package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.PartitionState;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedBroker;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Leadership follows the load that brokers measure. Every broker starts with two blocks of four partitions. Times are virtual. */
@Tag("long")
final class LoadBalanceTest {
    private static final int PARTITION_COUNT = 24;

    private final Random random = new Random(1);
    private final int[] producerCounts = new int[PARTITION_COUNT];
    private final Map<SimulatedBroker, KafkaTestClient> clients = new HashMap<>();

    @Test
    void relievesTheLeaderOfAHotPartitionOnceAndKeepsTheResultThroughAnOutage() {
        ClusterScenario scenario = createScenario(0);
        IntUnaryOperator rates = index -> index == 0 ? 10 : 2;
        runLoad(scenario, 60, rates);
        List<Integer> balancedIds = listPreferredIds(scenario);
        int[] brokerRates = new int[3];
        IntStream.range(0, PARTITION_COUNT)
                .forEach(index -> brokerRates[balancedIds.get(index)] += rates.applyAsInt(index));
        assertThat(Arrays.stream(brokerRates).max().orElseThrow()).isLessThanOrEqualTo((int) (1.1 * 56 / 3));

        runLoad(scenario, 100, index -> rates.applyAsInt(index) + random.nextInt(-1, 2));
        scenario.getNode(B).kill();
        runLoad(scenario, 60, rates);
        scenario.startBrokers(B);
        runLoad(scenario, 20, rates);

        assertThat(listPreferredIds(scenario)).isEqualTo(balancedIds);
        assertThat(listPartitions(scenario))
                .extracting(state -> state.leader().brokerId())
                .isEqualTo(balancedIds);
    }

    @Test
    void relievesABusyCoordinator() {
        ClusterScenario scenario = createScenario(0);
        int coordinatorId = scenario.connectClient(A).findCoordinatorId();
        KafkaTestClient member = scenario.connectClient(coordinatorId);
        for (int second = 0; second < 60; second++) {
            IntStream.range(0, 12).forEach(_ -> member.sendHeartbeat());
            runLoad(scenario, 1, _ -> 1);
        }
        assertThat(Collections.frequency(
                        listPreferredIds(scenario), scenario.connectClient(A).findCoordinatorId()))
                .isBetween(3, 5);
    }

    @Test
    void keepsPartitionsThatAreNegligibleBesideACoordinator() {
        ClusterScenario scenario = createScenario(0);
        List<Integer> initialIds = listPreferredIds(scenario);
        KafkaTestClient member =
                scenario.connectClient(scenario.connectClient(A).findCoordinatorId());
        for (int window = 0; window < 6; window++) {
            runLoad(scenario, 1, _ -> 1);
            for (int index = 0; index < 900; index++) {
                member.sendHeartbeat();
                scenario.runForMs(10);
            }
        }
        assertThat(listPreferredIds(scenario)).isEqualTo(initialIds);
    }

    @Test
    void ignoresShortBursts() {
        ClusterScenario scenario = createScenario(0);
        List<Integer> initialIds = listPreferredIds(scenario);
        for (int hotIndex : List.of(0, 4, 8, 0, 4, 8)) {
            runLoad(scenario, 10, index -> index == hotIndex ? 10 : 1);
        }
        assertThat(listPreferredIds(scenario)).isEqualTo(initialIds);
    }

    @Test
    void leavesALightlyLoadedClusterAsAssigned() {
        ClusterScenario scenario =
                createScenario(ControllerSettings.DEFAULTS.leaderBalance().minLoad());
        List<Integer> initialIds = listPreferredIds(scenario);
        runLoad(scenario, 60, index -> index == 0 ? 10 : 1);
        assertThat(listPreferredIds(scenario)).isEqualTo(initialIds);
    }

    @Test
    void keepsPreferredLeadersByDefault() {
        ClusterScenario scenario =
                createScenario(ControllerSettings.DEFAULTS.leaderBalance().maxExcessPercent(), 0);
        List<Integer> initialIds = listPreferredIds(scenario);

        runLoad(scenario, 60, index -> index == 0 ? 10 : 2);

        assertThat(listPreferredIds(scenario)).isEqualTo(initialIds);
    }

    /** Sends each partition's batches per second to its leader, without retries. */
    private void runLoad(ClusterScenario scenario, int seconds, IntUnaryOperator batchCountByIndex) {
        for (int second = 0; second < seconds; second++) {
            for (int index = 0; index < PARTITION_COUNT; index++) {
                SimulatedBroker leader = scenario.cluster.findBroker(
                        listPartitions(scenario).get(index).leader().brokerId());
                for (int count = batchCountByIndex.applyAsInt(index); count > 0 && leader != null; count--) {
                    clients.computeIfAbsent(
                                    leader,
                                    _ -> scenario.connectClient(leader.runtime().nodeId()))
                            .sendProduce(index, KafkaTestClient.createBatch(1_000 + producerCounts[index]++, 0, 1));
                }
                scenario.runForMs(1_000 / PARTITION_COUNT);
            }
            scenario.runForMs(1_000 % PARTITION_COUNT);
        }
    }

    private static List<PartitionState> listPartitions(ClusterScenario scenario) {
        return scenario.getImage().findTopic(Scenario.TOPIC_ID).partitions();
    }

    private static List<Integer> listPreferredIds(ClusterScenario scenario) {
        return listPartitions(scenario).stream()
                .map(state -> state.replicas().getFirst())
                .toList();
    }

    private static ClusterScenario createScenario(long minLoad) {
        return createScenario(8, minLoad);
    }

    private static ClusterScenario createScenario(int maxExcessPercent, long minLoad) {
        NodeSettings fixed = NodeSettings.FIXED_LEADERS;
        return new ClusterScenario(
                3,
                IntStream.range(0, PARTITION_COUNT)
                        .map(index -> index / 4)
                        .mapToObj(block -> List.of(block % 3, (block + 1) % 3, (block + 2) % 3))
                        .toList(),
                new NodeSettings(
                        fixed.storage(),
                        fixed.replication(),
                        fixed.kafkaApi(),
                        ControllerSettings.DEFAULTS.withLeaderBalance(
                                new ControllerSettings.LeaderBalance(250, 5_000, 160, maxExcessPercent, minLoad)),
                        fixed.raft()),
                Map.of());
    }
}
