package io.epochlog.runtime.objectstore;

/** A failed request to an {@link ObjectStore}, or a wrong result. The message is for the operator, and contains no secret. */
public final class ObjectStoreException extends RuntimeException {
    public ObjectStoreException(String message) {
        super(message, null, false, false);
    }
}
