package io.epochlog.storage.producer;

/**
 * What is known of the way in which the client of a batch retries.
 *
 * @param ordered whether the client sends no later batch of a partition while an earlier one waits for its retry
 * @param requestTimeoutMs the timeout that the Produce request states
 */
public record RetryBehavior(boolean ordered, int requestTimeoutMs, TimestampEvidence timestampEvidence) {
    public static final RetryBehavior UNKNOWN = new RetryBehavior(false, 0, TimestampEvidence.NONE);
}
