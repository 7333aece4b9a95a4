package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.testkit.SimulatedNetwork;
import io.epochlog.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Random faults of brokers, controllers and links during reassignments. {@code -Dcontroller.seeds} widens the run. */
class FaultSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("controller.seeds", 20);
    private static final ControllerSettings SETTINGS =
            ControllerSettings.DEFAULTS.withDistribution(new ControllerSettings.Distribution(4, 2_000, 0));

    @Test
    void keepsInvariantsAndConverges() {
        Map<String, Long> totals = new TreeMap<>();
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            TestCluster cluster = runScenario(seed);
            for (String name : List.of(
                    "clean_elections", "recovery_elections", "planned_elections", "reassignments", "broker_revivals")) {
                totals.merge(name, cluster.getControllerCount("controller_" + name + "_total"), Long::sum);
            }
        }
        assertThat(totals)
                .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
    }

    @Test
    void reproducesSeedExactly() {
        assertThat(runScenario(7).simulation.getTraceHash())
                .isEqualTo(runScenario(7).simulation.getTraceHash());
    }

    @Test
    void checkerRejectsFailedLeader() {
        TestCluster cluster = new TestCluster(3);
        cluster.createPartition(1, 2, 3);
        MetadataImage image = cluster.getImage();
        BrokerState leader = image.findBroker(1);
        MetadataImage broken = image.applyRecords(
                image.getIndex() + 1,
                List.of(new MetadataRecord.PutBroker(
                        new BrokerState(leader.identity(), leader.profile(), false, false))));
        assertThatThrownBy(() -> checkUpdate(new MetadataUpdate(image, broken, List.of()), new HashMap<>(), Set.of()))
                .isInstanceOf(AssertionError.class);
    }

    private static TestCluster runScenario(long seed) {
        TestCluster cluster = new TestCluster(seed, 5, SETTINGS);
        UUID topicId = cluster.createTopic("t", 5);
        Map<Long, List<MetadataRecord>> imagesByIndex = new HashMap<>();
        // An entry that confirms a broker need not change the image, so the first set at each index is the image's own.
        Map<Long, Set<Integer>> unconfirmedIdsByIndex = new HashMap<>();
        cluster.simulation.addStepHook(() -> cluster.controllers
                .values()
                .forEach(controller -> unconfirmedIdsByIndex.putIfAbsent(
                        controller.getImage().getIndex(), controller.getUnconfirmedBrokerIds())));
        for (int step = 0; step < 60; step++) {
            injectFault(cluster, topicId);
            cluster.runForMs(1L << cluster.simulation.getRandom().nextInt(12));

            for (TestBroker broker : cluster.brokers.values()) {
                broker.updates.forEach(update -> checkUpdate(
                        update,
                        imagesByIndex,
                        unconfirmedIdsByIndex.getOrDefault(update.image().getIndex(), Set.of())));
                broker.updates.clear();
            }
        }
        repairFaults(cluster);
        cluster.runForMs(15_000);
        MetadataImage image = cluster.getImage();
        assertThat(image.findTopic(topicId).partitions())
                .as("seed=%d", seed)
                .allMatch(state -> state.isEpochStarted()
                        && state.replicas().size() == 3
                        && state.leader().brokerId() == state.replicas().getFirst()
                        && state.isr().stream().filter(image::isLive).count() == 3);
        cluster.brokers
                .values()
                .forEach(broker -> assertThat(broker.client.getImage().toRecords())
                        .as("seed=%d", seed)
                        .isEqualTo(image.toRecords()));
        return cluster;
    }

    /** {@code unconfirmedIds} were silent after a restart of all controllers, which can prevent a clean election. */
    private static void checkUpdate(
            MetadataUpdate update, Map<Long, List<MetadataRecord>> imagesByIndex, Set<Integer> unconfirmedIds) {
        MetadataImage image = update.image();
        assertThat(image.getIndex()).isGreaterThan(update.previousImage().getIndex());
        assertThat(image.toRecords().equals(imagesByIndex.computeIfAbsent(image.getIndex(), _ -> image.toRecords())))
                .isTrue();
        for (PartitionState state : TestCluster.listPartitions(image).values()) {
            assertThat(
                            state.leader() == null
                                    ? state.isr().stream().noneMatch(image::isLive)
                                            || state.isr().stream()
                                                    .anyMatch(member -> unconfirmedIds.contains(member.brokerId()))
                                    : image.isLive(state.leader()))
                    .as("%s", state)
                    .isTrue();
        }
    }

    private static void injectFault(TestCluster cluster, UUID topicId) {
        RandomGenerator random = cluster.simulation.getRandom();
        SimulatedNetwork network = cluster.simulation.getNetwork();
        TestBroker broker = cluster.getBroker(1 + random.nextInt(5));
        int controllerId = TestCluster.CONTROLLER_IDS.get(random.nextInt(3));
        SimulatedNode node = random.nextInt(4) == 0 ? cluster.simulation.getNode(controllerId) : broker.node;
        switch (random.nextInt(12)) {
            case 0 -> node.kill();
            case 1 -> node.losePower();
            case 2 -> node.pause();
            case 3 -> network.blockLink(broker.brokerId, controllerId);
            case 4 -> network.blockLink(controllerId, broker.brokerId);
            case 5 -> network.blackholeConnections(controllerId, broker.brokerId);
            case 6 -> network.resetConnections(controllerId, broker.brokerId);
            case 7 -> {
                List<Integer> brokerIds = new ArrayList<>(cluster.brokers.keySet());
                Collections.shuffle(brokerIds, random);
                if (broker.node.isRunning()) {
                    broker.client.sendRequest(
                            new ControllerRequest.Reassign(
                                    new PartitionId(topicId, random.nextInt(5)), List.copyOf(brokerIds.subList(0, 3))),
                            1_000,
                            _ -> {});
                }
            }
            case 8 -> {
                if (broker.node.isRunning()) {
                    broker.registerIncarnation();
                }
            }
            case 9 -> cluster.brokers.values().forEach(each -> each.node.losePower());
            default -> repairFaults(cluster);
        }
    }

    private static void repairFaults(TestCluster cluster) {
        cluster.simulation.getNetwork().unblockAllLinks();
        for (int controllerId : TestCluster.CONTROLLER_IDS) {
            cluster.simulation.getNode(controllerId).resume();
            if (!cluster.simulation.getNode(controllerId).isRunning()) {
                cluster.startController(controllerId);
            }
        }
        for (TestBroker broker : cluster.brokers.values()) {
            broker.node.resume();
            if (!broker.node.isRunning()) {
                broker.startProcess();
            }
        }
    }
}
