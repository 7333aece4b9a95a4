package io.epochlog.launcher;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Describes topics that may be deleted concurrently. */
public final class Topics {
    private Topics() {}

    public static List<TopicDescription> describeAllTopics(Admin admin, ListTopicsOptions options)
            throws ExecutionException, InterruptedException {
        return describeExistingTopics(admin, admin.listTopics(options).names().get());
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
