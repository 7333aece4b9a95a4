package io.epochlog.metadata.setting;

import io.epochlog.runtime.KeySpelling;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The cluster-wide defaults for topics. {@code overrides} has the explicitly set ones, under Kafka's names for brokers. */
public record ClusterSettings(Map<String, String> overrides) {
    public static final ClusterSettings DEFAULTS = new ClusterSettings(Map.of());

    private static final CreationSetting PARTITION_COUNT = new CreationSetting(
            "num.partitions", "1", SettingType.createRange(1, 10_000), "Partitions of a new topic.");
    private static final CreationSetting REPLICATION_FACTOR = new CreationSetting(
            "default.replication.factor",
            "3",
            SettingType.createRange(1, 16).clampTo(TopicConfig.MIN_REPLICA_COUNT, 16),
            "Replicas of a new topic; fewer than 3 are raised.");

    /**
     * Lets applications run that rely on Kafka's default. It is off because a producer with a mistyped topic name would succeed. Turn
     * it on for tests, or for applications that cannot create their topics (journal/kafka-applications.md).
     */
    private static final CreationSetting AUTOMATIC_CREATION = new CreationSetting(
            "auto.create.topics.enable",
            "false",
            SettingType.BOOLEAN,
            "Whether a client's use of an unknown topic creates it. While it is unset, only Kafka Connect's sources do.");

    private static final List<CreationSetting> CREATION_SETTINGS =
            List.of(PARTITION_COUNT, REPLICATION_FACTOR, AUTOMATIC_CREATION);

    private static final Set<String> KEYS = DEFAULTS.listValues().keySet();

    private record CreationSetting(String key, String defaultValue, SettingType type, String description) {}

    public ClusterSettings {
        overrides = Collections.unmodifiableSortedMap(new TreeMap<>(overrides));
    }

    public static boolean isKnownKey(String key) {
        return KEYS.contains(normalizeKey(key));
    }

    /** Returns the key under which {@code key} is stored. A topic setting's own name stands for its default. */
    public static String normalizeKey(String key) {
        TopicSetting setting = TopicSetting.findByKey(key.strip());
        return setting == null ? key.strip() : setting.getClusterKey();
    }

    public int getPartitionCount() {
        return Integer.parseInt(getValue(PARTITION_COUNT));
    }

    public int getReplicationFactor() {
        return Integer.parseInt(getValue(REPLICATION_FACTOR));
    }

    public boolean isAutomaticCreationEnabled() {
        return Boolean.parseBoolean(getValue(AUTOMATIC_CREATION));
    }

    public boolean isAutomaticCreationConfigured() {
        return overrides.containsKey(AUTOMATIC_CREATION.key());
    }

    public String getValue(TopicSetting setting) {
        return overrides.getOrDefault(setting.getClusterKey(), setting.getDefaultValue());
    }

    private String getValue(CreationSetting setting) {
        return overrides.getOrDefault(setting.key(), setting.defaultValue());
    }

    /** Returns every setting, sorted. */
    public Map<String, String> listValues() {
        Map<String, String> values = new TreeMap<>();
        CREATION_SETTINGS.forEach(setting -> values.put(setting.key(), getValue(setting)));
        Arrays.stream(TopicSetting.values()).forEach(setting -> values.put(setting.getClusterKey(), getValue(setting)));
        return values;
    }

    /** Like {@link TopicConfig#mergeSettings}. */
    public ClusterSettings mergeSettings(Map<String, String> settings, List<String> resetKeys) {
        Map<String, String> merged = new TreeMap<>(overrides);
        resetKeys.forEach(key -> putValue(merged, normalizeKey(key), null));
        settings.forEach((key, value) -> putValue(merged, normalizeKey(key), value));
        return new ClusterSettings(merged);
    }

    private void putValue(Map<String, String> target, String key, @Nullable String value) {
        for (CreationSetting setting : CREATION_SETTINGS) {
            if (setting.key().equals(key)) {
                target.compute(
                        key,
                        (_, _) -> value == null
                                ? null
                                : setting.type().normalizeValue(key, value, setting.description()));
                return;
            }
        }
        for (TopicSetting setting : TopicSetting.values()) {
            if (setting.getClusterKey().equals(key)) {
                target.compute(setting.getClusterKey(), (_, _) -> value == null ? null : setting.normalizeValue(value));
                return;
            }
        }
        String shortKey = SettingType.abbreviateText(key);
        throw new IllegalArgumentException("setting=" + shortKey
                + " is no default for topics; a broker's own settings are in its configuration file, and need a restart"
                + KeySpelling.formatSuggestion(shortKey, listValues().keySet()));
    }
}
