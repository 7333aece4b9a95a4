package io.epochlog.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The names of a {@link SimulatedDisk}. A change of a name is durable once its parent directory is synced. */
final class DirectoryTree {
    private final TreeMap<String, Inode> visible = new TreeMap<>();
    private final TreeMap<String, Inode> durable = new TreeMap<>();
    private final List<Change> unsyncedChanges = new ArrayList<>();

    static String getParent(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    NavigableMap<String, Inode> getEntries() {
        return visible;
    }

    boolean isDirectory(String path) {
        Inode inode = visible.get(path);
        return path.isEmpty() || (inode != null && inode.isDirectory());
    }

    List<String> listDirectory(String directory) {
        String prefix = directory.isEmpty() ? "" : directory + "/";
        return visible.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
                .map(path -> path.substring(prefix.length()))
                .filter(name -> !name.contains("/"))
                .toList();
    }

    /** Creates ({@code source} is null), deletes ({@code target} is null) or renames {@code inode}. */
    void moveInode(Inode inode, @Nullable String source, @Nullable String target) {
        Change change = new Change(inode, source, target);
        change.applyTo(visible);
        unsyncedChanges.add(change);
    }

    void syncDirectory(String directory) {
        Predicate<Change> isInDirectory = change -> getParent(change.getPath()).equals(directory);
        unsyncedChanges.stream().filter(isInDirectory).forEach(change -> change.applyTo(durable));
        unsyncedChanges.removeIf(isInDirectory);
    }

    void losePower(RandomGenerator random) {
        double survivalProbability = random.nextInt(3) / 2.0;
        for (Change change : unsyncedChanges) {
            if (random.nextDouble() < survivalProbability) {
                change.applyTo(durable);
            }
        }
        visible.clear();
        durable.forEach((path, inode) -> {
            if (isDirectory(getParent(path))) {
                inode.losePower(random);
                visible.put(path, inode);
            }
        });
        markAllDurable();
    }

    /** Replaces all entries with durable copies of {@code entries}. */
    void replaceEntries(Map<String, Inode> entries) {
        visible.clear();
        entries.forEach((path, inode) -> visible.put(path, inode.createCopy()));
        markAllDurable();
    }

    private void markAllDurable() {
        unsyncedChanges.clear();
        durable.clear();
        durable.putAll(visible);
    }

    private record Change(
            Inode inode, @Nullable String source, @Nullable String target) {
        String getPath() {
            return target != null ? target : Objects.requireNonNull(source);
        }

        void applyTo(Map<String, Inode> entries) {
            if (source != null) {
                entries.remove(source, inode);
            }
            if (target != null) {
                entries.put(target, inode);
            }
        }
    }
}
