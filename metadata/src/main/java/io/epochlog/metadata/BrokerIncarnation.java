package io.epochlog.metadata;

import io.epochlog.runtime.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * One registration of a broker (R2). Incarnation numbers are positive and increase with each registration.
 *
 * @param invalid marks an ISR member that may have left the ISR in metadata that was rolled back (R16), or that lacks a forced leader's compacted range (R4). It equals no broker's
 *     identity, so it is dead, and it is never proven
 */
public record BrokerIncarnation(
        int brokerId, long incarnation, @Since(4) boolean invalid) {
    public BrokerIncarnation(int brokerId, long incarnation) {
        this(brokerId, incarnation, false);
    }

    public BrokerIncarnation markInvalid() {
        return new BrokerIncarnation(brokerId, incarnation, true);
    }

    /** R16: returns whether this ISR member is from recovered metadata, or from metadata that may have been rolled back. */
    public boolean mayBeOutdated() {
        return invalid || Generations.isRecoveredIncarnation(incarnation);
    }

    /** The generated methods go through method handles, which are slow until the optimizing compiler has inlined them. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BrokerIncarnation that
                && brokerId == that.brokerId
                && incarnation == that.incarnation
                && invalid == that.invalid;
    }

    @Override
    public int hashCode() {
        return 31 * (31 * brokerId + Long.hashCode(incarnation)) + Boolean.hashCode(invalid);
    }

    @Override
    public String toString() {
        return brokerId + "#" + incarnation + (invalid ? " (invalid)" : "");
    }
}
