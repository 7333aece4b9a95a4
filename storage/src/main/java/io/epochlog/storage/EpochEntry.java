package io.epochlog.storage;

/** An entry of an {@link EpochHistory}. */
public record EpochEntry(int epoch, long startOffset) {}
