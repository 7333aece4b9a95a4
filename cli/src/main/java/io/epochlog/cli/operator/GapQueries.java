package io.epochlog.cli.operator;

import io.epochlog.cli.CommandException;
import io.epochlog.cli.ConnectionOptions;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.Topic;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Supplies the offset gaps of forced elections to commands that count records. The request needs the DESCRIBE permission on
 * the cluster, so it is sent only for a topic with an offset that may follow a gap.
 */
public final class GapQueries {
    private final ConnectionOptions connection;
    private final Map<String, Long> maxOffsetsByTopic = new HashMap<>();
    private final Map<String, Topic> topicsByName = new HashMap<>();
    private final Set<String> unavailableTopics = new HashSet<>();

    /** {@code offsetMaps} holds every offset that the caller will convert. */
    public GapQueries(ConnectionOptions connection, List<Map<TopicPartition, Long>> offsetMaps) {
        this.connection = connection;
        offsetMaps.forEach(offsets ->
                offsets.forEach((partition, offset) -> maxOffsetsByTopic.merge(partition.topic(), offset, Math::max)));
    }

    /** One gap batch spans this many offsets. */
    private static boolean mayFollowGap(long offset) {
        return offset >= Integer.MAX_VALUE;
    }

    public OffsetGaps fetchGaps(TopicPartition partition) {
        if (!mayFollowGap(maxOffsetsByTopic.getOrDefault(partition.topic(), 0L))) {
            return OffsetGaps.NONE;
        }
        Topic topic = topicsByName.computeIfAbsent(
                partition.topic(), name -> ClusterView.queryCluster(connection, cluster -> cluster.fetchTopic(name)));
        return partition.partition() < topic.partitions().size()
                ? topic.partitions().get(partition.partition()).getGaps()
                : OffsetGaps.NONE;
    }

    /** Subtracts the gaps below each offset. Omits the partitions whose gaps are unavailable, so that their counts are unknown. */
    public Map<TopicPartition, Long> subtractGaps(Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, Long> recordCounts = new HashMap<>();
        offsets.forEach((partition, offset) -> {
            try {
                if (!unavailableTopics.contains(partition.topic())) {
                    recordCounts.put(partition, fetchGaps(partition).countRecordsBelow(offset));
                }
            } catch (CommandException _) {
                unavailableTopics.add(partition.topic());
            }
        });
        return recordCounts;
    }
}
