package io.epochlog.storage.checkpoint;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.ExtentSet;
import io.epochlog.storage.segment.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the files in the log directories that a checkpoint does not name. A crash leaves them before a checkpoint is durable,
 * or before its cleanup is. Every method blocks.
 *
 * <p>Deletion evidence: the name is one of ours, and an intact, durable checkpoint that is not older than the file omits it.
 */
public final class OrphanFiles {
    private static final Pattern FILE_NAME =
            Pattern.compile("(?:[^.]+\\.)?([0-9a-f]{1,15})\\.(segment|index|summary|producers|extent)");

    private final Disk disk;
    private final Checkpoint checkpoint;
    private final boolean includesLaterFiles;
    private final LongPredicate ownProducerFileIds;
    private final ExtentSet usedExtents;
    private final Map<String, LogImage> logsByDirectory = new HashMap<>();
    private final Set<String> releasedPaths = new HashSet<>();

    /**
     * While the store runs, {@code includesLaterFiles} is false: a file may be in use if a later checkpoint created it, or
     * this process's {@link ProducerFiles}, whose IDs satisfy {@code ownProducerFileIds}.
     */
    public OrphanFiles(Disk disk, Checkpoint checkpoint, boolean includesLaterFiles, LongPredicate ownProducerFileIds) {
        this.ownProducerFileIds = ownProducerFileIds;
        this.disk = disk;
        this.checkpoint = checkpoint;
        this.includesLaterFiles = includesLaterFiles;
        usedExtents = checkpoint.collectExtents(Long.MAX_VALUE);
        checkpoint
                .logs()
                .forEach(image -> logsByDirectory.put(DataDirectory.getPartitionDirectory(image.partitionId()), image));
        checkpoint.releasedSegments().forEach(released -> releasedPaths.add(released.getPath()));
    }

    /** Returns {@code logs} and the directories in it. */
    public List<String> listDirectories() throws IOException {
        Stream<String> subdirectories = disk.listDirectory(DataDirectory.LOGS).stream()
                .filter(name -> name.matches("(extents|[0-9a-f-]{36,37})-[0-9a-f]+"))
                .map(name -> DataDirectory.LOGS + "/" + name);
        return Stream.concat(Stream.of(DataDirectory.LOGS), subdirectories).toList();
    }

    public List<String> listOrphans(String directory) throws IOException {
        Set<String> usedPaths = listUsedPaths(directory);
        List<String> orphans = new ArrayList<>();
        for (String name : disk.listDirectory(directory)) {
            String path = directory + "/" + name;
            Matcher matcher = FILE_NAME.matcher(name);
            if (!matcher.matches() || usedPaths.contains(path) || releasedPaths.contains(path)) {
                continue;
            }
            long fileId = parseFileId(directory, matcher);
            boolean usedExtent = matcher.group(2).equals("extent") && usedExtents.containsId(fileId);
            if (!usedExtent && (includesLaterFiles || !isCreatedLater(fileId))) {
                orphans.add(path);
            }
        }
        return orphans;
    }

    /**
     * Returns the extents whose IDs the checkpoint has not assigned. No crash leaves one, but a directory that was copied
     * while the broker ran can hold those of later checkpoints.
     */
    public List<String> listUnassignedExtents() throws IOException {
        String firstDirectory = Extent.getDirectory(Extent.FIRST_CONSECUTIVE_ID + checkpoint.extentCount());
        Comparator<String> numericOrder =
                Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
        List<String> paths = new ArrayList<>();
        for (String directory : listDirectories()) {
            if (directory.equals(DataDirectory.LOGS)
                    || (directory.startsWith(Extent.DIRECTORY_PREFIX)
                            && numericOrder.compare(directory, firstDirectory) >= 0
                            && FileIo.isAccessible(disk, directory))) {
                disk.listDirectory(directory).stream()
                        .map(FILE_NAME::matcher)
                        .filter(name -> name.matches()
                                && name.group(2).equals("extent")
                                && isCreatedLater(parseFileId(directory, name)))
                        .forEach(name -> paths.add(directory + "/" + name.group()));
            }
        }
        return paths;
    }

    private static long parseFileId(String directory, Matcher name) {
        return Long.parseLong(name.group(1), 16)
                + (directory.startsWith(Extent.DIRECTORY_PREFIX) ? Extent.FIRST_CONSECUTIVE_ID : 0);
    }

    private boolean isCreatedLater(long fileId) {
        if (fileId >= FileIdAllocator.MIN_FILE_ID && fileId < Extent.FIRST_CONSECUTIVE_ID) {
            return ownProducerFileIds.test(fileId);
        }
        return fileId >= Extent.FIRST_CONSECUTIVE_ID
                ? fileId - Extent.FIRST_CONSECUTIVE_ID >= checkpoint.extentCount()
                : fileId >>> DataDirectory.FILE_COUNTER_BITS > checkpoint.number();
    }

    private Set<String> listUsedPaths(String directory) {
        boolean topLevel = directory.equals(DataDirectory.LOGS);
        Set<String> paths = new HashSet<>();
        for (LogImage image : topLevel
                ? checkpoint.logs()
                : Stream.ofNullable(logsByDirectory.get(directory)).toList()) {
            paths.addAll(image.storedLog().listSnapshotPaths(image.partitionId()));
            for (Segment segment : image.storedLog().segments()) {
                if (topLevel == segment.isInLogsDirectory()) {
                    paths.addAll(segment.listPaths(image.partitionId()));
                }
            }
        }
        return paths;
    }
}
