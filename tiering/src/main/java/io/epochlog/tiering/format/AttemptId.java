package io.epochlog.tiering.format;

import io.epochlog.metadata.RemotePointer;

/** S2: one attempt to commit a pointer. Its objects have keys of their own. See {@link RemotePointer} for the components. */
public record AttemptId(long number, int nonce) {
    public static AttemptId extractFrom(RemotePointer pointer) {
        return new AttemptId(pointer.attemptId(), pointer.nonce());
    }
}
