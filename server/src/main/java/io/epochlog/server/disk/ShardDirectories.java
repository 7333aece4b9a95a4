package io.epochlog.server.disk;

import io.epochlog.metadata.BrokerProfile;
import io.epochlog.runtime.OperatorException;
import io.epochlog.server.os.Linux;
import io.epochlog.storage.file.DataDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The locked directories of a broker's shards. Shard 0 is the first entry of {@code data.directory} itself, and shard K is the
 * subdirectory {@code shard-K} of any entry.
 *
 * @param disks those of the online shards, by index
 */
public record ShardDirectories(int shardCount, SortedMap<Integer, FileDisk> disks, ShardFailures failures) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardDirectories.class);
    private static final long PROBE_TIMEOUT_MS = 10_000;

    /** A file {@code shard-K.replaced} in an entry declares the store of shard K lost, and has a new one created there. */
    private static final String REPLACEMENT_SUFFIX = ".replaced";

    /** Chooses the number of shards. */
    public interface CountPolicy {
        /** {@code existingCount} is at least 1, and includes the shards on failed disks. */
        int selectCount(int existingCount) throws IOException;
    }

    /**
     * Finds, creates and locks the directories. A shard is offline if its directory cannot be written, or after repeated
     * {@link ShardFailures}. So is a known shard whose directory is absent or empty, as on an unmounted disk: a new store would make
     * elections stop waiting for its records. An operator's {@link #REPLACEMENT_SUFFIX marker} ends that. Blocks.
     *
     * @param furtherEntries the entries of {@code data.directory} after that of {@code firstDisk}
     */
    public static ShardDirectories openDirectories(FileDisk firstDisk, List<Path> furtherEntries, CountPolicy policy) {
        try {
            int recordedCount = readRecordedCount(firstDisk);
            Map<Path, List<Integer>> indexesByEntry = new LinkedHashMap<>();
            indexesByEntry.put(firstDisk.getRoot(), listShardIndexes(firstDisk.getRoot()));
            for (Path entry : furtherEntries) {
                probeDisk(entry, () -> listShardIndexes(entry))
                        .ifPresent(indexes -> indexesByEntry.put(entry, indexes));
            }
            SortedMap<Integer, Path> paths = mapShardPaths(indexesByEntry);
            int shardCount = policy.selectCount(Math.max(recordedCount, paths.isEmpty() ? 1 : paths.lastKey() + 1));
            for (Path path : paths.subMap(Math.min(shardCount, recordedCount), recordedCount)
                    .values()) {
                requireEmptyQuarantine(path, firstDisk.getRoot());
            }
            // An absent entry can be a disk that is not mounted, and is created only if no shard may be on it.
            boolean shardsMissing = IntStream.range(1, Math.min(recordedCount, shardCount))
                    .anyMatch(index -> !paths.containsKey(index));
            indexesByEntry
                    .keySet()
                    .removeIf(entry -> !entry.equals(firstDisk.getRoot()) && !prepareEntry(entry, !shardsMissing));
            ShardFailures failures = ShardFailures.consumeRecord(firstDisk.getRoot());
            SortedMap<Integer, FileDisk> disks = new TreeMap<>(Map.of(0, firstDisk));
            for (int shardIndex = 1; shardIndex < shardCount; shardIndex++) {
                Path path = paths.get(shardIndex);
                if (shardIndex < recordedCount) {
                    path = findKnownShard(indexesByEntry.keySet(), shardIndex, path);
                } else if (path == null) {
                    path = assignEntry(indexesByEntry, firstDisk.getRoot(), shardIndex);
                }
                openShard(shardIndex, failures.hasFailedRepeatedly(shardIndex) ? null : path, disks);
            }
            // After the shards, so that a crash leaves no known shard without a directory.
            if (shardCount != recordedCount) {
                firstDisk.replaceFile(DataDirectory.SHARD_COUNT, StandardCharsets.US_ASCII.encode(shardCount + "\n"));
            }
            disks.values()
                    .forEach(disk -> disk.setShares(countStores(disks.values(), disk.getFileStore()), disks.size()));
            return new ShardDirectories(shardCount, disks, failures);
        } catch (IOException failure) {
            throw new OperatorException(
                    "cannot prepare the shards in data.directory=" + firstDisk.getRoot() + ": " + failure, failure);
        }
    }

    public List<Integer> listOfflineShardIndexes() {
        return IntStream.range(0, shardCount)
                .filter(index -> !disks.containsKey(index))
                .boxed()
                .toList();
    }

    /** Returns the file system with the smallest fraction of free space. */
    public FileStore findFullestFileStore() throws IOException {
        FileStore fullest = Objects.requireNonNull(disks.get(0)).getFileStore();
        for (FileDisk disk : disks.values()) {
            if (computeFreeFraction(disk.getFileStore()) < computeFreeFraction(fullest)) {
                fullest = disk.getFileStore();
            }
        }
        return fullest;
    }

    private static double computeFreeFraction(FileStore fileStore) throws IOException {
        return (double) fileStore.getUsableSpace() / fileStore.getTotalSpace();
    }

    private static int countStores(Collection<FileDisk> disks, FileStore fileStore) {
        return (int) disks.stream()
                .map(FileDisk::getFileStore)
                .filter(fileStore::equals)
                .count();
    }

    /** The file only remembers shards whose directories are absent, so a damaged one counts as absent too. */
    private static int readRecordedCount(FileDisk disk) throws IOException {
        String text = disk.exists(DataDirectory.SHARD_COUNT)
                ? StandardCharsets.US_ASCII
                        .decode(disk.readFile(DataDirectory.SHARD_COUNT))
                        .toString()
                : "";
        return text.matches("[1-9][0-9]?\n")
                ? Math.min(Integer.parseInt(text.strip()), BrokerProfile.MAX_SHARD_COUNT)
                : 1;
    }

    private static List<Integer> listShardIndexes(Path entry) throws IOException {
        if (Files.notExists(entry)) {
            return new ArrayList<>();
        }
        try (Stream<Path> children = Files.list(entry)) {
            return children.map(child ->
                            DataDirectory.parseShardIndex(child.getFileName().toString()))
                    .filter(index -> index > 0 && index < BrokerProfile.MAX_SHARD_COUNT)
                    .collect(Collectors.toCollection(ArrayList::new));
        }
    }

    private static SortedMap<Integer, Path> mapShardPaths(Map<Path, List<Integer>> indexesByEntry) {
        SortedMap<Integer, Path> paths = new TreeMap<>();
        indexesByEntry.forEach((entry, indexes) -> indexes.forEach(index -> {
            Path path = entry.resolve(DataDirectory.getShardDirectory(index));
            Path otherPath = paths.put(index, path);
            if (otherPath != null) {
                throw new OperatorException("both " + otherPath + " and " + path + " hold shardIndex=" + index
                        + "; move the outdated one out of data.directory");
            }
        }));
        return paths;
    }

    /** Returns whether new shards can be created in {@code entry}. */
    private static boolean prepareEntry(Path entry, boolean mayCreate) {
        if (Files.exists(entry.resolve(DataDirectory.IDENTITY))) {
            throw new OperatorException(
                    "data.directory entry " + entry + " holds the store of a shard 0, which must be the first entry");
        }
        return probeDisk(entry, () -> {
                    if (mayCreate) {
                        FileDisk.createDurably(entry);
                    } else if (Files.notExists(entry)) {
                        throw new IOException("it does not exist, and shards are missing; mount its disk");
                    }
                    return writeProbe(entry);
                })
                .isPresent();
    }

    /** Returns null if the shard has neither files in {@code directory} nor a marker. */
    private static @Nullable Path findKnownShard(Collection<Path> entries, int shardIndex, @Nullable Path directory) {
        if (directory != null && probeDisk(directory, () -> hasFiles(directory)).orElse(true)) {
            return directory;
        }
        List<Path> candidates = directory != null
                ? List.of(directory)
                : entries.stream()
                        .map(entry -> entry.resolve(DataDirectory.getShardDirectory(shardIndex)))
                        .toList();
        List<Path> markers =
                candidates.stream().map(ShardDirectories::getMarkerPath).toList();
        for (Path candidate : candidates) {
            if (Files.exists(getMarkerPath(candidate))) {
                return candidate;
            }
        }
        LOGGER.error(
                "No entry of data.directory has the files of shardIndex={}. Mount its disk. If its data is lost, create one of the files {}, and restart the broker",
                shardIndex,
                markers);
        return null;
    }

    /** The quarantine commands see only the shards below {@code shard.count}. */
    private static void requireEmptyQuarantine(Path removedShard, Path firstShard) {
        Path quarantine = removedShard.resolve(DataDirectory.QUARANTINE);
        if (probeDisk(quarantine, () -> Files.isDirectory(quarantine) && hasFiles(quarantine))
                .orElse(false)) {
            throw new OperatorException(
                    "shard.count excludes " + removedShard + ", which has quarantined files; move them from "
                            + quarantine + " to " + firstShard.resolve(DataDirectory.QUARANTINE));
        }
    }

    private static Path getMarkerPath(Path directory) {
        return Path.of(directory + REPLACEMENT_SUFFIX);
    }

    private static boolean hasFiles(Path directory) throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            return children.anyMatch(child -> !child.endsWith("lost+found"));
        }
    }

    private static Path assignEntry(Map<Path, List<Integer>> indexesByEntry, Path firstEntry, int shardIndex) {
        Map.Entry<Path, List<Integer>> emptiest = Collections.min(
                indexesByEntry.entrySet(),
                Comparator.comparingInt(
                        entry -> entry.getValue().size() + (entry.getKey().equals(firstEntry) ? 1 : 0)));
        emptiest.getValue().add(shardIndex);
        return emptiest.getKey().resolve(DataDirectory.getShardDirectory(shardIndex));
    }

    private static void openShard(int shardIndex, @Nullable Path path, Map<Integer, FileDisk> disks) {
        if (path != null
                && probeDisk(path, () -> {
                            FileDisk.createDurably(path);
                            Path lockFile = writeProbe(path);
                            Files.deleteIfExists(getMarkerPath(path));
                            return lockFile;
                        })
                        .isPresent()) {
            disks.put(shardIndex, FileDisk.lockDirectory(path));
            Linux.denyAccessToOthers(path);
        } else {
            LOGGER.error(
                    "Starting without shardIndex={}; its replicas are offline until its disk is repaired or replaced, and the broker restarted",
                    shardIndex);
        }
    }

    /** A full disk must stay online for reads and retention, so the probe allocates nothing: it syncs a new time of the lock file. */
    private static Path writeProbe(Path directory) throws IOException {
        Path lockFile = directory.resolve(FileDisk.LOCK_FILE);
        try (FileChannel channel = FileChannel.open(
                lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            channel.force(true);
        }
        return lockFile;
    }

    private static <T> Optional<T> probeDisk(Path path, Callable<T> probe) {
        return DiskProbe.runProbe(path, PROBE_TIMEOUT_MS, probe);
    }
}
