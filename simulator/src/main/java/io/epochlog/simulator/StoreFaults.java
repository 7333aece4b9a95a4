package io.epochlog.simulator;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Selects the stores that a disk fault hits, and injects the faults that only brokers with several shards can have. For a node
 * with one disk it draws no random number, so a seed without shards keeps its schedule.
 */
record StoreFaults(SimulatedCluster cluster) {
    static final int MAX_SHARD_COUNT = 4;

    private static final long REQUEST_DURATION_MS = 100;
    private static final long MOVE_TIMEOUT_MS = 30_000;

    /** Prefers the shards that hold replicas, of which a seed has few. */
    SimulatedDisk pickDisk(SimulatedNode node) {
        return node.getDisk(pickShardIndex(node));
    }

    /** Returns one disk or, as for a fault of the whole machine, all. */
    List<SimulatedDisk> pickDisks(SimulatedNode node) {
        return node.getShardCount() > 1 && getRandom().nextInt(3) == 0 ? node.listDisks() : List.of(pickDisk(node));
    }

    /** Returns all disks, or only those of the shards above 0. */
    List<SimulatedDisk> pickAllOrFurtherDisks(SimulatedNode node) {
        return node.listDisks()
                .subList(node.getShardCount() > 1 && getRandom().nextInt(3) > 0 ? 1 : 0, node.getShardCount());
    }

    /** Stops the process. Above shard 0, the disk often stays unusable: the result is then true, until {@link #repairDisks}. */
    boolean failSync(SimulatedNode node) {
        int shardIndex = pickShardIndex(node);
        node.getDisk(shardIndex).failNextSync();
        if (shardIndex == 0 || getRandom().nextInt(3) == 0) {
            return false;
        }
        cluster.getTimeline()
                .recordEvent(null, "shard=" + shardIndex + " of broker=" + node.getNodeId() + " stays offline");
        cluster.setOfflineShards(node.getNodeId(), List.of(shardIndex));
        return true;
    }

    /** Ends a process that has an offline shard. The next one opens all stores. */
    void repairDisks(SimulatedNode node) {
        if (node.getShardCount() > 1) {
            cluster.setOfflineShards(node.getNodeId(), List.of());
            SimulatedBroker broker = cluster.findBroker(node.getNodeId());
            if (broker == null || broker.runtimes().size() < node.getShardCount()) {
                node.kill();
            }
        }
    }

    /** Blocks the state thread of one shard above 0, and returns false if it has drawn none. */
    boolean tryStallShard(SimulatedNode node, long durationMs) {
        int shardIndex = pickShardIndex(node);
        if (shardIndex > 0) {
            node.stallLoops(NodeRuntime.formatThreadName(SimulatedNode.STATE_THREAD_NAME, shardIndex), durationMs);
        }
        return shardIndex > 0;
    }

    /** Sometimes changes the disks of a stopped broker with several: adds one, or swaps two for one attempt to start. */
    void changeDisks(SimulatedNode node) {
        int shardCount = node.getShardCount();
        if (shardCount == 1 || node.isRunning() || getRandom().nextInt(8) > 0) {
            return;
        }
        if (shardCount < MAX_SHARD_COUNT && getRandom().nextBoolean()) {
            cluster.addShards(node.getNodeId(), shardCount + 1);
        } else {
            int shardIndex = getRandom().nextInt(shardCount);
            cluster.swapStores(
                    node.getNodeId(), shardIndex, (shardIndex + getRandom().nextInt(1, shardCount)) % shardCount);
        }
    }

    /** The placement fills shard 0 first, and a seed has too few partitions to reach the others. */
    void spreadReplicas(Topic topic) {
        if (cluster.hasShards() && cluster.getImage().getFeatureVersion() >= FeatureVersion.V4) {
            IntStream.range(0, topic.partitions().size())
                    .forEach(index -> moveReplicas(new PartitionId(topic.id(), index)));
            cluster.getSimulation().runForMs(REQUEST_DURATION_MS);
            cluster.getSimulation().runUntil(cluster::isHealthy, MOVE_TIMEOUT_MS);
        }
    }

    /** Reassigns the partition to random shards, mostly of the same brokers. */
    void moveReplicas(PartitionId partitionId) {
        PartitionState state = cluster.getImage().findPartition(partitionId);
        if (state == null) {
            return;
        }
        List<Integer> shuffledBrokerIds = new ArrayList<>(cluster.getBrokerIds());
        Collections.shuffle(shuffledBrokerIds, getRandom());
        Assignment target = Assignment.createFrom(
                getRandom().nextInt(4) == 0 ? List.copyOf(shuffledBrokerIds.subList(0, 3)) : state.getFinalReplicas(),
                brokerId -> {
                    BrokerState broker = cluster.getImage().findBroker(brokerId);
                    return broker == null ? 0 : pickElement(broker.profile().listOnlineShardIndexes());
                });
        requestMove(shuffledBrokerIds.getLast(), partitionId, target);
    }

    void requestMove(int senderId, PartitionId partitionId, Assignment target) {
        cluster.sendRequest(
                senderId,
                new ControllerRequest.ReassignShards(Map.of(partitionId, target)),
                reply -> cluster.getTimeline().recordEvent(partitionId, target + ": " + reply));
    }

    private int pickShardIndex(SimulatedNode node) {
        if (node.getShardCount() == 1) {
            return 0;
        }
        IntStream usedIndexes = cluster.getImage().getTopics().stream()
                .filter(topic -> !topic.isInternal())
                .flatMap(topic -> topic.partitions().stream())
                .mapToInt(state -> state.getShardIndex(node.getNodeId()))
                .filter(shardIndex -> shardIndex >= 0);
        return pickElement(
                IntStream.concat(usedIndexes, IntStream.of(getRandom().nextInt(node.getShardCount())))
                        .boxed()
                        .toList());
    }

    private int pickElement(List<Integer> elements) {
        return elements.get(getRandom().nextInt(elements.size()));
    }

    private RandomGenerator getRandom() {
        return cluster.getSimulation().getRandom();
    }
}
