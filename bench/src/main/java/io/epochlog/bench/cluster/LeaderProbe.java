package io.epochlog.bench.cluster;

import io.epochlog.wire.BlockingConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Measures when the partitions of a failed broker are served again, apart from any client's timeouts and backoff. It asks
 * their other replicas for the latest offset, which only a leader that can commit answers. Plaintext only. Confined to
 * one thread.
 */
final class LeaderProbe {
    private static final short VERSION = 7;
    private static final int POLL_INTERVAL_MS = 10;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final int TIMEOUT_MS = 30_000;

    /** A larger sample would itself load the brokers. */
    private static final int PARTITIONS_PER_TOPIC = 4;

    private final Map<Node, List<TopicPartition>> partitionsByCandidate = new HashMap<>();
    private final Set<TopicPartition> pendingPartitions = new HashSet<>();

    /** Samples the partitions that {@code brokerId} leads in {@code topics}. */
    LeaderProbe(Iterable<TopicDescription> topics, int brokerId) {
        for (TopicDescription topic : topics) {
            topic.partitions().stream()
                    .filter(info -> info.leader() != null && info.leader().id() == brokerId)
                    .limit(PARTITIONS_PER_TOPIC)
                    .forEach(info -> addPartition(topic.name(), info));
        }
    }

    /** Returns the milliseconds from {@code faultNanos} until all are served, or nothing without a sample or on a timeout. */
    OptionalDouble awaitLeaders(long faultNanos) throws InterruptedException {
        while (!pendingPartitions.isEmpty()) {
            partitionsByCandidate.forEach(this::pollCandidate);
            double elapsedMs = (System.nanoTime() - faultNanos) / 1e6;
            if (pendingPartitions.isEmpty()) {
                return OptionalDouble.of(elapsedMs);
            } else if (elapsedMs > TIMEOUT_MS) {
                break;
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
        return OptionalDouble.empty();
    }

    private void addPartition(String topicName, TopicPartitionInfo info) {
        TopicPartition partition = new TopicPartition(topicName, info.partition());
        pendingPartitions.add(partition);
        info.replicas().stream()
                .filter(node -> !node.isEmpty() && node.id() != info.leader().id())
                .forEach(node -> partitionsByCandidate
                        .computeIfAbsent(node, _ -> new ArrayList<>())
                        .add(partition));
    }

    private void pollCandidate(Node candidate, List<TopicPartition> partitions) {
        Map<TopicPartition, ListOffsetsPartition> lookups = new HashMap<>();
        partitions.stream()
                .filter(pendingPartitions::contains)
                .forEach(partition -> lookups.put(
                        partition,
                        new ListOffsetsPartition()
                                .setPartitionIndex(partition.partition())
                                .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP)));
        if (lookups.isEmpty()) {
            return;
        }
        ListOffsetsRequest request = ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(lookups))
                .build(VERSION);
        try (BlockingConnection connection =
                new BlockingConnection(candidate.host(), candidate.port(), "bench-probe", REQUEST_TIMEOUT)) {
            connection
                    .sendRequest(request, ListOffsetsResponse.class)
                    .topics()
                    .forEach(topic -> topic.partitions().stream()
                            .filter(result -> result.errorCode() == 0)
                            .forEach(result -> pendingPartitions.remove(
                                    new TopicPartition(topic.name(), result.partitionIndex()))));
        } catch (IOException _) {
            // The candidate has a fault of its own, so another one is elected.
        }
    }
}
