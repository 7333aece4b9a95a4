package io.epochlog.metadata;

/**
 * The latest registration of a broker.
 *
 * @param live false while the controller considers this incarnation failed; it can become live again
 * @param draining whether the broker is to lead no partition that another can lead
 */
public record BrokerState(BrokerIncarnation identity, BrokerProfile profile, boolean live, boolean draining) {}
