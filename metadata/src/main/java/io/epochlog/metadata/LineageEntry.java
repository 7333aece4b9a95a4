package io.epochlog.metadata;

/** A committed StartEpoch (R3): {@code epoch} began at {@code startOffset}, after {@code parentEpoch} (-1 if none). */
public record LineageEntry(int epoch, long startOffset, int parentEpoch) {}
