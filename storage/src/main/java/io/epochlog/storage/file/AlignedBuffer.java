package io.epochlog.storage.file;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.FileIo;
import java.nio.ByteBuffer;

/** A reusable buffer for direct I/O that grows on demand. Confined to one thread. */
public final class AlignedBuffer {
    private final Disk disk;
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    public AlignedBuffer(Disk disk) {
        this.disk = disk;
    }

    /** Returns a view of {@code sizeBytes} with undefined content, valid until the next call. */
    public ByteBuffer reserveBytes(int sizeBytes) {
        if (buffer.capacity() < sizeBytes) {
            buffer = disk.allocateAligned((int) FileIo.alignUp(Math.max(sizeBytes, buffer.capacity() * 3L / 2)));
        }
        return buffer.slice(0, sizeBytes);
    }
}
