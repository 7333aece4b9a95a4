package io.epochlog.storage.cache;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.StorageSettings;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The most recent bytes of the WAL in aligned off-heap blocks, at their WAL addresses. It is the source of WAL writes,
 * of segment writes and of tail reads, so a batch is copied in once. Confined to the state thread.
 *
 * <p>Invariant: no byte at or above the checkpointed address is evicted. The cache exceeds its capacity instead, by as
 * much as callers append while the store is backlogged.
 */
public final class TailCache {
    private final Disk disk;
    private final StorageSettings settings;
    private CacheView view;
    private long checkpointedAddress;
    private @Nullable ByteBuffer spareBlock;
    private boolean spareBlockRequested;

    public TailCache(Disk disk, StorageSettings settings, long startAddress) {
        this.disk = disk;
        this.settings = settings;
        view = new CacheView(startAddress, settings.cacheBlockBytes());
        checkpointedAddress = startAddress;
    }

    public CacheView getView() {
        return view;
    }

    public long getCheckpointedAddress() {
        return checkpointedAddress;
    }

    public void setCheckpointedAddress(long address) {
        checkpointedAddress = address;
    }

    /** Makes all addresses below {@code endAddress} writable, and returns the resulting view. */
    public CacheView extendTo(long endAddress) {
        while (view.getEndAddress() < endAddress) {
            if (isAtCapacity() && view.getStartAddress() + settings.cacheBlockBytes() <= checkpointedAddress) {
                view = view.recycleFirstBlock();
            } else {
                view = view.addBlock(spareBlock != null ? spareBlock : allocateBlock());
                spareBlock = null;
            }
        }
        return view;
    }

    /** While the cache grows, allocates its next block on {@code worker}: zeroing untouched memory takes milliseconds. */
    public void prepareSpareBlock(Executor worker, Executor stateThread) {
        if (spareBlock != null || spareBlockRequested || isAtCapacity()) {
            return;
        }
        spareBlockRequested = true;
        worker.execute(() -> {
            ByteBuffer block = allocateBlock();
            stateThread.execute(() -> {
                spareBlock = block;
                spareBlockRequested = false;
            });
        });
    }

    private boolean isAtCapacity() {
        return view.getEndAddress() - view.getStartAddress() >= settings.cacheBytes();
    }

    private ByteBuffer allocateBlock() {
        return disk.allocateAligned(settings.cacheBlockBytes());
    }
}
