package io.epochlog.simulator.cluster;

import io.epochlog.broker.BrokerSettings;
import io.epochlog.controller.client.ControllerClientSettings;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.groups.api.GroupSettings;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.objectstore.ObjectStore;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.ScrubSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.tiering.TieringSettings;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Settings of simulated nodes: production timeouts, with sizes so small that a short run passes every size limit. */
public record NodeSettings(
        StorageSettings storage,
        ReplicationSettings replication,
        KafkaApiSettings kafkaApi,
        ControllerSettings controller,
        RaftSettings raft,
        ControllerLayout layout,
        boolean hasRacks) {
    public static final long DISK_CAPACITY_BYTES = 64 << 20;

    public static final List<String> DISK_THREAD_PREFIXES =
            List.of("wal", "segment-writer", "segment-reader", "storage", "raft", "groups", "metadata");

    /** For scenarios: leadership stays where it is, so that only the scenario moves it. */
    public static final NodeSettings FIXED_LEADERS = new NodeSettings(
            StorageSettings.TINY,
            ReplicationSettings.DEFAULTS,
            KafkaApiSettings.DEFAULTS,
            ControllerSettings.DEFAULTS.withLeaderBalance(new ControllerSettings.LeaderBalance(250, 5_000, 0, 0, 0)),
            RaftSettings.DEFAULTS,
            ControllerLayout.THREE);

    private static final GroupSettings GROUPS = new GroupSettings(
            1,
            1_000,
            60_000,
            300,
            45_000,
            3_000,
            500,
            512,
            1_024,
            2,
            100,
            GroupSettings.DEFAULTS.maxOffsetBytes(),
            GroupSettings.DEFAULTS.maxMemberBytes());
    private static final ScrubSettings SCRUB = new ScrubSettings(4_000);

    public NodeSettings(
            StorageSettings storage,
            ReplicationSettings replication,
            KafkaApiSettings kafkaApi,
            ControllerSettings controller,
            RaftSettings raft) {
        this(storage, replication, kafkaApi, controller, raft, ControllerLayout.THREE);
    }

    public NodeSettings(
            StorageSettings storage,
            ReplicationSettings replication,
            KafkaApiSettings kafkaApi,
            ControllerSettings controller,
            RaftSettings raft,
            ControllerLayout layout) {
        this(storage, replication, kafkaApi, controller, raft, layout, false);
    }

    /** Returns the rack that the broker has if {@link #hasRacks}. */
    public static String getRack(int brokerId) {
        return "rack" + brokerId % 3;
    }

    public NodeSettings withRacks(boolean enabled) {
        return new NodeSettings(storage, replication, kafkaApi, controller, raft, layout, enabled);
    }

    public static NodeSettings drawSettings(RandomGenerator random, StorageVariant variant, ControllerLayout layout) {
        StorageSettings storage =
                random.nextInt(4) == 0 ? StorageSettings.TINY.withCacheBytes(16 * 1024) : StorageSettings.TINY;
        ReplicationSettings defaults = ReplicationSettings.DEFAULTS;
        ReplicationSettings replication = new ReplicationSettings(
                random.nextBoolean() ? defaults.sendIntervalNanos() : random.nextLong(20_000_000),
                defaults.stallTimeoutMs(),
                random.nextInt(1_000, 32_000),
                random.nextInt(500, 8_000),
                random.nextInt(100, 8_000),
                random.nextBoolean() ? defaults.lookupEpochCount() : 1,
                random.nextInt(100, 1_000),
                1);
        ControllerSettings controller = ControllerSettings.DEFAULTS
                .withInitialFeatureVersion(variant.initialFeatureVersion())
                .withLimits(new ControllerSettings.StateLimits(1 << random.nextInt(5), 1_000, 100, 1_000, 1_000))
                .withLeaderBalance(new ControllerSettings.LeaderBalance(250, random.nextInt(200, 5_000), 16, 8, 0))
                .withDistribution(new ControllerSettings.Distribution(
                        random.nextInt(1, 20), random.nextBoolean() ? 500 : 1 << 20, random.nextInt(3) == 0 ? 1 : 32));
        return new NodeSettings(
                storage.withSegmentSizes(variant.segmentBytes(), storage.chunkBytes())
                        .withAdoption(random.nextBoolean() ? AdoptionSettings.TINY : AdoptionSettings.DEFAULTS),
                replication,
                KafkaApiSettings.DEFAULTS,
                controller,
                RaftSettings.DEFAULTS.withSnapshotIntervalEntries(random.nextInt(4, 100)),
                layout);
    }

    BrokerSettings createBrokerSettings(int brokerId, @Nullable ObjectStore objectStore) {
        String host = "broker" + brokerId;
        return new BrokerSettings(
                layout.listConfiguredEndpoints(brokerId),
                new BrokerProfile(
                        new Endpoint(host, 9092), new Endpoint(host, 9093), hasRacks ? getRack(brokerId) : "", host),
                storage,
                SCRUB,
                ControllerClientSettings.DEFAULTS,
                replication,
                GROUPS,
                kafkaApi,
                TieringSettings.TINY,
                objectStore);
    }
}
