package io.epochlog.runtime;

/** Times a few of a stage's frequent events, so that the others cost one decrement and no clock reading. */
public final class StageSampler {
    /** A prime, so that the samples do not follow a period of the traffic. */
    private static final int EVENTS_PER_SAMPLE = 127;

    private final Metrics.Histogram histogram;
    private int remainingEventCount;

    public StageSampler(Stage stage, Metrics metrics) {
        histogram = stage.createHistogram(metrics);
    }

    /** Counts an event, and returns whether to time it. Only one thread may call this. */
    public boolean selectEvent() {
        if (--remainingEventCount > 0) {
            return false;
        }
        remainingEventCount = EVENTS_PER_SAMPLE;
        return true;
    }

    /** Any thread may call this. */
    public void recordNanos(long durationNanos) {
        histogram.recordNanos(durationNanos);
    }
}
