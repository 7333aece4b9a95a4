package io.epochlog.groups;

import io.epochlog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The offsets partitions that this broker has recently listed to each client. Confined to the state thread. */
final class RecentListings {
    /** How much later than the coordinator a listing can reach another broker without being refused there. */
    static final long RETENTION_MS = 4_000;

    private final EventLoop loop;
    private final SequencedMap<Entry, Long> timesMs = new LinkedHashMap<>();

    /** An entry of an earlier {@code epoch} can belong to an earlier listing, which the partition's move has followed. */
    record Entry(String clientKey, int partitionIndex, int epoch) {}

    RecentListings(EventLoop loop) {
        this.loop = loop;
    }

    void recordListing(Entry entry) {
        removeExpiredEntries();
        timesMs.putLast(entry, loop.getMonotonicMs());
    }

    boolean containsListing(Entry entry) {
        removeExpiredEntries();
        return timesMs.containsKey(entry);
    }

    private void removeExpiredEntries() {
        while (!timesMs.isEmpty() && timesMs.firstEntry().getValue() <= loop.getMonotonicMs() - RETENTION_MS) {
            timesMs.pollFirstEntry();
        }
    }
}
