package io.epochlog.tiering.common;

/** S18: a step waits for the claims of another activation to end. That is no failure, and {@link BucketClaims} reports it if it lasts. */
public final class ClaimConflictException extends RuntimeException {
    public ClaimConflictException() {
        super("the bucket has claims of a previous controller, or of another copy of this cluster", null, false, false);
    }
}
