package io.epochlog.metadata.control;

/**
 * R11: the retention time at which a controller answered a heartbeat.
 *
 * @param activationIndex distinguishes the controllers' activations, each of which has its own clock
 * @param sentMs the broker's monotonic time when it sent the heartbeat
 */
public record RetentionTimeSample(long activationIndex, long sentMs, long timeMs) {
    /** The age at which the metadata's checkpoint is renewed. A recovery loses at most this, besides its duration. */
    public static final long CHECKPOINT_INTERVAL_MS = 600_000;
}
