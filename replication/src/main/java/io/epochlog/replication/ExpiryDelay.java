package io.epochlog.replication;

/**
 * P4: a batch that expires while the leader's copy is damaged gets no digest, so its retry fails. The retries that follow an election
 * therefore precede the first expiry, and so does the repair of damage that they or other reads find. Confined to the state thread.
 */
final class ExpiryDelay {
    static final long INITIAL_DELAY_MS = 500;

    /** A batch without an intact copy must still expire. */
    static final long REPAIR_TIMEOUT_MS = 1_000;

    private final long startMs;
    private long repairDeadlineMs = Long.MAX_VALUE;

    ExpiryDelay(long startMs) {
        this.startMs = startMs;
    }

    /** Returns whether a due expiry must wait. {@code damaged} means that it includes a batch that awaits a repair. */
    boolean updateDelayed(boolean damaged, long nowMs) {
        repairDeadlineMs = damaged ? Math.min(repairDeadlineMs, nowMs + REPAIR_TIMEOUT_MS) : Long.MAX_VALUE;
        return nowMs - startMs < INITIAL_DELAY_MS || (damaged && nowMs < repairDeadlineMs);
    }
}
