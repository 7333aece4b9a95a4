package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.broker.BrokerNode;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.BatchingDelay;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How often leadership changes make clients refresh, and when a restarted broker is ready. Times are virtual. */
final class PlannedChangeTest {
    @Test
    void holdsMetadataOnABrokerThatSharesNoPartitionWithTheKilledOne() {
        ClusterScenario scenario = new ClusterScenario(4, List.of(List.of(A, B, C)));
        int activeId = scenario.cluster.findActiveControllerId();
        SimulatedCluster.CONTROLLER_IDS.stream()
                .filter(id -> id != activeId)
                .forEach(id -> scenario.getNode(id).stallLoops("", 150));

        scenario.getNode(A).kill();
        scenario.runForMs(20);

        assertThat(scenario.getLeaderId()).isEqualTo(A);
        assertThat(scenario.connectClient(D).findLeader()).isEqualTo("leader=" + B);
    }

    @Test
    void holdsFindCoordinatorUntilTheElections() {
        ClusterScenario scenario = createScenario(1);
        int coordinatorId = scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(1_000);
        int activeId = scenario.cluster.findActiveControllerId();
        SimulatedCluster.CONTROLLER_IDS.stream()
                .filter(id -> id != activeId)
                .forEach(id -> scenario.getNode(id).stallLoops("", 150));

        scenario.getNode(coordinatorId).kill();
        scenario.runForMs(20);

        assertThat(scenario.connectClient(coordinatorId == A ? B : A).findCoordinatorId())
                .isNotIn(-1, coordinatorId);
    }

    @Test
    void movesOneTopicPerRoundBetweenSaturatedBrokers() {
        ClusterScenario scenario = createScenario(24);
        IntStream.range(0, 4).forEach(index -> scenario.cluster.createTopic("topic" + index, 96, Map.of()));
        scenario.waitUntil(scenario.getBroker(A).node()::isReady);
        scenario.getBroker(B).setCpuUtilization(100);
        scenario.runForMs(200);
        List<Set<UUID>> rounds = recordRounds(scenario);

        AtomicBoolean stopped = beginStop(scenario);
        scenario.runForMs(600);
        assertThat(rounds).hasSize(2);
        scenario.waitUntil(stopped::get);
        assertThat(rounds).hasSize(5);

        restartBroker(scenario);
        rounds.clear();
        scenario.runForMs(3_000);
        scenario.getBroker(A).setCpuUtilization(100);
        scenario.runForMs(25_000);
        assertThat(rounds).hasSize(5).allMatch(topicIds -> topicIds.size() == 1);
    }

    @Test
    void pacesADrainWhileAnotherBrokerIsBusy() {
        ClusterScenario scenario = createScenario(200);
        BatchingDelay delay = scenario.getBroker(B).runtime().batchingDelay();
        scenario.simulation.addStepHook(() -> delay.addExcessCpuNanos(4_000_000 * (30 - delay.getFetchDelayMs())));
        scenario.runForMs(1_200);
        List<Set<UUID>> rounds = recordRounds(scenario);

        AtomicBoolean stopped = beginStop(scenario);
        scenario.runForMs(600);
        assertThat(rounds).hasSize(2);

        scenario.waitUntil(stopped::get);
        assertThat(rounds).hasSize(5);
    }

    @Test
    void disconnectsTheClientsOfAStoppingBrokerInSteps() {
        ClusterScenario scenario = createScenario(1);
        List<KafkaTestClient> clients =
                IntStream.range(0, 200).mapToObj(_ -> scenario.connectClient(A)).toList();
        clients.forEach(client -> assertThat(client.findLeader()).isEqualTo("leader=" + A));

        AtomicBoolean stopped = beginStop(scenario);
        scenario.waitUntil(clients.getFirst()::isClosed);
        assertThat(clients).filteredOn(KafkaTestClient::isClosed).hasSize(25);

        scenario.waitUntil(stopped::get);
        assertThat(clients).filteredOn(KafkaTestClient::isClosed).hasSize(175);
    }

    @Test
    void givesEachBlockOfAKilledLeaderOneSuccessor() {
        ClusterScenario scenario = createScenario(64);

        scenario.getNode(A).kill();
        scenario.waitUntil(() -> scenario.getLeaderId() != A);

        assertThat(scenario.getImage().findTopic(Scenario.TOPIC_ID).partitions())
                .map(partition -> partition.leader().brokerId())
                .isEqualTo(IntStream.range(0, 64)
                        .mapToObj(index -> (index < 56 ? index / 4 : index) % 2 == 0 ? B : C)
                        .toList());
    }

    @Test
    void movesEachTopicInOneRound() {
        ClusterScenario scenario = createScenario(1);
        IntStream.range(0, 4).forEach(index -> scenario.cluster.createTopic("topic" + index, 36, Map.of()));
        scenario.waitUntil(scenario.getBroker(A).node()::isReady);
        List<Set<UUID>> rounds = recordRounds(scenario);

        scenario.waitUntil(beginStop(scenario)::get);

        assertThat(rounds)
                .hasSizeBetween(2, 3)
                .flatMap(topicIds -> topicIds)
                .hasSize(5)
                .doesNotHaveDuplicates();

        restartBroker(scenario);
        rounds.clear();
        scenario.runForMs(12_000);

        assertThat(rounds)
                .hasSizeBetween(2, 4)
                .flatMap(topicIds -> topicIds)
                .hasSize(5)
                .doesNotHaveDuplicates();
    }

    @Test
    void delaysTheNextRoundOfASaturatedBrokerForALimitedTime() {
        ClusterScenario scenario = createScenario(60);
        restartBroker(scenario);
        List<Set<UUID>> rounds = recordRounds(scenario);
        BatchingDelay delay = scenario.getBroker(A).runtime().batchingDelay();
        scenario.simulation.addStepHook(() -> delay.addExcessCpuNanos(1_000_000_000));
        scenario.waitUntil(() -> !rounds.isEmpty());

        scenario.runForMs(7_000);
        assertThat(rounds).hasSize(1);

        scenario.runForMs(2_000);
        assertThat(rounds).hasSize(2);
    }

    @Test
    void keepsARestartedBrokerOutOfTheIsrUntilItHasSpareCpuTime() {
        ClusterScenario scenario = createScenario(1);
        restartBroker(scenario);
        scenario.getBroker(A).setCpuUtilization(100);

        scenario.runForMs(20_000);
        assertThat(scenario.listIsr()).containsExactly(B, C);

        scenario.getBroker(A).setCpuUtilization(70);
        scenario.runForMs(3_000);
        assertThat(scenario.listIsr()).containsExactly(A, B, C);
    }

    @Test
    void admitsABrokerThatStaysSaturatedAfterALimitedTime() {
        ClusterScenario scenario = createScenario(1);
        restartBroker(scenario);
        scenario.getBroker(A).setCpuUtilization(100);

        scenario.runForMs(48_000);

        assertThat(scenario.listIsr()).containsExactly(A, B, C);
    }

    @Test
    void admitsAColdBrokerAtOnceWhenAnotherReplicaFails() {
        ClusterScenario scenario = createScenario(1);
        restartBroker(scenario);
        scenario.getBroker(A).setCpuUtilization(100);
        scenario.runForMs(5_000);

        scenario.getNode(B).kill();
        scenario.runForMs(1_000);

        assertThat(scenario.listIsr()).containsExactly(A, C);
        scenario.commitRecords(scenario.getLeaderId(), 10);
    }

    @Test
    void isReadyOnlyInSyncAndLeadingAndThenStaysReady() {
        ClusterScenario scenario = createScenario(1);
        scenario.partitionNode(A, List.of(B, C));
        restartBroker(scenario);
        BrokerNode broker = scenario.getBroker(A).node();

        scenario.runForMs(8_000);
        assertThat(broker.isReady()).isFalse();

        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.waitUntil(broker::isReady);
        assertThat(scenario.listIsr()).containsExactly(A, B, C);
        assertThat(scenario.getLeaderId()).isEqualTo(A);

        scenario.partitionNode(A, List.of(B, C));
        scenario.waitUntil(() -> !scenario.listIsr().contains(A));
        scenario.runForMs(200);
        assertThat(broker.isReady()).isTrue();
    }

    @Test
    void coldStartCanWaitForEachBrokerBeforeItStartsTheNext() {
        ClusterScenario scenario = createScenario(2);
        scenario.commitRecords(A, 10);
        IntStream.of(A, B, C).forEach(id -> scenario.getNode(id).losePower());

        for (int brokerId : List.of(B, A, C)) {
            scenario.startBrokers(brokerId);
            scenario.waitUntil(scenario.getBroker(brokerId).node()::isReady);
        }

        assertThat(scenario.listIsr()).containsExactly(A, B, C);
    }

    private static ClusterScenario createScenario(int partitionCount) {
        NodeSettings fixed = NodeSettings.FIXED_LEADERS;
        return new ClusterScenario(
                3,
                Collections.nCopies(partitionCount, List.of(A, B, C)),
                new NodeSettings(
                        fixed.storage(),
                        fixed.replication(),
                        fixed.kafkaApi(),
                        ControllerSettings.DEFAULTS,
                        fixed.raft()),
                Map.of());
    }

    /** Returns whether broker A is ready to exit. */
    private static AtomicBoolean beginStop(ClusterScenario scenario) {
        AtomicBoolean stopped = new AtomicBoolean();
        scenario.getBroker(A)
                .runtime()
                .loop()
                .execute(() -> scenario.getBroker(A).node().prepareStop(() -> stopped.set(true)));
        return stopped;
    }

    private static void restartBroker(ClusterScenario scenario) {
        scenario.getNode(A).kill();
        scenario.runForMs(500);
        scenario.startBrokers(A);
    }

    /** Returns a list that receives the topics of each metadata update that changes leaders. */
    private static List<Set<UUID>> recordRounds(ClusterScenario scenario) {
        List<Set<UUID>> rounds = new ArrayList<>();
        scenario.getBroker(B).node().getController().addMetadataListener(update -> {
            Set<UUID> topicIds = new HashSet<>();
            for (MetadataRecord record : update.records()) {
                if (record instanceof MetadataRecord.PutPartition put
                        && !Objects.equals(
                                put.state().leader(),
                                update.previousImage()
                                        .findPartition(put.partitionId())
                                        .leader())) {
                    topicIds.add(put.partitionId().topicId());
                }
            }
            if (!topicIds.isEmpty()) {
                rounds.add(topicIds);
            }
        });
        return rounds;
    }
}
