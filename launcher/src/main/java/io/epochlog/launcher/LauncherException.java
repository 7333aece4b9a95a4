package io.epochlog.launcher;

/** A failure whose message is complete enough to show to the user without a stack trace. */
public final class LauncherException extends RuntimeException {
    public LauncherException(String message) {
        super(message);
    }

    public LauncherException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
