package io.epochlog.storage.record;

import java.io.IOException;

/** The records of a batch cannot be decoded. */
public final class RecordFormatException extends IOException {
    /** Why decoding failed. */
    public enum Reason {
        MALFORMED,
        TOO_LARGE,
        UNSUPPORTED_CODEC
    }

    private final Reason reason;

    RecordFormatException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public RecordFormatException(String message) {
        this(Reason.MALFORMED, message);
    }

    static RecordFormatException createSizeError(long maxBytes) {
        return new RecordFormatException(Reason.TOO_LARGE, "the batch decompresses to more than maxBytes=" + maxBytes);
    }

    public Reason getReason() {
        return reason;
    }
}
