package io.epochlog.replication.api;

/**
 * One reader's need for the blocks that it has requested from a {@link RemoteLog}. A cache keeps it, so it has no reference to its
 * reader. Confined to the state thread.
 */
public final class LoadDemand {
    private boolean ended;
    private int prefetchBlockCount;

    /** Returns how many blocks may be loaded beyond the one that is being read. */
    public int getPrefetchBlockCount() {
        return prefetchBlockCount;
    }

    public void setPrefetchBlockCount(int blockCount) {
        prefetchBlockCount = blockCount;
    }

    /** Loads that only ended demands wait for do not start, and their futures never complete. */
    public void endDemand() {
        ended = true;
    }

    public boolean hasEnded() {
        return ended;
    }
}
