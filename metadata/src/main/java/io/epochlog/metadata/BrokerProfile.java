package io.epochlog.metadata;

import io.epochlog.runtime.network.Endpoint;

/**
 * Where a broker is.
 *
 * @param rack empty if not configured
 * @param machine the name that brokers on one host share
 */
public record BrokerProfile(Endpoint kafkaEndpoint, Endpoint peerEndpoint, String rack, String machine) {}
