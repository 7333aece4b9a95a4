package io.epochlog.metadata.control;

/** R17: deleted data of {@code topicName} was purged early at the retention time {@code timeMs}, because a broker's disk was filling. */
public record EarlyRelease(int brokerId, String topicName, long timeMs) {}
