package io.epochlog.metadata.setting;

import io.epochlog.runtime.codec.Since;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A topic's settings.
 *
 * @param overrides the explicitly set keys, under Kafka's names, sorted
 * @param hadRetentionLimit whether earlier settings of the topic had a retention limit
 * @param inherited the cluster-wide defaults, or null for the built-in ones. A change of them is thus a change of each topic
 * @param protectedGroupIds R11: the groups whose unread records may not be deleted, sorted
 * @param hadCompaction whether earlier settings of the topic had compaction
 */
public record TopicConfig(
        Map<String, String> overrides,
        @Since(2) boolean hadRetentionLimit,
        @Since(4) @Nullable ClusterSettings inherited,
        @Since(4) List<String> protectedGroupIds,
        @Since(4) boolean hadCompaction) {
    /** The least number of replicas of a partition. */
    public static final int MIN_REPLICA_COUNT = 3;

    public static final TopicConfig DEFAULTS = new TopicConfig(Map.of());

    private static final List<TopicSetting> COMPACTION_BOUNDS = List.of(
            TopicSetting.DELETE_RETENTION_MS,
            TopicSetting.MIN_COMPACTION_LAG_MS,
            TopicSetting.MAX_COMPACTION_LAG_MS,
            TopicSetting.SEGMENT_MS,
            TopicSetting.SEGMENT_BYTES);

    public TopicConfig {
        overrides = Collections.unmodifiableSortedMap(new TreeMap<>(overrides));
    }

    /** Creates the settings of a new topic. */
    public TopicConfig(Map<String, String> overrides) {
        this(overrides, false, null, List.of(), false);
    }

    /** Returns the settings that succeed these. */
    public TopicConfig withOverrides(Map<String, String> newOverrides) {
        return newOverrides.equals(overrides)
                ? this
                : new TopicConfig(
                        newOverrides, mayHaveExpiredRecords(), inherited, protectedGroupIds, mayHaveCompactedRecords());
    }

    public TopicConfig withDefaults(ClusterSettings defaults) {
        return defaults.equals(getDefaults())
                ? this
                : new TopicConfig(
                        overrides, mayHaveExpiredRecords(), defaults, protectedGroupIds, mayHaveCompactedRecords());
    }

    /** Returns these settings without {@code resetKeys} and with {@code settings}, or throws an {@link IllegalArgumentException}. */
    public TopicConfig mergeSettings(Map<String, String> settings, List<String> resetKeys) {
        Map<String, String> merged = new TreeMap<>(overrides);
        resetKeys.forEach(key -> merged.remove(
                InertSetting.findByKey(key) != null
                        ? key.strip()
                        : TopicSetting.getByKey(key).getKey()));
        settings.forEach((key, value) -> {
            InertSetting inert = InertSetting.findByKey(key);
            merged.put(
                    key.strip(),
                    inert != null
                            ? inert.normalizeValue(value)
                            : TopicSetting.getByKey(key).normalizeValue(value));
        });
        return withOverrides(merged);
    }

    public TopicConfig withProtection(String groupId, boolean enabled) {
        Stream<String> others = protectedGroupIds.stream().filter(other -> !other.equals(groupId));
        return new TopicConfig(
                overrides,
                hadRetentionLimit,
                inherited,
                (enabled ? Stream.concat(others, Stream.of(groupId)) : others)
                        .sorted()
                        .toList(),
                hadCompaction);
    }

    public ClusterSettings getDefaults() {
        return inherited == null ? ClusterSettings.DEFAULTS : inherited;
    }

    public boolean hasRetentionLimit() {
        return getRetentionMs() >= 0 || getRetentionBytes() >= 0;
    }

    /** Returns whether records can be due, or be compacted, under these settings that were not under {@code previous}. */
    public boolean hasLowerLimitThan(TopicConfig previous) {
        // As an unsigned number, -1 for no limit is the highest.
        return Long.compareUnsigned(getRetentionMs(), previous.getRetentionMs()) < 0
                || Long.compareUnsigned(getRetentionBytes(), previous.getRetentionBytes()) < 0
                || (isCompacted() && !previous.isCompacted());
    }

    /** Returns whether these settings have another cleanup policy than {@code previous}, or a lower bound of what is kept. */
    public boolean mayDeleteMoreThan(TopicConfig previous) {
        Stream<TopicSetting> bounds = Stream.concat(
                Stream.of(TopicSetting.RETENTION_MS, TopicSetting.RETENTION_BYTES, TopicSetting.UNDELETE_RETENTION_MS),
                isCompacted() ? COMPACTION_BOUNDS.stream() : Stream.empty());
        return !getValue(TopicSetting.CLEANUP_POLICY).equals(previous.getValue(TopicSetting.CLEANUP_POLICY))
                || bounds.anyMatch(bound ->
                        Long.compareUnsigned(Long.parseLong(getValue(bound)), Long.parseLong(previous.getValue(bound)))
                                < 0);
    }

    /** Returns whether retention can be the cause of a leader's log start. */
    public boolean mayHaveExpiredRecords() {
        return hadRetentionLimit || hasRetentionLimit();
    }

    /** Returns -1 for no limit, as with {@code cleanup.policy=compact}. */
    public long getRetentionMs() {
        return getRetentionLimit(TopicSetting.RETENTION_MS);
    }

    /** Returns -1 for no limit, as with {@code cleanup.policy=compact}. */
    public long getRetentionBytes() {
        return getRetentionLimit(TopicSetting.RETENTION_BYTES);
    }

    public long getUndeleteRetentionMs() {
        return Long.parseLong(getValue(TopicSetting.UNDELETE_RETENTION_MS));
    }

    public boolean isCompacted() {
        return getValue(TopicSetting.CLEANUP_POLICY).contains("compact");
    }

    /** The replicas of such a topic hold different bytes, so none can verify another's upload. */
    public boolean mayHaveCompactedRecords() {
        return hadCompaction || isCompacted();
    }

    public boolean isRemoteStorageEnabled() {
        return Boolean.parseBoolean(getValue(TopicSetting.REMOTE_STORAGE_ENABLE));
    }

    /** Returns whether replicas may drop the local copies of uploaded records. */
    public boolean hasLocalRetention() {
        return isRemoteStorageEnabled() && (getLocalRetentionMs() >= 0 || getLocalRetentionBytes() >= 0);
    }

    /** Returns -1 for no limit. */
    public long getLocalRetentionMs() {
        return Math.max(-1, Long.parseLong(getValue(TopicSetting.LOCAL_RETENTION_MS)));
    }

    /** Returns -1 for no limit. */
    public long getLocalRetentionBytes() {
        return Math.max(-1, Long.parseLong(getValue(TopicSetting.LOCAL_RETENTION_BYTES)));
    }

    public long getDeleteRetentionMs() {
        return Long.parseLong(getValue(TopicSetting.DELETE_RETENTION_MS));
    }

    public long getMinCompactionLagMs() {
        return Long.parseLong(getValue(TopicSetting.MIN_COMPACTION_LAG_MS));
    }

    public long getMaxCompactionLagMs() {
        return Long.parseLong(getValue(TopicSetting.MAX_COMPACTION_LAG_MS));
    }

    public long getSegmentMs() {
        return Long.parseLong(getValue(TopicSetting.SEGMENT_MS));
    }

    public int getSegmentBytes() {
        return Integer.parseInt(getValue(TopicSetting.SEGMENT_BYTES));
    }

    public double getMinCleanableDirtyRatio() {
        return Double.parseDouble(getValue(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO));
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

    public long getMaxTimestampBehindMs() {
        return Long.parseLong(getValue(TopicSetting.MESSAGE_TIMESTAMP_BEFORE_MAX_MS));
    }

    public int getMaxDecompressedRecordBytes() {
        return Integer.parseInt(getValue(TopicSetting.MAX_DECOMPRESSED_MESSAGE_BYTES));
    }

    public boolean isIdempotenceRequired() {
        return Boolean.parseBoolean(getValue(TopicSetting.REQUIRE_IDEMPOTENCE));
    }

    public String getValue(TopicSetting setting) {
        return overrides.getOrDefault(setting.getKey(), getDefaults().getValue(setting));
    }

    private long getRetentionLimit(TopicSetting setting) {
        return getValue(TopicSetting.CLEANUP_POLICY).contains("delete") ? Long.parseLong(getValue(setting)) : -1;
    }
}
