package io.epochlog.cli.operator;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.launcher.ClusterHealth;
import io.epochlog.launcher.ClusterMetadata;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Collects one {@link HealthReport}. It uses operator requests, because Kafka's Metadata omits the topics that the caller's
 * ACLs hide. Without an active controller nobody records failures, so it then asks each broker what it can commit.
 */
final class HealthQuery {
    private final ClusterView view;
    private final Set<BrokerIncarnation> liveBrokers = new HashSet<>();
    private final Set<PartitionId> writablePartitions = new HashSet<>();
    private final Set<TopicPartition> refusingPartitions = new HashSet<>();

    HealthQuery(ClusterView view) {
        this.view = view;
    }

    HealthReport fetchReport(Duration timeout) {
        ControllerHealth controllers = ControllerHealth.fetchHealth(view, timeout);
        for (BrokerState broker : view.getBrokers()) {
            if (broker.live() && (controllers.activeId() != null || fetchWritablePartitions(broker))) {
                liveBrokers.add(broker.identity());
            }
        }
        ClusterMetadata metadata = new ClusterMetadata(
                liveBrokers.stream()
                        .map(broker -> createNode(broker.brokerId()))
                        .toList(),
                view.fetchAllTopics().stream()
                        .map(topic -> describeTopic(topic, controllers))
                        .toList());
        ClusterHealth cluster =
                ClusterHealth.evaluateHealth(metadata, controllers.diskFullBrokerIds(), refusingPartitions);
        List<Integer> slowBrokerIds = view.getBrokers().stream()
                .filter(broker -> broker.live() && broker.slow())
                .map(broker -> broker.identity().brokerId())
                .toList();
        return new HealthReport(
                controllers.hasFailure() ? cluster.markDegraded() : cluster, slowBrokerIds, controllers);
    }

    /** Returns whether the broker answered. */
    private boolean fetchWritablePartitions(BrokerState broker) {
        if (view.askBroker(broker.identity().brokerId(), new OperatorRequest.ListWritablePartitions())
                instanceof OperatorResponse.WritablePartitions(List<PartitionId> partitionIds)) {
            writablePartitions.addAll(partitionIds);
            return true;
        }
        return false;
    }

    private TopicDescription describeTopic(Topic topic, ControllerHealth controllers) {
        List<TopicPartitionInfo> partitions = new ArrayList<>();
        for (PartitionState state : topic.partitions()) {
            int index = partitions.size();
            List<Node> isr = state.isr().stream()
                    .filter(liveBrokers::contains)
                    .map(member -> createNode(member.brokerId()))
                    .toList();
            if (isr.size() < topic.config().getMinInSyncReplicas()
                    || (controllers.activeId() == null
                            && !writablePartitions.contains(new PartitionId(topic.id(), index)))) {
                refusingPartitions.add(new TopicPartition(topic.name(), index));
            }
            BrokerIncarnation leader = state.leader();
            partitions.add(new TopicPartitionInfo(
                    index,
                    leader != null && liveBrokers.contains(leader) ? createNode(leader.brokerId()) : null,
                    state.replicas().stream().map(HealthQuery::createNode).toList(),
                    isr));
        }
        return new TopicDescription(topic.name(), topic.isInternal(), partitions);
    }

    private static Node createNode(int brokerId) {
        return new Node(brokerId, "", -1);
    }
}
