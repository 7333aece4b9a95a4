package io.epochlog.groups.api;

/** A group's committed offset when DeleteGroups or OffsetDelete removed it. {@code leaderEpoch} is -1 for none. */
public record DeletedOffset(String topicName, int partitionIndex, long offset, int leaderEpoch, String metadata) {}
