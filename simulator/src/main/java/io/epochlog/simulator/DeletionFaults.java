package io.epochlog.simulator;

import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.check.DeletionChecker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The faults that can make a broker delete records that are not due: wrong clocks, outdated settings and bit errors. */
final class DeletionFaults {
    private static final int MAX_DURATION_MS = 3_000;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Topic topic;
    private final DeletionChecker checker;
    private final int wrongClockBrokerId;

    DeletionFaults(SimulatedCluster cluster, Topic topic, DeletionChecker checker) {
        this.cluster = cluster;
        this.topic = topic;
        this.checker = checker;
        simulation = cluster.getSimulation();
        random = simulation.getRandom();
        wrongClockBrokerId = pickBrokerId();
    }

    /** Once ages are independent of the wall clocks, one jump in three hits every node. */
    void shiftClocks(int nodeId, long deltaMs) {
        List<Integer> nodeIds = usesRetentionTime() && deltaMs % 3 == 0 ? cluster.listNodeIds() : List.of(nodeId);
        nodeIds.forEach(id -> shiftClock(id, deltaMs));
    }

    private void shiftClock(int nodeId, long deltaMs) {
        simulation.getNode(nodeId).shiftWallClock(deltaMs);
        if (cluster.getBrokerIds().contains(nodeId) && !usesRetentionTime()) {
            checker.recordWrongClock(nodeId);
        }
    }

    /** Always hits the same broker, so that the run stays within what R11 tolerates below feature version 4. */
    void shiftOneClockTemporarily() {
        long deltaMs = (random.nextBoolean() ? 1 : -1)
                * (random.nextBoolean() ? TimeUnit.DAYS.toMillis(1) : random.nextInt(MAX_DURATION_MS));
        cluster.getTimeline().recordEvent(null, "clock of broker=" + wrongClockBrokerId + " deltaMs=" + deltaMs);
        shiftClock(wrongClockBrokerId, deltaMs);
        simulation.scheduleMs(random.nextInt(MAX_DURATION_MS), () -> shiftClock(wrongClockBrokerId, -deltaMs));
    }

    void setRandomRetention() {
        int choice = random.nextInt(3);
        setRetention(choice == 0 ? random.nextInt(500, 3_000) : -1, choice == 1 ? drawRetentionBytes() : -1);
    }

    private int drawRetentionBytes() {
        int sizeBytes = random.nextInt(2_000, 20_000);
        return sizeBytes < 5_000 ? 0 : sizeBytes;
    }

    void setRetention(long retentionMs, long retentionBytes) {
        Map<String, String> settings = new TreeMap<>(
                Map.of("retention.ms", String.valueOf(retentionMs), "retention.bytes", String.valueOf(retentionBytes)));
        ControllerRequest request = new ControllerRequest.AlterTopicSettings(topic.id(), settings, List.of(), false);
        cluster.sendRequest(
                pickBrokerId(), request, reply -> cluster.getTimeline().recordEvent(null, request + ": " + reply));
    }

    /** Flips bits in what the node sends to every other node. */
    void corruptMessages(int nodeId) {
        double rate = random.nextDouble(0.02, 0.4);
        cluster.listNodeIds().forEach(peerId -> simulation.getNetwork().setCorruptionRate(nodeId, peerId, rate));
    }

    private boolean usesRetentionTime() {
        return cluster.getImage().getRetentionCheckpoint().inUse();
    }

    private int pickBrokerId() {
        return cluster.getBrokerIds().get(random.nextInt(cluster.getBrokerIds().size()));
    }
}
