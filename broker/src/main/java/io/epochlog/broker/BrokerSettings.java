package io.epochlog.broker;

import io.epochlog.controller.client.ControllerClientSettings;
import io.epochlog.groups.api.GroupSettings;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.objectstore.ObjectStore;
import io.epochlog.storage.common.ScrubSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.tiering.TieringSettings;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings of every part of a broker. Sizes and limits apply to each shard.
 *
 * @param controllers the peer endpoints of the controllers, by node ID
 * @param objectStore the process's bucket, if it has one
 */
public record BrokerSettings(
        Map<Integer, Endpoint> controllers,
        BrokerProfile profile,
        StorageSettings storage,
        ScrubSettings scrub,
        ControllerClientSettings controllerClient,
        ReplicationSettings replication,
        GroupSettings groups,
        KafkaApiSettings kafkaApi,
        TieringSettings tiering,
        @Nullable ObjectStore objectStore) {
    public BrokerSettings withShards(int shardCount, List<Integer> offlineShardIndexes) {
        return new BrokerSettings(
                controllers,
                profile.withShards(shardCount, offlineShardIndexes),
                storage,
                scrub,
                controllerClient,
                replication,
                groups,
                kafkaApi,
                tiering,
                objectStore);
    }
}
