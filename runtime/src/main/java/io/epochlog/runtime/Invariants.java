package io.epochlog.runtime;

import com.google.errorprone.annotations.FormatMethod;

/** Checks of internal state that stay enabled in production. A violation stops the process. */
public final class Invariants {
    private Invariants() {}

    @FormatMethod
    public static void checkState(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new IllegalStateException(String.format(format, arguments));
        }
    }
}
