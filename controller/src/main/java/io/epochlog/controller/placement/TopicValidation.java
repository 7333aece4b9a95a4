package io.epochlog.controller.placement;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.metadata.setting.TopicSetting;
import io.epochlog.runtime.FeatureVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Checks of topic names, settings and assignments. Each throws {@link RequestException}. */
public final class TopicValidation {
    public static final int MIN_REPLICATION_FACTOR = PartitionState.MIN_REPLICA_COUNT;

    private static final int MAX_REPLICATION_FACTOR = 16;
    private static final int MAX_NAME_LENGTH = 249;
    private static final long MAX_VALUE_LENGTH_PER_PARTITION = 256;
    private static final Pattern NAME_PATTERN = Pattern.compile("[a-zA-Z0-9._-]+");

    private TopicValidation() {}

    public static void checkName(String name) {
        if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
            throw new RequestException(
                    ControllerError.INVALID_TOPIC,
                    "the topic name has length=" + name.length() + "; expected 1 to " + MAX_NAME_LENGTH);
        }
        if (!NAME_PATTERN.matcher(name).matches() || name.equals(".") || name.equals("..")) {
            throw new RequestException(
                    ControllerError.INVALID_TOPIC,
                    "topic name '" + name.replaceAll("\\p{Cc}", "?")
                            + "' is invalid: use ASCII letters, digits, '.', '_' and '-', and neither '.' nor '..' alone");
        }
    }

    /** Returns {@code config} without {@code resetKeys} and with {@code settings}, in canonical form. */
    public static TopicConfig mergeSettings(
            String topicName, TopicConfig config, Map<String, String> settings, List<String> resetKeys) {
        TopicConfig merged = parseSettings(() -> config.mergeSettings(settings, resetKeys));
        if (topicName.equals(Topic.OFFSETS_TOPIC_NAME)
                && (merged.getRetentionMs() != -1 || merged.getRetentionBytes() != -1)) {
            throw new RequestException(
                    ControllerError.INVALID_CONFIG, "retention on " + topicName + " would delete committed offsets");
        }
        return merged;
    }

    public static <T> T parseSettings(Supplier<T> parser) {
        try {
            return parser.get();
        } catch (IllegalArgumentException e) {
            throw new RequestException(ControllerError.INVALID_CONFIG, String.valueOf(e.getMessage()));
        }
    }

    /** Checks what no single value shows. */
    public static void checkSettings(boolean internalTopic, TopicConfig config, int featureVersion) {
        checkCompaction(internalTopic, config, featureVersion);
        for (TopicSetting setting : TopicSetting.values()) {
            if (setting.needsFeatureVersion4() && !config.getValue(setting).equals(setting.getDefaultValue())) {
                checkFeatureVersion4(setting.getKey() + "=" + config.getValue(setting), featureVersion);
            }
        }
    }

    /** R15: the lists of throttled replicas grow only with the partitions, and fit in a string of Kafka's protocol. */
    public static void checkValueLengths(TopicConfig config, int partitionCount) {
        long maxLength = Math.min(Short.MAX_VALUE, MAX_VALUE_LENGTH_PER_PARTITION * partitionCount);
        config.overrides().forEach((key, value) -> {
            if (value.length() > maxLength) {
                throw new RequestException(
                        ControllerError.INVALID_CONFIG,
                        key + " has length=" + value.length() + "; partitionCount=" + partitionCount + " allows "
                                + maxLength);
            }
        });
    }

    public static void checkFeatureVersion4(String subject, int featureVersion) {
        if (featureVersion < FeatureVersion.V4) {
            throw new RequestException(
                    ControllerError.INVALID_CONFIG,
                    subject + " needs featureVersion=" + FeatureVersion.V4
                            + "; run `epochlog cluster finalize-upgrade`");
        }
    }

    private static void checkCompaction(boolean internalTopic, TopicConfig config, int featureVersion) {
        String problem = null;
        if (config.getMinCompactionLagMs() > config.getMaxCompactionLagMs()) {
            problem = "min.compaction.lag.ms=" + config.getMinCompactionLagMs() + " exceeds max.compaction.lag.ms="
                    + config.getMaxCompactionLagMs();
        } else if (config.isCompacted() && internalTopic) {
            problem = "cleanup.policy=compact is invalid for an internal topic, which its coordinator compacts";
        } else if (internalTopic
                && (config.getMinCompactionLagMs() != TopicConfig.DEFAULTS.getMinCompactionLagMs()
                        || config.getMaxCompactionLagMs() != TopicConfig.DEFAULTS.getMaxCompactionLagMs()
                        || config.getDeleteRetentionMs() != TopicConfig.DEFAULTS.getDeleteRetentionMs())) {
            problem =
                    "min.compaction.lag.ms, max.compaction.lag.ms and delete.retention.ms have no effect on an internal topic, which its coordinator compacts";
        } else if (config.isCompacted()) {
            checkFeatureVersion4("cleanup.policy=compact", featureVersion);
        }
        if (problem != null) {
            throw new RequestException(ControllerError.INVALID_CONFIG, problem);
        }
    }

    public static void checkReplicationFactor(int replicationFactor, TopicConfig config) {
        if (replicationFactor < MIN_REPLICATION_FACTOR || replicationFactor > MAX_REPLICATION_FACTOR) {
            throw new RequestException(
                    ControllerError.INVALID_REPLICATION_FACTOR,
                    "replicationFactor=" + replicationFactor + " is outside " + MIN_REPLICATION_FACTOR + " to "
                            + MAX_REPLICATION_FACTOR + ": writes need two in-sync replicas while a third has failed");
        }
        if (config.getMinInSyncReplicas() > replicationFactor) {
            throw new RequestException(
                    ControllerError.INVALID_CONFIG,
                    "min.insync.replicas=" + config.getMinInSyncReplicas() + " exceeds replicationFactor="
                            + replicationFactor);
        }
    }

    public static void checkAssignment(ControllerState state, List<Integer> replicas) {
        Set<Integer> seenIds = new HashSet<>();
        for (int brokerId : replicas) {
            String problem = null;
            if (!seenIds.add(brokerId)) {
                problem = "appears twice";
            } else if (state.getImage().findBroker(brokerId) == null) {
                problem = "is not registered";
            } else if (state.getEvidence(brokerId).decommissioning()) {
                problem = "is being decommissioned";
            }
            if (problem != null) {
                throw new RequestException(
                        ControllerError.INVALID_REPLICA_ASSIGNMENT,
                        "brokerId=" + brokerId + " of the assignment " + problem);
            }
        }
    }

    /** R15: refuses {@code addedCount} more replicas if the broker would then exceed its limit. */
    public static void checkReplicaLimit(
            ControllerState state, int brokerId, int addedCount, ControllerSettings.StateLimits limits) {
        RequestException.requireWithinLimit(
                "replicaCount[brokerId=" + brokerId + "]",
                state.getPartitionIndex().getReplicaCount(brokerId) + addedCount,
                limits.maxReplicasPerBroker());
    }
}
