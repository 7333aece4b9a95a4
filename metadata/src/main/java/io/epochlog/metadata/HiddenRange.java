package io.epochlog.metadata;

/**
 * R17: deleted records that every replica still stores. They begin at the end of the previous range, or at the log start.
 *
 * @param deletionTimeMs the retention time of the deletion, or 0 if that time had not begun
 */
public record HiddenRange(long endOffset, long deletionTimeMs) {}
