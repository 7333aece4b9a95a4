package io.epochlog.kafka.codec;

import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.runtime.network.Endpoint;
import org.jspecify.annotations.Nullable;

/** KIP-951: the leader that a response names for a partition which this broker does not lead. */
public record CurrentLeader(
        int brokerId,
        int epoch,
        Endpoint endpoint,
        @Nullable String rack) {

    public static @Nullable CurrentLeader convertHint(LeaderResolver.@Nullable LeaderHint hint, String listenerName) {
        Endpoint endpoint = hint == null ? null : hint.broker().profile().findKafkaEndpoint(listenerName);
        return hint == null || endpoint == null
                ? null
                : new CurrentLeader(hint.getBrokerId(), hint.epoch(), endpoint, KafkaIds.findRack(hint.broker()));
    }
}
