package io.epochlog.cli.health;

import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.RefusedProducer;
import io.epochlog.launcher.ClusterHealth;
import io.epochlog.launcher.ClusterMetadata;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Collects one {@link HealthReport}. It uses operator requests, because Kafka's Metadata omits the topics that the caller's
 * ACLs hide. A broker that does not answer counts as down: controllers do not watch its Kafka port, and none may be active.
 */
public final class HealthQuery {
    private static final int MAX_REFUSED_PRODUCER_COUNT = 20;
    private static final int MAX_BUCKET_PROBLEM_COUNT = 10;

    private final ClusterView view;
    private final Set<BrokerIncarnation> liveBrokers = new HashSet<>();

    private final Set<TopicPartition> refusingPartitions = new HashSet<>();
    private final Set<Map.Entry<TopicPartition, Integer>> fullReplicas = new HashSet<>();
    private final Set<Integer> awaitedBrokerIds = new TreeSet<>();

    public HealthQuery(ClusterView view) {
        this.view = view;
    }

    public HealthReport fetchReport(Duration timeout) {
        ControllerHealth controllers = ControllerHealth.fetchHealth(view, timeout);
        WritablePartitions writable = new WritablePartitions(view, view.fetchAllTopics());
        List<Integer> unreachableBrokerIds = new ArrayList<>();
        for (BrokerState broker : view.getBrokers()) {
            if (writable.isReachable(broker.identity())
                    && (controllers.activeId() != null || writable.hasAnswered(broker.identity()))) {
                liveBrokers.add(broker.identity());
            } else if (broker.live() && controllers.activeId() != null) {
                unreachableBrokerIds.add(broker.identity().brokerId());
            }
        }
        ClusterMetadata metadata = new ClusterMetadata(
                liveBrokers.stream()
                        .map(broker -> createNode(broker.brokerId()))
                        .toList(),
                writable.getRemainingTopics().stream()
                        .map(topic -> describeTopic(topic, controllers, writable))
                        .toList());
        List<Topic> storedTopics = new ArrayList<>(view.fetchHiddenTopicsExcept(writable.getRemainingTopics()));
        List<String> hiddenPartitions = listIncompletePartitions(storedTopics);
        storedTopics.addAll(writable.getRemainingTopics());
        liveBrokers.forEach(broker -> awaitedBrokerIds.remove(broker.brokerId()));
        unreachableBrokerIds.forEach(awaitedBrokerIds::remove);
        controllers.declaredLostBrokerIds().forEach(awaitedBrokerIds::remove);
        ClusterHealth cluster = ClusterHealth.evaluateHealth(
                metadata,
                controllers.diskFullBrokerIds(),
                (partition, brokerId) -> fullReplicas.contains(Map.entry(partition, brokerId)),
                refusingPartitions);
        List<Integer> slowBrokerIds =
                cluster.status() == ClusterHealth.Status.HEALTHY ? List.of() : view.fetchSlowBrokerIds();
        List<HealthReport.Shard> offlineShards = listOfflineShards(storedTopics);
        List<RefusedProducer> refusedProducers = fetchRefusedProducers();
        List<HealthReport.BucketProblem> bucketProblems = fetchBucketProblems();
        return new HealthReport(
                controllers.hasFailure()
                                || !offlineShards.isEmpty()
                                || !bucketProblems.isEmpty()
                                || !hiddenPartitions.isEmpty()
                        ? cluster.markDegraded()
                        : cluster,
                slowBrokerIds,
                unreachableBrokerIds,
                List.copyOf(awaitedBrokerIds),
                offlineShards,
                hiddenPartitions,
                bucketProblems,
                refusedProducers,
                controllers);
    }

    /** R17: no client uses a hidden topic, but the loss of further replicas would prevent its undeletion. */
    private List<String> listIncompletePartitions(List<Topic> hiddenTopics) {
        List<String> names = new ArrayList<>();
        for (Topic topic : hiddenTopics) {
            int index = 0;
            for (PartitionState state : topic.partitions()) {
                if (state.leader() == null) {
                    awaitedBrokerIds.addAll(state.replicas());
                }
                if (state.leader() == null
                        || state.isr().size() < state.replicas().size()
                        || !liveBrokers.containsAll(state.isr())) {
                    names.add(topic.name() + "-" + index);
                }
                index++;
            }
        }
        return names;
    }

    private List<RefusedProducer> fetchRefusedProducers() {
        return liveBrokers.stream()
                .map(BrokerIncarnation::brokerId)
                .sorted()
                .flatMap(brokerId -> view.askBroker(brokerId, new OperatorRequest.ListRefusedProducers())
                                instanceof OperatorResponse.RefusedProducers(List<RefusedProducer> producers)
                        ? producers.stream()
                        : Stream.empty())
                .distinct()
                .limit(MAX_REFUSED_PRODUCER_COUNT)
                .toList();
    }

    /** A problem that several brokers have is listed once. */
    private List<HealthReport.BucketProblem> fetchBucketProblems() {
        Map<String, HealthReport.BucketProblem> problems = new LinkedHashMap<>();
        for (int brokerId :
                liveBrokers.stream().map(BrokerIncarnation::brokerId).sorted().toList()) {
            if (view.askBroker(brokerId, new OperatorRequest.ListBucketProblems())
                    instanceof OperatorResponse.BucketProblems(List<String> messages)) {
                messages.forEach(
                        message -> problems.putIfAbsent(message, new HealthReport.BucketProblem(brokerId, message)));
            }
        }
        return problems.values().stream().limit(MAX_BUCKET_PROBLEM_COUNT).toList();
    }

    private List<HealthReport.Shard> listOfflineShards(List<Topic> topics) {
        List<HealthReport.Shard> shards = new ArrayList<>();
        for (BrokerState broker : view.getBrokers()) {
            int brokerId = broker.identity().brokerId();
            for (int shardIndex : broker.live() ? broker.profile().offlineShardIndexes() : List.<Integer>of()) {
                long replicaCount = topics.stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .filter(state -> state.getShardIndex(brokerId) == shardIndex)
                        .count();
                shards.add(new HealthReport.Shard(brokerId, shardIndex, replicaCount));
            }
        }
        return shards;
    }

    private TopicDescription describeTopic(Topic topic, ControllerHealth controllers, WritablePartitions writable) {
        List<TopicPartitionInfo> partitions = new ArrayList<>();
        for (PartitionState state : topic.partitions()) {
            int index = partitions.size();
            List<Node> isr = state.isr().stream()
                    .filter(liveBrokers::contains)
                    .map(member -> createNode(member.brokerId()))
                    .toList();
            long appendingCount = isr.stream()
                    .filter(node -> !controllers.isDiskFull(state, node.id()))
                    .count();
            state.replicas().stream()
                    .filter(brokerId -> controllers.isDiskFull(state, brokerId))
                    .forEach(
                            brokerId -> fullReplicas.add(Map.entry(new TopicPartition(topic.name(), index), brokerId)));
            if (appendingCount < topic.config().getMinInSyncReplicas() || writable.isRefusing(topic, index)) {
                refusingPartitions.add(new TopicPartition(topic.name(), index));
            }
            BrokerIncarnation leader = state.leader();
            if (leader == null) {
                awaitedBrokerIds.addAll(state.replicas());
            }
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
