package io.epochlog.storage.file;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A preallocated file that holds a range of WAL addresses after its header block. The header is this record, mirrored
 * within the first sector, so that it changes atomically when the file is recycled.
 *
 * @param startAddress the first address, or {@code -capacityBytes} for a file that was never used
 */
public record WalFile(int number, long startAddress, int capacityBytes) {
    public static final int HEADER_BYTES = 512;
    public static final MirroredRecord<WalFile> FORMAT =
            new MirroredRecord<>(0x454C574C, 1, Codec.deriveFrom(WalFile.class));

    /**
     * Follows the header if the file gets a successor before it is full. Releases before 0.3.0 give no such guarantee; they
     * ignore the marker, and erase it from their last file when they start.
     */
    public static final long SUCCESSOR_MARKER = 0x454C574C4E455854L;

    /** Reads the start of {@code path} into the aligned {@code block}, and verifies its size against the header. Blocks. */
    public static WalFile readHeader(Disk disk, String path, ByteBuffer block)
            throws DamagedDataException, IOException {
        FileIo.readRange(disk, path, true, block.clear(), 0);
        WalFile file = FORMAT.decodeValue(block.slice(0, Math.min(block.limit(), HEADER_BYTES)), path);
        if (FileIo.getFileSize(disk, path) < file.getSizeBytes()) {
            throw new DamagedDataException("path=" + path + " is shorter than its header=" + file + " states");
        }
        return file;
    }

    public long getSizeBytes() {
        return getFilePosition(getEndAddress());
    }

    public String getPath() {
        return DataDirectory.WAL + "/" + number + ".wal";
    }

    public long getEndAddress() {
        return startAddress + capacityBytes;
    }

    public long getFilePosition(long address) {
        return Disk.BLOCK_SIZE + address - startAddress;
    }
}
