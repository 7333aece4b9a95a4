package io.epochlog.launcher;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for conditions that offer no notification. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(50);

    private Polling() {}

    /** Returns false if {@code condition} is still false after {@code timeout}. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        return pollUntil(timeout, INTERVAL, condition::getAsBoolean, Boolean::booleanValue);
    }

    /** Returns the first value that satisfies {@code isExpected}, or the last value after {@code timeout}. */
    public static <T> T pollUntil(Duration timeout, Duration interval, Supplier<T> probe, Predicate<T> isExpected) {
        long startNanos = System.nanoTime();
        while (true) {
            T value = probe.get();
            if (isExpected.test(value)
                    || Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0) {
                return value;
            }
            try {
                Thread.sleep(interval);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new LauncherException("interrupted while polling", e);
            }
        }
    }
}
