package io.epochlog.storage.api;

/** The frequent uses of a {@link PartitionLog}. Each needs the objects of the previous one, and more. */
public enum LogAccess {
    CACHED_READ,
    COMMIT,
    APPEND
}
