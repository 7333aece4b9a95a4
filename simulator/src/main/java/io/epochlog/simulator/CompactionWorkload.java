package io.epochlog.simulator;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.StorageVariant;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Makes the topic of a share of the runs a compacted one. */
final class CompactionWorkload {
    /** Every run of these seeds that starts at feature version 2 is compacted, for campaigns that concentrate on compaction. */
    private static final long FIRST_DEDICATED_SEED = 70_000_000;

    private static final long LAST_DEDICATED_SEED = 79_999_999;

    private CompactionWorkload() {}

    /** Uses a generator of its own, so the other seeds keep their schedules. */
    static Map<String, String> drawTopicSettings(long seed, StorageVariant variant) {
        boolean dedicated = seed >= FIRST_DEDICATED_SEED && seed <= LAST_DEDICATED_SEED;
        if ((seed % 5 != 0 && !dedicated) || variant.initialFeatureVersion() < FeatureVersion.V4) {
            return Map.of();
        }
        RandomGenerator random = new SplittableRandom(seed);
        return Map.of(
                "cleanup.policy", random.nextInt(3) == 0 ? "compact,delete" : "compact",
                "delete.retention.ms", String.valueOf(random.nextBoolean() ? 0 : random.nextInt(2_000)),
                "min.compaction.lag.ms", String.valueOf(random.nextBoolean() ? 0 : random.nextInt(200)),
                "max.compaction.lag.ms", String.valueOf(random.nextInt(200, 2_000)),
                "min.cleanable.dirty.ratio", random.nextBoolean() ? "0" : "0.5",
                "segment.ms", String.valueOf(random.nextBoolean() ? 1 : random.nextInt(1, 2_000)),
                "segment.bytes", String.valueOf(random.nextBoolean() ? 14 : random.nextInt(14, 20_000)));
    }
}
