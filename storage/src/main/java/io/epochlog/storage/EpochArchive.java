package io.epochlog.storage;

/**
 * R15: the oldest entries of an {@link EpochHistory}, in an immutable file. A truncation only lowers {@code lastEpoch}, so
 * the file can have later entries, which are not part of the history.
 */
public record EpochArchive(long fileId, EpochEntry firstEntry, int lastEpoch) {}
