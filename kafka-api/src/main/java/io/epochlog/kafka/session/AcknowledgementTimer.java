package io.epochlog.kafka.session;

import io.epochlog.kafka.common.TimerWheel;
import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.Prefetchable;

/**
 * Applies the {@link BatchingDelay} to one connection's Produce responses, so that they share a socket write. That pays
 * only if the producer keeps sending meanwhile, so one that waits for its responses is not delayed. Confined to the state thread.
 */
final class AcknowledgementTimer implements Prefetchable {
    /** How many more delays may pass without a request than with one. */
    private static final int MAX_CREDIT = 4;

    private static final long RETRY_INTERVAL_MS = 1_000;

    private final TimerWheel timers;
    private final TimerWheel.Entry timer;
    private final BatchingDelay delay;
    private boolean requestArrived;
    private int credit;
    private long retryMs;

    AcknowledgementTimer(BrokerContext context, Runnable onExpiry) {
        timers = context.timers();
        delay = context.runtime().batchingDelay();
        timer = timers.createTimer(() -> {
            updateCredit();
            onExpiry.run();
        });
    }

    @Override
    public int prefetchState() {
        return credit > 0 && timer.isRunning() ? 1 : 0;
    }

    /** Notes a request that arrived before an earlier one was answered. */
    void recordPipelinedRequest() {
        requestArrived = true;
        if (credit == 0 && timers.getNowMs() >= retryMs) {
            credit = 1;
        }
    }

    /** Returns whether the responses that are ready wait. The oldest request started at {@code oldestStartMs}. */
    boolean tryDelay(long oldestStartMs) {
        if (credit > 0 && !timer.isRunning()) {
            long nowMs = timers.getNowMs();
            long dueMs = oldestStartMs + delay.getAcknowledgementDelayMs();
            if (dueMs > nowMs) {
                requestArrived = false;
                timer.startTimer(nowMs, dueMs);
            }
        }
        return credit > 0 && timer.isRunning();
    }

    /** Ends the delay, if any, early. */
    void endDelay() {
        if (credit > 0 && timer.isRunning()) {
            timer.stopTimer();
            updateCredit();
        }
    }

    private void updateCredit() {
        credit = requestArrived ? Math.min(credit + 1, MAX_CREDIT) : credit - 1;
        if (credit == 0) {
            retryMs = timers.getNowMs() + RETRY_INTERVAL_MS;
        }
    }
}
