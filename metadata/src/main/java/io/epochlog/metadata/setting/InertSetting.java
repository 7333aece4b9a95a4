package io.epochlog.metadata.setting;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Topic settings that Kafka's tools set and read back, but that have neither an effect nor a default: the lists of throttled
 * replicas, and those that Kafka 4 has removed. Unlike a {@link TopicSetting}, one is described only while it is set.
 */
public enum InertSetting {
    LEADER_THROTTLED_REPLICAS("leader.replication.throttled.replicas", SettingType.Kind.LIST),
    FOLLOWER_THROTTLED_REPLICAS("follower.replication.throttled.replicas", SettingType.Kind.LIST),
    MESSAGE_FORMAT_VERSION("message.format.version", SettingType.Kind.STRING),
    MESSAGE_TIMESTAMP_DIFFERENCE_MAX_MS("message.timestamp.difference.max.ms", SettingType.Kind.LONG);

    private static final Pattern REPLICA = Pattern.compile("\\s*\\d{1,10}:\\d{1,10}\\s*");

    private final String key;
    private final SettingType.Kind kind;

    InertSetting(String key, SettingType.Kind kind) {
        this.key = key;
        this.kind = kind;
    }

    public static @Nullable InertSetting findByKey(String key) {
        return Arrays.stream(values())
                .filter(setting -> setting.key.equals(key.strip()))
                .findFirst()
                .orElse(null);
    }

    public String getKey() {
        return key;
    }

    public SettingType.Kind getKind() {
        return kind;
    }

    /** Like {@link TopicSetting#normalizeValue}. A list keeps its order, because tools compare its text. */
    String normalizeValue(String value) {
        return switch (this) {
            case LEADER_THROTTLED_REPLICAS, FOLLOWER_THROTTLED_REPLICAS -> checkReplicaList(value.strip());
            case MESSAGE_FORMAT_VERSION ->
                new SettingType(kind, "a version of Kafka", version -> version)
                        .normalizeValue(key, value, "It has no effect.");
            case MESSAGE_TIMESTAMP_DIFFERENCE_MAX_MS ->
                SettingType.createConstant(Long.MAX_VALUE)
                        .normalizeValue(
                                key,
                                value,
                                "Use message.timestamp.before.max.ms and message.timestamp.after.max.ms instead.");
        };
    }

    private String checkReplicaList(String list) {
        if (!list.isEmpty()
                && !list.equals("*")
                && !Arrays.stream(list.split(",", -1)).allMatch(REPLICA.asMatchPredicate())) {
            throw new IllegalArgumentException(
                    key + "='" + SettingType.abbreviateText(list) + "' is invalid: expected * or PARTITION:BROKER,...");
        }
        return list;
    }
}
