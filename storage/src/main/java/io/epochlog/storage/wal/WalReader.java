package io.epochlog.storage.wal;

import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.file.AlignedBuffer;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.WalCursor;
import io.epochlog.storage.file.WalFile;
import io.epochlog.storage.segment.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the WAL into a {@link TailCache} at start-up, and tells a torn tail from damage. Never modifies a file.
 *
 * <p>A frame is written only after the previous one is synced. An invalid frame is therefore a torn write if it is the
 * last, and lost synced data if the header of any later frame exists.
 */
public final class WalReader {
    private static final Logger LOG = LoggerFactory.getLogger(WalReader.class);
    private static final long PROGRESS_INTERVAL_BYTES = 64L << 20;
    private static final int SCAN_BYTES = 1 << 20;

    /** Each failed read can take seconds, and a larger unreadable range can hide many frames. */
    private static final int MAX_SKIPPED_BLOCK_COUNT = 8;

    private final Disk disk;
    private final long salt;
    private final TailCache cache;
    private final List<WalFile> files = new ArrayList<>();
    private final List<String> unidentifiedPaths = new ArrayList<>();

    /** The files without {@link WalFile#SUCCESSOR_MARKER}. */
    private final Set<WalFile> unmarkedFiles = new HashSet<>();

    private long loadedAddress;
    private @Nullable WalCursor lastFrameStart;
    private boolean unreadable;

    /** Whether the replay needed a block that is unreadable. */
    private boolean frameUnreadable;

    private BooleanSupplier salvageEnabled = () -> false;
    private final Set<Long> unverifiedBatchAddresses = new TreeSet<>();
    private int salvagedFrameCount;

    public WalReader(Disk disk, long salt, TailCache cache) throws IOException {
        this.disk = disk;
        this.salt = salt;
        this.cache = cache;
        for (String name : disk.listDirectory(DataDirectory.WAL)) {
            if (name.endsWith(".wal")) {
                readFileHeader(DataDirectory.WAL + "/" + name);
            }
        }
        files.sort(Comparator.comparingLong(WalFile::getEndAddress));
    }

    /** Returns the intact files, sorted by address. */
    public List<WalFile> getFiles() {
        return files;
    }

    /** Forgets the files of {@code extents}, which have left the WAL directory. */
    public void removeExtents(List<Extent> extents) {
        extents.forEach(extent -> files.remove(extent.walFile()));
    }

    /** Returns where the last frame of {@link #readFrames} starts, or its start if there was none. */
    public WalCursor getLastFrameStart() {
        return Objects.requireNonNull(lastFrameStart);
    }

    /** Returns the files whose header or size is wrong. */
    public List<String> getUnidentifiedPaths() {
        return unidentifiedPaths;
    }

    /** Lets {@link #readFrames} continue past the damaged batches that {@link WalFrameSalvage} locates, while {@code condition} holds. */
    public void enableSalvage(BooleanSupplier condition) {
        salvageEnabled = condition;
    }

    public int getSalvagedFrameCount() {
        return salvagedFrameCount;
    }

    /** Returns the replayed batches of salvaged frames that must not be served. */
    public Set<Long> getUnverifiedBatchAddresses() {
        return unverifiedBatchAddresses;
    }

    /** Passes the entries of all valid frames from {@code start} to {@code handler}, and returns the end of the last. */
    public WalCursor readFrames(WalCursor start, WalFrames.EntryHandler handler) throws IOException {
        loadedAddress = start.address();
        lastFrameStart = start;
        long reportedAddress = start.address();
        WalCursor cursor = start;
        for (WalFrames.Header header = loadFrame(cursor); header != null; header = loadFrame(cursor)) {
            try {
                WalFrames.parseEntries(cache.getView(), cursor.address(), header.payloadBytes(), handler);
            } catch (MalformedDataException e) {
                throw new IOException(
                        "WAL frame at address=" + cursor.address() + " has a valid checksum but " + e.getMessage(), e);
            }
            lastFrameStart = cursor;
            cursor = header.end();
            if (cursor.address() - reportedAddress >= PROGRESS_INTERVAL_BYTES) {
                reportedAddress = cursor.address();
                LOG.info("Replayed {} MiB of the WAL", (reportedAddress - start.address()) >> 20);
            }
        }
        return cursor;
    }

    /**
     * Returns whether synced frames may have been lost after {@code end}, the result of {@link #readFrames}. If the block where the
     * next frame would start is readable and holds none, an unreadable block or file beyond it is no evidence of one.
     */
    public boolean detectDamage(WalCursor end) {
        long nextFrameAddress = findLastAssignedAddress(end);
        if (frameUnreadable
                || (files.isEmpty() && end.sequence() > 0)
                || (!unidentifiedPaths.isEmpty() && findFile(nextFrameAddress) == null)) {
            return true;
        }
        // Adjacent blocks tend to fail together, and then the first can have lost a header.
        long requiredEndAddress = nextFrameAddress + 2L * Disk.BLOCK_SIZE;
        AlignedBuffer buffer = new AlignedBuffer(disk);
        int skippedBlockCount = 0;
        for (WalFile file : files) {
            if (file.startAddress() > end.address() && findFile(file.startAddress() - 1) == null) {
                return true;
            }
            long address = Math.max(file.startAddress(), end.address() + Disk.BLOCK_SIZE);
            while (address < file.getEndAddress()) {
                ByteBuffer blocks = buffer.reserveBytes(
                        (int) Math.min(unreadable ? Disk.BLOCK_SIZE : SCAN_BYTES, file.getEndAddress() - address));
                if (readRange(file, address, blocks)) {
                    if (containsFrameAfter(blocks, end)) {
                        return true;
                    }
                    address += blocks.capacity();
                } else if (blocks.capacity() == Disk.BLOCK_SIZE) {
                    if (address < requiredEndAddress || ++skippedBlockCount > MAX_SKIPPED_BLOCK_COUNT) {
                        return true;
                    }
                    address += Disk.BLOCK_SIZE;
                }
            }
        }
        return unidentifiedPaths.stream().anyMatch(path -> hasFrameAfter(path, end, buffer));
    }

    private boolean hasFrameAfter(String path, WalCursor end, AlignedBuffer buffer) {
        try {
            for (long position = Disk.BLOCK_SIZE; ; position += SCAN_BYTES) {
                ByteBuffer blocks = FileIo.readRange(disk, path, true, buffer.reserveBytes(SCAN_BYTES), position);
                boolean found = containsFrameAfter(blocks, end);
                if (found || blocks.limit() < SCAN_BYTES) {
                    return found;
                }
            }
        } catch (DamagedDataException e) {
            return false;
        }
    }

    private boolean containsFrameAfter(ByteBuffer blocks, WalCursor end) {
        for (int position = 0; position + Disk.BLOCK_SIZE <= blocks.limit(); position += Disk.BLOCK_SIZE) {
            ByteBuffer block = blocks.slice(position, Disk.BLOCK_SIZE);
            long address = WalFrames.getStatedAddress(block);
            if (address > end.address() && WalFrames.parseHeader(block, address, salt) != null) {
                return true;
            }
        }
        return false;
    }

    /** Returns the address after the incomplete frame at {@code end}, the result of {@link #readFrames}, or else that of {@code end}. */
    public long findLastAssignedAddress(WalCursor end) {
        WalFrames.Header incompleteFrame = loadedAddress < end.address() + Disk.BLOCK_SIZE
                ? null
                : WalFrames.parseHeader(cache.getView().getSlice(end.address(), loadedAddress), end.address(), salt);
        return (incompleteFrame == null ? end : incompleteFrame.end()).address();
    }

    /** Returns whether no file covers {@link #findLastAssignedAddress}. By the invariant of {@link WalFileSet}, no crash causes that. */
    public boolean isLastFileMissing(WalCursor end) {
        long address = findLastAssignedAddress(end);
        boolean writtenByEarlierRelease = !files.isEmpty()
                && files.getLast().getEndAddress() >= end.address()
                && end.address() > 0
                && unmarkedFiles.contains(files.getLast());
        if (findFile(address) != null || writtenByEarlierRelease) {
            return false;
        }
        LOG.error("The WAL file for address={} is missing from directory={}", address, DataDirectory.WAL);
        return true;
    }

    private void readFileHeader(String path) throws IOException {
        try {
            ByteBuffer block = disk.allocateAligned(Disk.BLOCK_SIZE);
            WalFile file = WalFile.readHeader(disk, path, block);
            if (!file.getPath().equals(path)) {
                throw new DamagedDataException("path=" + path + " does not match header=" + file);
            }
            files.add(file);
            if (block.getLong(WalFile.HEADER_BYTES) == 0) {
                unmarkedFiles.add(file);
            }
        } catch (DamagedDataException e) {
            LOG.error("Damaged WAL file: {}", e.getMessage());
            unidentifiedPaths.add(path);
        }
    }

    private WalFrames.@Nullable Header loadFrame(WalCursor cursor) {
        WalFrames.Header header = loadHeader(cursor);
        if (header == null || !loadRange(header.end().address())) {
            return null;
        }
        boolean intact = header.payloadChecksum()
                == WalFrames.computePayloadChecksum(cache.getView(), cursor.address(), header.payloadBytes());
        return intact || salvagePayload(cursor.address(), header) ? header : null;
    }

    private WalFrames.@Nullable Header loadHeader(WalCursor cursor) {
        long address = cursor.address();
        if (!loadRange(address + Disk.BLOCK_SIZE)) {
            return null;
        }
        ByteBuffer block = cache.getView().getSlice(address, loadedAddress);
        WalFrames.Header header = WalFrames.parseHeader(block, address, salt);
        if (header == null) {
            header = WalFrameSalvage.correctHeader(block, address, salt);
            salvagedFrameCount += header == null ? 0 : 1;
        }
        return header != null
                        && header.previousChecksum() == cursor.checksum()
                        && header.end().sequence() == cursor.sequence() + 1
                ? header
                : null;
    }

    /** A torn write loses whole sectors, so in the last frame anything more than a flipped bit counts as one. */
    private boolean salvagePayload(long address, WalFrames.Header header) {
        WalFrameSalvage salvage = new WalFrameSalvage(cache.getView(), address, header);
        List<Long> batchAddresses = salvage.correctFlippedBit();
        if (batchAddresses == null && loadHeader(header.end()) != null) {
            batchAddresses = salvage.locateDamagedBatches();
        }
        if (batchAddresses == null
                || !(batchAddresses.isEmpty() || salvageEnabled.getAsBoolean() || salvage.raisesFeatureVersion())) {
            return false;
        }
        salvagedFrameCount++;
        unverifiedBatchAddresses.addAll(batchAddresses);
        return true;
    }

    private boolean loadRange(long endAddress) {
        while (loadedAddress < endAddress) {
            WalFile file = findFile(loadedAddress);
            if (file == null) {
                return false;
            }
            ByteBuffer slice = cache.extendTo(loadedAddress + 1).getSlice(loadedAddress, file.getEndAddress());
            // After a read error, reading ahead could fail in a block that no intact frame needs.
            if (unreadable) {
                slice = slice.slice(0, Disk.BLOCK_SIZE);
            }
            if (readRange(file, loadedAddress, slice)) {
                loadedAddress += slice.capacity();
            } else if (slice.capacity() == Disk.BLOCK_SIZE) {
                frameUnreadable = true;
                return false;
            }
        }
        return true;
    }

    private @Nullable WalFile findFile(long address) {
        return files.stream()
                .filter(file -> file.startAddress() <= address && address < file.getEndAddress())
                .findFirst()
                .orElse(null);
    }

    private boolean readRange(WalFile file, long address, ByteBuffer target) {
        try {
            FileIo.readRange(disk, file.getPath(), true, target, file.getFilePosition(address));
            return true;
        } catch (DamagedDataException e) {
            LOG.error("Damaged WAL file: {}", e.getMessage());
            unreadable = true;
            return false;
        }
    }
}
