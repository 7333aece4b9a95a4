package io.epochlog.tiering.common;

import io.epochlog.tiering.format.TieringException;

/** A response of the bucket fails its checksum. Either the object or only that response is damaged. */
public final class ChecksumException extends TieringException {
    public ChecksumException(String message) {
        super(message);
    }
}
