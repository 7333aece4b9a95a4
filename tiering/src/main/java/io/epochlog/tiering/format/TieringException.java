package io.epochlog.tiering.format;

/** A step of tiered storage has failed without an effect on any record, and can be repeated. */
public class TieringException extends RuntimeException {
    public TieringException(String message) {
        super(message, null, false, false);
    }

    public static void checkCondition(boolean condition, String message) {
        if (!condition) {
            throw new TieringException(message);
        }
    }
}
