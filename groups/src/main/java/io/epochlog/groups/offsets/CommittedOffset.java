package io.epochlog.groups.offsets;

/** What a group has committed for one partition. {@code leaderEpoch} is -1 if the client sent none. */
public record CommittedOffset(int partitionIndex, long offset, int leaderEpoch, String metadata) {}
