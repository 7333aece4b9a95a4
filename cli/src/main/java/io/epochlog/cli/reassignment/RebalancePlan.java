package io.epochlog.cli.reassignment;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.epochlog.cli.common.ByteRateConverter;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.controller.placement.RebalancePlanner;
import io.epochlog.controller.placement.ShardPlanner;
import io.epochlog.controller.placement.ShardValidation;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;

/** The changes that would balance a cluster, and each broker's load before and after them. */
public record RebalancePlan(long copyBytes, List<BrokerChange> brokers, List<PartitionChange> partitions) {
    private static final int STATUS_TIMEOUT_MS = 5_000;

    record BrokerChange(int id, Load before, Load after) {}

    record Load(int replicaCount, int preferredLeaderCount, int peerCount, List<Long> replicaCountsByShard) {}

    public record PartitionChange(
            @JsonIgnore UUID topicId,
            String topic,
            int partition,
            List<Integer> before,
            List<Integer> after,
            List<Integer> shardsBefore,
            List<Integer> shardsAfter,
            long copyBytes) {
        Assignment createTarget() {
            return new Assignment(after, shardsAfter);
        }
    }

    /** {@code shardLimitsByBrokerId} empties the higher shards of those brokers. */
    public static RebalancePlan createPlan(
            ClusterView cluster, int peerLimit, Map<Integer, Integer> shardLimitsByBrokerId) {
        List<Topic> topics = cluster.fetchConfirmedTopics();
        Map<PartitionId, Assignment> current = new TreeMap<>();
        for (Topic topic : topics) {
            int index = 0;
            for (PartitionState state : topic.partitions()) {
                if (!state.targetReplicas().isEmpty()) {
                    throw new CommandException(
                            "partition %s-%d is moving; run 'epochlog reassignment status --wait' or 'epochlog reassignment cancel' first"
                                    .formatted(topic.name(), index));
                }
                current.put(new PartitionId(topic.id(), index++), getAssignment(state));
            }
        }
        Map<PartitionId, List<Integer>> replicaLists = new TreeMap<>();
        current.forEach((partitionId, assignment) -> replicaLists.put(partitionId, assignment.replicas()));
        // Hidden topics have no load and are soon purged, so they move only between shards, which may have to be
        // emptied.
        Set<UUID> hiddenIds =
                topics.stream().filter(Topic::isHidden).map(Topic::id).collect(Collectors.toSet());
        Map<PartitionId, List<Integer>> visibleLists = new TreeMap<>(replicaLists);
        visibleLists.keySet().removeIf(partitionId -> hiddenIds.contains(partitionId.topicId()));
        replicaLists.putAll(
                cluster.fetchControllers(STATUS_TIMEOUT_MS).balancingLoad()
                        ? RebalancePlanner.planReplicaMoves(cluster.getBrokers(), visibleLists, peerLimit)
                        : RebalancePlanner.planReassignments(cluster.getBrokers(), visibleLists, peerLimit));
        Map<PartitionId, Assignment> planned = planShards(cluster, topics, replicaLists, shardLimitsByBrokerId);
        List<PartitionChange> partitions = topics.stream()
                .flatMap(topic -> describeChanges(cluster, topic, planned).stream())
                .toList();
        Map<Integer, List<Assignment>> before = groupByBroker(current.values());
        Map<Integer, List<Assignment>> after = groupByBroker(planned.values());
        List<BrokerChange> brokers = cluster.getBrokers().stream()
                .map(broker -> new BrokerChange(
                        broker.identity().brokerId(), computeLoad(broker, before), computeLoad(broker, after)))
                .toList();
        return new RebalancePlan(
                partitions.stream().mapToLong(PartitionChange::copyBytes).sum(), brokers, partitions);
    }

    /** Kafka's request names no shards, but every release has it. */
    public void startMoves(Admin admin, ConnectionOptions connection) throws ExecutionException, InterruptedException {
        if (!hasShards()) {
            ReassignmentRequests.startReassignments(
                    admin,
                    partitions.stream()
                            .collect(Collectors.toMap(
                                    change -> new TopicPartition(change.topic(), change.partition()),
                                    change -> Optional.of(new NewPartitionReassignment(change.after())))));
            return;
        }
        ClusterView.queryCluster(connection, cluster -> {
            listShardRequests().forEach(cluster::executeRequest);
            return this;
        });
    }

    List<OperatorRequest.ReassignShards> listShardRequests() {
        return partitions.stream()
                .gather(Gatherers.windowFixed(ControllerRequest.ReassignShards.MAX_PARTITION_COUNT))
                .map(changes -> new OperatorRequest.ReassignShards(changes.stream()
                        .collect(Collectors.toMap(
                                change -> new PartitionId(change.topicId(), change.partition()),
                                PartitionChange::createTarget))))
                .toList();
    }

    /** Fails unless each changed partition that still exists in {@code topics} has its planned replicas. */
    public void requireCompletion(List<Topic> topics) {
        Map<UUID, List<PartitionState>> statesByTopic =
                topics.stream().collect(Collectors.toMap(Topic::id, Topic::partitions));
        long mismatchCount = partitions.stream()
                .filter(change -> {
                    List<PartitionState> states = statesByTopic.getOrDefault(change.topicId(), List.of());
                    return change.partition() < states.size()
                            && !getAssignment(states.get(change.partition())).equals(change.createTarget());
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
        Table shardTable = new Table("BROKER", "REPLICAS-BY-SHARD");
        brokers.forEach(broker -> shardTable.addRow(
                broker.id(),
                Table.formatCell(broker.before().replicaCountsByShard()) + " -> "
                        + Table.formatCell(broker.after().replicaCountsByShard())));
        return table + "\n\n" + (hasShards() ? shardTable + "\n\n" : "")
                + (partitions.isEmpty()
                        ? "No move would improve the balance."
                        : "The plan changes %d partitions and copies %s."
                                .formatted(partitions.size(), ByteRateConverter.formatBytes(copyBytes)));
    }

    private boolean hasShards() {
        return brokers.stream()
                .anyMatch(broker -> broker.before().replicaCountsByShard().size() > 1);
    }

    private static Assignment getAssignment(PartitionState state) {
        return Assignment.createFrom(state.replicas(), state::getShardIndex);
    }

    private static Map<PartitionId, Assignment> planShards(
            ClusterView cluster,
            List<Topic> topics,
            Map<PartitionId, List<Integer>> replicaLists,
            Map<Integer, Integer> shardLimitsByBrokerId) {
        Map<Integer, BrokerProfile> profiles = new TreeMap<>();
        cluster.getBrokers().forEach(broker -> profiles.put(broker.identity().brokerId(), broker.profile()));
        shardLimitsByBrokerId.forEach((brokerId, limit) ->
                profiles.put(brokerId, limitShards(cluster.getBroker(brokerId).profile(), limit)));
        Map<PartitionId, Assignment> planned = new TreeMap<>();
        List<Topic> userTopics = new ArrayList<>();
        List<ShardPlanner.TopicAssignments> inputs = new ArrayList<>();
        for (Topic topic : topics) {
            List<Assignment> assignments = new ArrayList<>();
            for (PartitionState state : topic.partitions()) {
                PartitionId partitionId = new PartitionId(topic.id(), assignments.size());
                assignments.add(Assignment.createFrom(
                        Objects.requireNonNull(replicaLists.get(partitionId)),
                        topic.isInternal() ? _ -> 0 : state::getShardIndex));
                planned.put(partitionId, assignments.getLast());
            }
            if (!topic.isInternal()) {
                userTopics.add(topic);
                inputs.add(new ShardPlanner.TopicAssignments(
                        assignments.stream()
                                .allMatch(assignment -> ShardValidation.canSpareReplica(
                                        topic, assignment.replicas().size())),
                        assignments));
            }
        }
        List<List<Assignment>> results = ShardPlanner.planShards(
                profiles,
                brokerId -> cluster.getBroker(brokerId).live()
                        && !cluster.getBroker(brokerId).draining(),
                inputs);
        for (int topicIndex = 0; topicIndex < results.size(); topicIndex++) {
            int index = 0;
            for (Assignment assignment : results.get(topicIndex)) {
                planned.put(new PartitionId(userTopics.get(topicIndex).id(), index++), assignment);
            }
        }
        return planned;
    }

    private static BrokerProfile limitShards(BrokerProfile profile, int limit) {
        if (limit < 1) {
            throw new CommandException("--shard-limit has count=" + limit + "; expected at least 1");
        }
        return profile.withShards(
                Math.min(limit, profile.shardCount()),
                profile.offlineShardIndexes().stream()
                        .filter(shardIndex -> shardIndex < limit)
                        .toList());
    }

    private static List<PartitionChange> describeChanges(
            ClusterView cluster, Topic topic, Map<PartitionId, Assignment> planned) {
        List<Integer> changedIndexes = ClusterView.selectPartitions(topic, null).stream()
                .filter(index -> !getAssignment(topic.partitions().get(index))
                        .equals(planned.get(new PartitionId(topic.id(), index))))
                .toList();
        List<PartitionChange> changes = new ArrayList<>();
        cluster.fetchReplicas(topic, changedIndexes).forEach((index, replicas) -> {
            Assignment before = getAssignment(topic.partitions().get(index));
            Assignment after = Objects.requireNonNull(planned.get(new PartitionId(topic.id(), index)));
            long copyCount = after.replicas().stream()
                    .filter(brokerId -> before.getShardIndex(brokerId) != after.getShardIndex(brokerId))
                    .count();
            changes.add(new PartitionChange(
                    topic.id(),
                    topic.name(),
                    index,
                    before.replicas(),
                    after.replicas(),
                    before.shardIndexes(),
                    after.shardIndexes(),
                    copyCount * ReassignmentStatus.findLargestSize(replicas)));
        });
        return changes;
    }

    private static Map<Integer, List<Assignment>> groupByBroker(Collection<Assignment> assignments) {
        Map<Integer, List<Assignment>> assignmentsByBroker = new TreeMap<>();
        assignments.forEach(assignment -> assignment
                .replicas()
                .forEach(brokerId -> assignmentsByBroker
                        .computeIfAbsent(brokerId, _ -> new ArrayList<>())
                        .add(assignment)));
        return assignmentsByBroker;
    }

    private static Load computeLoad(BrokerState broker, Map<Integer, List<Assignment>> assignmentsByBroker) {
        int brokerId = broker.identity().brokerId();
        List<Assignment> own = assignmentsByBroker.getOrDefault(brokerId, List.of());
        return new Load(
                own.size(),
                (int) own.stream()
                        .filter(assignment -> assignment.replicas().getFirst() == brokerId)
                        .count(),
                (int) own.stream()
                        .flatMap(assignment -> assignment.replicas().stream())
                        .filter(id -> id != brokerId)
                        .distinct()
                        .count(),
                IntStream.range(0, broker.profile().shardCount())
                        .mapToObj(shardIndex -> own.stream()
                                .filter(assignment -> assignment.getShardIndex(brokerId) == shardIndex)
                                .count())
                        .toList());
    }
}
