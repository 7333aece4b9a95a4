package io.epochlog.tiering;

import io.epochlog.tiering.format.TieringException;

/** A response of the bucket fails its checksum. Either the object or only that response is damaged. */
final class ChecksumException extends TieringException {
    ChecksumException(String message) {
        super(message);
    }
}
