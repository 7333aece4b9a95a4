package io.epochlog.replication.replica;

/** An elected leader that waits for stable metadata before it begins its epoch. Confined to the state thread. */
public final class DeferredLeader implements Role {
    private final int epoch;
    private final Runnable onStart;
    private boolean closed;

    public DeferredLeader(int epoch, Runnable onStart) {
        this.epoch = epoch;
        this.onStart = onStart;
    }

    @Override
    public int getEpoch() {
        return epoch;
    }

    @Override
    public void close(int knownEpoch) {
        closed = true;
    }

    public void startUnlessClosed() {
        if (!closed) {
            onStart.run();
        }
    }
}
