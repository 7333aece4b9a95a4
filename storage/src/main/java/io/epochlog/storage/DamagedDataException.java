package io.epochlog.storage;

/** Synced data is missing, unreadable or fails its checksum. */
public final class DamagedDataException extends Exception {
    public DamagedDataException(String message) {
        super(message);
    }

    public DamagedDataException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }
}
