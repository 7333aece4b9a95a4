package io.epochlog.simulator.cluster;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.StorageSettings;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The feature version of a run, and how finely it divides its data.
 *
 * @param finalizesUpgrade whether an operator raises {@code initialFeatureVersion} during the faults
 * @param segmentBytes one block gives each chunk its own segment; a large value gives indexes of many pages
 */
public record StorageVariant(
        int initialFeatureVersion, boolean finalizesUpgrade, int segmentBytes, int minPartitionCount) {
    /** The checks of these faults assume the guarantees of version 2 or later. */
    private static final List<FaultKind> LATEST_VERSION_KINDS =
            List.of(FaultKind.FORCED_ELECTION, FaultKind.CONTROLLER_RESTORE, FaultKind.DAMAGE_ON_ALL_BROKERS);

    private static final long FINALIZE_RETRY_INTERVAL_MS = 500;

    /** Uses a generator of its own, so that the variant does not change a seed's other draws. */
    public static StorageVariant drawVariant(long seed, List<FaultKind> kinds) {
        RandomGenerator random = new SplittableRandom(~seed);
        boolean firstVersion = random.nextBoolean() && Collections.disjoint(kinds, LATEST_VERSION_KINDS);
        int segmentBytes = switch (random.nextInt(8)) {
            case 0, 1 -> Disk.BLOCK_SIZE;
            case 2 -> 1 << 20;
            default -> StorageSettings.TINY.segmentBytes();
        };
        boolean finalizesUpgrade = firstVersion && random.nextInt(3) > 0;
        int minPartitionCount = random.nextInt(40) == 0 ? 16 : 1;
        if (!firstVersion && random.nextInt(4) == 0) {
            return new StorageVariant(
                    random.nextInt(FeatureVersion.V2, FeatureVersion.V4),
                    random.nextBoolean(),
                    segmentBytes,
                    minPartitionCount);
        }
        if (!firstVersion && random.nextInt(4) == 0) {
            return new StorageVariant(FeatureVersion.V4, random.nextBoolean(), segmentBytes, minPartitionCount);
        }
        return new StorageVariant(
                firstVersion ? FeatureVersion.V1 : FeatureVersion.LATEST,
                finalizesUpgrade,
                segmentBytes,
                minPartitionCount);
    }

    /** Runs the cluster for {@code durationMs}. The request is repeated, because it is refused while a node is down. */
    public void runWithUpgrade(SimulatedCluster cluster, long durationMs) {
        long remainingMs = finalizesUpgrade ? durationMs * 3 / 4 : 0;
        cluster.getSimulation().runForMs(durationMs - remainingMs);
        for (; remainingMs > 0; remainingMs -= FINALIZE_RETRY_INTERVAL_MS) {
            if (cluster.getImage().getFeatureVersion() < FeatureVersion.LATEST) {
                cluster.getTimeline().recordEvent(null, "finalizing the upgrade");
                cluster.sendRequest(0, new ControllerRequest.FinalizeUpgrade(), _ -> {});
            }
            cluster.getSimulation().runForMs(Math.min(remainingMs, FINALIZE_RETRY_INTERVAL_MS));
        }
    }

    /** Returns the name under which a run that ends at {@code finalFeatureVersion} is counted. */
    public String getCounterName(int finalFeatureVersion) {
        return "runs_from_feature_version_" + initialFeatureVersion + "_to_" + finalFeatureVersion;
    }
}
