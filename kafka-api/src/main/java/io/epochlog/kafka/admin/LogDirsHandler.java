package io.epochlog.kafka.admin;

import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.ShardCall;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.api.PartitionLog;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirPartitionResult;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirTopicResult;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData.DescribableLogDirTopic;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.Errors;

/** DescribeLogDirs and AlterReplicaLogDirs, with one directory for each online shard. Confined to shard 0. */
public final class LogDirsHandler {
    private static final String DATA_DIRECTORY_KEY = "data.directory";

    private final BrokerContext context;

    public LogDirsHandler(BrokerContext context) {
        this.context = context;
    }

    public void handleDescribeRequest(Exchange exchange, DescribeLogDirsRequestData request) {
        ShardCall.<DescribeLogDirsResult>queryShards(
                exchange.getSession(),
                (shard, callback) -> callback.accept(describeDirectory(shard.context(), request)),
                results -> exchange.sendResponse(new DescribeLogDirsResponseData().setResults(results)));
    }

    private static DescribeLogDirsResult describeDirectory(BrokerContext context, DescribeLogDirsRequestData request) {
        MetadataImage image = context.getImage();
        Map<String, DescribeLogDirsTopic> topicsByName = new TreeMap<>();
        for (PartitionId partitionId :
                request.topics() == null ? context.store().listPartitions() : resolvePartitions(image, request)) {
            Topic topic = image.findTopic(partitionId.topicId());
            PartitionLog log = context.store().findLog(partitionId);
            if (topic != null && log != null) {
                topicsByName
                        .computeIfAbsent(topic.name(), name -> new DescribeLogDirsTopic().setName(name))
                        .partitions()
                        .add(new DescribeLogDirsPartition()
                                .setPartitionIndex(partitionId.index())
                                .setPartitionSize(log.getSizeBytes()));
            }
        }
        return new DescribeLogDirsResult()
                .setLogDir(getDirectory(context))
                .setTopics(new ArrayList<>(topicsByName.values()));
    }

    /** This request moves nothing, but the rollback plans of kafka-reassign-partitions name each replica's directory. */
    public void handleAlterRequest(Exchange exchange, AlterReplicaLogDirsRequestData request) {
        context.refresher().refreshImage(_ -> {
            AlterReplicaLogDirsResponseData response = new AlterReplicaLogDirsResponseData();
            request.dirs()
                    .forEach(directory -> directory.topics().forEach(topic -> {
                        AlterReplicaLogDirTopicResult result =
                                new AlterReplicaLogDirTopicResult().setTopicName(topic.name());
                        response.results().add(result);
                        for (int index : topic.partitions()) {
                            result.partitions()
                                    .add(new AlterReplicaLogDirPartitionResult()
                                            .setPartitionIndex(index)
                                            .setErrorCode(checkLocation(directory.path(), topic.name(), index)
                                                    .code()));
                        }
                    }));
            exchange.sendResponse(response);
        });
    }

    /** The tool retries REPLICA_NOT_AVAILABLE, which is the answer until the reassignment reaches this broker. */
    private Errors checkLocation(String path, String topicName, int partitionIndex) {
        if (context.shards().listShards().stream().noneMatch(shard -> path.equals(getDirectory(shard.context())))) {
            return Errors.LOG_DIR_NOT_FOUND;
        }
        Topic topic = context.getImage().findTopic(topicName);
        PartitionState state =
                topic == null ? null : context.getImage().findPartition(new PartitionId(topic.id(), partitionIndex));
        if (state == null || !state.replicas().contains(context.runtime().nodeId())) {
            return Errors.REPLICA_NOT_AVAILABLE;
        }
        BrokerContext owner = context.shards()
                .getShard(context.shards().findOwnerIndex(topic, partitionIndex))
                .context();
        return path.equals(getDirectory(owner)) ? Errors.NONE : Errors.POLICY_VIOLATION;
    }

    /** Thread-safe. */
    private static String getDirectory(BrokerContext shard) {
        int shardIndex = shard.runtime().shardIndex();
        Map<String, String> config = shard.settings().brokerConfig();
        return config.getOrDefault(DATA_DIRECTORY_KEY, ".") + (shardIndex == 0 ? "" : "/shard-" + shardIndex);
    }

    private static Set<PartitionId> resolvePartitions(MetadataImage image, DescribeLogDirsRequestData request) {
        Set<PartitionId> partitionIds = new TreeSet<>();
        for (DescribableLogDirTopic requested : request.topics()) {
            Topic topic = image.findTopic(requested.topic());
            if (topic != null) {
                requested.partitions().forEach(index -> partitionIds.add(new PartitionId(topic.id(), index)));
            }
        }
        return partitionIds;
    }
}
