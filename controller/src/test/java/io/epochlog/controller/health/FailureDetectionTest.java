package io.epochlog.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestBroker;
import io.epochlog.controller.TestCluster;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are simulated, with a one-way delay of up to 0.5 ms. */
class FailureDetectionTest {
    private static final String FAILURES = "controller_broker_failures_total";

    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partitionId = cluster.createPartition(1, 2, 3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void controllerWithHungDiskCountsAsFailedUntilItsWriteCompletes(boolean isActive) {
        TestCluster smallCluster = new TestCluster(3);
        int hungId = TestCluster.CONTROLLER_IDS.stream()
                .filter(id -> (id == smallCluster.getActiveId()) == isActive)
                .findFirst()
                .orElseThrow();
        smallCluster.simulation.getNode(hungId).stallLoops("raft", 10_000);
        smallCluster.createTopic("events", 1);

        smallCluster.runForMs(6_000);
        assertThat(smallCluster.sendRequest(new ControllerRequest.DescribeControllers()))
                .hasFieldOrPropertyWithValue("failedControllerIds", List.of(hungId));
        assertThat(smallCluster.controllers.get(hungId).isCaughtUp()).isFalse();

        smallCluster.runForMs(5_000);
        assertThat(smallCluster.sendRequest(new ControllerRequest.DescribeControllers()))
                .hasFieldOrPropertyWithValue("failedControllerIds", List.of());
        assertThat(smallCluster.controllers.get(hungId).isCaughtUp()).isTrue();
    }

    @Test
    void startsNewEpochWithinMillisecondsOfKill() {
        cluster.getBroker(1).node.kill();
        assertThat(waitUntilBroker2Leads()).isLessThan(30);
    }

    @Test
    void failsSilentBrokerAfterOneSecondAndRevivesIt() {
        cluster.getBroker(1).node.pause();
        assertThat(waitUntilBroker2Leads()).isBetween(900L, 1_150L);
        cluster.getBroker(1).node.resume();
        cluster.waitUntil(() -> cluster.getPartition(partitionId).isr().contains(new BrokerIncarnation(1, 1)));
        assertThat(cluster.getControllerCount(FAILURES)).isEqualTo(1);
    }

    @Test
    void reportsFullDiskUntilItHasSpace() {
        for (List<Integer> expectedIds : List.of(List.of(2), List.<Integer>of())) {
            cluster.getBroker(2).diskFull = !expectedIds.isEmpty();
            cluster.runForMs(1_000);
            ControllerReply.ControllerStatus status =
                    (ControllerReply.ControllerStatus) cluster.sendRequest(new ControllerRequest.DescribeControllers());
            assertThat(status.diskFullBrokerIds()).isEqualTo(expectedIds);
        }
    }

    @Test
    void reportsBrokerAsDeclaredLostUntilItRegistersAgain() {
        cluster.getBroker(1).node.kill();
        waitUntilBroker2Leads();
        assertThat(cluster.sendRequest(new ControllerRequest.DescribeControllers()))
                .hasFieldOrPropertyWithValue("declaredLostBrokerIds", List.of());

        cluster.sendRequest(new ControllerRequest.DeclareLost(new BrokerIncarnation(1, 1)));
        assertThat(cluster.sendRequest(new ControllerRequest.DescribeControllers()))
                .hasFieldOrPropertyWithValue("declaredLostBrokerIds", List.of(1));

        cluster.startBrokers(1);
        cluster.waitUntil(() -> cluster.isLive(1));
        assertThat(cluster.sendRequest(new ControllerRequest.DescribeControllers()))
                .hasFieldOrPropertyWithValue("declaredLostBrokerIds", List.of());
    }

    @Test
    void failsBrokerWithStalledDiskUntilTheStallEnds() {
        cluster.getBroker(1).walStallMs = 2_000;
        waitUntilBroker2Leads();
        cluster.runForMs(3_000);
        assertThat(cluster.isLive(1)).isFalse();
        cluster.getBroker(1).walStallMs = 0;
        assertThat(cluster.waitUntil(() -> cluster.isLive(1))).isBetween(700L, 1_300L);
    }

    @Test
    void ignoresResetConnectionsAndShortPauses() {
        for (int round = 0; round < 10; round++) {
            cluster.simulation.getNetwork().resetConnections(1, cluster.getActiveId());
            cluster.runForMs(777);
            cluster.getBroker(1).node.pause();
            cluster.runForMs(700);
            cluster.getBroker(1).node.resume();
            cluster.runForMs(300);
        }
        assertThat(cluster.getControllerCount(FAILURES)).isZero();
    }

    @Test
    void blamesNoBrokerForPausesAndFailoversOfControllers() {
        for (long pauseMs : new long[] {300, 900, 5_000}) {
            TestCluster.CONTROLLER_IDS.forEach(
                    id -> cluster.simulation.getNode(id).pause());
            cluster.runForMs(pauseMs);
            TestCluster.CONTROLLER_IDS.forEach(
                    id -> cluster.simulation.getNode(id).resume());
            cluster.runForMs(3_000);
            SimulatedNode active = cluster.simulation.getNode(cluster.getActiveId());
            active.pause();
            cluster.runForMs(pauseMs);
            active.resume();
            cluster.runForMs(3_000);
            cluster.failOverController();
        }
        cluster.runForMs(5_000);
        assertThat(cluster.getControllerCount(FAILURES)).isZero();
        assertThat(cluster.getPartition(partitionId).epoch()).isZero();
    }

    @Test
    void waitsLongerWhenManyBrokersAreSilent() {
        cluster.brokers.values().forEach(broker -> broker.node.pause());
        cluster.runForMs(2_000);
        for (TestBroker broker : cluster.brokers.values()) {
            broker.node.resume();
            cluster.runForMs(100);
        }
        cluster.runForMs(2_000);
        assertThat(cluster.getControllerCount(FAILURES)).isZero();
        cluster.getBroker(1).node.pause();
        cluster.getBroker(3).node.pause();
        assertThat(waitUntilBroker2Leads()).isBetween(2_300L, 2_700L);
    }

    @Test
    void electsWhenBrokerAndActiveControllerDieTogether() {
        cluster.simulation.getNode(cluster.getActiveId()).losePower();
        cluster.getBroker(1).node.losePower();
        assertThat(waitUntilBroker2Leads()).isLessThan(3_000);
    }

    @Test
    void spreadsLeadershipsOfFailedBrokerInOneEntry() {
        UUID topicId = cluster.createTopic("events", 300);
        TestBroker observer = cluster.getBroker(3);
        observer.updates.clear();
        cluster.killBrokers(1);
        cluster.runForMs(100);
        assertThat(observer.updates.getFirst().records()).hasSize(1 + 101);
        assertThat(cluster.getImage().findTopic(topicId).partitions().stream()
                        .filter(state -> state.leader().brokerId() == 2)
                        .count())
                .isBetween(149L, 151L);
    }

    @Test
    void splitsLossOfManyBrokersIntoBoundedEntries() {
        TestCluster large = new TestCluster(9);
        UUID topicId = large.createTopic("events", 9_000);
        large.brokers.values().forEach(broker -> broker.startsEpochs = false);
        large.brokers.values().forEach(broker -> broker.changesIsr = false);
        List<Long> liveCounts = new ArrayList<>();
        large.simulation.addStepHook(() -> liveCounts.add(
                large.getImage().getBrokers().stream().filter(BrokerState::live).count()));
        large.cutPower(1, 2, 3, 4, 5, 6);
        assertThat(liveCounts.stream().distinct().count()).isGreaterThanOrEqualTo(4);
        assertThat(large.getImage().findTopic(topicId).partitions())
                .allMatch(state -> state.replicas().stream().anyMatch(large::isLive)
                        ? large.getImage().isLive(state.leader())
                        : state.leader() == null);
    }

    private long waitUntilBroker2Leads() {
        return cluster.waitUntil(() -> {
            PartitionState state = cluster.getBroker(2).client.getImage().findPartition(partitionId);
            return state.isEpochStarted() && state.leader().brokerId() == 2;
        });
    }

    @Test
    void controllerThatMissesOneBrokerResignsInsteadOfFailingIt() {
        TestCluster smallCluster = new TestCluster(3);
        smallCluster.simulation.getNetwork().partition(1, smallCluster.getActiveId());
        smallCluster.runForMs(5_000);

        assertThat(smallCluster.isLive(1)).isTrue();

        smallCluster.simulation.getNetwork().unblockAllLinks();
        smallCluster.simulation.getNetwork().partition(1, smallCluster.getActiveId());
        smallCluster.runForMs(5_000);
        assertThat(smallCluster.getControllerCount("controller_resignations_total"))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"400, 0", "5000, 1"})
    void newControllerResignsOnlyIfItKeepsMissingABroker(long outageMs, int expectedResignationCount) {
        TestCluster smallCluster = new TestCluster(3);
        int activeId = smallCluster.getActiveId();
        int successorId = TestCluster.CONTROLLER_IDS.stream()
                .filter(id -> id != activeId)
                .findFirst()
                .orElseThrow();
        smallCluster.simulation.getNetwork().partition(1, successorId);
        smallCluster.runForMs(450);
        smallCluster.simulation.addStepHook(() -> assertThat(smallCluster
                        .getBroker(2)
                        .client
                        .getImage()
                        .findBroker(1)
                        .live())
                .isTrue());
        smallCluster.simulation.getNode(activeId).kill();
        smallCluster.runForMs(outageMs);
        smallCluster.simulation.getNetwork().unblockAllLinks();
        smallCluster.runForMs(3_000);

        assertThat(smallCluster.getControllerCount("controller_resignations_total"))
                .isEqualTo(expectedResignationCount);
    }

    @Test
    void controllerWithSlowCommitsResigns() {
        TestCluster smallCluster = new TestCluster(3);
        int slowId = smallCluster.getActiveId();
        for (int round = 0; round < 8 && smallCluster.getActiveId() == slowId; round++) {
            TestCluster.CONTROLLER_IDS.forEach(
                    id -> smallCluster.simulation.getNode(id).stallLoops("raft-log", 1_000));
            smallCluster.sendRequest(new ControllerRequest.SetDraining(1, false));
        }

        assertThat(smallCluster.getControllerCount("controller_resignations_total"))
                .isEqualTo(1);
    }
}
