package io.epochlog.metadata;

import io.epochlog.runtime.codec.Since;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * A topic's settings.
 *
 * @param overrides the explicitly set keys, under Kafka's names, sorted
 * @param hadRetentionLimit whether earlier settings of the topic had a retention limit
 */
public record TopicConfig(
        Map<String, String> overrides, @Since(2) boolean hadRetentionLimit) {
    public static final TopicConfig DEFAULTS = new TopicConfig(Map.of());

    public TopicConfig {
        overrides = Collections.unmodifiableSortedMap(new TreeMap<>(overrides));
    }

    /** Creates the settings of a new topic. */
    public TopicConfig(Map<String, String> overrides) {
        this(overrides, false);
    }

    /** Returns the settings that succeed these. */
    public TopicConfig withOverrides(Map<String, String> newOverrides) {
        return newOverrides.equals(overrides) ? this : new TopicConfig(newOverrides, mayHaveExpiredRecords());
    }

    public boolean hasRetentionLimit() {
        return getRetentionMs() >= 0 || getRetentionBytes() >= 0;
    }

    /** Returns whether retention can be the cause of a leader's log start. */
    public boolean mayHaveExpiredRecords() {
        return hadRetentionLimit || hasRetentionLimit();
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

    public long getMaxTimestampAheadMs() {
        return Long.parseLong(getValue(TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS));
    }

    public boolean isIdempotenceRequired() {
        return Boolean.parseBoolean(getValue(TopicSetting.REQUIRE_IDEMPOTENCE));
    }

    public String getValue(TopicSetting setting) {
        return overrides.getOrDefault(setting.getKey(), setting.getDefaultValue());
    }
}
