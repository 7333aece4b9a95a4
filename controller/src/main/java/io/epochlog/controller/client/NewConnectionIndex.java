package io.epochlog.controller.client;

/**
 * An image index that was committed before any client connection that the broker accepts from now on was established. After
 * a pause of the process it keeps its earlier value for a time, because the accept queue then holds old connections.
 * Only {@link #getIndex} may run outside the state thread.
 */
final class NewConnectionIndex {
    private static final long MIN_PAUSE_MS = 1_000;
    private static final long ACCEPT_QUEUE_DRAIN_MS = 500;

    private volatile long index;
    private long lastUpdateMs;
    private long nextUpdateMs = Long.MIN_VALUE;

    long getIndex() {
        return index;
    }

    /** Call for each new image, and several times a second. */
    void updateIndex(long imageIndex, long nowMs) {
        if (index > 0 && nowMs - lastUpdateMs >= MIN_PAUSE_MS) {
            nextUpdateMs = nowMs + ACCEPT_QUEUE_DRAIN_MS;
        }
        lastUpdateMs = nowMs;
        if (nowMs >= nextUpdateMs) {
            index = imageIndex;
        }
    }
}
