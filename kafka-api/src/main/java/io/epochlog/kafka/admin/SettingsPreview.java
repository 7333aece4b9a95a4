package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.storage.api.PartitionLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Estimates which existing records a change of settings would delete on this broker. Confined to the state thread. */
record SettingsPreview(BrokerContext context, OperatorRequest.PreviewSettings request) {
    /** {@code callback} runs within a few seconds, possibly inside the call. */
    void listDeletions(Consumer<OperatorResponse> callback) {
        Map<UUID, TopicConfig> newConfigs = new LinkedHashMap<>();
        try {
            for (Topic topic : context.getImage().getTopics()) {
                if (!topic.isInternal()
                        && (request.topicName() == null
                                || topic.getQualifiedName().equals(request.topicName()))) {
                    newConfigs.put(topic.id(), applyChange(topic.config()));
                }
            }
        } catch (IllegalArgumentException e) {
            callback.accept(new OperatorResponse.Failure(String.valueOf(e.getMessage())));
            return;
        }
        OperatorResponse.Deletions deletions =
                new OperatorResponse.Deletions(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
        CompletionBarrier barrier = new CompletionBarrier(() -> callback.accept(deletions));
        newConfigs.forEach((topicId, config) -> {
            Topic topic = Objects.requireNonNull(context.getImage().findTopic(topicId));
            if (config.hasLowerLimitThan(topic.config()) || beginsCompaction(topic.config(), config)) {
                addTopic(topic, config, deletions, barrier);
            }
        });
        barrier.completePart();
    }

    private TopicConfig applyChange(TopicConfig config) {
        return request.topicName() == null
                ? config.withDefaults(config.getDefaults().mergeSettings(request.settings(), request.resetKeys()))
                : config.mergeSettings(request.settings(), request.resetKeys());
    }

    private static boolean beginsCompaction(TopicConfig current, TopicConfig next) {
        return next.isCompacted() && !current.isCompacted();
    }

    private void addTopic(
            Topic topic, TopicConfig next, OperatorResponse.Deletions deletions, CompletionBarrier barrier) {
        deletions
                .partitionCounts()
                .put(topic.getQualifiedName(), topic.partitions().size());
        for (int index = 0; index < topic.partitions().size(); index++) {
            PartitionLeader leader = context.leaders().findStoredLeader(new PartitionId(topic.id(), index));
            if (leader == null || !leader.isHighWatermarkCurrent()) {
                continue;
            }
            barrier.addPart();
            countRecords(leader, topic.config(), next, count -> {
                if (count > 0) {
                    deletions.recordCounts().merge(topic.getQualifiedName(), count, Long::sum);
                }
                if (count >= 0) {
                    deletions
                            .countedIndexes()
                            .computeIfAbsent(topic.getQualifiedName(), _ -> new ArrayList<>())
                            .add(leader.getPartitionId().index());
                }
                barrier.completePart();
            });
        }
    }

    /** {@code callback} gets -1 if the count is unknown. */
    private static void countRecords(
            PartitionLeader leader, TopicConfig current, TopicConfig next, LongConsumer callback) {
        findDueOffset(leader, current, dueOffset -> {
            long startOffset = Math.max(leader.getVisibleStartOffset(), dueOffset);
            LongConsumer onEndOffset = endOffset -> callback.accept(
                    endOffset < 0 ? -1 : Math.max(0, leader.getGaps().countRecords(startOffset, endOffset)));
            if (beginsCompaction(current, next)) {
                onEndOffset.accept(leader.getLog().getHighWatermark());
            } else {
                findDueOffset(leader, next, onEndOffset);
            }
        });
    }

    /** S8: a local result at the local start says nothing about the records before it. {@code callback} gets -1 if the bucket does not answer. */
    private static void findDueOffset(PartitionLeader leader, TopicConfig config, LongConsumer callback) {
        if (leader.hasEnded()) {
            callback.accept(-1);
            return;
        }
        PartitionLog log = leader.getLog();
        long nowMs = leader.getRetentionTimeMs();
        long retentionMs = config.getRetentionMs();
        long offset = log.findRetentionOffset(nowMs, retentionMs, config.getRetentionBytes());
        RemoteLog remoteLog = leader.getRemoteLog();
        if (!config.hasRetentionLimit()) {
            callback.accept(0);
        } else if (remoteLog == null || offset > log.getLogStartOffset() || offset <= leader.getVisibleStartOffset()) {
            callback.accept(offset);
        } else {
            remoteLog.searchRetentionOffset(
                    retentionMs < 0 ? Long.MIN_VALUE : nowMs - retentionMs, config.getRetentionBytes(), callback);
        }
    }
}
