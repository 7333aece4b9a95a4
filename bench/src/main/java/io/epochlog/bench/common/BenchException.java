package io.epochlog.bench.common;

/** A failure that prevents a run or its evaluation. The message is written for the user. */
public final class BenchException extends RuntimeException {
    public BenchException(String message) {
        super(message);
    }

    public BenchException(String message, Throwable cause) {
        super(message + ": " + describeRootCause(cause), cause);
    }

    /** Returns the type and message of the innermost cause of {@code error}. */
    public static String describeRootCause(Throwable error) {
        Throwable root = error;
        for (Throwable cause = error.getCause(); cause != null; cause = cause.getCause()) {
            root = cause;
        }
        return root.getClass().getSimpleName() + (root.getMessage() == null ? "" : ": " + root.getMessage());
    }
}
