package io.epochlog.storage.common;

import org.jspecify.annotations.Nullable;

/** Java has no prefetch instruction, but an ordinary load has the same effect unless the compiler removes it as unused. */
public final class Prefetch {
    private static final long IMPROBABLE_VALUE = 0x9E3779B97F4A7C15L;

    private Prefetch() {}

    /** Loads the first cache line of each of {@code objects}. No load depends on another, so their misses overlap. */
    public static void loadObjects(Object[] objects) {
        for (Object object : objects) {
            loadObject(object);
        }
    }

    /** Loads the first cache line of {@code object}, by a test of its header that is never true. */
    public static void loadObject(@Nullable Object object) {
        if (object instanceof Prefetch) {
            Thread.onSpinWait();
        }
    }

    /** Keeps the loads that produced {@code value}, without writing to memory that threads share. */
    public static void consumeValue(long value) {
        if (value == IMPROBABLE_VALUE) {
            Thread.onSpinWait();
        }
    }
}
