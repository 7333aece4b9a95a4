package io.epochlog.kafka.fetch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * S14: limits the blocks that one connection has loaded from the bucket and not read yet to its share of the shard's cache. Further ones would
 * be evicted before a response had space for them. Readers beyond the limit wait in FIFO order. Confined to the state thread.
 */
final class RemoteWindow {
    /** Applies until the size of a block is known. */
    private static final int INITIAL_BLOCK_COUNT = 4;

    private static final int MAX_BLOCK_COUNT = 64;

    /** A window takes at most a quarter of the cache, and all together take half. */
    private static final int MIN_SHARE_COUNT = 2;

    private final Shard shard;

    /** The one whose last load is the oldest comes first. */
    private final SequencedSet<RemoteReader> readers = new LinkedHashSet<>();

    private int maxBlockCount = INITIAL_BLOCK_COUNT;
    private int freeBlockCount = INITIAL_BLOCK_COUNT;

    /** Counts the windows of a shard whose last request read from the bucket, and is recent. */
    static final class Shard {
        /** The cache pins unread blocks for this long. A paused consumer sends no request, so only a timeout releases its share. */
        private static final long IDLE_TIMEOUT_MS = 2_000;

        /** The time of each active window's last request, the oldest first. */
        private final SequencedMap<RemoteWindow, Long> lastRequestTimesMs = new LinkedHashMap<>();

        private void markActive(RemoteWindow window, long nowMs) {
            lastRequestTimesMs.putLast(window, nowMs);
            while (nowMs - lastRequestTimesMs.firstEntry().getValue() > IDLE_TIMEOUT_MS) {
                lastRequestTimesMs.pollFirstEntry();
            }
        }
    }

    RemoteWindow(Shard shard) {
        this.shard = shard;
    }

    void addReader(RemoteReader reader) {
        readers.add(reader);
    }

    void removeReader(RemoteReader reader) {
        readers.remove(reader);
        if (readers.isEmpty()) {
            shard.lastRequestTimesMs.remove(this);
        }
    }

    /** Assigns the free space to the waiting readers. Called once per request, after its positions are checked. */
    void admitReaders(long nowMs) {
        List<RemoteReader> waitingReaders = new ArrayList<>();
        List<RemoteReader> activeReaders =
                readers.stream().filter(RemoteReader::startRequest).toList();
        int blockBytes = 0;
        for (RemoteReader reader : activeReaders) {
            blockBytes = Math.max(blockBytes, reader.getBlockBytes());
            if (!reader.isAdmitted()) {
                waitingReaders.add(reader);
            }
        }
        if (activeReaders.isEmpty()) {
            shard.lastRequestTimesMs.remove(this);
        } else {
            shard.markActive(this, nowMs);
        }
        if (blockBytes > 0) {
            long shareBytes = activeReaders.getFirst().getCacheBytes()
                    / 2
                    / Math.max(MIN_SHARE_COUNT, shard.lastRequestTimesMs.size());
            maxBlockCount = Math.clamp(shareBytes / blockBytes, 1, MAX_BLOCK_COUNT);
        }
        freeBlockCount = maxBlockCount
                - (int) activeReaders.stream().filter(RemoteReader::holdsBlock).count();
        int prefetchBlockCount = Math.max(0, maxBlockCount / Math.max(1, activeReaders.size()) - 1);
        activeReaders.forEach(reader -> reader.setPrefetchBlockCount(prefetchBlockCount));
        waitingReaders.forEach(this::admitIfFree);
    }

    void admitIfFree(RemoteReader reader) {
        if (freeBlockCount > 0) {
            freeBlockCount--;
            readers.addLast(reader);
            reader.markAdmitted();
        }
    }

    /** Accounts for a cached block that a reader has found since {@link #admitReaders}. */
    void addCachedBlock() {
        freeBlockCount--;
    }
}
