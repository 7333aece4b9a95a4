package io.epochlog.runtime.codec;

/** Bytes from a peer or a file do not follow their format. */
public final class MalformedDataException extends RuntimeException {
    public MalformedDataException(String message) {
        super(message);
    }

    public MalformedDataException(String message, Throwable cause) {
        super(message, cause);
    }
}
