package io.epochlog.metadata;

import io.epochlog.runtime.KeySpelling;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The catalog of topic settings, under Kafka's names. */
public enum TopicSetting {
    RETENTION_MS(
            "retention.ms",
            "-1",
            -1,
            Long.MAX_VALUE,
            "Milliseconds after which records may be deleted; -1 for no limit."),
    RETENTION_BYTES(
            "retention.bytes",
            "-1",
            -1,
            Long.MAX_VALUE,
            "Bytes per partition above which the oldest records may be deleted; -1 for no limit."),
    MIN_INSYNC_REPLICAS(
            "min.insync.replicas",
            "2",
            2,
            Short.MAX_VALUE,
            "Writes are refused while fewer replicas are in sync; at least 2."),
    MAX_MESSAGE_BYTES(
            "max.message.bytes", "1048588", 61, 16 << 20, "The largest record batch, in bytes; at most 16 MiB."),
    MESSAGE_TIMESTAMP_AFTER_MAX_MS(
            "message.timestamp.after.max.ms",
            "3600000",
            0,
            Long.MAX_VALUE,
            "Milliseconds by which a record's timestamp may be ahead of the brokers' time."),
    REQUIRE_IDEMPOTENCE(
            "require.idempotence",
            "true",
            List.of("true", "false"),
            "Whether batches without a producer ID are refused, unless sent with acks=0."),
    CLEANUP_POLICY("cleanup.policy", "delete", List.of("delete"), "Only delete: key compaction is not supported."),
    COMPRESSION_TYPE(
            "compression.type",
            "producer",
            List.of("producer"),
            "Only producer: batches keep the producer's compression."),
    MESSAGE_TIMESTAMP_TYPE(
            "message.timestamp.type",
            "CreateTime",
            List.of("CreateTime"),
            "Only CreateTime: records keep the producer's timestamps."),
    UNCLEAN_LEADER_ELECTION_ENABLE(
            "unclean.leader.election.enable",
            "false",
            List.of("false"),
            "Only false: an unclean election needs an operator's command.");

    private static final int MAX_QUOTED_LENGTH = 100;

    private final String key;
    private final String defaultValue;
    private final long minimum;
    private final long maximum;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> choices;

    private final String description;

    TopicSetting(String key, String defaultValue, long minimum, long maximum, String description) {
        this(key, defaultValue, minimum, maximum, List.of(), description);
    }

    TopicSetting(String key, String defaultValue, List<String> choices, String description) {
        this(key, defaultValue, 0, 0, choices, description);
    }

    TopicSetting(
            String key, String defaultValue, long minimum, long maximum, List<String> choices, String description) {
        this.key = key;
        this.defaultValue = defaultValue;
        this.minimum = minimum;
        this.maximum = maximum;
        this.choices = choices;
        this.description = description;
    }

    public static @Nullable TopicSetting findByKey(String key) {
        return Arrays.stream(values())
                .filter(setting -> setting.key.equals(key))
                .findFirst()
                .orElse(null);
    }

    /** Returns the setting, or throws an {@link IllegalArgumentException} that lists the supported keys. */
    public static TopicSetting getByKey(String key) {
        TopicSetting setting = findByKey(key.strip());
        if (setting != null) {
            return setting;
        }
        String shortKey = abbreviateText(key);
        List<String> keys = Arrays.stream(values()).map(TopicSetting::getKey).toList();
        throw new IllegalArgumentException("unknown topic setting '" + shortKey + "' (supported: "
                + String.join(", ", keys) + ")" + KeySpelling.formatSuggestion(shortKey, keys));
    }

    public String getKey() {
        return key;
    }

    public String getDefaultValue() {
        return defaultValue;
    }

    /** Returns the canonical form of {@code value}, or throws an {@link IllegalArgumentException} that names the cause. */
    public String normalizeValue(String value) {
        String stripped = value.strip();
        if (!choices.isEmpty()) {
            return choices.stream()
                    .filter(stripped::equalsIgnoreCase)
                    .findFirst()
                    .orElseThrow(() -> createValueError(value, String.join(" or ", choices)));
        }
        String expected = "an integer from " + minimum + " to " + maximum;
        try {
            long number = Long.parseLong(stripped);
            if (number < minimum || number > maximum) {
                throw createValueError(value, expected);
            }
            return Long.toString(number);
        } catch (NumberFormatException e) {
            throw createValueError(value, expected);
        }
    }

    private IllegalArgumentException createValueError(String value, String expected) {
        return new IllegalArgumentException(
                key + "='" + abbreviateText(value) + "' is invalid: expected " + expected + ". " + description);
    }

    private static String abbreviateText(String text) {
        return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }
}
