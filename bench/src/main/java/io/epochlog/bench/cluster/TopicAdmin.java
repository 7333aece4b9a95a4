package io.epochlog.bench.cluster;

import io.epochlog.bench.client.ClientProperties;
import io.epochlog.bench.client.RunNames;
import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.workload.Workload;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.RetriableException;

/** Creates, inspects and deletes the topics of one run through the Kafka admin API. */
public final class TopicAdmin implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration OPERATION_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration DELETE_TIMEOUT = Duration.ofSeconds(20);
    private static final int REPLICATION_FACTOR = 3;
    /** Kafka refuses a CreateTopics request with more than 10,000 metadata records. */
    private static final int PARTITIONS_PER_REQUEST = 5000;

    private final Workload workload;
    private final String bootstrapServers;
    private final RunNames names;
    private final Admin admin;

    public TopicAdmin(Workload workload, String bootstrapServers, RunNames names) {
        this.workload = workload;
        this.bootstrapServers = bootstrapServers;
        this.names = names;
        try {
            admin = Admin.create(ClientProperties.createForAdmin(workload, bootstrapServers));
        } catch (KafkaException e) {
            throw new BenchException("cannot connect to " + bootstrapServers, e);
        }
    }

    public int getBrokerCount() {
        DescribeClusterOptions options = new DescribeClusterOptions().timeoutMs((int) CONNECT_TIMEOUT.toMillis());
        return awaitResult(
                        "connect to " + bootstrapServers,
                        admin.describeCluster(options).nodes(),
                        OPERATION_TIMEOUT)
                .size();
    }

    public void createTopics() {
        Workload.Topology topology = workload.topology();
        int replicationFactor = Math.min(REPLICATION_FACTOR, topology.brokerCount());
        Map<String, String> settings =
                new TreeMap<>(Map.of("min.insync.replicas", Integer.toString(Math.min(2, replicationFactor))));
        settings.putAll(workload.topicSettings());
        List<NewTopic> topics = IntStream.range(0, topology.topicCount())
                .mapToObj(index -> new NewTopic(
                                names.getTopicName(index), topology.getPartitionCount(index), (short) replicationFactor)
                        .configs(settings))
                .toList();
        int topicsPerRequest = Math.max(1, PARTITIONS_PER_REQUEST / topology.getPartitionCount(0));
        for (int start = 0; start < topics.size(); start += topicsPerRequest) {
            List<NewTopic> batch = topics.subList(start, Math.min(topics.size(), start + topicsPerRequest));
            awaitResult("create the topics", admin.createTopics(batch).all(), OPERATION_TIMEOUT);
        }
    }

    /** Returns the end offsets by partition index, retrying until every partition has a leader that answers. */
    public long[] listEndOffsets() {
        return listOffsets(0, OffsetSpec.latest());
    }

    /**
     * Returns the offset at which each partition of the new topics starts, which is above 0 if a deleted topic may have had the
     * name. It is equal within a topic, so this waits only until the last partition of each has a leader that answers.
     */
    public long[] listFirstOffsets() {
        Workload.Topology topology = workload.topology();
        int firstIndex = Math.max(0, topology.partitionCount() - topology.topicCount());
        long[] offsets = listOffsets(firstIndex, OffsetSpec.earliest());
        long[] offsetsByTopic = new long[topology.topicCount()];
        for (int index = 0; index < offsets.length; index++) {
            offsetsByTopic[topology.getTopicIndex(firstIndex + index)] = offsets[index];
        }
        return IntStream.range(0, topology.partitionCount())
                .mapToLong(index -> offsetsByTopic[topology.getTopicIndex(index)])
                .toArray();
    }

    private long[] listOffsets(int firstPartitionIndex, OffsetSpec spec) {
        Workload.Topology topology = workload.topology();
        List<TopicPartition> partitions = IntStream.range(firstPartitionIndex, topology.partitionCount())
                .mapToObj(this::getTopicPartition)
                .toList();
        // One call for all topics takes quadratic time: the admin client keeps its partitions in a table with linear
        // probing, and those of numbered topics have adjacent hash codes.
        Map<String, Map<TopicPartition, OffsetSpec>> requestsByTopic = partitions.stream()
                .collect(Collectors.groupingBy(
                        TopicPartition::topic, Collectors.toMap(partition -> partition, _ -> spec)));
        Map<TopicPartition, ListOffsetsResult.ListOffsetsResultInfo> offsets = new HashMap<>();
        long deadlineNanos = System.nanoTime() + OPERATION_TIMEOUT.toNanos();
        while (true) {
            try {
                for (String topicName : listTopicNames().reversed()) {
                    Map<TopicPartition, OffsetSpec> request = requestsByTopic.get(topicName);
                    if (request != null) {
                        offsets.putAll(awaitResult(
                                "list the offsets", admin.listOffsets(request).all(), OPERATION_TIMEOUT));
                        requestsByTopic.remove(topicName);
                    }
                }
                return partitions.stream()
                        .mapToLong(partition ->
                                Objects.requireNonNull(offsets.get(partition)).offset())
                        .toArray();
            } catch (BenchException e) {
                if (!(e.getCause() instanceof RetriableException) || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
                LockSupport.parkNanos(Duration.ofMillis(250).toNanos());
            }
        }
    }

    private TopicPartition getTopicPartition(int partitionIndex) {
        Workload.Topology topology = workload.topology();
        return new TopicPartition(
                names.getTopicName(topology.getTopicIndex(partitionIndex)), topology.getIndexInTopic(partitionIndex));
    }

    /** Checks that the topics exist, with the workload's numbers of partitions. */
    public void checkPartitionCounts() {
        describeTopics().forEach((name, description) -> {
            int expectedCount = workload.topology().getPartitionCount(RunNames.parseTopicIndex(name));
            if (description.partitions().size() != expectedCount) {
                throw new BenchException("topic " + name + " has "
                        + description.partitions().size() + " partitions, but the workload needs " + expectedCount);
            }
        });
    }

    /** Makes every group start at {@code offsets}, by partition index. */
    public void commitGroupOffsets(long[] offsets) {
        Map<TopicPartition, OffsetAndMetadata> positions = IntStream.range(0, offsets.length)
                .boxed()
                .collect(Collectors.toMap(this::getTopicPartition, index -> new OffsetAndMetadata(offsets[index])));
        for (int index = 0; index < workload.getTotalGroupCount(); index++) {
            awaitResult(
                    "commit the start offsets",
                    admin.alterConsumerGroupOffsets(names.getGroupName(index), positions)
                            .all(),
                    OPERATION_TIMEOUT);
        }
    }

    /** Returns the indexes of the partitions that have no replica on any of {@code brokerIds}. */
    public BitSet listPartitionsAvoiding(Set<Integer> brokerIds) {
        Workload.Topology topology = workload.topology();
        List<String> topicNames = listTopicNames();
        Map<String, TopicDescription> descriptions = describeTopics();
        BitSet partitionIndexes = new BitSet();
        for (int index = 0; index < topology.partitionCount(); index++) {
            List<Node> replicas = Objects.requireNonNull(
                            descriptions.get(topicNames.get(topology.getTopicIndex(index))))
                    .partitions()
                    .get(topology.getIndexInTopic(index))
                    .replicas();
            partitionIndexes.set(index, replicas.stream().map(Node::id).noneMatch(brokerIds::contains));
        }
        return partitionIndexes;
    }

    Map<String, TopicDescription> describeTopics() {
        return awaitResult(
                "describe the topics", admin.describeTopics(listTopicNames()).allTopicNames(), OPERATION_TIMEOUT);
    }

    private List<String> listTopicNames() {
        return IntStream.range(0, workload.topology().topicCount())
                .mapToObj(names::getTopicName)
                .toList();
    }

    /** Deletes the topics, and those groups that are empty; a group's offsets are deleted with the topics anyway. */
    public void deleteTopicsAndGroups() {
        KafkaFuture<Void> groupDeletion = requestGroupDeletion();
        List<String> topicNames = listTopicNames();
        disableUndelete(topicNames);
        awaitResult(
                "delete the topics " + names.getTopicName(0) + " to " + topicNames.getLast(),
                admin.deleteTopics(topicNames).all(),
                DELETE_TIMEOUT);
        awaitGroupDeletion(groupDeletion);
    }

    /** A run's topics must not occupy the cluster after it. Kafka, which has no such setting, refuses this. */
    private void disableUndelete(List<String> topicNames) {
        List<AlterConfigOp> change =
                List.of(new AlterConfigOp(new ConfigEntry("undelete.retention.ms", "0"), AlterConfigOp.OpType.SET));
        KafkaFuture<Void> result = admin.incrementalAlterConfigs(topicNames.stream()
                        .collect(Collectors.toMap(
                                name -> new ConfigResource(ConfigResource.Type.TOPIC, name), _ -> change)))
                .all();
        try {
            awaitResult("disable undelete", result, DELETE_TIMEOUT);
        } catch (BenchException _) {
            // The deletion reports every failure that matters.
        }
    }

    /** Deletes those groups that are empty. */
    public void deleteGroups() {
        awaitGroupDeletion(requestGroupDeletion());
    }

    private KafkaFuture<Void> requestGroupDeletion() {
        return admin.deleteConsumerGroups(IntStream.range(0, workload.getTotalGroupCount())
                        .mapToObj(names::getGroupName)
                        .toList())
                .all();
    }

    private static void awaitGroupDeletion(KafkaFuture<Void> groupDeletion) {
        try {
            awaitResult("delete the groups", groupDeletion, DELETE_TIMEOUT);
        } catch (BenchException e) {
            // A member whose leave request was lost remains until its session timeout.
            if (!(e.getCause() instanceof GroupNotEmptyException)) {
                throw e;
            }
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private static <T> T awaitResult(String operation, KafkaFuture<T> future, Duration timeout) {
        try {
            return future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw new BenchException("cannot " + operation, Objects.requireNonNullElse(e.getCause(), e));
        } catch (TimeoutException e) {
            throw new BenchException("cannot " + operation + ": no response within " + timeout.toSeconds() + " s");
        } catch (InterruptedException e) {
            throw new BenchException("cannot " + operation + ": interrupted");
        }
    }
}
