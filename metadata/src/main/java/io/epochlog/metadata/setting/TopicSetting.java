package io.epochlog.metadata.setting;

import io.epochlog.runtime.KeySpelling;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The catalog of topic settings, under Kafka's names. Those without a description are accepted, and have no effect. */
public enum TopicSetting {
    RETENTION_MS(
            "retention.ms",
            "log.retention.ms",
            "-1",
            SettingType.createLong(-1),
            "Milliseconds after which records may be deleted; -1 for no limit."),
    RETENTION_BYTES(
            "retention.bytes",
            "log.retention.bytes",
            "-1",
            SettingType.createLong(Long.MIN_VALUE).clampTo(-1, Long.MAX_VALUE),
            "Bytes per partition above which the oldest records may be deleted; -1 for no limit."),
    UNDELETE_RETENTION_MS(
            "undelete.retention.ms",
            "undelete.retention.ms",
            "86400000",
            SettingType.createLong(0),
            "Milliseconds for which a deletion can be undone; 0 makes it final at once."),
    MIN_INSYNC_REPLICAS(
            "min.insync.replicas",
            "min.insync.replicas",
            "2",
            SettingType.createRange(1, Short.MAX_VALUE).clampTo(2, Short.MAX_VALUE),
            "Writes are refused while fewer replicas are in sync; 1 is raised to 2."),
    MAX_MESSAGE_BYTES(
            "max.message.bytes",
            "message.max.bytes",
            "1048588",
            SettingType.createInt(0).clampTo(0, 16 << 20),
            "The largest record batch, in bytes; more than 16 MiB is lowered to that."),
    MAX_DECOMPRESSED_MESSAGE_BYTES(
            "max.decompressed.message.bytes",
            "max.decompressed.message.bytes",
            "2147483639",
            SettingType.createInt(1),
            "The largest record of a compressed batch, in bytes."),
    MESSAGE_TIMESTAMP_TYPE(
            "message.timestamp.type",
            "log.message.timestamp.type",
            "CreateTime",
            SettingType.createChoice("CreateTime"),
            "Only CreateTime: brokers need the producer's timestamps to recognize a retried batch."),
    MESSAGE_TIMESTAMP_AFTER_MAX_MS(
            "message.timestamp.after.max.ms",
            "log.message.timestamp.after.max.ms",
            "3600000",
            SettingType.createLong(0),
            "Milliseconds by which a timestamp may be ahead of the brokers' time."),
    MESSAGE_TIMESTAMP_BEFORE_MAX_MS(
            "message.timestamp.before.max.ms",
            "log.message.timestamp.before.max.ms",
            Long.toString(Long.MAX_VALUE),
            SettingType.createLong(0),
            "Milliseconds by which a timestamp may be behind the brokers' time."),
    REQUIRE_IDEMPOTENCE(
            "require.idempotence",
            "require.idempotence",
            "true",
            SettingType.BOOLEAN,
            "Whether batches without a producer ID are refused, unless sent with acks=0."),
    CLEANUP_POLICY(
            "cleanup.policy",
            "log.cleanup.policy",
            "delete",
            SettingType.createListChoice("delete", "compact", "compact,delete"),
            "delete applies the retention limits; compact keeps the latest record of each key."),
    DELETE_RETENTION_MS(
            "delete.retention.ms",
            "log.cleaner.delete.retention.ms",
            "86400000",
            SettingType.createLong(0),
            "Milliseconds for which a tombstone stays after every replica has compacted past it."),
    MIN_COMPACTION_LAG_MS(
            "min.compaction.lag.ms",
            "log.cleaner.min.compaction.lag.ms",
            "0",
            SettingType.createLong(0),
            "Milliseconds for which a record is exempt from compaction."),
    MAX_COMPACTION_LAG_MS(
            "max.compaction.lag.ms",
            "log.cleaner.max.compaction.lag.ms",
            Long.toString(Long.MAX_VALUE),
            SettingType.createLong(1),
            "Milliseconds after which a record is compacted regardless of the dirty ratio and segment.*."),
    MIN_CLEANABLE_DIRTY_RATIO(
            "min.cleanable.dirty.ratio",
            "log.cleaner.min.cleanable.ratio",
            "0.5",
            SettingType.RATIO,
            "The uncompacted fraction of a partition's bytes at which compaction starts."),
    UNCLEAN_LEADER_ELECTION_ENABLE(
            "unclean.leader.election.enable",
            "unclean.leader.election.enable",
            "false",
            SettingType.FALSE,
            "Only false: an unclean election can lose acknowledged records, and needs an operator's command."),
    COMPRESSION_TYPE(
            "compression.type",
            "compression.type",
            "producer",
            SettingType.createChoice("producer", "uncompressed", "gzip", "snappy", "lz4", "zstd")),
    COMPRESSION_GZIP_LEVEL("compression.gzip.level", "compression.gzip.level", "-1", SettingType.createRange(-1, 9)),
    COMPRESSION_LZ4_LEVEL("compression.lz4.level", "compression.lz4.level", "9", SettingType.createRange(1, 17)),
    COMPRESSION_ZSTD_LEVEL(
            "compression.zstd.level", "compression.zstd.level", "3", SettingType.createRange(-131_072, 22)),
    SEGMENT_BYTES(
            "segment.bytes",
            "log.segment.bytes",
            "1073741824",
            SettingType.createInt(14),
            "The latest bytes of a partition that compaction spares."),
    SEGMENT_MS(
            "segment.ms",
            "log.roll.ms",
            "604800000",
            SettingType.createLong(1),
            "Milliseconds before a partition's last append whose records compaction spares."),
    SEGMENT_JITTER_MS("segment.jitter.ms", "log.roll.jitter.ms", "0", SettingType.createLong(0)),
    SEGMENT_INDEX_BYTES("segment.index.bytes", "log.index.size.max.bytes", "10485760", SettingType.createInt(4)),
    INDEX_INTERVAL_BYTES("index.interval.bytes", "log.index.interval.bytes", "4096", SettingType.createInt(0)),
    PREALLOCATE("preallocate", "log.preallocate", "false", SettingType.BOOLEAN),
    FILE_DELETE_DELAY_MS(
            "file.delete.delay.ms",
            "log.segment.delete.delay.ms",
            "60000",
            SettingType.createRange(0, 60_000).withKind(SettingType.Kind.LONG),
            "At most the default: the files of deleted records are not kept."),
    FLUSH_MESSAGES(
            "flush.messages", "log.flush.interval.messages", Long.toString(Long.MAX_VALUE), SettingType.createLong(1)),
    FLUSH_MS("flush.ms", "log.flush.interval.ms", Long.toString(Long.MAX_VALUE), SettingType.createLong(0)),

    /**
     * Lets retention exceed the brokers' disks. It is off because it needs a bucket, on which the topic then permanently depends. Turn
     * it on for topics that are kept much longer than they are read (journal/tiered-storage.md).
     */
    REMOTE_STORAGE_ENABLE(
            "remote.storage.enable",
            "remote.storage.enable",
            "false",
            SettingType.BOOLEAN,
            "Whether records are copied to the brokers' bucket. It cannot be turned off again."),
    LOCAL_RETENTION_MS(
            "local.retention.ms",
            "log.local.retention.ms",
            "-2",
            SettingType.createLong(-2),
            "Milliseconds after which uploaded records may be kept only in the bucket; -1 or -2 for never."),
    LOCAL_RETENTION_BYTES(
            "local.retention.bytes",
            "log.local.retention.bytes",
            "-2",
            SettingType.createLong(-2),
            "Bytes per partition above which uploaded records may be kept only in the bucket; -1 or -2 for never."),
    REMOTE_LOG_COPY_DISABLE(
            "remote.log.copy.disable",
            "remote.log.copy.disable",
            "false",
            SettingType.FALSE,
            TopicSetting.FIXED_UPLOADS),
    REMOTE_LOG_DELETE_ON_DISABLE(
            "remote.log.delete.on.disable",
            "remote.log.delete.on.disable",
            "false",
            SettingType.FALSE,
            TopicSetting.FIXED_UPLOADS),
    REMOTE_COPY_LAG_MS(
            "remote.copy.lag.ms", "remote.copy.lag.ms", "0", SettingType.createConstant(0), TopicSetting.FIXED_UPLOADS),
    REMOTE_COPY_LAG_BYTES(
            "remote.copy.lag.bytes",
            "remote.copy.lag.bytes",
            "-1",
            SettingType.createConstant(-1),
            TopicSetting.FIXED_UPLOADS),
    MESSAGE_DOWNCONVERSION_ENABLE(
            "message.downconversion.enable", "log.message.downconversion.enable", "true", SettingType.BOOLEAN),
    ERRORS_DEADLETTERQUEUE_GROUP_ENABLE(
            "errors.deadletterqueue.group.enable",
            "errors.deadletterqueue.group.enable",
            "false",
            SettingType.FALSE,
            "Only false: there are no share groups, whose rejected records the topic would keep.");

    private static final String FIXED_UPLOADS =
            "Only the default: remote storage, once enabled, uploads every record without a further delay.";

    private final String key;
    private final String clusterKey;
    private final String defaultValue;

    @SuppressWarnings("ImmutableEnumChecker")
    private final SettingType type;

    private final String description;

    TopicSetting(String key, String clusterKey, String defaultValue, SettingType type) {
        this(key, clusterKey, defaultValue, type, "Accepted, without any effect.");
    }

    TopicSetting(String key, String clusterKey, String defaultValue, SettingType type, String description) {
        this.key = key;
        this.clusterKey = clusterKey;
        this.defaultValue = defaultValue;
        this.type = type;
        this.description = description;
    }

    public static @Nullable TopicSetting findByKey(String key) {
        return Arrays.stream(values())
                .filter(setting -> setting.key.equals(key))
                .findFirst()
                .orElse(null);
    }

    /** Returns the setting, or throws an {@link IllegalArgumentException}. */
    public static TopicSetting getByKey(String key) {
        TopicSetting setting = findByKey(key.strip());
        if (setting != null) {
            return setting;
        }
        String shortKey = SettingType.abbreviateText(key);
        throw new IllegalArgumentException("unknown topic setting '" + shortKey
                + "' ('epochlog topic describe' lists all)"
                + KeySpelling.formatSuggestion(
                        shortKey,
                        Arrays.stream(values()).map(TopicSetting::getKey).toList()));
    }

    public String getKey() {
        return key;
    }

    /** Returns Kafka's name of the cluster-wide default. */
    public String getClusterKey() {
        return clusterKey;
    }

    public String getDefaultValue() {
        return defaultValue;
    }

    public SettingType.Kind getKind() {
        return type.kind();
    }

    public String getDescription() {
        return description;
    }

    /** Returns whether a broker of an earlier release would disregard another value than the default. */
    public boolean needsFeatureVersion4() {
        return this == MESSAGE_TIMESTAMP_BEFORE_MAX_MS
                || this == MAX_DECOMPRESSED_MESSAGE_BYTES
                || this == UNDELETE_RETENTION_MS;
    }

    /** Returns the canonical form of {@code value}, or throws an {@link IllegalArgumentException} that names the cause. */
    public String normalizeValue(String value) {
        return type.normalizeValue(key, value, description);
    }
}
