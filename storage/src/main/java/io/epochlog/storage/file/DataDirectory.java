package io.epochlog.storage.file;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.DirectoryIdentity;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.manifest.ManifestWriter;
import io.epochlog.storage.recovery.IdentityFiles;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** The layout of a broker's data directory, and its validation and creation. Every method blocks. */
public final class DataDirectory {
    public static final String IDENTITY = "identity";
    public static final String CHECKPOINT = "checkpoint";
    public static final String WAL = "wal";
    public static final String LOGS = "logs";
    public static final String QUARANTINE = "quarantine";
    public static final String SCRUB = "scrub";
    public static final String TEMPORARY_SUFFIX = ".tmp";

    /** A file ID is the number of the checkpoint that created the file, followed by a counter of this many bits. */
    public static final int FILE_COUNTER_BITS = 24;

    public static final List<String> SUBDIRECTORIES = List.of(WAL, LOGS, QUARANTINE);
    private static final Set<String> EXPECTED_NAMES = Set.of(
            ".lock",
            "lost+found",
            "metadata",
            IDENTITY,
            IDENTITY + TEMPORARY_SUFFIX,
            CHECKPOINT,
            CHECKPOINT + TEMPORARY_SUFFIX,
            SCRUB,
            SCRUB + TEMPORARY_SUFFIX,
            WAL,
            LOGS,
            QUARANTINE);

    private DataDirectory() {}

    /** Returns the identity of the directory, which is initialized if it is empty. */
    public static DirectoryIdentity openDirectory(Disk disk, int nodeId, RandomGenerator random) throws IOException {
        List<String> foreignNames = disk.listDirectory("").stream()
                .filter(name -> !EXPECTED_NAMES.contains(name)
                        && !ManifestWriter.PATHS.contains(name.replace(TEMPORARY_SUFFIX, "")))
                .limit(10)
                .toList();
        if (!foreignNames.isEmpty()) {
            throw new OperatorException("the data directory contains files=" + foreignNames
                    + " that do not belong to a broker; use an empty directory or this broker's own");
        }
        boolean initialized = disk.listDirectory("").contains(IDENTITY)
                || disk.listDirectory(WAL).stream().anyMatch(name -> !name.endsWith(TEMPORARY_SUFFIX))
                || !disk.listDirectory(LOGS).isEmpty();
        DirectoryIdentity identity = initialized
                ? IdentityFiles.readIdentity(disk)
                : new DirectoryIdentity(nodeId, new UUID(random.nextLong(), random.nextLong()), null);
        if (identity.nodeId() != nodeId) {
            throw new OperatorException("the data directory belongs to nodeId=" + identity.nodeId()
                    + ", but this broker has nodeId=" + nodeId);
        }
        // A killed process can leave directory changes that are visible but not durable.
        for (String directory : SUBDIRECTORIES) {
            disk.createDirectories(directory);
            FileIo.syncDirectory(disk, directory);
        }
        FileIo.syncDirectory(disk, "");
        if (!initialized) {
            Checkpoint.FORMAT.writeFile(disk, CHECKPOINT, Checkpoint.createEmpty(FeatureVersion.V1));
        }
        IdentityFiles.writeIdentity(disk, identity);
        checkDirectIo(disk);
        return identity;
    }

    /** Without this check, every WAL write would fail and be retried forever. */
    private static void checkDirectIo(Disk disk) {
        try {
            FileIo.applyToCopies(
                    List.of(IdentityFiles.COPY_PATH, IDENTITY),
                    path -> disk.openDirect(path).close());
        } catch (IOException | UnsupportedOperationException e) {
            throw new OperatorException(
                    "the file system of data.directory does not support direct I/O (O_DIRECT); use XFS or ext4: " + e,
                    e);
        }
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
