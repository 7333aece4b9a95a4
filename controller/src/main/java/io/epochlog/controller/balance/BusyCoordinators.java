package io.epochlog.controller.balance;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.RollbackGuard;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.LoadReport;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Finds the busy offsets partitions that stay with the successor of a failed leader, since their return would interrupt a large
 * group again (journal/large-groups.md). Confined to the state thread.
 */
final class BusyCoordinators {
    /** In microseconds per second: the heartbeats and commits of one or two thousand members. */
    private static final long MIN_LOAD = 20_000;

    /** A broker sends no report for a window in which its leaderships changed. */
    private static final long REPORT_EXPIRY_MS = 300_000;

    private final Map<PartitionId, Long> expiryTimesMs = new LinkedHashMap<>();

    void recordReports(MetadataImage image, Collection<LoadReport> reports, long nowMs) {
        expiryTimesMs.values().removeIf(expiryMs -> expiryMs <= nowMs);
        Topic topic = image.findTopic(Topic.OFFSETS_TOPIC_NAME);
        if (topic != null) {
            reports.stream()
                    .flatMap(report -> report.partitions().stream())
                    .filter(reported -> reported.load() >= MIN_LOAD
                            && reported.partitionId().topicId().equals(topic.id()))
                    .forEach(reported -> expiryTimesMs.put(reported.partitionId(), nowMs + REPORT_EXPIRY_MS));
        }
    }

    /** Returns the brokers that are to become the preferred leaders. Two busy partitions on one broker are separated again. */
    Map<PartitionId, Integer> selectSuccessors(WriteBatch batch) {
        Map<PartitionId, Integer> successorIds = new LinkedHashMap<>();
        for (PartitionId partitionId : expiryTimesMs.keySet()) {
            PartitionState partition = batch.getImage().findPartition(partitionId);
            BrokerIncarnation leader = partition == null ? null : partition.leader();
            if (partition != null
                    && leader != null
                    && batch.getImage().isLive(leader)
                    && !batch.getImage()
                            .isLive(batch.getBroker(partition.replicas().getFirst())
                                    .identity())
                    && batch.getBroker(leader.brokerId()).acceptsLeadership()
                    && LoadBalancer.canReorderReplicas(batch, partitionId)
                    && !RollbackGuard.isUnconfirmed(batch.getState(), partition)
                    && countBusyPartitions(batch.getImage(), leader.brokerId()) == 1) {
                successorIds.put(partitionId, leader.brokerId());
            }
        }
        return successorIds;
    }

    boolean leadsBusyPartition(MetadataImage image, BrokerIncarnation broker) {
        return expiryTimesMs.keySet().stream()
                .map(image::findPartition)
                .anyMatch(partition -> partition != null && broker.equals(partition.leader()));
    }

    /** Includes those that will return to the broker. */
    private long countBusyPartitions(MetadataImage image, int brokerId) {
        return expiryTimesMs.keySet().stream()
                .map(image::findPartition)
                .filter(partition -> partition != null
                        && (partition.replicas().getFirst() == brokerId
                                || (partition.leader() != null
                                        && partition.leader().brokerId() == brokerId)))
                .count();
    }
}
