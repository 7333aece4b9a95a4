package io.epochlog.kafka.fetch;

import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.EventLoop;

/**
 * Detects queues in the network from the time between a Fetch response and the connection's next request. Its excess
 * over the connection's minimum is a queueing delay; a few slow applications do not move the median. Confined to the state thread.
 */
final class CongestionDetector {
    private static final long WINDOW_MS = 100;

    /** Fewer responses per window congest no network. */
    private static final int MIN_SAMPLE_COUNT = 50;

    private static final long MIN_QUEUEING_DELAY_MS = 10;

    /** With fewer responses per window, a longer delay saves too few packets. */
    private static final int MIN_PACING_SAMPLE_COUNT = 400;

    /**
     * Queues lower the rate of responses, since a consumer has one Fetch in flight. So a response counts once more toward
     * that minimum for each such interval of queueing.
     */
    private static final long UNCONGESTED_RESPONSE_INTERVAL_MS = 25;

    private static final int MAX_SAMPLE_WEIGHT = MIN_PACING_SAMPLE_COUNT / MIN_SAMPLE_COUNT;

    private static final long MIN_PACING_QUEUEING_DELAY_MS = 5;
    /** The batching delay settles at this multiple of the median queueing delay (journal/fleet-scale.md). */
    private static final int PACING_FACTOR = 4;

    private final BatchingDelay delay;
    private int sampleCount;
    private long weightedSampleCount;
    private int queuedSampleCount;
    private int pacingSampleCount;

    CongestionDetector(EventLoop loop, BatchingDelay delay) {
        this.delay = delay;
        loop.repeatEveryMs(WINDOW_MS, this::completeWindow);
    }

    /** Queues count from half the batching delay, so slow clients cannot hold that above twice what they lose anyway. */
    void recordQueueingDelay(long queueingDelayMs) {
        sampleCount++;
        weightedSampleCount += Math.min(MAX_SAMPLE_WEIGHT, 1 + queueingDelayMs / UNCONGESTED_RESPONSE_INTERVAL_MS);
        pacingSampleCount +=
                queueingDelayMs >= Math.max(MIN_PACING_QUEUEING_DELAY_MS, delay.getFetchDelayMs() / PACING_FACTOR)
                        ? 1
                        : 0;
        queuedSampleCount += queueingDelayMs >= Math.max(MIN_QUEUEING_DELAY_MS, delay.getFetchDelayMs() / 2) ? 1 : 0;
    }

    private void completeWindow() {
        delay.setNetworkCongested(sampleCount >= MIN_SAMPLE_COUNT && 2 * queuedSampleCount > sampleCount);
        delay.addNetworkDelayMs(
                weightedSampleCount >= MIN_PACING_SAMPLE_COUNT && 2 * pacingSampleCount > sampleCount ? 1 : -1);
        pacingSampleCount = 0;
        sampleCount = 0;
        weightedSampleCount = 0;
        queuedSampleCount = 0;
    }
}
