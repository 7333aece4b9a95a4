package io.epochlog.storage;

/** Java has no prefetch instruction, but an ordinary load has the same effect unless the compiler removes it as unused. */
final class Prefetch {
    private static final long IMPROBABLE_VALUE = 0x9E3779B97F4A7C15L;

    private Prefetch() {}

    /** Keeps the loads that produced {@code value}, without writing to memory that threads share. */
    static void consumeValue(long value) {
        if (value == IMPROBABLE_VALUE) {
            Thread.onSpinWait();
        }
    }
}
