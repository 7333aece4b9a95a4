package io.epochlog.metadata;

import io.epochlog.runtime.codec.Since;

/**
 * The latest registration of a broker.
 *
 * @param live false while the controller considers this incarnation failed; it can become live again
 * @param draining whether the broker is to lead no partition that another can lead
 * @param slow whether this incarnation is much slower than its peers. It then leads nothing that another can lead, and
 *     stays out of each ISR that accepts writes without it.
 */
public record BrokerState(
        BrokerIncarnation identity,
        BrokerProfile profile,
        boolean live,
        boolean draining,
        @Since(2) boolean slow) {
    /** Creates the state of a broker that is not slow. */
    public BrokerState(BrokerIncarnation identity, BrokerProfile profile, boolean live, boolean draining) {
        this(identity, profile, live, draining, false);
    }

    /** Returns whether planned moves may give the broker leadership, and leave it there. */
    public boolean acceptsLeadership() {
        return !draining && !slow;
    }

    public BrokerState withLive(boolean value) {
        return new BrokerState(identity, profile, value, draining, slow);
    }

    public BrokerState withDraining(boolean value) {
        return new BrokerState(identity, profile, live, value, slow);
    }

    public BrokerState withSlow(boolean value) {
        return new BrokerState(identity, profile, live, draining, value);
    }

    public BrokerState withProfile(BrokerProfile newProfile) {
        return new BrokerState(identity, newProfile, live, draining, slow);
    }
}
