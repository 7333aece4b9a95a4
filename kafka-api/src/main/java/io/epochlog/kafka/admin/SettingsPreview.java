package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.storage.api.PartitionLog;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Estimates which existing records a change of settings would delete on this broker. Confined to the state thread. */
record SettingsPreview(BrokerContext context, OperatorRequest.PreviewSettings request) {
    OperatorResponse listDeletions() {
        Map<String, Long> recordCounts = new TreeMap<>();
        Map<String, TopicConfig> configsByName = new HashMap<>();
        try {
            for (PartitionId partitionId : context.store().listPartitions()) {
                Topic topic = context.getImage().findTopic(partitionId.topicId());
                PartitionLeader leader =
                        context.leaders().findServingLeader(topic, partitionId.index(), LeaderResolver.NO_EPOCH);
                if (topic != null
                        && leader != null
                        && !topic.isInternal()
                        && (request.topicName() == null || topic.name().equals(request.topicName()))) {
                    TopicConfig config = configsByName.computeIfAbsent(topic.name(), _ -> applyChange(topic.config()));
                    recordCounts.merge(topic.name(), countRecords(leader, topic.config(), config), Long::sum);
                }
            }
        } catch (IllegalArgumentException e) {
            return new OperatorResponse.Failure(String.valueOf(e.getMessage()));
        }
        recordCounts.values().removeIf(count -> count == 0);
        return new OperatorResponse.Deletions(recordCounts);
    }

    private TopicConfig applyChange(TopicConfig config) {
        return request.topicName() == null
                ? config.withDefaults(config.getDefaults().mergeSettings(request.settings(), request.resetKeys()))
                : config.mergeSettings(request.settings(), request.resetKeys());
    }

    private long countRecords(PartitionLeader leader, TopicConfig current, TopicConfig next) {
        PartitionLog log = leader.getLog();
        long nowMs = leader.getRetentionTimeMs();
        long startOffset = Math.max(
                leader.getVisibleStartOffset(),
                log.findRetentionOffset(nowMs, current.getRetentionMs(), current.getRetentionBytes()));
        long endOffset = next.isCompacted() && !current.isCompacted()
                ? log.getHighWatermark()
                : log.findRetentionOffset(nowMs, next.getRetentionMs(), next.getRetentionBytes());
        return Math.max(0, leader.getGaps().countRecords(startOffset, endOffset));
    }
}
