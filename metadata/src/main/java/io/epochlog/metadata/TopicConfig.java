package io.epochlog.metadata;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * A topic's settings.
 *
 * @param overrides the explicitly set keys, under Kafka's names, sorted
 */
public record TopicConfig(Map<String, String> overrides) {
    public static final TopicConfig DEFAULTS = new TopicConfig(Map.of());

    public TopicConfig {
        overrides = Collections.unmodifiableSortedMap(new TreeMap<>(overrides));
    }

    /** Returns -1 for no limit. */
    public long getRetentionMs() {
        return Long.parseLong(getValue(TopicSetting.RETENTION_MS));
    }

    /** Returns -1 for no limit. */
    public long getRetentionBytes() {
        return Long.parseLong(getValue(TopicSetting.RETENTION_BYTES));
    }

    public int getMinInSyncReplicas() {
        return Integer.parseInt(getValue(TopicSetting.MIN_INSYNC_REPLICAS));
    }

    public int getMaxMessageBytes() {
        return Integer.parseInt(getValue(TopicSetting.MAX_MESSAGE_BYTES));
    }

    public boolean isIdempotenceRequired() {
        return Boolean.parseBoolean(getValue(TopicSetting.REQUIRE_IDEMPOTENCE));
    }

    public String getValue(TopicSetting setting) {
        return overrides.getOrDefault(setting.getKey(), setting.getDefaultValue());
    }
}
