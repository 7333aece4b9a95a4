package io.epochlog.metadata;

/** The catalog of topic settings. */
public enum TopicSetting {
    RETENTION_MS("retention.ms", "-1"),
    RETENTION_BYTES("retention.bytes", "-1"),
    MIN_INSYNC_REPLICAS("min.insync.replicas", "2"),
    MAX_MESSAGE_BYTES("max.message.bytes", "1048588"),
    REQUIRE_IDEMPOTENCE("require.idempotence", "true");

    private final String key;
    private final String defaultValue;

    TopicSetting(String key, String defaultValue) {
        this.key = key;
        this.defaultValue = defaultValue;
    }

    public String getKey() {
        return key;
    }

    public String getDefaultValue() {
        return defaultValue;
    }
}
