package io.epochlog.kafka.admin;

import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.ShardCall;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.file.DataDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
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

/** DescribeLogDirs and AlterReplicaLogDirs, with one directory for each entry of {@code data.directory} that has an online shard.
 * Confined to shard 0. */
public final class LogDirsHandler {
    private static final String DATA_DIRECTORY_KEY = "data.directory";

    private final BrokerContext context;

    private record StoreSizes(String directory, Map<PartitionId, Long> sizesBytes) {}

    public LogDirsHandler(BrokerContext context) {
        this.context = context;
    }

    public void handleDescribeRequest(Exchange exchange, DescribeLogDirsRequestData request) {
        ShardCall.<StoreSizes>queryShards(
                exchange.getSession(),
                (shard, callback) -> callback.accept(measureLogs(shard.context(), request)),
                stores -> {
                    Map<String, Map<PartitionId, Long>> sizesByDirectory = new LinkedHashMap<>();
                    for (StoreSizes store : stores) {
                        Map<PartitionId, Long> sizesBytes =
                                sizesByDirectory.computeIfAbsent(store.directory(), _ -> new TreeMap<>());
                        // While a replica moves, two shards can have a log.
                        store.sizesBytes()
                                .forEach((partitionId, sizeBytes) ->
                                        sizesBytes.merge(partitionId, sizeBytes, Long::sum));
                    }
                    List<DescribeLogDirsResult> results = new ArrayList<>();
                    sizesByDirectory.forEach((directory, sizes) -> results.add(describeDirectory(directory, sizes)));
                    results.addAll(describeOfflineShards());
                    exchange.sendResponse(new DescribeLogDirsResponseData().setResults(results));
                });
    }

    /** The entry of {@code data.directory} that held such a shard can be unknown. */
    private List<DescribeLogDirsResult> describeOfflineShards() {
        BrokerState broker = context.getImage().findBroker(context.runtime().nodeId());
        return broker == null
                ? List.of()
                : broker.profile().offlineShardIndexes().stream()
                        .map(shardIndex -> new DescribeLogDirsResult()
                                .setLogDir(DataDirectory.getShardDirectory(shardIndex))
                                .setErrorCode(Errors.KAFKA_STORAGE_ERROR.code()))
                        .toList();
    }

    private static StoreSizes measureLogs(BrokerContext shard, DescribeLogDirsRequestData request) {
        Map<PartitionId, Long> sizesBytes = new HashMap<>();
        for (PartitionId partitionId : request.topics() == null
                ? shard.store().listPartitions()
                : resolvePartitions(shard.getImage(), request)) {
            PartitionLog log = shard.store().findLog(partitionId);
            if (log != null) {
                sizesBytes.put(partitionId, log.getSizeBytes());
            }
        }
        return new StoreSizes(getDirectory(shard), sizesBytes);
    }

    private DescribeLogDirsResult describeDirectory(String directory, Map<PartitionId, Long> sizesBytes) {
        Map<String, DescribeLogDirsTopic> topicsByName = new TreeMap<>();
        sizesBytes.forEach((partitionId, sizeBytes) -> {
            Topic topic = context.getImage().findTopic(partitionId.topicId());
            if (topic != null && !topic.isHidden()) {
                topicsByName
                        .computeIfAbsent(topic.name(), name -> new DescribeLogDirsTopic().setName(name))
                        .partitions()
                        .add(new DescribeLogDirsPartition()
                                .setPartitionIndex(partitionId.index())
                                .setPartitionSize(sizeBytes));
            }
        });
        return new DescribeLogDirsResult().setLogDir(directory).setTopics(new ArrayList<>(topicsByName.values()));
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

    /** Returns the entry of {@code data.directory}, of which a shard above 0 is a subdirectory. Thread-safe. */
    private static String getDirectory(BrokerContext shard) {
        String path = shard.runtime().disk().findRootPath();
        if (path == null) {
            return shard.settings().brokerConfig().getOrDefault(DATA_DIRECTORY_KEY, ".");
        }
        return shard.runtime().shardIndex() == 0 ? path : path.substring(0, Math.max(1, path.lastIndexOf('/')));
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
