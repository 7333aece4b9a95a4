package io.epochlog.storage.file;

import io.epochlog.metadata.PartitionId;
import java.util.List;

/** The layout of a broker's data directory. */
public final class DataDirectory {
    public static final String IDENTITY = "identity";
    public static final String CHECKPOINT = "checkpoint";
    public static final String WAL = "wal";
    public static final String LOGS = "logs";
    public static final String QUARANTINE = "quarantine";
    public static final String SCRUB = "scrub";

    /** In the directory of shard 0, unless the broker has only that shard. */
    public static final String SHARD_COUNT = "shard-count";

    /** Beside {@link #SHARD_COUNT}, from the failure of a further shard's disk until the next start. */
    public static final String SHARD_FAILURES = "shard-failures";

    /** A file ID is the number of the checkpoint that created the file, followed by a counter of this many bits. */
    public static final int FILE_COUNTER_BITS = 24;

    public static final List<String> SUBDIRECTORIES = List.of(WAL, LOGS, QUARANTINE);

    private static final String SHARD_PREFIX = "shard-";

    private DataDirectory() {}

    /** Returns the name of the directory of a shard above 0, which has this layout too. */
    public static String getShardDirectory(int shardIndex) {
        return SHARD_PREFIX + shardIndex;
    }

    /** Reverses {@link #getShardDirectory}, and returns -1 for any other name. */
    public static int parseShardIndex(String name) {
        return name.matches(SHARD_PREFIX + "[1-9][0-9]?")
                ? Integer.parseInt(name.substring(SHARD_PREFIX.length()))
                : -1;
    }

    /** Returns the directory of the partition's segments in format 2. */
    public static String getPartitionDirectory(PartitionId partitionId) {
        return LOGS + "/" + partitionId;
    }

    /** Returns a path in {@link #getPartitionDirectory}. Each flush needs two, so it builds no intermediate path. */
    public static String getPartitionFilePath(PartitionId partitionId, long fileId, String extension) {
        return LOGS + "/" + partitionId + "/" + Long.toHexString(fileId) + "." + extension;
    }

    public static String getLogFilePath(PartitionId partitionId, long fileId, String extension) {
        return LOGS + "/" + partitionId + "." + Long.toHexString(fileId) + "." + extension;
    }

    /** Returns the path under which a copy of {@code path} is quarantined; {@code label} makes it unique. */
    public static String getQuarantinePath(String path, String label) {
        return QUARANTINE + "/" + label + "."
                + path.substring(path.indexOf('/') + 1).replace('/', '.');
    }
}
