package io.epochlog.tiering;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.api.LoadDemand;
import io.epochlog.runtime.EventLoop;
import io.epochlog.tiering.format.ObjectRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loaded and loading ranges of objects, in bounded memory. A load that does not fit waits in FIFO order, and is dropped if its readers have left by then. Objects never change, so nothing is
 * invalidated. Confined to the state thread.
 */
final class ObjectCache<T> {
    /** Never ends. For work that loads one range at a time, and whose retry uses the result. */
    static final LoadDemand PERMANENT_DEMAND = new LoadDemand();

    /** Without this protection, many consumers would evict each other's blocks before their next Fetch. */
    private static final long PIN_TIMEOUT_MS = 2_000;

    private static final long ADMISSION_INTERVAL_MS = 20;

    private final EventLoop loop;
    private final long capacityBytes;
    private final boolean pinsUntilConsumed;

    /** Least recently used first. */
    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

    private final Deque<Entry> waitingEntries = new ArrayDeque<>();
    private long usedBytes;
    private boolean admissionScheduled;

    record Key(PartitionId partitionId, ObjectRange range) {}

    /** With {@code pinsUntilConsumed}, a loaded range stays until {@link #markConsumed}, the end of its demands or a timeout. */
    ObjectCache(EventLoop loop, long capacityBytes, boolean pinsUntilConsumed) {
        this.loop = loop;
        this.capacityBytes = capacityBytes;
        this.pinsUntilConsumed = pinsUntilConsumed;
    }

    CompletableFuture<T> getOrLoad(Key key, Supplier<CompletableFuture<T>> loader) {
        return getOrLoad(key, PERMANENT_DEMAND, loader);
    }

    /** The result is complete if the range is in memory. A failure is not cached. */
    CompletableFuture<T> getOrLoad(Key key, LoadDemand demand, Supplier<CompletableFuture<T>> loader) {
        Entry entry = entries.get(key);
        if (entry != null) {
            entries.putLast(key, entry);
            entry.addDemand(demand);
            return entry.value;
        }
        entry = new Entry(key, loader);
        entry.addDemand(demand);
        entries.put(key, entry);
        waitingEntries.add(entry);
        admitLoads();
        return entry.value;
    }

    /** Returns whether {@code key} is present, or could be loaded while half of the memory stays available. */
    boolean mayPrefetch(Key key) {
        return entries.containsKey(key)
                || (waitingEntries.isEmpty()
                        && tryEvictTo(capacityBytes / 2 - key.range().length()));
    }

    /** Returns null unless the range is in memory. */
    @Nullable
    T findValue(Key key) {
        Entry entry = entries.get(key);
        return entry != null && entry.value.isDone() ? entry.value.join() : null;
    }

    boolean containsKey(Key key) {
        return entries.containsKey(key);
    }

    void markConsumed(Key key) {
        Entry entry = entries.get(key);
        if (entry != null && entry.value.isDone()) {
            entry.evictionMs = Long.MIN_VALUE;
        }
    }

    private void admitLoads() {
        while (!waitingEntries.isEmpty()) {
            Entry next = waitingEntries.getFirst();
            if (!next.hasDemand()) {
                entries.remove(waitingEntries.removeFirst().key);
            } else if (tryEvictTo(Math.max(0, capacityBytes - next.key.range().length()))) {
                waitingEntries.removeFirst().startLoad();
            } else {
                break;
            }
        }
        if (!waitingEntries.isEmpty() && !admissionScheduled) {
            admissionScheduled = true;
            loop.scheduleMs(ADMISSION_INTERVAL_MS, () -> {
                admissionScheduled = false;
                admitLoads();
            });
        }
    }

    /** A block that a slow reader still needs goes last, so that a fast one does not make it load the block again. */
    private boolean tryEvictTo(long maxBytes) {
        long nowMs = loop.getMonotonicMs();
        return tryEvictTo(maxBytes, Long.MIN_VALUE) || tryEvictTo(maxBytes, nowMs);
    }

    private boolean tryEvictTo(long maxBytes, long maxEvictionMs) {
        for (Iterator<Entry> iterator = entries.values().iterator(); usedBytes > maxBytes && iterator.hasNext(); ) {
            Entry entry = iterator.next();
            if (entry.evictionMs <= maxEvictionMs || (entry.value.isDone() && !entry.hasDemand())) {
                iterator.remove();
                usedBytes -= entry.key.range().length();
            }
        }
        return usedBytes <= maxBytes;
    }

    private final class Entry {
        private final Key key;
        private final Supplier<CompletableFuture<T>> loader;
        private final CompletableFuture<T> value = new CompletableFuture<>();
        private final List<LoadDemand> demands = new ArrayList<>(1);

        /** The time from which it may be evicted. */
        private long evictionMs = Long.MAX_VALUE;

        Entry(Key key, Supplier<CompletableFuture<T>> loader) {
            this.key = key;
            this.loader = loader;
        }

        void addDemand(LoadDemand demand) {
            demands.removeIf(LoadDemand::hasEnded);
            if (!demands.contains(demand)) {
                demands.add(demand);
            }
        }

        boolean hasDemand() {
            demands.removeIf(LoadDemand::hasEnded);
            return !demands.isEmpty();
        }

        void startLoad() {
            usedBytes += key.range().length();
            var _ = loader.get().whenComplete((loaded, failure) -> {
                if (failure == null) {
                    evictionMs = pinsUntilConsumed ? loop.getMonotonicMs() + PIN_TIMEOUT_MS : Long.MIN_VALUE;
                    value.complete(loaded);
                } else {
                    entries.remove(key);
                    usedBytes -= key.range().length();
                    value.completeExceptionally(failure);
                }
            });
        }
    }
}
