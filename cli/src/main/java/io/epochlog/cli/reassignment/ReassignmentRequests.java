package io.epochlog.cli.reassignment;

import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.PartitionReassignment;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.NoReassignmentInProgressException;

/** The admin requests that several commands use to move replicas. */
public final class ReassignmentRequests {
    private static final String THROTTLE_KEY = "leader.replication.throttled.rate";
    private static final ConfigResource CLUSTER_RESOURCE = new ConfigResource(ConfigResource.Type.BROKER, "");

    /** With 16 replicas and a topic for each partition, this stays below the default {@code client.max.request.entries}. */
    private static final int MAX_PARTITIONS_PER_REQUEST = 2_000;

    private ReassignmentRequests() {}

    static long fetchThrottle(Admin admin) throws ExecutionException, InterruptedException {
        return Long.parseLong(admin.describeConfigs(List.of(CLUSTER_RESOURCE))
                .all()
                .get()
                .values()
                .iterator()
                .next()
                .get(THROTTLE_KEY)
                .value());
    }

    public static void setThrottle(Admin admin, long bytesPerSecond) throws ExecutionException, InterruptedException {
        AlterConfigOp operation = new AlterConfigOp(
                new ConfigEntry(THROTTLE_KEY, Long.toString(bytesPerSecond)), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(CLUSTER_RESOURCE, List.of(operation)))
                .all()
                .get();
    }

    /** R17: adds the moves of hidden topics, which Kafka's listing omits. */
    public static Map<TopicPartition, PartitionReassignment> listReassignments(
            Admin admin, ConnectionOptions connection) throws ExecutionException, InterruptedException {
        Map<TopicPartition, PartitionReassignment> reassignments =
                new HashMap<>(admin.listPartitionReassignments().reassignments().get());
        for (Topic topic :
                ClusterView.queryCluster(connection, cluster -> cluster.fetchHiddenTopicsExcept(List.of()))) {
            int index = 0;
            for (PartitionState state : topic.partitions()) {
                if (!state.targetReplicas().isEmpty()) {
                    reassignments.put(new TopicPartition(topic.name(), index), describeReassignment(state));
                }
                index++;
            }
        }
        return reassignments;
    }

    private static PartitionReassignment describeReassignment(PartitionState state) {
        List<Integer> originalIds =
                state.replicas().stream().limit(state.originalReplicaCount()).toList();
        return new PartitionReassignment(
                state.getCombinedReplicas(),
                state.targetReplicas().stream()
                        .filter(id -> !originalIds.contains(id))
                        .toList(),
                state.replicas().stream()
                        .filter(id -> !state.targetReplicas().contains(id))
                        .toList());
    }

    public static void startReassignments(
            Admin admin, Map<TopicPartition, Optional<NewPartitionReassignment>> reassignments)
            throws ExecutionException, InterruptedException {
        for (var request : splitRequests(reassignments)) {
            admin.alterPartitionReassignments(request).all().get();
        }
    }

    /** Returns the number of cancelled reassignments, which excludes those that completed first. */
    static int cancelReassignments(Admin admin, Collection<TopicPartition> partitions)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, Optional<NewPartitionReassignment>> cancellations = new HashMap<>();
        partitions.forEach(partition -> cancellations.put(partition, Optional.empty()));
        int cancelledCount = 0;
        for (var request : splitRequests(cancellations)) {
            for (KafkaFuture<Void> result :
                    admin.alterPartitionReassignments(request).values().values()) {
                try {
                    result.get();
                    cancelledCount++;
                } catch (ExecutionException e) {
                    if (!(e.getCause() instanceof NoReassignmentInProgressException)) {
                        throw e;
                    }
                }
            }
        }
        return cancelledCount;
    }

    private static <T> List<Map<TopicPartition, T>> splitRequests(Map<TopicPartition, T> entries) {
        return entries.entrySet().stream()
                .gather(Gatherers.windowFixed(MAX_PARTITIONS_PER_REQUEST))
                .map(window -> window.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
                .toList();
    }
}
