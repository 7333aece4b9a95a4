package io.epochlog.server.loop;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs at most one warning a second, so that remote input cannot flood the log. Thread-safe. */
public final class ThrottledLog {
    private static final long INTERVAL_NANOS = 1_000_000_000;

    private final Logger logger;
    private long nextLogNanos = System.nanoTime();
    private int suppressedCount;

    public ThrottledLog(Class<?> source) {
        logger = LoggerFactory.getLogger(source);
    }

    public synchronized void logWarning(String message) {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextLogNanos < 0) {
            suppressedCount++;
            return;
        }
        logger.warn("{}{}", message, suppressedCount == 0 ? "" : " (" + suppressedCount + " warnings suppressed)");
        nextLogNanos = nowNanos + INTERVAL_NANOS;
        suppressedCount = 0;
    }
}
