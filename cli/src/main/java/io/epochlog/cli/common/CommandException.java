package io.epochlog.cli.common;

/** A failure that is reported by its message alone, with exit code 1. */
public final class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }
}
