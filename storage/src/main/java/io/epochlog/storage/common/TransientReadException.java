package io.epochlog.storage.common;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A read failed for a reason that says nothing about the stored data, such as EMFILE. It can be repeated. */
public final class TransientReadException extends UncheckedIOException {
    public TransientReadException(String path, IOException cause) {
        super("cannot open path=" + path + ": " + cause.getMessage(), cause);
    }
}
