package io.epochlog.server.disk;

import io.epochlog.runtime.disk.MediaErrors;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Repeats a read after a media error for about two seconds, so that a short outage of the device does not count as damage.
 * After a read has failed for good, further ones fail at once for a minute, since bad sectors come in large numbers. Thread-safe.
 */
final class ReadRetrier {
    private static final long FIRST_DELAY_NANOS = Duration.ofMillis(2).toNanos();
    private static final int MAX_RETRY_COUNT = 10;
    private static final long SUSPENSION_NANOS = Duration.ofMinutes(1).toNanos();

    private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();
    private volatile long suspensionEndNanos = System.nanoTime();

    /** An operation without side effects on the disk. */
    interface Read<T> {
        T run() throws IOException;
    }

    <T> T runWithRetries(Read<T> read) throws IOException {
        for (int retryCount = 0; ; retryCount++) {
            try {
                return runAttempt(read);
            } catch (IOException e) {
                if (!MediaErrors.isMediaError(e) || System.nanoTime() - suspensionEndNanos < 0) {
                    throw e;
                }
                if (retryCount == MAX_RETRY_COUNT) {
                    suspensionEndNanos = System.nanoTime() + SUSPENSION_NANOS;
                    throw e;
                }
                LockSupport.parkNanos(FIRST_DELAY_NANOS << retryCount);
            }
        }
    }

    /** Returns the age of the oldest attempt in progress at {@code nowNanos}, or 0. */
    long getStallMs(long nowNanos) {
        return startNanosByThread.values().stream()
                .mapToLong(startNanos -> Math.max(0, nowNanos - startNanos) / 1_000_000)
                .max()
                .orElse(0);
    }

    private <T> T runAttempt(Read<T> read) throws IOException {
        startNanosByThread.put(Thread.currentThread(), System.nanoTime());
        try {
            return read.run();
        } finally {
            startNanosByThread.remove(Thread.currentThread());
        }
    }
}
