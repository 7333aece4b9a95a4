package io.epochlog.cli.reassignment;

import io.epochlog.cli.common.ByteRateConverter;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.PartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/** The reassignments in progress, and how much each still has to copy. The throttle is null if the caller may not read it. */
public record ReassignmentStatus(@Nullable Long throttleBytesPerSecond, long remainingBytes, List<Move> partitions) {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** {@code changingShard} lists the brokers whose replica has yet to move to another shard. {@code unreachable} lists those, the added brokers and the targets outside the ISR that did not answer, and the ISR if none of it did; the move can be waiting for them. */
    public record Move(
            String topic,
            int partition,
            List<Integer> adding,
            List<Integer> removing,
            List<Integer> changingShard,
            long remainingBytes,
            List<Integer> unreachable) {}

    static ReassignmentStatus fetchStatus(Admin admin, ConnectionOptions connection)
            throws ExecutionException, InterruptedException {
        Map<String, Map<Integer, PartitionReassignment>> reassignmentsByTopic = new TreeMap<>();
        for (Map.Entry<TopicPartition, PartitionReassignment> entry :
                ReassignmentRequests.listReassignments(admin, connection).entrySet()) {
            reassignmentsByTopic
                    .computeIfAbsent(entry.getKey().topic(), _ -> new TreeMap<>())
                    .put(entry.getKey().partition(), entry.getValue());
        }
        List<Move> moves = ClusterView.queryCluster(
                connection,
                cluster -> reassignmentsByTopic.entrySet().stream()
                        .flatMap(entry -> describeMoves(cluster, entry.getKey(), entry.getValue()).stream())
                        .toList());
        return new ReassignmentStatus(
                fetchThrottleIfAuthorized(admin),
                moves.stream().mapToLong(Move::remainingBytes).sum(),
                moves);
    }

    /** Prints a line to {@code progress} every second, and returns once no reassignment is left. */
    public static ReassignmentStatus waitForCompletion(Admin admin, ConnectionOptions connection, PrintWriter progress)
            throws ExecutionException, InterruptedException {
        ReassignmentStatus status = fetchStatus(admin, connection);
        while (!status.partitions().isEmpty()) {
            progress.println(status.formatSummary());
            progress.flush();
            Thread.sleep(POLL_INTERVAL);
            status = fetchStatus(admin, connection);
        }
        return status;
    }

    String formatSummary() {
        String throttle = throttleBytesPerSecond == null
                ? "showing the throttle needs DescribeConfigs on the cluster"
                : "the throttle is " + ByteRateConverter.formatBytes(throttleBytesPerSecond) + "/s per sending broker";
        if (partitions.isEmpty()) {
            return "No partition is moving; " + throttle + ".";
        }
        List<Integer> unreachableIds = partitions.stream()
                .flatMap(move -> move.unreachable().stream())
                .distinct()
                .sorted()
                .toList();
        return "%d partitions are moving, with %s to copy; %s.%s"
                .formatted(
                        partitions.size(),
                        ByteRateConverter.formatBytes(remainingBytes),
                        throttle,
                        unreachableIds.isEmpty() ? "" : " Waiting for brokers " + unreachableIds + ".");
    }

    String formatText() {
        Table table = new Table("TOPIC", "PARTITION", "ADDING", "REMOVING", "CHANGING-SHARD", "TO-COPY");
        partitions.forEach(move -> table.addRow(
                move.topic(),
                move.partition(),
                move.adding(),
                move.removing(),
                move.changingShard(),
                ByteRateConverter.formatBytes(move.remainingBytes())));
        return (partitions.isEmpty() ? "" : table + "\n\n") + formatSummary();
    }

    static long findLargestSize(Map<Integer, ReplicaState> replicas) {
        return replicas.values().stream()
                .mapToLong(ReplicaState::sizeBytes)
                .max()
                .orElse(0);
    }

    private static @Nullable Long fetchThrottleIfAuthorized(Admin admin)
            throws ExecutionException, InterruptedException {
        try {
            return ReassignmentRequests.fetchThrottle(admin);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof AuthorizationException) {
                return null;
            }
            throw e;
        }
    }

    public static List<Move> describeMoves(
            ClusterView cluster, String topicName, Map<Integer, PartitionReassignment> reassignments) {
        // Since the moves were listed, the topic can have been deleted, or recreated with fewer partitions.
        Topic topic = cluster.findTopic(topicName);
        if (topic == null) {
            return List.of();
        }
        List<Integer> indexes = reassignments.keySet().stream()
                .filter(index -> index < topic.partitions().size())
                .toList();
        List<Move> moves = new ArrayList<>();
        cluster.fetchReplicas(topic, indexes).forEach((index, replicas) -> {
            PartitionReassignment reassignment = Objects.requireNonNull(reassignments.get(index));
            List<Integer> addedIds = reassignment.addingReplicas();
            PartitionState state = topic.partitions().get(index);
            List<Integer> changingIds = state.targetReplicas().stream()
                    .filter(brokerId -> state.getCombinedShardIndex(brokerId) != state.getTargetShardIndex(brokerId))
                    .toList();
            // A replica that has just changed its shard is outside the ISR.
            List<Integer> copyingIds = state.targetReplicas().stream()
                    .filter(brokerId -> state.findIsrMember(brokerId) == null
                            && cluster.getBroker(brokerId).profile().shardCount() > 1)
                    .toList();
            long remainingBytes = changingIds.size() * findLargestSize(replicas);
            for (int brokerId : Stream.concat(addedIds.stream(), copyingIds.stream())
                    .distinct()
                    .filter(id -> !changingIds.contains(id))
                    .toList()) {
                ReplicaState replica = replicas.get(brokerId);
                remainingBytes += findLargestSize(replicas) - (replica == null ? 0 : replica.sizeBytes());
            }
            // Without a member's size, the remaining bytes are too low.
            List<Integer> memberIds =
                    state.isr().stream().map(BrokerIncarnation::brokerId).toList();
            List<Integer> unreachableIds = Stream.concat(
                            state.targetReplicas().stream()
                                    .filter(brokerId -> addedIds.contains(brokerId)
                                            || changingIds.contains(brokerId)
                                            || !memberIds.contains(brokerId))
                                    .filter(brokerId -> cluster.getFailure(brokerId) != null),
                            memberIds.stream().anyMatch(replicas::containsKey) ? Stream.empty() : memberIds.stream())
                    .distinct()
                    .toList();
            moves.add(new Move(
                    topicName,
                    index,
                    addedIds,
                    reassignment.removingReplicas(),
                    changingIds,
                    remainingBytes,
                    unreachableIds));
        });
        return moves;
    }
}
