package io.epochlog.metadata;

import io.epochlog.runtime.codec.Since;

/**
 * The latest registration of a broker.
 *
 * @param live false while the controller considers this incarnation failed; it can become live again
 * @param draining whether the broker is to lead no partition that another can lead
 * @param slow whether this incarnation is much slower than its peers. It then leads nothing that another can lead, and
 *     stays out of each ISR that accepts writes without it.
 * @param shedding whether clients overload this incarnation. It is then elected last, and no leadership returns to it.
 */
public record BrokerState(
        BrokerIncarnation identity,
        BrokerProfile profile,
        boolean live,
        boolean draining,
        @Since(2) boolean slow,
        @Since(5) boolean shedding) {
    /** Creates the state of a broker that is neither slow nor shedding. */
    public BrokerState(BrokerIncarnation identity, BrokerProfile profile, boolean live, boolean draining) {
        this(identity, profile, live, draining, false, false);
    }

    /** Returns whether planned moves may give the broker leadership, and leave it there. */
    public boolean acceptsLeadership() {
        return !draining && !slow;
    }

    /** Returns whether the leaderships that prefer the broker return to it. */
    public boolean acceptsReturn() {
        return acceptsLeadership() && !shedding;
    }

    public BrokerState withLive(boolean value) {
        return new BrokerState(identity, profile, value, draining, slow, shedding);
    }

    public BrokerState withDraining(boolean value) {
        return new BrokerState(identity, profile, live, value, slow, shedding);
    }

    public BrokerState withSlow(boolean value) {
        return new BrokerState(identity, profile, live, draining, value, shedding);
    }

    public BrokerState withShedding(boolean value) {
        return new BrokerState(identity, profile, live, draining, slow, value);
    }

    public BrokerState withProfile(BrokerProfile newProfile) {
        return new BrokerState(identity, newProfile, live, draining, slow, shedding);
    }
}
