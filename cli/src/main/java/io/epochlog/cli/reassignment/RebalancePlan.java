package io.epochlog.cli.reassignment;

import io.epochlog.cli.common.ByteRateConverter;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.controller.placement.RebalancePlanner;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The changes that would balance a cluster, and each broker's load before and after them. */
public record RebalancePlan(long copyBytes, List<BrokerChange> brokers, List<PartitionChange> partitions) {
    private static final int STATUS_TIMEOUT_MS = 5_000;

    record BrokerChange(int id, Load before, Load after) {}

    record Load(int replicaCount, int preferredLeaderCount, int peerCount) {}

    public record PartitionChange(
            String topic, int partition, List<Integer> before, List<Integer> after, long copyBytes) {}

    public static RebalancePlan createPlan(ClusterView cluster, int peerLimit) {
        List<Topic> topics = cluster.fetchConfirmedTopics();
        Map<PartitionId, List<Integer>> assignments = new TreeMap<>();
        for (Topic topic : topics) {
            int index = 0;
            for (PartitionState state : topic.partitions()) {
                if (!state.targetReplicas().isEmpty()) {
                    throw new CommandException(
                            "partition %s-%d is moving; run 'epochlog reassignment status --wait' or 'epochlog reassignment cancel' first"
                                    .formatted(topic.name(), index));
                }
                assignments.put(new PartitionId(topic.id(), index++), state.replicas());
            }
        }
        Map<PartitionId, List<Integer>> targets =
                cluster.fetchControllers(STATUS_TIMEOUT_MS).balancingLoad()
                        ? RebalancePlanner.planReplicaMoves(cluster.getBrokers(), assignments, peerLimit)
                        : RebalancePlanner.planReassignments(cluster.getBrokers(), assignments, peerLimit);
        List<PartitionChange> partitions = topics.stream()
                .flatMap(topic -> describeChanges(cluster, topic, targets).stream())
                .toList();
        Map<Integer, Load> loadsBefore = computeLoads(assignments.values());
        assignments.putAll(targets);
        Map<Integer, Load> loadsAfter = computeLoads(assignments.values());
        Load noLoad = new Load(0, 0, 0);
        List<BrokerChange> brokers = cluster.getBrokers().stream()
                .map(broker -> broker.identity().brokerId())
                .map(id ->
                        new BrokerChange(id, loadsBefore.getOrDefault(id, noLoad), loadsAfter.getOrDefault(id, noLoad)))
                .toList();
        return new RebalancePlan(
                partitions.stream().mapToLong(PartitionChange::copyBytes).sum(), brokers, partitions);
    }

    /** Fails unless each changed partition that still exists in {@code topics} has its planned replicas. */
    public void requireCompletion(List<Topic> topics) {
        Map<String, List<PartitionState>> statesByTopic =
                topics.stream().collect(Collectors.toMap(Topic::name, Topic::partitions));
        long mismatchCount = partitions.stream()
                .filter(change -> {
                    List<PartitionState> states = statesByTopic.getOrDefault(change.topic(), List.of());
                    return change.partition() < states.size()
                            && !states.get(change.partition()).replicas().equals(change.after());
                })
                .count();
        if (mismatchCount > 0) {
            throw new CommandException(
                    "%d of %d partitions do not have their planned replicas, because their moves were cancelled or replaced"
                            .formatted(mismatchCount, partitions.size()));
        }
    }

    public String formatText() {
        Table table = new Table("BROKER", "REPLICAS", "PREFERRED-LEADERS", "PEERS");
        brokers.forEach(broker -> table.addRow(
                broker.id(),
                broker.before().replicaCount() + " -> " + broker.after().replicaCount(),
                broker.before().preferredLeaderCount() + " -> " + broker.after().preferredLeaderCount(),
                broker.before().peerCount() + " -> " + broker.after().peerCount()));
        return table + "\n\n"
                + (partitions.isEmpty()
                        ? "No move would improve the balance."
                        : "The plan changes %d partitions and copies %s."
                                .formatted(partitions.size(), ByteRateConverter.formatBytes(copyBytes)));
    }

    private static List<PartitionChange> describeChanges(
            ClusterView cluster, Topic topic, Map<PartitionId, List<Integer>> targets) {
        List<Integer> changedIndexes = ClusterView.selectPartitions(topic, null).stream()
                .filter(index -> targets.containsKey(new PartitionId(topic.id(), index)))
                .toList();
        List<PartitionChange> changes = new ArrayList<>();
        cluster.fetchReplicas(topic, changedIndexes).forEach((index, replicas) -> {
            List<Integer> before = topic.partitions().get(index).replicas();
            List<Integer> after = Objects.requireNonNull(targets.get(new PartitionId(topic.id(), index)));
            long addedCount = after.stream()
                    .filter(brokerId -> !before.contains(brokerId))
                    .count();
            changes.add(new PartitionChange(
                    topic.name(), index, before, after, addedCount * ReassignmentStatus.findLargestSize(replicas)));
        });
        return changes;
    }

    private static Map<Integer, Load> computeLoads(Collection<List<Integer>> assignments) {
        Map<Integer, List<List<Integer>>> assignmentsByBroker = new TreeMap<>();
        assignments.forEach(replicas -> replicas.forEach(brokerId -> assignmentsByBroker
                .computeIfAbsent(brokerId, _ -> new ArrayList<>())
                .add(replicas)));
        Map<Integer, Load> loads = new TreeMap<>();
        assignmentsByBroker.forEach((brokerId, own) -> loads.put(
                brokerId,
                new Load(
                        own.size(),
                        (int) own.stream()
                                .filter(replicas -> replicas.getFirst().equals(brokerId))
                                .count(),
                        (int) own.stream().flatMap(List::stream).distinct().count() - 1)));
        return loads;
    }
}
