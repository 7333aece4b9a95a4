package io.epochlog.cli.health;

import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.launcher.Polling;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** The partitions that their leaders can commit. The metadata does not show that: a leader that reaches no follower keeps its ISR. */
public final class WritablePartitions {
    /** Longer than a change of the leader or the ISR, for which writes only wait. */
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Set<BrokerIncarnation> reachableBrokers = new HashSet<>();
    private final Set<BrokerIncarnation> answeringBrokers = new HashSet<>();
    private final Set<PartitionId> writableIds = new HashSet<>();
    private final List<Topic> remainingTopics;

    public WritablePartitions(ClusterView view, List<Topic> topics) {
        Polling.pollUntil(
                CHANGE_TIMEOUT,
                POLL_INTERVAL,
                () -> {
                    view.getBrokers().forEach(broker -> askBroker(view, broker));
                    return topics.stream().noneMatch(this::hasRefusingPartition);
                },
                allWritable -> allWritable);
        Set<UUID> deletedIds = view.selectDeletedIds(
                topics.stream().filter(this::hasRefusingPartition).toList());
        remainingTopics = topics.stream()
                .filter(topic -> !deletedIds.contains(topic.id()))
                .toList();
    }

    /** Returns the topics without those that refuse writes because they were deleted during the check. */
    public List<Topic> getRemainingTopics() {
        return remainingTopics;
    }

    /** Returns whether the broker is live and answers on its Kafka port. */
    public boolean isReachable(BrokerIncarnation broker) {
        return reachableBrokers.contains(broker);
    }

    boolean hasAnswered(BrokerIncarnation broker) {
        return answeringBrokers.contains(broker);
    }

    /** Returns false if the leader did not answer, as one of release 0.1.0 never does, and for a hidden topic. */
    public boolean isRefusing(Topic topic, int index) {
        return !topic.isHidden()
                && answeringBrokers.contains(topic.partitions().get(index).leader())
                && !writableIds.contains(new PartitionId(topic.id(), index));
    }

    private boolean hasRefusingPartition(Topic topic) {
        return IntStream.range(0, topic.partitions().size()).anyMatch(index -> isRefusing(topic, index));
    }

    private void askBroker(ClusterView view, BrokerState broker) {
        // Every release answers this request.
        if (!isReachable(broker.identity())
                && view.askBroker(broker.identity().brokerId(), new OperatorRequest.DescribeReplicas(List.of()))
                        != null) {
            reachableBrokers.add(broker.identity());
        }
        if (view.askBroker(broker.identity().brokerId(), new OperatorRequest.ListWritablePartitions())
                instanceof OperatorResponse.WritablePartitions(List<PartitionId> partitionIds)) {
            answeringBrokers.add(broker.identity());
            writableIds.addAll(partitionIds);
        }
    }
}
