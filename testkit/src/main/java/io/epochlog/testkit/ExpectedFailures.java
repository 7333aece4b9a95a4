package io.epochlog.testkit;

import java.util.function.Supplier;

/** Support for tests that are expected to fail with an {@link AssertionError}. */
public final class ExpectedFailures {
    private ExpectedFailures() {}

    /** Runs {@code setUp}, so that a failure in it does not pass for the expected one. */
    public static <T> T runSetUp(Supplier<T> setUp) {
        try {
            return setUp.get();
        } catch (AssertionError e) {
            throw new IllegalStateException("the set-up failed", e);
        }
    }
}
