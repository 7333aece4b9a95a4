package io.epochlog.storage.common;

/** The classes of reads that share the disk, most urgent first. */
public enum ReadPriority {
    /** A partition's appends wait for this read. */
    PRODUCER(0),
    CONSUMER(200),
    /** A read for another replica, or for a repair. */
    REBUILD(500),
    SCRUB(2_000);

    private final long maxYieldMs;

    ReadPriority(long maxYieldMs) {
        this.maxYieldMs = maxYieldMs;
    }

    /** Returns for how long after its submission later reads can overtake a read. The limit prevents starvation. */
    public long getMaxYieldMs() {
        return maxYieldMs;
    }
}
