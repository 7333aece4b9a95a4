package io.epochlog.replication;

/** An elected leader that waits for stable metadata before it begins its epoch. Confined to the state thread. */
final class DeferredLeader implements Role {
    private final int epoch;
    private final Runnable onStart;
    private boolean closed;

    DeferredLeader(int epoch, Runnable onStart) {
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

    void startUnlessClosed() {
        if (!closed) {
            onStart.run();
        }
    }
}
