package io.epochlog.storage.epoch;

/** An entry of an {@link EpochHistory}. */
public record EpochEntry(int epoch, long startOffset) {}
