package io.epochlog.kafka.operator;

/** Identifies a client for quotas and in usage reports. */
public record ClientName(String userName, String clientId) {}
