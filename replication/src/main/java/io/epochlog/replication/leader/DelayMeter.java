package io.epochlog.replication.leader;

import java.util.Arrays;

/**
 * How much one follower delays its leader's commits, for each of the last windows. It times one response at a time, from
 * sending to the acknowledgement. Confined to the state thread.
 *
 * <p>A window's <em>delay</em> is the sum of the squared latencies, divided by the window's length. Under steady traffic
 * that is the latency itself. A freeze counts by the time that it covers, although it is a single sample.
 */
final class DelayMeter {
    static final long WINDOW_MS = 1_000;
    static final int WINDOW_COUNT = 10;

    private static final long NO_SAMPLE = Long.MAX_VALUE;

    private final long[] delaysMs = new long[WINDOW_COUNT];

    /** Like {@code delaysMs}, but 0 for a window in which a delay was expected. */
    private final long[] unexpectedDelaysMs = new long[WINDOW_COUNT];

    private long windowCount;
    private long squareSum;
    private long sampledResponseNumber = NO_SAMPLE;
    private long sampleStartMs;
    private long countedAgeMs;

    void recordSend(long responseNumber, long nowMs) {
        if (sampledResponseNumber == NO_SAMPLE) {
            sampledResponseNumber = responseNumber;
            sampleStartMs = nowMs;
            countedAgeMs = 0;
        }
    }

    void recordAcknowledgement(long durableResponseCount, long nowMs) {
        if (durableResponseCount >= sampledResponseNumber) {
            endSample(nowMs);
        }
    }

    void endSample(long nowMs) {
        countSample(nowMs);
        sampledResponseNumber = NO_SAMPLE;
    }

    void endWindow(long nowMs, boolean delayExpected) {
        countSample(nowMs);
        int index = (int) (windowCount++ % WINDOW_COUNT);
        delaysMs[index] = squareSum / WINDOW_MS;
        unexpectedDelaysMs[index] = delayExpected ? 0 : delaysMs[index];
        squareSum = 0;
    }

    long getWindowCount() {
        return windowCount;
    }

    /** Returns the delay that {@code rank} windows reached; 1 gives the highest. */
    long getDelayMs(int rank) {
        return selectRank(delaysMs, rank);
    }

    long getUnexpectedDelayMs(int rank) {
        return selectRank(unexpectedDelaysMs, rank);
    }

    private void countSample(long nowMs) {
        if (sampledResponseNumber != NO_SAMPLE) {
            long ageMs = nowMs - sampleStartMs;
            squareSum += ageMs * ageMs - countedAgeMs * countedAgeMs;
            countedAgeMs = ageMs;
        }
    }

    private static long selectRank(long[] values, int rank) {
        long[] sorted = values.clone();
        Arrays.sort(sorted);
        return sorted[sorted.length - rank];
    }
}
