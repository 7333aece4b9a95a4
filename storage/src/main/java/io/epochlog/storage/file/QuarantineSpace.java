package io.epochlog.storage.file;

import io.epochlog.runtime.disk.Disk;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Admits copies to quarantine only while all of them fit on the disk. Copies that exceed the reserve leave it free. Smaller ones
 * leave their own size free, so that an election can remove a tail on a full disk. Confined to the maintenance thread; blocks.
 */
public final class QuarantineSpace {
    private final Disk disk;
    private final long reserveBytes;
    private final Map<String, Long> remainingBytesByPath = new HashMap<>();
    private final AtomicLong totalRemainingBytes = new AtomicLong();

    public QuarantineSpace(Disk disk, long reserveBytes) {
        this.disk = disk;
        this.reserveBytes = reserveBytes;
    }

    /** Replaces the allocation of {@code path}. An admitted copy needs half the margin, so that other writes rarely restart it. */
    public boolean tryAllocate(String path, long remainingBytes) throws IOException {
        boolean admitted = releaseAllocation(path);
        long sizeBytes = totalRemainingBytes.get() + remainingBytes;
        if (disk.getUsableBytes() < sizeBytes + computeMarginBytes(sizeBytes) / (admitted ? 2 : 1)) {
            return false;
        }
        remainingBytesByPath.put(path, remainingBytes);
        totalRemainingBytes.set(sizeBytes);
        return true;
    }

    /** Returns whether {@code path} had an allocation. */
    public boolean releaseAllocation(String path) {
        Long remainingBytes = remainingBytesByPath.remove(path);
        totalRemainingBytes.addAndGet(remainingBytes == null ? 0 : -remainingBytes);
        return remainingBytes != null;
    }

    /** Throws unless a write of {@code sizeBytes} leaves the reserve and the admitted copies' space free. Any thread may call it. */
    public void requireUnreservedBytes(long sizeBytes) throws IOException {
        long unreservedBytes = disk.getUsableBytes() - reserveBytes - totalRemainingBytes.get();
        if (sizeBytes > unreservedBytes) {
            throw new IOException("sizeBytes=" + sizeBytes
                    + " exceeds the free space above the reserve, unreservedBytes=" + unreservedBytes);
        }
    }

    public long computeMarginBytes(long sizeBytes) {
        return Math.min(sizeBytes, reserveBytes);
    }
}
