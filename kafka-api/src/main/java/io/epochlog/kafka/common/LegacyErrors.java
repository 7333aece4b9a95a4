package io.epochlog.kafka.common;

import org.apache.kafka.common.protocol.Errors;

/** Replaces error codes that are newer than a request's version. A client treats an unknown code as not retriable. */
public final class LegacyErrors {
    private static final short FIRST_FETCH_VERSION_WITH_STORAGE_ERROR = 6;

    private LegacyErrors() {}

    public static short adaptFetchCode(short errorCode, short version) {
        return version < FIRST_FETCH_VERSION_WITH_STORAGE_ERROR ? replaceStorageError(errorCode) : errorCode;
    }

    private static short replaceStorageError(short errorCode) {
        return errorCode == Errors.KAFKA_STORAGE_ERROR.code() ? Errors.NOT_LEADER_OR_FOLLOWER.code() : errorCode;
    }
}
