package io.epochlog.storage.wal;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.MirroredRecord;

/**
 * A preallocated file that holds a range of WAL addresses after its header block. The header is this record, mirrored
 * within the first sector, so that it changes atomically when the file is recycled.
 *
 * @param startAddress the first address, or {@code -capacityBytes} for a file that was never used
 */
public record WalFile(int number, long startAddress, int capacityBytes) {
    static final int HEADER_BYTES = 512;
    static final MirroredRecord<WalFile> FORMAT = new MirroredRecord<>(0x454C574C, 1, Codec.deriveFrom(WalFile.class));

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
