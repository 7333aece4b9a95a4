package io.epochlog.controller.placement;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the shards that registrations and reassignments name. */
public final class ShardValidation {
    private ShardValidation() {}

    /** Below feature version 4 the log cannot hold shards, so only shard 0 is used. */
    public static BrokerProfile getRecordedProfile(MetadataImage image, BrokerProfile profile) {
        return image.getFeatureVersion() < FeatureVersion.V4 ? profile.withShards(1, List.of()) : profile;
    }

    /** Returns why the broker must not register with the shards of {@code message}, or null. */
    public static @Nullable String findRegistrationProblem(
            ControllerState state, int brokerId, BrokerMessage.Register message) {
        BrokerProfile profile = message.profile();
        Map<Integer, DiskReport> reports = message.getReportsByShard();
        if (profile.shardCount() > BrokerProfile.MAX_SHARD_COUNT
                || !List.copyOf(reports.keySet()).equals(profile.listOnlineShardIndexes())) {
            return "brokerId=%d reports the stores of shards %s, but has shardCount=%d of at most %d and offlineShardIndexes=%s"
                    .formatted(
                            brokerId,
                            reports.keySet(),
                            profile.shardCount(),
                            BrokerProfile.MAX_SHARD_COUNT,
                            profile.offlineShardIndexes());
        }
        BrokerState previous = state.getImage().findBroker(brokerId);
        if (previous == null) {
            return null;
        }
        long replicaCount = profile.shardCount() < previous.profile().shardCount()
                ? countReplicasFrom(state, brokerId, profile.shardCount())
                : 0;
        if (replicaCount > 0) {
            return "brokerId=%d has shard.count=%d, but replicaCount=%d are on higher shards; start it with shard.count=%d, and run 'epochlog cluster rebalance --shard-limit %d=%d --execute' first"
                    .formatted(
                            brokerId,
                            profile.shardCount(),
                            replicaCount,
                            previous.profile().shardCount(),
                            brokerId,
                            profile.shardCount());
        }
        return findSwappedStore(
                state.getEvidence(brokerId), brokerId, previous.profile().shardCount(), reports);
    }

    private static long countReplicasFrom(ControllerState state, int brokerId, int firstShardIndex) {
        return Stream.concat(
                        state.getPartitionIndex().getLoad(brokerId).partitions().stream(),
                        state.getOriginalAssignments().keySet().stream())
                .distinct()
                .map(partitionId -> Objects.requireNonNull(state.getImage().findPartition(partitionId)))
                .filter(partition ->
                        Math.max(partition.getShardIndex(brokerId), partition.getTargetShardIndex(brokerId))
                                >= firstShardIndex)
                .count();
    }

    /** A shard would delete the logs in another shard's store as unassigned. */
    private static @Nullable String findSwappedStore(
            BrokerEvidence evidence, int brokerId, int previousShardCount, Map<Integer, DiskReport> reports) {
        for (int previousIndex = 0; previousIndex < previousShardCount; previousIndex++) {
            BrokerEvidence.Store store = evidence.findStore(previousIndex);
            for (Map.Entry<Integer, DiskReport> entry : reports.entrySet()) {
                if (store != null
                        && entry.getKey() != previousIndex
                        && entry.getValue().directoryId().equals(store.directoryId())) {
                    return "shardIndex=%d of brokerId=%d runs on directoryId=%s, which is the store of shardIndex=%d; check the mount points and data.directory"
                            .formatted(entry.getKey(), brokerId, store.directoryId(), previousIndex);
                }
            }
        }
        return null;
    }

    /** Checks the shards of {@code target}, whose brokers are registered. */
    public static void checkTarget(MetadataImage image, Topic topic, PartitionState partition, Assignment target) {
        if (target.shardIndexes().size() != target.replicas().size()) {
            throw createException(target, "needs one shard for each replica");
        }
        for (int brokerId : target.replicas()) {
            int shardIndex = target.getShardIndex(brokerId);
            int currentIndex = partition.getShardIndex(brokerId);
            BrokerProfile profile =
                    RequestException.requireBroker(image, brokerId).profile();
            if (shardIndex >= 0 && shardIndex == currentIndex) {
                continue;
            }
            if (!profile.isShardOnline(shardIndex)) {
                throw createException(
                        target,
                        "names shardIndex=" + shardIndex + ", but brokerId=" + brokerId + " has the online shards "
                                + profile.listOnlineShardIndexes());
            } else if (topic.isInternal() && shardIndex != 0) {
                throw createException(target, "is invalid for " + topic.name() + ", which stays on shard 0");
            } else if (profile.isShardOnline(currentIndex)
                    && !canSpareReplica(topic, target.replicas().size())) {
                throw createException(
                        target,
                        "moves a replica between shards, which would stop writes at min.insync.replicas="
                                + topic.config().getMinInSyncReplicas());
            }
        }
    }

    /** Returns whether a partition with {@code replicaCount} in-sync replicas accepts writes while one of them is rebuilt. */
    public static boolean canSpareReplica(Topic topic, int replicaCount) {
        return replicaCount > topic.config().getMinInSyncReplicas();
    }

    private static RequestException createException(Assignment target, String problem) {
        return new RequestException(
                ControllerError.INVALID_REPLICA_ASSIGNMENT,
                "replicas=" + target.replicas() + " with shardIndexes=" + target.shardIndexes() + " " + problem);
    }
}
