package io.epochlog.runtime;

/**
 * A condition that stops a node and that only its operator can correct, such as a port in use or another cluster's data
 * directory. Thrown from any task; the server prints the message as one line, without a stack trace, and exits.
 */
public class OperatorException extends RuntimeException {
    public OperatorException(String message) {
        super(message);
    }

    public OperatorException(String message, Throwable cause) {
        super(message, cause);
    }
}
