package io.epochlog.storage;

/** Synced data is missing, unreadable or fails its checksum. */
final class DamagedDataException extends Exception {
    DamagedDataException(String message) {
        super(message);
    }

    DamagedDataException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }
}
