package io.epochlog.server.disk;

import com.sun.management.UnixOperatingSystemMXBean;
import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.runtime.disk.FileTimes;
import io.epochlog.runtime.disk.FileWrite;
import io.epochlog.server.os.DirectoryLock;
import io.epochlog.server.os.Linux;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A data directory on the real file system, locked against other processes until {@link #close}. Thread-safe. */
public final class FileDisk implements Disk, Closeable {
    public static final String LOCK_FILE = ".lock";
    /** A segment and an index for each of 2,048 logs. */
    private static final int MAX_IDLE_FILE_COUNT = 4096;

    private static final OpenOption DIRECT = loadDirectOption();

    private final Path root;
    private final FileStore fileStore;
    private final boolean hasLargeBlocks;
    private final @Nullable FileChannel lockChannel;
    private final DirectoryLock directoryLock;
    private volatile boolean alignmentConfirmed;
    private volatile int fileSystemShareCount = 1;
    private volatile int maxIdleFileCount = computeMaxIdleFileCount(1);
    private final ReadRetrier retrier = new ReadRetrier();

    /** Null on an architecture for which all I/O goes through the JDK. */
    private final @Nullable KernelAbi abi = KernelAbi.findCurrent();

    private final Queue<AioContext> idleAioContexts = new ConcurrentLinkedQueue<>();

    private FileDisk(Path root, FileStore fileStore, @Nullable FileChannel lockChannel, DirectoryLock directoryLock)
            throws IOException {
        hasLargeBlocks = BLOCK_SIZE % fileStore.getBlockSize() != 0;
        this.root = root;
        this.fileStore = fileStore;
        this.lockChannel = lockChannel;
        this.directoryLock = directoryLock;
    }

    /** Creates {@code directory} if it is absent, and locks it. The kernel releases the lock when the process ends. */
    public static FileDisk lockDirectory(Path directory) {
        Path root = directory.toAbsolutePath().normalize();
        try {
            DirectoryOwnership.checkNodeUser(root);
            createDurably(root);
            return acquireLocks(root, Files.getFileStore(root), openChannel(root.resolve(LOCK_FILE)), false);
        } catch (IOException failure) {
            throw new OperatorException("data.directory=" + root + " is not a writable directory: " + failure, failure);
        }
    }

    /** Locks an existing directory without creating or writing a file, so that it can be on a read-only mount. */
    public static FileDisk lockDirectoryForReading(Path directory) {
        Path root = directory.toAbsolutePath().normalize();
        Path lockFile = root.resolve(LOCK_FILE);
        try {
            return acquireLocks(
                    root,
                    Files.getFileStore(root),
                    Files.notExists(lockFile) ? null : FileChannel.open(lockFile, StandardOpenOption.READ),
                    true);
        } catch (IOException failure) {
            throw new OperatorException("data.directory=" + root + " is not a readable directory: " + failure, failure);
        }
    }

    private static FileDisk acquireLocks(
            Path root, FileStore fileStore, @Nullable FileChannel lockChannel, boolean readOnly) throws IOException {
        // Releases up to 0.3.1 lock only the file, which another program can delete.
        DirectoryLock directoryLock =
                lockChannel == null || tryLock(lockChannel, readOnly) ? DirectoryLock.tryLock(root) : null;
        if (directoryLock == null) {
            if (lockChannel != null) {
                lockChannel.close();
            }
            throw new OperatorException("data.directory=" + root + " is in use by another process");
        }
        return new FileDisk(root, fileStore, lockChannel, directoryLock);
    }

    /** Opens one existing file, without the lock of its directory. */
    public static DiskFile openReadOnly(Path file) throws IOException {
        return new ChannelFile(new ReadRetrier(), file, FileChannel.open(file, StandardOpenOption.READ), 1);
    }

    @Override
    public DiskFile open(String path) throws IOException {
        return new ChannelFile(retrier, resolvePath(path), openChannel(resolvePath(path)), 1);
    }

    @Override
    public DiskFile openDirect(String path) throws IOException {
        Path file = resolvePath(path);
        return checkAlignment(
                abi != null
                        ? new DescriptorFile(abi, retrier, file, DescriptorFile.O_RDWR | DescriptorFile.O_CREAT)
                        : new ChannelFile(retrier, file, openChannel(file, DIRECT), BLOCK_SIZE));
    }

    @Override
    public DiskFile openExistingDirect(String path) throws IOException {
        return openWithoutCreating(
                resolvePath(path), DescriptorFile.O_RDWR, StandardOpenOption.READ, StandardOpenOption.WRITE, DIRECT);
    }

    @Override
    public DiskFile openForReading(String path, boolean direct) throws IOException {
        Path file = resolvePath(path);
        return retrier.runWithRetries(() -> direct
                ? openWithoutCreating(file, DescriptorFile.O_RDONLY, StandardOpenOption.READ, DIRECT)
                : new ChannelFile(retrier, file, FileChannel.open(file, StandardOpenOption.READ), 1));
    }

    @Override
    public void writeFiles(List<FileWrite> writes) throws IOException {
        if (abi == null || writes.size() < 2) {
            Disk.super.writeFiles(writes);
        } else {
            submitRequests(abi, writes, AioContext::writeFiles);
        }
    }

    @Override
    public void syncFiles(List<DiskFile> files) throws IOException {
        if (abi == null || files.size() < 2) {
            Disk.super.syncFiles(files);
        } else {
            submitRequests(abi, files, AioContext::syncFiles);
        }
    }

    @Override
    public ByteBuffer allocateAligned(int sizeBytes) {
        if (sizeBytes % Linux.HUGE_PAGE_BYTES == 0 && sizeBytes > 0) {
            return Linux.allocateHugePages(sizeBytes);
        }
        ByteBuffer memory = ByteBuffer.allocateDirect(Math.addExact(sizeBytes, BLOCK_SIZE));
        return memory.slice(BLOCK_SIZE - memory.alignmentOffset(0, BLOCK_SIZE), sizeBytes);
    }

    /** Unlike {@code Files.exists}, reports an I/O error, which must not be mistaken for an empty disk. */
    @Override
    public boolean exists(String path) throws IOException {
        try {
            Files.readAttributes(resolvePath(path), BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    @Override
    public long getCreationTimeMs(String path) throws IOException {
        return Files.readAttributes(resolvePath(path), BasicFileAttributes.class)
                .creationTime()
                .toMillis();
    }

    @Override
    public FileTimes getFileTimes(String path) throws IOException {
        Map<String, Object> times = Files.readAttributes(resolvePath(path), "unix:lastModifiedTime,ctime");
        return new FileTimes(
                ((FileTime) Objects.requireNonNull(times.get("lastModifiedTime"))).toMillis(),
                ((FileTime) Objects.requireNonNull(times.get("ctime"))).toMillis());
    }

    @Override
    public List<String> listDirectory(String directory) throws IOException {
        try (Stream<Path> entries = Files.list(resolvePath(directory))) {
            return entries.filter(entry -> !entry.equals(root.resolve(LOCK_FILE)))
                    .map(entry -> entry.getFileName().toString())
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    @Override
    public void createDirectories(String directory) throws IOException {
        Files.createDirectories(resolvePath(directory));
    }

    @Override
    public void syncDirectory(String directory) throws IOException {
        syncEntries(resolvePath(directory));
    }

    @Override
    public void rename(String source, String target) throws IOException {
        Files.move(resolvePath(source), resolvePath(target), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void createLink(String source, String target) throws IOException {
        Files.createLink(resolvePath(target), resolvePath(source));
    }

    @Override
    public void delete(String path) throws IOException {
        Files.deleteIfExists(resolvePath(path));
    }

    @Override
    public void discardRange(String path, long position, long length) {
        Linux.punchHole(resolvePath(path), position, length);
    }

    @Override
    public int getMaxIdleFileCount() {
        return maxIdleFileCount;
    }

    /**
     * Makes this disk report only its share of the file system's bytes and inodes. Each store decides alone whether its writes fit,
     * so no two may count the same free space. Call before the store opens.
     */
    void setShares(int storeCountOnFileSystem, int storeCount) {
        fileSystemShareCount = storeCountOnFileSystem;
        maxIdleFileCount = computeMaxIdleFileCount(storeCount);
    }

    public FileStore getFileStore() {
        return fileStore;
    }

    public Path getRoot() {
        return root;
    }

    @Override
    public String findRootPath() {
        return root.toString();
    }

    /** Returns the process's limit on open files, less those that the stores may keep open. */
    public static long getAvailableDescriptorCount(int storeCount) {
        return getMaxDescriptorCount() - (long) storeCount * computeMaxIdleFileCount(storeCount);
    }

    private static int computeMaxIdleFileCount(int storeCount) {
        return (int) Math.min(MAX_IDLE_FILE_COUNT, getMaxDescriptorCount() / 8 / storeCount);
    }

    private static long getMaxDescriptorCount() {
        return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
    }

    @Override
    public long getReadStallMs() {
        return retrier.getStallMs(System.nanoTime());
    }

    @Override
    public long getUsableBytes() throws IOException {
        return fileStore.getUsableSpace() / fileSystemShareCount;
    }

    @Override
    public long getFreeInodeCount() throws IOException {
        long inodeCount = abi == null ? Long.MAX_VALUE : InodeCounter.countFreeInodes(root);
        return inodeCount == Long.MAX_VALUE ? inodeCount : inodeCount / fileSystemShareCount;
    }

    @Override
    public long getTotalBytes() throws IOException {
        return fileStore.getTotalSpace() / fileSystemShareCount;
    }

    @Override
    public void close() throws IOException {
        for (AioContext context = idleAioContexts.poll(); context != null; context = idleAioContexts.poll()) {
            context.close();
        }
        directoryLock.close();
        if (lockChannel != null) {
            lockChannel.close();
        }
    }

    private <T> void submitRequests(KernelAbi kernelAbi, List<T> requests, AioCall<T> call) throws IOException {
        AioContext context = Objects.requireNonNullElseGet(idleAioContexts.poll(), () -> new AioContext(kernelAbi));
        try {
            for (int index = 0; index < requests.size(); index += AioContext.MAX_REQUEST_COUNT) {
                call.runRequests(
                        context,
                        requests.subList(index, Math.min(requests.size(), index + AioContext.MAX_REQUEST_COUNT)));
            }
        } finally {
            idleAioContexts.add(context);
        }
    }

    /** A channel serves several threads at once, but refuses direct I/O in units below the file system's block size. */
    private DiskFile openWithoutCreating(Path file, int openFlags, OpenOption... channelOptions) throws IOException {
        return abi != null && hasLargeBlocks
                ? new DescriptorFile(abi, retrier, file, openFlags)
                : new ChannelFile(retrier, file, FileChannel.open(file, channelOptions), BLOCK_SIZE);
    }

    /** Large blocks can come with large sectors, which only a transfer reveals. The first file that is not empty decides. */
    private DiskFile checkAlignment(DiskFile file) throws IOException {
        if (hasLargeBlocks && !alignmentConfirmed) {
            try {
                alignmentConfirmed = file.read(allocateAligned(BLOCK_SIZE), 0) > 0;
            } catch (IOException failure) {
                file.close();
                throw new IOException(
                        "a direct read of sizeBytes=" + BLOCK_SIZE + " failed: " + failure.getMessage(), failure);
            }
        }
        return file;
    }

    /** Every flush of a log resolves a path, and normalizing it would take longer than the system call. */
    private Path resolvePath(String path) {
        if (!path.startsWith("/") && !path.contains("..")) {
            return root.resolve(path);
        }
        Path resolved = root.resolve(path).normalize();
        Invariants.checkState(resolved.startsWith(root), "path=%s is outside data.directory=%s", path, root);
        return resolved;
    }

    private static FileChannel openChannel(Path file, OpenOption... additionalOptions) throws IOException {
        Set<OpenOption> options = new HashSet<>(List.of(additionalOptions));
        Collections.addAll(options, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        return FileChannel.open(file, options);
    }

    /** The JDK exports this class, but naming it causes a compiler warning that cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("the module jdk.unsupported is missing", failure);
        }
    }

    private static boolean tryLock(FileChannel channel, boolean shared) throws IOException {
        try {
            return channel.tryLock(0, Long.MAX_VALUE, shared) != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    /** Syncs the parent of each directory that it creates; otherwise a power loss could remove the whole directory. */
    static void createDurably(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDurably(parent);
            Files.createDirectories(directory);
            syncEntries(parent);
        }
    }

    private static void syncEntries(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private interface AioCall<T> {
        void runRequests(AioContext context, List<T> requests) throws IOException;
    }
}
