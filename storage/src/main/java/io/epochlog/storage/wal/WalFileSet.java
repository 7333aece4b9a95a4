package io.epochlog.storage.wal;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.executor.DiskThreads;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.WalFile;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.segment.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes frames to the WAL files, recycles files below the checkpoint, and preallocates more as the load needs them.
 * Confined to the WAL thread, except for {@link #listUsedFiles} and {@link #getProgress}.
 *
 * <p>Invariant: the files in use cover consecutive addresses. Before any byte of a frame is written, files with durable
 * headers cover the whole frame and the address after it. The WAL therefore never ends where its files end, which lets
 * {@link WalReader#isLastFileMissing} tell a deleted file from the end of the WAL.
 */
public final class WalFileSet {
    private static final Logger LOG = LoggerFactory.getLogger(WalFileSet.class);
    private static final int FIRST_FILE_DIVISOR = 16;

    private final Disk disk;
    private final StorageSettings settings;
    private final DiskThreads threads;
    private final ByteBuffer headerBlock;
    private final ByteBuffer zeros;
    private final WriteProgress progress;
    private final Deque<WalFile> usedFiles = new ArrayDeque<>();
    private final Deque<WalFile> freeFiles = new ArrayDeque<>();

    /** A file stays open until it is full, so that its deletion does not delay writes. */
    private final Map<WalFile, DiskFile> openHandles = new HashMap<>();

    private int nextFileNumber;
    private long totalCapacityBytes;
    private boolean preallocating;
    private long durableAddress;

    /** The full files that the last check did not find. */
    private List<WalFile> absentFiles = List.of();

    /** Whether the last checkpoint adopted files, so that the next ones will probably be written only once. */
    private boolean adopting;

    private volatile List<WalFile> usedFilesCopy = List.of();

    /** Takes over {@code files}, which are sorted by address. */
    public WalFileSet(
            Disk disk, StorageSettings settings, DiskThreads threads, List<WalFile> files, long checkpointedAddress) {
        this.disk = disk;
        this.settings = settings;
        this.threads = threads;
        headerBlock = disk.allocateAligned(Disk.BLOCK_SIZE);
        zeros = disk.allocateAligned(Math.min(settings.cacheBlockBytes(), 1 << 20));
        progress = new WriteProgress(threads.getWalThread()::getMonotonicNanos, settings.cacheBlockBytes());
        for (WalFile file : files) {
            usedFiles.add(file);
            nextFileNumber = Math.max(nextFileNumber, file.number() + 1);
            totalCapacityBytes += file.capacityBytes();
        }
        releaseFilesBelow(checkpointedAddress);
    }

    WriteProgress getProgress() {
        return progress;
    }

    /** Writes and syncs a range of {@code view}. After an {@link IOException} the same range can be written again. */
    void writeDurably(CacheView view, long startAddress, long endAddress) throws IOException {
        assignFiles(startAddress, endAddress);
        for (long address = startAddress; address < endAddress; ) {
            WalFile file = findOrAssignFile(address);
            DiskFile handle = openFile(file);
            long fileEndAddress = Math.min(endAddress, file.getEndAddress());
            writeRange(handle, file, view, address, fileEndAddress);
            address = fileEndAddress;
            FileIo.syncFile(handle, file.getPath());
            if (address == file.getEndAddress()) {
                closeFile(file);
            }
        }
        durableAddress = endAddress;
    }

    /**
     * Writes each file in use that is deleted or truncated again, and passes its path to {@code listener}. {@code view}
     * holds all durable frames from {@code checkpointedAddress} on, and nothing reads the earlier ones.
     */
    public void restoreLostFiles(CacheView view, long checkpointedAddress, Consumer<String> listener)
            throws IOException {
        List<WalFile> newAbsentFiles = new ArrayList<>();
        for (WalFile file : usedFiles) {
            if (isComplete(file)) {
                continue;
            }
            // A checkpoint moves an adopted file shortly before it releases it, so a full file gets a second check.
            if (file.getEndAddress() > durableAddress || absentFiles.contains(file)) {
                restoreFile(file, view, checkpointedAddress);
                listener.accept(file.getPath());
            } else {
                newAbsentFiles.add(file);
            }
        }
        absentFiles = newAbsentFiles;
    }

    private boolean isComplete(WalFile file) throws IOException {
        return FileIo.getFileSize(disk, file.getPath()) >= file.getSizeBytes();
    }

    /** The file appears with all its frames, because one without them would look like the end of the WAL. */
    private void restoreFile(WalFile file, CacheView view, long checkpointedAddress) throws IOException {
        long startAddress = Math.max(file.startAddress(), checkpointedAddress);
        long endAddress = Math.min(file.getEndAddress(), durableAddress);
        // The open handle may belong to the deleted file.
        closeFile(file);
        createFile(file, false, _ -> {}, handle -> writeRange(handle, file, view, startAddress, endAddress));
        if (file.getEndAddress() > durableAddress) {
            openFile(file);
        }
    }

    private void writeRange(DiskFile handle, WalFile file, CacheView view, long startAddress, long endAddress)
            throws IOException {
        for (long address = startAddress; address < endAddress; ) {
            ByteBuffer slice = view.getSlice(address, endAddress);
            int length = slice.remaining();
            // Writing the last block would give a truncated file its full size, and hide the hole from isComplete.
            if (address + length == file.getEndAddress() && handle.getSize() < file.getSizeBytes()) {
                throw new IOException("path=" + file.getPath() + " was truncated and is not restored yet");
            }
            handle.write(slice, file.getFilePosition(address));
            progress.recordWrite(length);
            address += length;
        }
    }

    /**
     * Makes the last frame and the headers from there on durable, at start-up. A killed process can leave them readable but
     * unsynced, and after a failed fsync another fsync alone would not save them. The bytes do not change.
     */
    public void rewriteTail(CacheView view, long frameAddress, long endAddress, long lastAssignedAddress)
            throws IOException {
        List<WalFile> existingFiles = List.copyOf(usedFiles);
        // The file of an earlier release needs its successor before it gets the marker.
        assignFiles(endAddress, lastAssignedAddress);
        for (WalFile file : existingFiles) {
            if (file.getEndAddress() > frameAddress) {
                writeHeader(file);
            }
        }
        writeDurably(view, frameAddress, endAddress);
    }

    List<WalFile> listUsedFiles() {
        return usedFilesCopy;
    }

    /**
     * Forgets the files that {@code checkpoint} adopted, and recycles the others below it. Deletion evidence: the checkpoint is
     * durable, and so are the segments that hold these frames' batches.
     */
    void releaseFiles(Checkpoint checkpoint) {
        for (Extent extent : checkpoint.newExtents()) {
            usedFiles.remove(extent.walFile());
            totalCapacityBytes -= extent.walFile().capacityBytes();
            try {
                // After a slow checkpoint's move, restoreLostFiles has written the file again.
                disk.delete(extent.walFile().getPath());
            } catch (IOException e) {
                LOG.warn("Cannot delete path={}: {}", extent.walFile().getPath(), e.toString());
            }
        }
        adopting = !checkpoint.newExtents().isEmpty();
        releaseFilesBelow(checkpoint.walCursor().address());
    }

    private void releaseFilesBelow(long checkpointedAddress) {
        while (!usedFiles.isEmpty() && usedFiles.getFirst().getEndAddress() <= checkpointedAddress) {
            freeFiles.add(usedFiles.removeFirst());
        }
        usedFilesCopy = List.copyOf(usedFiles);
    }

    /** Makes the files in use cover the addresses from {@code startAddress} to {@code lastAddress}, inclusive. */
    private void assignFiles(long startAddress, long lastAddress) throws IOException {
        for (long address = startAddress; address <= lastAddress; ) {
            address = findOrAssignFile(address).getEndAddress();
        }
    }

    private WalFile findOrAssignFile(long address) throws IOException {
        for (WalFile file : usedFiles.reversed()) {
            if (file.startAddress() <= address && address < file.getEndAddress()) {
                return file;
            }
        }
        if (freeFiles.isEmpty()) {
            addFreeFile(createFile(planFile(), adopting, progress::recordWrite, _ -> {}));
        }
        WalFile freeFile = freeFiles.getFirst();
        if (!isComplete(freeFile)) {
            createFile(freeFile, adopting, progress::recordWrite, _ -> {});
        }
        WalFile file = new WalFile(freeFile.number(), address, freeFile.capacityBytes());
        // The handle of a failed attempt may belong to a deleted file.
        closeFile(file);
        writeHeader(file);
        freeFiles.removeFirst();
        usedFiles.add(file);
        usedFilesCopy = List.copyOf(usedFiles);
        if (freeFiles.isEmpty() && !preallocating) {
            preallocateFile();
        }
        return file;
    }

    private void writeHeader(WalFile file) throws IOException {
        DiskFile handle = openFile(file);
        handle.write(encodeHeader(file, headerBlock), 0);
        FileIo.syncFile(handle, file.getPath());
    }

    private DiskFile openFile(WalFile file) throws IOException {
        DiskFile handle = openHandles.get(file);
        if (handle == null) {
            handle = disk.openExistingDirect(file.getPath());
            openHandles.put(file, handle);
        }
        return handle;
    }

    private void closeFile(WalFile file) throws IOException {
        DiskFile handle = openHandles.remove(file);
        if (handle != null) {
            handle.close();
        }
    }

    /** Doubles the total capacity until files reach their full size, so that an idle broker's WAL stays small. */
    private WalFile planFile() {
        int capacityBytes = adopting
                ? settings.getSparseWalFileBytes()
                : (int) FileIo.alignUp(Math.clamp(
                        totalCapacityBytes,
                        Math.ceilDiv(settings.walFileBytes(), FIRST_FILE_DIVISOR),
                        settings.walFileBytes()));
        // The number of a failed attempt is not reused, so a file with a corrupt inode delays the WAL only once.
        return new WalFile(nextFileNumber++, -capacityBytes, capacityBytes);
    }

    private void addFreeFile(WalFile file) {
        freeFiles.add(file);
        totalCapacityBytes += file.capacityBytes();
    }

    private void preallocateFile() {
        preallocating = true;
        WalFile file = planFile();
        boolean sparse = adopting;
        threads.getMaintenanceThread().execute(() -> {
            try {
                createFile(file, sparse, _ -> {}, _ -> {});
                threads.getWalThread().execute(() -> addFreeFile(file));
            } catch (IOException e) {
                LOG.warn("Cannot preallocate path={}: {}", file.getPath(), e.getMessage());
            }
            threads.getWalThread().execute(() -> preallocating = false);
        });
    }

    /**
     * Writes every block once, so that later syncs need no file system journal commit. A {@code sparse} file gets only its
     * last block, because large frames amortize that commit. Runs on any thread.
     */
    private WalFile createFile(WalFile file, boolean sparse, IntConsumer writeListener, ContentWriter contentWriter)
            throws IOException {
        String temporaryPath = file.getPath() + FileIo.TEMPORARY_SUFFIX;
        try {
            try (DiskFile handle = disk.openDirect(temporaryPath)) {
                handle.write(encodeHeader(file, disk.allocateAligned(Disk.BLOCK_SIZE)), 0);
                for (int written = sparse ? file.capacityBytes() - Disk.BLOCK_SIZE : 0;
                        written < file.capacityBytes();
                        written += zeros.capacity()) {
                    int length = Math.min(zeros.capacity(), file.capacityBytes() - written);
                    handle.write(zeros.slice(0, length), (long) Disk.BLOCK_SIZE + written);
                    writeListener.accept(length);
                }
                contentWriter.writeContent(handle);
                FileIo.syncFile(handle, temporaryPath);
            }
            disk.rename(temporaryPath, file.getPath());
        } catch (IOException e) {
            disk.delete(temporaryPath);
            throw e;
        }
        FileIo.syncDirectory(disk, DataDirectory.WAL);
        return file;
    }

    private static ByteBuffer encodeHeader(WalFile file, ByteBuffer block) {
        return block.clear()
                .put(WalFile.FORMAT.encodeValue(file, WalFile.HEADER_BYTES))
                .putLong(WalFile.SUCCESSOR_MARKER)
                .clear();
    }

    private interface ContentWriter {
        void writeContent(DiskFile handle) throws IOException;
    }
}
