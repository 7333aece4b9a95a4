package io.epochlog.storage;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.DirectoryIdentity;
import io.epochlog.storage.file.IdentityFiles;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.manifest.ManifestWriter;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Validates a broker's data directory, or initializes an empty one. Blocks. */
public final class DirectoryOpener {
    private static final Set<String> EXPECTED_NAMES = Set.of(
            ".lock",
            "lost+found",
            "metadata",
            DataDirectory.IDENTITY,
            DataDirectory.IDENTITY + FileIo.TEMPORARY_SUFFIX,
            DataDirectory.CHECKPOINT,
            DataDirectory.CHECKPOINT + FileIo.TEMPORARY_SUFFIX,
            DataDirectory.SCRUB,
            DataDirectory.SCRUB + FileIo.TEMPORARY_SUFFIX,
            DataDirectory.SHARD_COUNT,
            DataDirectory.SHARD_COUNT + FileIo.TEMPORARY_SUFFIX,
            DataDirectory.SHARD_FAILURES,
            DataDirectory.WAL,
            DataDirectory.LOGS,
            DataDirectory.QUARANTINE);

    private DirectoryOpener() {}

    /** Returns the identity of the directory, which is initialized if it is empty. */
    public static DirectoryIdentity openDirectory(Disk disk, int nodeId, int shardIndex, RandomGenerator random)
            throws IOException {
        List<String> foreignNames = disk.listDirectory("").stream()
                .filter(name -> !EXPECTED_NAMES.contains(name)
                        && DataDirectory.parseShardIndex(name) < 0
                        && !ManifestWriter.PATHS.contains(name.replace(FileIo.TEMPORARY_SUFFIX, "")))
                .limit(10)
                .toList();
        if (!foreignNames.isEmpty()) {
            throw new OperatorException("the data directory contains files=" + foreignNames
                    + " that do not belong to a broker; use an empty directory or this broker's own");
        }
        boolean initialized = disk.listDirectory("").contains(DataDirectory.IDENTITY)
                || disk.listDirectory(DataDirectory.WAL).stream()
                        .anyMatch(name -> !name.endsWith(FileIo.TEMPORARY_SUFFIX))
                || !disk.listDirectory(DataDirectory.LOGS).isEmpty();
        DirectoryIdentity identity = initialized
                ? IdentityFiles.readIdentity(disk)
                : new DirectoryIdentity(nodeId, new UUID(random.nextLong(), random.nextLong()), null, shardIndex);
        if (identity.nodeId() != nodeId) {
            throw new OperatorException("the data directory belongs to nodeId=" + identity.nodeId()
                    + ", but this broker has nodeId=" + nodeId);
        }
        if (identity.shardIndex() != shardIndex) {
            throw new OperatorException("the directory of shardIndex=" + shardIndex + " holds the store of shardIndex="
                    + identity.shardIndex()
                    + "; restore the names of the shard directories, and the first entry of data.directory");
        }
        // A killed process can leave directory changes that are visible but not durable.
        for (String directory : DataDirectory.SUBDIRECTORIES) {
            disk.createDirectories(directory);
            FileIo.syncDirectory(disk, directory);
        }
        FileIo.syncDirectory(disk, "");
        if (!initialized) {
            Checkpoint.FORMAT.writeFile(disk, DataDirectory.CHECKPOINT, Checkpoint.createEmpty(FeatureVersion.V1));
        }
        IdentityFiles.writeIdentity(disk, identity);
        checkDirectIo(disk);
        return identity;
    }

    /** Without this check, every WAL write would fail and be retried forever. */
    private static void checkDirectIo(Disk disk) {
        try {
            FileIo.applyToCopies(
                    List.of(IdentityFiles.COPY_PATH, DataDirectory.IDENTITY),
                    path -> disk.openDirect(path).close());
        } catch (AccessDeniedException e) {
            throw new OperatorException(
                    "the node's user may not write " + e.getFile() + "; it must own data.directory and all files in it",
                    e);
        } catch (IOException | UnsupportedOperationException e) {
            throw new OperatorException(
                    "the file system of data.directory does not support direct I/O (O_DIRECT); use XFS or ext4: " + e,
                    e);
        }
    }
}
