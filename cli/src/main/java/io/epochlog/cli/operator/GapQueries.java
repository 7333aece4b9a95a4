package io.epochlog.cli.operator;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.OffsetGaps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * Supplies the offset gaps of forced elections to commands that count records. The request needs the DESCRIBE permission on
 * the cluster, so it is sent only for a topic with an offset that may follow one. Clients see no offset below a
 * recreated topic's first offset, so its gap changes no difference.
 */
public final class GapQueries {
    private final ConnectionOptions connection;
    private final Map<String, Long> maxOffsetsByTopic = new HashMap<>();
    private final Map<String, IntFunction<OffsetGaps>> gapsByTopic = new HashMap<>();
    private final Set<String> unavailableTopics = new HashSet<>();

    /** {@code offsetMaps} holds every offset that the caller will convert. */
    public GapQueries(ConnectionOptions connection, List<Map<TopicPartition, Long>> offsetMaps) {
        this.connection = connection;
        offsetMaps.forEach(offsets ->
                offsets.forEach((partition, offset) -> maxOffsetsByTopic.merge(partition.topic(), offset, Math::max)));
    }

    public OffsetGaps fetchGaps(TopicPartition partition) {
        long maxOffset = maxOffsetsByTopic.getOrDefault(partition.topic(), 0L);
        return maxOffset >= OffsetGap.OFFSET_INCREMENT
                ? gapsByTopic
                        .computeIfAbsent(
                                partition.topic(),
                                name -> ClusterView.queryCluster(connection, cluster -> cluster.fetchGaps(name)))
                        .apply(partition.partition())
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
            } catch (CommandException | AuthorizationException _) {
                unavailableTopics.add(partition.topic());
            }
        });
        return recordCounts;
    }
}
