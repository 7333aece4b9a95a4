package io.epochlog.runtime;

/**
 * A condition that can be a configuration error, but that also ends by itself while a host boots: a name does not resolve, an
 * address is not assigned, or the clock is not set. The node's exit status lets a service manager restart it.
 */
public final class HostNotReadyException extends OperatorException {
    public HostNotReadyException(String message, Throwable cause) {
        super(message, cause);
    }
}
