package io.epochlog.runtime.disk;

/**
 * The mtime and ctime of a file. A write sets both to the same time. A program can set the mtime to any value, but that sets
 * the ctime to the current time, as every other change of the inode does.
 */
public record FileTimes(long modificationTimeMs, long changeTimeMs) {}
