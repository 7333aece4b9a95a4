package io.epochlog.metadata;

import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.network.Endpoint;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a broker is.
 *
 * @param rack empty if not configured
 * @param machine the name that brokers on one host share
 * @param listenerEndpoints the further listeners for clients, by name
 */
public record BrokerProfile(
        Endpoint kafkaEndpoint,
        Endpoint peerEndpoint,
        String rack,
        String machine,
        @Since(4) Map<String, Endpoint> listenerEndpoints) {
    /** The name of the listener at {@code kafkaEndpoint}. */
    public static final String DEFAULT_LISTENER = "default";

    public BrokerProfile(Endpoint kafkaEndpoint, Endpoint peerEndpoint, String rack, String machine) {
        this(kafkaEndpoint, peerEndpoint, rack, machine, Map.of());
    }

    /** Returns null if the broker has no such listener. */
    public @Nullable Endpoint findKafkaEndpoint(String listenerName) {
        return listenerName.equals(DEFAULT_LISTENER) ? kafkaEndpoint : listenerEndpoints.get(listenerName);
    }

    public BrokerProfile selectListener(String listenerName) {
        return new BrokerProfile(
                listenerEndpoints.getOrDefault(listenerName, kafkaEndpoint), peerEndpoint, rack, machine);
    }
}
