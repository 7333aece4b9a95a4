package io.epochlog.kafka.metadata;

import io.epochlog.runtime.EventLoop;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Limits the rate of Metadata response bytes. After a failure thousands of clients each ask for megabytes. Answered at
 * once, they would take the CPU time and the bandwidth that replication and heartbeats need. A request that
 * waits holds no response, and is answered from later metadata. Confined to the state thread.
 *
 * <p>The smallest request goes first, so producers do not wait for consumers of many topics. Among equal ones the newest
 * goes first: in arrival order, a backlog as long as the clients' timeout would serve only clients that are about to
 * disconnect and ask again.
 */
final class MetadataThrottle {
    /** 200 MB/s. */
    private static final long NANOS_PER_BYTE = 5;
    /** 25 MB. */
    private static final long BURST_NANOS = 125_000_000;
    /** A third of the clients' default timeout. Limits both the backlog and the wait of one request. */
    private static final long MAX_WAIT_NANOS = 10_000_000_000L;

    /** Heartbeats and replication get their turn after this much work, however fast the machine is. */
    private static final long SLICE_NANOS = 10_000_000;

    /** Gets exactly one call of {@link #sendResponse} or {@link #sendRefusal}. */
    interface Request {
        /** Returns the cost of the response in bytes, which is at least its size, or 0 if the client has disconnected. */
        int sendResponse();

        /** Makes the client retry, preferably at another broker. */
        void sendRefusal();
    }

    private record Entry(Request request, long estimatedBytes, long sequence, long arrivalNanos) {}

    private final EventLoop loop;
    private final NavigableSet<Entry> entriesByPriority = new TreeSet<>(
            Comparator.comparingLong(Entry::estimatedBytes).thenComparingLong(entry -> -entry.sequence()));
    private final NavigableSet<Entry> entriesByAge = new TreeSet<>(Comparator.comparingLong(Entry::sequence));
    private long waitingBytes;
    private long nextSequence;
    /** When the bytes sent so far would have ended at the limited rate. */
    private long busyUntilNanos;

    private long workNanosSinceYield;
    private boolean draining;

    MetadataThrottle(EventLoop loop) {
        this.loop = loop;
        busyUntilNanos = loop.getMonotonicNanos();
    }

    void submitRequest(Request request, long estimatedBytes) {
        Entry entry = new Entry(request, estimatedBytes, nextSequence++, loop.getMonotonicNanos());
        entriesByPriority.add(entry);
        entriesByAge.add(entry);
        waitingBytes += estimatedBytes;
        if (!draining) {
            serveRequests();
        }
        while (waitingBytes * NANOS_PER_BYTE > MAX_WAIT_NANOS) {
            takeRequest(entriesByPriority.getLast()).sendRefusal();
        }
    }

    private void serveRequests() {
        draining = true;
        while (!entriesByAge.isEmpty()) {
            long nowNanos = loop.getMonotonicNanos();
            long backlogNanos = Math.max(0, busyUntilNanos - nowNanos);
            if (nowNanos - entriesByAge.getFirst().arrivalNanos() > MAX_WAIT_NANOS) {
                takeRequest(entriesByAge.getFirst()).sendRefusal();
            } else if (backlogNanos > BURST_NANOS) {
                loop.scheduleNanos(backlogNanos - BURST_NANOS, this::serveRequests);
                return;
            } else if (workNanosSinceYield >= SLICE_NANOS) {
                workNanosSinceYield = 0;
                loop.executeAtLowPriority(this::serveRequests);
                return;
            } else {
                Request request = takeRequest(entriesByPriority.getFirst());
                busyUntilNanos = nowNanos + backlogNanos + NANOS_PER_BYTE * request.sendResponse();
                workNanosSinceYield += loop.getMonotonicNanos() - nowNanos;
            }
        }
        draining = false;
    }

    private Request takeRequest(Entry entry) {
        entriesByPriority.remove(entry);
        entriesByAge.remove(entry);
        waitingBytes -= entry.estimatedBytes();
        return entry.request();
    }
}
