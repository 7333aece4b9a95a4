package io.epochlog.testkit;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.runtime.disk.FileTimes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** An in-memory {@link Disk} with the weakest guarantees that the interface allows, for one thread. */
public final class SimulatedDisk implements Disk {
    private static final long NEVER = Long.MAX_VALUE;

    private final RandomGenerator random;
    private final DirectoryTree tree = new DirectoryTree();
    private final ReadFaults readFaults = new ReadFaults();
    private final AccessCounts accessCounts = new AccessCounts();
    private final Set<Inode> unwritableInodes = new HashSet<>();
    private final Set<Inode> corruptInodes = new HashSet<>();
    private long capacityBytes = 1L << 40;
    private long maxInodeCount = Long.MAX_VALUE;
    private long usedBytes;
    private long operationCount;
    private long syncCount;
    private boolean syncedDataLost;
    private long crashOperationCount = NEVER;
    private boolean failsNextSync;
    private int processGeneration;
    private int openFileCount;
    private int restoreCount;
    private long creationTime;
    private long readStallMs;

    public SimulatedDisk(long seed) {
        random = new SplittableRandom(seed);
    }

    /**
     * Lets {@code count} more modifying operations succeed. Later ones throw {@link SimulatedCrashError} until {@link
     * #losePower} or {@link #closeAllFiles}.
     */
    public void crashAfterOperations(long count) {
        crashOperationCount = operationCount + count;
    }

    /** Fails the next file sync. As on Linux, the affected writes stay readable but a later sync does not save them. */
    public void failNextSync() {
        failsNextSync = true;
    }

    /** Fails each write to the file with EIO until it is replaced, like a partial write of a block that is unreadable. */
    public void failWrites(String path) {
        unwritableInodes.add(Objects.requireNonNull(tree.getEntries().get(path), path));
    }

    /** Fails each attempt to open or delete the file with EBADMSG, like an inode that fails its checksum. */
    public void corruptInode(String path) {
        syncedDataLost = true;
        corruptInodes.add(Objects.requireNonNull(tree.getEntries().get(path), path));
    }

    public AccessCounts getAccessCounts() {
        return accessCounts;
    }

    public ReadFaults getReadFaults() {
        return readFaults;
    }

    /** Cancels {@link #crashAfterOperations}, {@link #failNextSync} and transient read faults. */
    public void clearFaults() {
        readFaults.clearTransientFaults();
        crashOperationCount = NEVER;
        failsNextSync = false;
    }

    /** Makes writes fail that would grow the sum of all file sizes beyond {@code capacityBytes}. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Lets {@code count} more files and directories be created, besides those that replace deleted ones. */
    public void setFreeInodeCount(long count) {
        maxInodeCount = tree.getEntries().size() + count;
    }

    /** Models the end of a process: open files become invalid, pending faults are cleared and no data is lost. */
    public void closeAllFiles() {
        processGeneration++;
        openFileCount = 0;
        clearFaults();
    }

    /** Closes all files, and loses or tears a random part of the unsynced writes and directory operations. */
    public void losePower() {
        tree.losePower(random);
        handleContentReplaced();
    }

    /** Removes everything, as when the disk is replaced. */
    public void wipe() {
        syncedDataLost = true;
        restoreSnapshot(new Snapshot());
    }

    /** Copies the visible content. */
    public Snapshot captureSnapshot() {
        Snapshot snapshot = new Snapshot();
        snapshot.tree.replaceEntries(tree.getEntries());
        snapshot.creationTime = creationTime;
        return snapshot;
    }

    /** Closes all files and rolls the content back to {@code snapshot}, which may come from another disk. */
    public void restoreSnapshot(Snapshot snapshot) {
        syncedDataLost = true;
        tree.replaceEntries(snapshot.tree.getEntries());
        creationTime = ++restoreCount;
        readFaults.clearUnreadableRanges();
        handleContentReplaced();
    }

    /** Like {@link #restoreSnapshot}, but keeps the files' creation time, as the rollback of a block device does. */
    public void restoreBlockSnapshot(Snapshot snapshot) {
        restoreSnapshot(snapshot);
        creationTime = snapshot.creationTime;
        tree.getEntries().values().forEach(inode -> inode.setTimes(creationTime, creationTime));
    }

    /** Durably deletes a file or a whole directory, as another program would. Open files stay usable. */
    public void deleteTree(String root) {
        syncedDataLost = true;
        for (String path : List.copyOf(tree.getEntries().descendingKeySet())) {
            if (path.equals(root) || path.startsWith(root + "/")) {
                tree.moveInode(Objects.requireNonNull(tree.getEntries().get(path)), path, null);
                tree.syncDirectory(DirectoryTree.getParent(path));
            }
        }
        recomputeUsedBytes();
    }

    public void flipBit(String path, long bitIndex) {
        syncedDataLost = true;
        Objects.requireNonNull(tree.getEntries().get(path), path).flipBit(bitIndex);
    }

    /** Flips one bit in a non-empty file whose path starts with {@code pathPrefix}, and returns that path. */
    public Optional<String> flipRandomBit(String pathPrefix) {
        List<String> paths = listFiles(pathPrefix).stream()
                .filter(path -> getFileSize(path) > 0)
                .toList();
        if (paths.isEmpty()) {
            return Optional.empty();
        }
        String path = paths.get(random.nextInt(paths.size()));
        flipBit(path, random.nextLong(getFileSize(path) * 8));
        return Optional.of(path);
    }

    /** Returns the sorted paths that start with {@code pathPrefix}, of files at any depth. */
    public List<String> listFiles(String pathPrefix) {
        return tree.getEntries().keySet().stream()
                .filter(path -> path.startsWith(pathPrefix) && !tree.isDirectory(path))
                .toList();
    }

    /** Returns the content of a file, whatever read faults are pending. */
    public ByteBuffer copyContent(String path) {
        Inode inode = Objects.requireNonNull(tree.getEntries().get(path), path);
        ByteBuffer content = ByteBuffer.allocate(inode.getSize());
        inode.read(content, 0);
        return content.flip();
    }

    public long getFileSize(String path) {
        return Objects.requireNonNull(tree.getEntries().get(path), path).getSize();
    }

    /** Returns the number of creations, writes, truncations, syncs, renames and deletions so far. */
    public long getOperationCount() {
        return operationCount;
    }

    /** Returns whether an injected fault has ever removed or changed synced data. */
    public boolean hasLostSyncedData() {
        return syncedDataLost;
    }

    public long getSyncCount() {
        return syncCount;
    }

    public int getOpenFileCount() {
        return openFileCount;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    @Override
    public DiskFile open(String path) throws IOException {
        return new OpenFile(path, findOrCreateFile(path), false);
    }

    @Override
    public DiskFile openDirect(String path) throws IOException {
        return new OpenFile(path, findOrCreateFile(path), true);
    }

    @Override
    public DiskFile openExistingDirect(String path) throws IOException {
        if (!exists(path)) {
            throw new NoSuchFileException(path);
        }
        return openDirect(path);
    }

    @Override
    public DiskFile openForReading(String path, boolean direct) throws IOException {
        readFaults.checkOpen();
        if (!exists(path)) {
            throw new NoSuchFileException(path);
        }
        return new OpenFile(path, findOrCreateFile(path), direct);
    }

    @Override
    public ByteBuffer allocateAligned(int sizeBytes) {
        return ByteBuffer.allocate(sizeBytes);
    }

    @Override
    public boolean exists(String path) {
        return path.isEmpty() || tree.getEntries().containsKey(path);
    }

    /** Sets only what the disk reports; {@link SimulatedNode#stallLoops} delays the reads. */
    public void setReadStallMs(long readStallMs) {
        this.readStallMs = readStallMs;
    }

    @Override
    public long getReadStallMs() {
        return readStallMs;
    }

    /** A logical time, which only {@link #restoreSnapshot} advances. */
    @Override
    public long getCreationTimeMs(String path) {
        return creationTime;
    }

    /** Logical times: the operation count at the last write. */
    @Override
    public FileTimes getFileTimes(String path) throws IOException {
        if (!exists(path)) {
            throw new NoSuchFileException(path);
        }
        return findOrCreateFile(path).getTimes();
    }

    /** Sets the modification time, as {@code cp -a} does after it has written a file. */
    public void setModificationTimeMs(String path, long timeMs) {
        Objects.requireNonNull(tree.getEntries().get(path), path).setTimes(timeMs, ++operationCount);
    }

    @Override
    public List<String> listDirectory(String directory) {
        accessCounts.listingCount++;
        return tree.listDirectory(directory);
    }

    @Override
    public void createDirectories(String directory) throws IOException {
        checkInode(directory);
        if (!exists(directory)) {
            createDirectories(DirectoryTree.getParent(directory));
            requireFreeInode(directory);
            countOperation();
            tree.moveInode(new Inode(true), null, directory);
        }
        requireDirectory(directory);
    }

    @Override
    public void syncDirectory(String directory) throws IOException {
        checkInode(directory);
        requireDirectory(directory);
        countOperation();
        tree.syncDirectory(directory);
    }

    @Override
    public void rename(String source, String target) throws IOException {
        addName(source, target, false);
    }

    @Override
    public void createLink(String source, String target) throws IOException {
        if (exists(target)) {
            throw new FileAlreadyExistsException(target);
        }
        addName(source, target, true);
    }

    private void addName(String source, String target, boolean keepsSource) throws IOException {
        Inode inode = tree.getEntries().get(source);
        if (inode == null || inode.isDirectory()) {
            throw new NoSuchFileException(source);
        }
        requireDirectory(DirectoryTree.getParent(target));
        checkInode(target);
        countOperation();
        tree.moveInode(inode, keepsSource ? null : source, target);
        inode.setTimes(inode.getTimes().modificationTimeMs(), operationCount);
        recomputeUsedBytes();
    }

    @Override
    public void delete(String path) throws IOException {
        Inode inode = tree.getEntries().get(path);
        if (inode == null) {
            return;
        }
        checkInode(path);
        if (inode.isDirectory() && !tree.listDirectory(path).isEmpty()) {
            throw new DirectoryNotEmptyException(path);
        }
        countOperation();
        tree.moveInode(inode, path, null);
        recomputeUsedBytes();
    }

    @Override
    public void discardRange(String path, long position, long length) {
        Inode inode = tree.getEntries().get(path);
        if (inode != null && position < inode.getSize()) {
            countOperation();
            inode.discardRange((int) position, (int) Math.min(length, inode.getSize() - position));
            inode.setTimes(operationCount, operationCount);
            recomputeUsedBytes();
        }
    }

    /** So few that a test with three logs exceeds the limit. */
    @Override
    public int getMaxIdleFileCount() {
        return 4;
    }

    @Override
    public long getUsableBytes() {
        return Math.max(0, capacityBytes - usedBytes);
    }

    @Override
    public long getFreeInodeCount() {
        return Math.max(0, maxInodeCount - tree.getEntries().size());
    }

    @Override
    public long getTotalBytes() {
        return capacityBytes;
    }

    private void checkInode(String path) throws FileSystemException {
        for (String prefix = path;
                !corruptInodes.isEmpty() && !prefix.isEmpty();
                prefix = DirectoryTree.getParent(prefix)) {
            if (corruptInodes.contains(tree.getEntries().get(prefix))) {
                throw new FileSystemException(path, null, "Bad message");
            }
        }
    }

    private Inode findOrCreateFile(String path) throws IOException {
        checkInode(path);
        if (tree.isDirectory(path)) {
            throw new FileSystemException(path, null, "Is a directory");
        }
        Inode inode = tree.getEntries().get(path);
        if (inode == null) {
            requireDirectory(DirectoryTree.getParent(path));
            requireFreeInode(path);
            countOperation();
            inode = new Inode(false);
            tree.moveInode(inode, null, path);
        }
        return inode;
    }

    private void requireFreeInode(String path) throws FileSystemException {
        if (getFreeInodeCount() == 0) {
            throw new FileSystemException(path, null, "No space left on device");
        }
    }

    private void requireDirectory(String directory) throws NoSuchFileException {
        if (!tree.isDirectory(directory)) {
            throw new NoSuchFileException(directory);
        }
    }

    private void countOperation() {
        if (operationCount >= crashOperationCount) {
            throw new SimulatedCrashError();
        }
        operationCount++;
    }

    private void handleContentReplaced() {
        closeAllFiles();
        recomputeUsedBytes();
    }

    private void recomputeUsedBytes() {
        usedBytes = tree.getEntries().values().stream()
                .distinct()
                .mapToLong(Inode::getUsedBytes)
                .sum();
    }

    /** An immutable copy of a disk's content. */
    public static final class Snapshot {
        private final DirectoryTree tree = new DirectoryTree();
        private long creationTime;

        private Snapshot() {}

        /** Returns a backup whose {@code selectedPaths} were copied at the time of {@code other}. It has the directories of both. */
        public Snapshot replaceFiles(Snapshot other, Predicate<String> selectedPaths) {
            Map<String, Inode> entries = new TreeMap<>(tree.getEntries());
            entries.keySet().removeIf(path -> !tree.isDirectory(path) && selectedPaths.test(path));
            other.tree.getEntries().forEach((path, inode) -> {
                if (inode.isDirectory() || selectedPaths.test(path)) {
                    entries.put(path, inode);
                }
            });
            Snapshot result = new Snapshot();
            result.tree.replaceEntries(entries);
            return result;
        }
    }

    private final class OpenFile implements DiskFile {
        private final String path;
        private final Inode inode;
        private final boolean direct;
        private final int generation = processGeneration;
        private boolean closed;

        OpenFile(String path, Inode inode, boolean direct) {
            this.path = path;
            this.inode = inode;
            this.direct = direct;
            openFileCount++;
            accessCounts.openCount++;
        }

        @Override
        public int read(ByteBuffer target, long position) throws IOException {
            checkAccess(target, position);
            readFaults.checkRead(path, position, target.remaining());
            accessCounts.readCount++;
            return inode.read(target, position);
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            checkAccess(source, position);
            countOperation();
            if (unwritableInodes.contains(inode)) {
                throw new InjectedIoException(path + ": Input/output error");
            }
            int previousSize = inode.getSize();
            if (position + source.remaining() - previousSize > getUsableBytes()) {
                throw new InjectedIoException("No space left on device");
            }
            accessCounts.writtenBytes += source.remaining();
            inode.write(source, Math.toIntExact(position));
            inode.setTimes(operationCount, operationCount);
            usedBytes += inode.getSize() - previousSize;
        }

        @Override
        public long getSize() throws IOException {
            checkOpen();
            return inode.getSize();
        }

        @Override
        public void allocateRange(long position, long length) throws IOException {
            long addedBytes = position + length - getSize();
            if (addedBytes > 0 && addedBytes <= getUsableBytes()) {
                countOperation();
                inode.write(ByteBuffer.allocate((int) addedBytes), inode.getSize());
                usedBytes += addedBytes;
            }
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            checkOpen();
            countOperation();
            inode.truncate(sizeBytes);
            recomputeUsedBytes();
        }

        @Override
        public void sync() throws IOException {
            checkOpen();
            countOperation();
            syncCount++;
            if (failsNextSync) {
                failsNextSync = false;
                inode.syncPartially(random);
                throw new InjectedIoException("Input/output error");
            }
            inode.sync();
        }

        @Override
        public void close() {
            if (!closed && generation == processGeneration) {
                openFileCount--;
            }
            closed = true;
        }

        private void checkOpen() throws ClosedChannelException {
            if (closed || generation != processGeneration) {
                throw new ClosedChannelException();
            }
        }

        @SuppressWarnings("ByteBufferBackingArray")
        private void checkAccess(ByteBuffer buffer, long position) throws IOException {
            checkOpen();
            int address = buffer.position() + (buffer.hasArray() ? buffer.arrayOffset() : 0);
            if (position < 0 || (direct && (position | address | buffer.remaining()) % BLOCK_SIZE != 0)) {
                throw new AssertionError("invalid or unaligned access: position=" + position + ", bufferOffset="
                        + address + ", length=" + buffer.remaining());
            }
        }
    }
}
