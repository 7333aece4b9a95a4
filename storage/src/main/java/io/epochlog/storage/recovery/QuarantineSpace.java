package io.epochlog.storage.recovery;

import io.epochlog.runtime.disk.Disk;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Admits copies to quarantine only while all of them fit on the disk. Copies that exceed the reserve leave it free. Smaller ones
 * leave their own size free, so that an election can remove a tail on a full disk. Confined to the maintenance thread; blocks.
 */
public final class QuarantineSpace {
    private final Disk disk;
    private final long reserveBytes;
    private final Map<String, Long> remainingBytesByPath = new HashMap<>();
    private long totalRemainingBytes;

    public QuarantineSpace(Disk disk, long reserveBytes) {
        this.disk = disk;
        this.reserveBytes = reserveBytes;
    }

    /** Replaces the allocation of {@code path}. An admitted copy needs half the margin, so that other writes rarely restart it. */
    public boolean tryAllocate(String path, long remainingBytes) throws IOException {
        boolean admitted = releaseAllocation(path);
        long sizeBytes = totalRemainingBytes + remainingBytes;
        if (disk.getUsableBytes() < sizeBytes + computeMarginBytes(sizeBytes) / (admitted ? 2 : 1)) {
            return false;
        }
        remainingBytesByPath.put(path, remainingBytes);
        totalRemainingBytes = sizeBytes;
        return true;
    }

    /** Returns whether {@code path} had an allocation. */
    public boolean releaseAllocation(String path) {
        Long remainingBytes = remainingBytesByPath.remove(path);
        totalRemainingBytes -= remainingBytes == null ? 0 : remainingBytes;
        return remainingBytes != null;
    }

    long computeMarginBytes(long sizeBytes) {
        return Math.min(sizeBytes, reserveBytes);
    }
}
