package io.epochlog.launcher;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster as Kafka clients see it, internal partitions included.
 *
 * @param missingBrokers brokers that are assigned replicas but are not live
 * @param diskFullBrokers live brokers with a shard that appends no records
 * @param offlinePartitions partitions without a leader
 * @param readOnlyPartitions partitions with a leader that refuses writes
 * @param underReplicatedPartitions writable partitions with a replica that is not in sync
 * @param error why the health is unknown; null otherwise
 */
public record ClusterHealth(
        Status status,
        List<Integer> liveBrokers,
        List<Integer> missingBrokers,
        List<Integer> diskFullBrokers,
        int partitionCount,
        List<String> offlinePartitions,
        List<String> readOnlyPartitions,
        List<String> underReplicatedPartitions,
        @Nullable String error) {
    private static final int MIN_WRITABLE_ISR_SIZE = 2;
    private static final int MAX_LISTED_PARTITION_COUNT = 8;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    public enum Status {
        HEALTHY,
        DEGRADED,
        UNAVAILABLE,
        UNREACHABLE,
        UNAUTHORIZED;

        @JsonValue
        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Queries the cluster once, with Kafka requests, which do not show full disks. A failed request yields the status {@code UNREACHABLE}. */
    public static ClusterHealth fetchHealth(Admin admin) {
        try {
            ClusterMetadata metadata = ClusterMetadata.fetchMetadata(admin);
            return evaluateHealth(metadata, List.of(), Topics.fetchPartitionsBelowMinIsr(admin, metadata));
        } catch (ExecutionException e) {
            return createUnreachable(Objects.requireNonNullElse(e.getCause(), e));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new LauncherException("interrupted while querying the cluster", e);
        }
    }

    public static ClusterHealth createUnreachable(Throwable failure) {
        return new ClusterHealth(
                failure instanceof AuthorizationException ? Status.UNAUTHORIZED : Status.UNREACHABLE,
                List.of(),
                List.of(),
                List.of(),
                0,
                List.of(),
                List.of(),
                List.of(),
                failure.getMessage());
    }

    /** Returns the first result that satisfies {@code isExpected}, or the last result after {@code timeout}. */
    public static ClusterHealth pollHealth(Admin admin, Duration timeout, Predicate<ClusterHealth> isExpected) {
        return Polling.pollUntil(timeout, POLL_INTERVAL, () -> fetchHealth(admin), isExpected);
    }

    /** {@code refusingPartitions} are known to refuse writes, whatever {@code metadata} suggests. */
    public static ClusterHealth evaluateHealth(
            ClusterMetadata metadata, List<Integer> diskFullBrokers, Set<TopicPartition> refusingPartitions) {
        return evaluateHealth(metadata, diskFullBrokers, (_, _) -> true, refusingPartitions);
    }

    /** {@code isOnFullShard} selects the replicas of {@code diskFullBrokers} that do not count as in sync. */
    public static ClusterHealth evaluateHealth(
            ClusterMetadata metadata,
            List<Integer> diskFullBrokers,
            BiPredicate<TopicPartition, Integer> isOnFullShard,
            Set<TopicPartition> refusingPartitions) {
        List<Integer> liveBrokers =
                metadata.liveBrokers().stream().map(Node::id).sorted().toList();
        Set<Integer> liveBrokerSet = new HashSet<>(liveBrokers);
        Set<Integer> missingBrokers = new TreeSet<>();
        List<String> offline = new ArrayList<>();
        List<String> readOnly = new ArrayList<>();
        List<String> underReplicated = new ArrayList<>();
        int partitionCount = 0;
        // The summary shows only the first partitions of each list, so the internal topic comes last.
        for (TopicDescription topic : metadata.topics().stream()
                .sorted(Comparator.comparing(TopicDescription::isInternal))
                .toList()) {
            for (TopicPartitionInfo partition : topic.partitions()) {
                partitionCount++;
                partition.replicas().stream()
                        .map(Node::id)
                        .filter(id -> !liveBrokerSet.contains(id))
                        .forEach(missingBrokers::add);
                long writableIsrSize = partition.isr().stream()
                        .filter(node -> liveBrokerSet.contains(node.id())
                                && !(diskFullBrokers.contains(node.id())
                                        && isOnFullShard.test(
                                                new TopicPartition(topic.name(), partition.partition()), node.id())))
                        .count();
                String name = topic.name() + "-" + partition.partition();
                if (partition.leader() == null
                        || !liveBrokerSet.contains(partition.leader().id())) {
                    offline.add(name);
                } else if (writableIsrSize < MIN_WRITABLE_ISR_SIZE
                        || refusingPartitions.contains(new TopicPartition(topic.name(), partition.partition()))) {
                    readOnly.add(name);
                } else if (writableIsrSize < partition.replicas().size()) {
                    underReplicated.add(name);
                }
            }
        }
        Status status = Status.HEALTHY;
        if (liveBrokers.size() < MIN_WRITABLE_ISR_SIZE || !offline.isEmpty() || !readOnly.isEmpty()) {
            status = Status.UNAVAILABLE;
        } else if (!underReplicated.isEmpty() || !diskFullBrokers.isEmpty()) {
            status = Status.DEGRADED;
        }
        return new ClusterHealth(
                status,
                liveBrokers,
                List.copyOf(missingBrokers),
                diskFullBrokers,
                partitionCount,
                offline,
                readOnly,
                underReplicated,
                null);
    }

    /** Returns a copy whose status is {@code DEGRADED} or worse. */
    public ClusterHealth markDegraded() {
        return new ClusterHealth(
                status == Status.HEALTHY ? Status.DEGRADED : status,
                liveBrokers,
                missingBrokers,
                diskFullBrokers,
                partitionCount,
                offlinePartitions,
                readOnlyPartitions,
                underReplicatedPartitions,
                error);
    }

    public boolean acceptsWrites() {
        return status == Status.HEALTHY || status == Status.DEGRADED;
    }

    public boolean hasResult() {
        return status != Status.UNREACHABLE && status != Status.UNAUTHORIZED;
    }

    public String formatSummary() {
        if (!hasResult()) {
            return status.getName() + ": " + error;
        }
        return "%s: %d live brokers, %d partitions".formatted(status.getName(), liveBrokers.size(), partitionCount)
                + formatProblem("missing brokers", missingBrokers)
                + formatProblem("brokers with a full disk", diskFullBrokers)
                + (diskFullBrokers.isEmpty() ? "" : " (add space, set retention.bytes, or finalize a pending upgrade)")
                + formatProblem("partitions without a leader", offlinePartitions)
                + formatProblem("partitions that refuse writes", readOnlyPartitions)
                + formatProblem("under-replicated partitions", underReplicatedPartitions);
    }

    public static String formatProblem(String label, List<?> items) {
        if (items.isEmpty()) {
            return "";
        }
        String examples = items.stream()
                .limit(MAX_LISTED_PARTITION_COUNT)
                .map(Object::toString)
                .collect(Collectors.joining(", "));
        return "\n%s (%d): %s%s"
                .formatted(label, items.size(), examples, items.size() > MAX_LISTED_PARTITION_COUNT ? ", ..." : "");
    }
}
