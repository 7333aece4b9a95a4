package io.epochlog.metadata;

import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.network.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a broker is.
 *
 * @param rack empty if not configured
 * @param machine the name that brokers on one host share
 * @param listenerEndpoints the further listeners for clients, by name
 * @param shardCount 1 in a registration below feature version 4
 * @param offlineShardIndexes the shards whose stores this incarnation could not open, in ascending order; never 0
 */
public record BrokerProfile(
        Endpoint kafkaEndpoint,
        Endpoint peerEndpoint,
        String rack,
        String machine,
        @Since(4) Map<String, Endpoint> listenerEndpoints,
        @Since(4) int shardCount,
        @Since(4) List<Integer> offlineShardIndexes) {
    /** The name of the listener at {@code kafkaEndpoint}. */
    public static final String DEFAULT_LISTENER = "default";

    public static final int MAX_SHARD_COUNT = 64;

    public BrokerProfile {
        shardCount = Math.max(1, shardCount);
    }

    /** Creates the profile of a broker with one shard. */
    public BrokerProfile(
            Endpoint kafkaEndpoint,
            Endpoint peerEndpoint,
            String rack,
            String machine,
            Map<String, Endpoint> listenerEndpoints) {
        this(kafkaEndpoint, peerEndpoint, rack, machine, listenerEndpoints, 1, List.of());
    }

    public BrokerProfile(Endpoint kafkaEndpoint, Endpoint peerEndpoint, String rack, String machine) {
        this(kafkaEndpoint, peerEndpoint, rack, machine, Map.of());
    }

    /** Returns null if the broker has no such listener. */
    public @Nullable Endpoint findKafkaEndpoint(String listenerName) {
        return listenerName.equals(DEFAULT_LISTENER) ? kafkaEndpoint : listenerEndpoints.get(listenerName);
    }

    public BrokerProfile selectListener(String listenerName) {
        return new BrokerProfile(
                listenerEndpoints.getOrDefault(listenerName, kafkaEndpoint),
                peerEndpoint,
                rack,
                machine,
                Map.of(),
                shardCount,
                offlineShardIndexes);
    }

    public BrokerProfile withListeners(Map<String, Endpoint> endpoints) {
        return new BrokerProfile(
                kafkaEndpoint, peerEndpoint, rack, machine, endpoints, shardCount, offlineShardIndexes);
    }

    public BrokerProfile withShards(int count, List<Integer> offlineIndexes) {
        return new BrokerProfile(kafkaEndpoint, peerEndpoint, rack, machine, listenerEndpoints, count, offlineIndexes);
    }

    public boolean isShardOnline(int shardIndex) {
        return shardIndex >= 0 && shardIndex < shardCount && !offlineShardIndexes.contains(shardIndex);
    }

    public List<Integer> listOnlineShardIndexes() {
        return IntStream.range(0, shardCount)
                .filter(this::isShardOnline)
                .boxed()
                .toList();
    }
}
