package io.epochlog.runtime;

/**
 * State that has usually left the processor's caches by the time of its next event. Handling such events in sequence waits
 * for one cache miss after another. A caller with a batch of events therefore first calls {@link #prefetchState} for all of
 * them in a short loop, in which the processor overlaps the misses.
 */
public interface Prefetchable {
    /**
     * Reads a field of each object that the next event uses, and changes nothing. Returns a sum of those fields, which the
     * caller stores so that the JIT compiler keeps the reads.
     */
    default int prefetchState() {
        return 0;
    }
}
