package io.epochlog.launcher;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Describes topics that may be deleted concurrently. */
public final class Topics {
    private Topics() {}

    public static List<TopicDescription> describeAllTopics(Admin admin, ListTopicsOptions options)
            throws ExecutionException, InterruptedException {
        return describeExistingTopics(admin, admin.listTopics(options).names().get());
    }

    /** Returns the partitions with fewer live ISR members than their topic's {@code min.insync.replicas}. */
    static Set<TopicPartition> fetchPartitionsBelowMinIsr(Admin admin, ClusterMetadata metadata)
            throws ExecutionException, InterruptedException {
        Set<Integer> liveBrokerIds =
                metadata.liveBrokers().stream().map(Node::id).collect(Collectors.toSet());
        Map<TopicPartition, Long> reducedIsrSizes = new HashMap<>();
        for (TopicDescription topic : metadata.topics()) {
            for (TopicPartitionInfo partition : topic.partitions()) {
                long isrSize = partition.isr().stream()
                        .map(Node::id)
                        .filter(liveBrokerIds::contains)
                        .count();
                if (isrSize < partition.replicas().size()) {
                    reducedIsrSizes.put(new TopicPartition(topic.name(), partition.partition()), isrSize);
                }
            }
        }
        Map<String, Integer> minIsrSizes = new HashMap<>();
        admin.describeConfigs(reducedIsrSizes.keySet().stream()
                        .map(partition -> new ConfigResource(ConfigResource.Type.TOPIC, partition.topic()))
                        .collect(Collectors.toSet()))
                .all()
                .get()
                .forEach((topic, config) -> minIsrSizes.put(
                        topic.name(),
                        Integer.valueOf(config.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG)
                                .value())));
        reducedIsrSizes
                .entrySet()
                .removeIf(entry -> entry.getValue()
                        >= Objects.requireNonNull(minIsrSizes.get(entry.getKey().topic())));
        return reducedIsrSizes.keySet();
    }

    /** Returns the descriptions sorted by name, without the topics that do not exist. */
    public static List<TopicDescription> describeExistingTopics(Admin admin, Set<String> names)
            throws ExecutionException, InterruptedException {
        List<TopicDescription> topics = new ArrayList<>();
        for (KafkaFuture<TopicDescription> topic :
                new TreeMap<>(admin.describeTopics(names).topicNameValues()).values()) {
            try {
                topics.add(topic.get());
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
                    throw e;
                }
            }
        }
        return topics;
    }
}
