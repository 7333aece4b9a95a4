package io.epochlog.controller.membership;

import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.runtime.FeatureVersion;
import java.util.Map;

/**
 * R16: recognizes a broker that first registers with recovered controllers on empty mount points, and then on its volumes. An empty
 * directory is no evidence about another, so the volumes are as credible as if they had registered first, except for partitions that
 * have continued meanwhile. All shards must qualify, because the directory of shard 0 holds the flags of the others.
 */
public final class UnmountedDirectories {
    private UnmountedDirectories() {}

    /** Returns {@link BrokerEvidence#lastEmptyIncarnation} once the broker has registered as {@code identity}. */
    static long findLastEmptyIncarnation(
            ControllerState state, BrokerIncarnation identity, int shardCount, Map<Integer, DiskReport> reports) {
        BrokerEvidence previous = state.findEvidence(identity.brokerId());
        if (previous == null || state.getImage().getFeatureVersion() < FeatureVersion.V5) {
            return 0;
        }
        long previousIncarnation = previous.registration().incarnation();
        boolean isEmpty = (Generations.isRecoveredIncarnation(previousIncarnation)
                        || previousIncarnation == previous.lastEmptyIncarnation())
                && reports.size() == shardCount
                && reports.entrySet().stream()
                        .allMatch(entry -> isEmptyOrUnchanged(previous, entry.getKey(), entry.getValue()));
        return isEmpty ? identity.incarnation() : previous.lastEmptyIncarnation();
    }

    private static boolean isEmptyOrUnchanged(BrokerEvidence previous, int shardIndex, DiskReport report) {
        BrokerEvidence.Store store = previous.findStore(shardIndex);
        return report.clusterId() == null
                || (store != null && store.directoryId().equals(report.directoryId()));
    }

    /** Returns whether each store's latest loss is that it replaced an empty directory, and each is unused since the recovery. */
    public static boolean isReturnOfVolumes(BrokerEvidence evidence, int shardCount, Map<Integer, DiskReport> reports) {
        long lastEmptyIncarnation = evidence.lastEmptyIncarnation();
        return lastEmptyIncarnation > 0
                && reports.size() == shardCount
                && reports.entrySet().stream().allMatch(entry -> {
                    BrokerEvidence.Store store = evidence.findStore(entry.getKey());
                    return store != null
                            && store.losses().diskIncarnation() == lastEmptyIncarnation + 1
                            && isIntactBefore(
                                    Generations.extractFromIncarnation(lastEmptyIncarnation), entry.getValue());
                });
    }

    private static boolean isIntactBefore(int generation, DiskReport report) {
        return report.clusterId() != null
                && !report.allPartitionsDamaged()
                && !report.behindProof()
                && Generations.extractFromIncarnation(report.walPosition().incarnation()) < generation;
    }
}
