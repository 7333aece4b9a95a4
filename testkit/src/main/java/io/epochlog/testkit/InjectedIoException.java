package io.epochlog.testkit;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An I/O failure that a test requested: a failed sync or a full disk. */
public final class InjectedIoException extends IOException {
    InjectedIoException(String message) {
        super(message);
    }

    /** Returns whether the cause chain of {@code failure} contains an injected failure. */
    public static boolean isCauseOf(@Nullable Throwable failure) {
        return failure != null && (failure instanceof InjectedIoException || isCauseOf(failure.getCause()));
    }
}
