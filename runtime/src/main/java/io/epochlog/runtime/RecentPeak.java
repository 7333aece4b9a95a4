package io.epochlog.runtime;

/** The maximum of recent samples, which are not negative. A sample counts for one to two windows. Not thread-safe. */
public final class RecentPeak {
    private final long windowLength;
    private long windowIndex;
    private long currentPeak;
    private long previousPeak;

    /** {@code windowLength} has the unit of the times that the other methods receive. Those never decrease. */
    public RecentPeak(long windowLength) {
        this.windowLength = windowLength;
    }

    public void recordSample(long value, long time) {
        advanceWindow(time);
        currentPeak = Math.max(currentPeak, value);
    }

    /** Returns 0 without a recent sample. */
    public long getPeak(long time) {
        advanceWindow(time);
        return Math.max(currentPeak, previousPeak);
    }

    private void advanceWindow(long time) {
        long index = Math.floorDiv(time, windowLength);
        if (index != windowIndex) {
            previousPeak = index == windowIndex + 1 ? currentPeak : 0;
            currentPeak = 0;
            windowIndex = index;
        }
    }
}
