package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded runs of {@link ModelChecker}. The property {@code storage.seedCount} sets the number of seeds. */
@ParameterizedClass
@ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2})
@Tag("long")
class StoreModelTest {
    @Parameter
    int featureVersion;

    private static final int SEED_COUNT = Integer.getInteger("storage.seedCount", 60);

    @Test
    void matchesModelThroughCrashes() {
        assertThat(runSeeds(false, false))
                .containsKeys(
                        "storage_checkpoints_total",
                        "storage_segment_reads_total",
                        "storage_segment_truncations_total",
                        "storage_index_rebuilds_total",
                        "storage_producer_loads_total",
                        "storage_producer_table_loads_total",
                        "storage_deleted_files_total",
                        "storage_quarantines_total")
                .doesNotContainKeys("storage_damage_detections_total", "storage_history_repairs_total");
    }

    @Test
    void neverReturnsWrongDataAfterBitFlips() {
        assertThat(runSeeds(true, false)).containsKey("storage_damage_detections_total");
    }

    @Test
    void matchesModelThroughCrashesWithExtents() {
        assertThat(runSeeds(false, true))
                .containsKeys("storage_adopted_bytes_total", "storage_discarded_bytes_total")
                .doesNotContainKeys("storage_damage_detections_total", "storage_history_repairs_total");
    }

    @Test
    void neverReturnsWrongDataAfterBitFlipsWithExtents() {
        assertThat(runSeeds(true, true)).containsKeys("storage_adopted_bytes_total", "storage_damage_detections_total");
    }

    @Test
    void reproducesRunFromSeed() {
        assertThat(runSeed(5, false, true).simulation.getTraceHash())
                .isEqualTo(runSeed(5, false, true).simulation.getTraceHash());
    }

    @Test
    void checkerDetectsLostDurableWrites() {
        StoreFixture fixture = StoreFixture.startStore(1, featureVersion);
        ModelChecker checker = new ModelChecker(fixture);
        SimulatedDisk.Snapshot emptyStore = fixture.disk.captureSnapshot();
        for (int step = 0; step < 30; step++) {
            checker.runOperation();
        }
        fixture.awaitDurable();
        fixture.node.kill();
        fixture.disk.restoreSnapshot(emptyStore);
        assertThatThrownBy(checker::recoverStore).hasMessageContaining("equals no version");
    }

    /** Returns the counters that are not zero. */
    private Map<String, Long> runSeeds(boolean flipBits, boolean adoption) {
        Map<String, Long> counts = new TreeMap<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                runSeed(seed, flipBits, adoption)
                        .node
                        .getMetrics()
                        .getCounts()
                        .forEach((name, count) -> counts.merge(name, count, Long::sum));
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("failure with seed=" + seed, e);
            }
        }
        counts.values().removeIf(count -> count == 0);
        return counts;
    }

    private StoreFixture runSeed(long seed, boolean flipBits, boolean adoption) {
        StoreFixture fixture = new StoreFixture(
                seed, adoption ? StorageSettings.TINY.withAdoption(AdoptionSettings.TINY) : StorageSettings.TINY);
        fixture.featureVersion = featureVersion;
        fixture.openStore();
        RandomGenerator random = fixture.simulation.getRandom();
        fixture.node.setMaxThreadDelayNanos(100_000L << random.nextInt(8));
        ModelChecker checker = new ModelChecker(fixture);
        for (int round = 0; round < 8; round++) {
            if (round == 5 && seed % 2 == 1) {
                // The next start migrates a store of version 1.
                fixture.featureVersion = FeatureVersion.LATEST;
            }
            int fault = flipBits ? 4 : random.nextInt(4);
            if (fault == 0) {
                fixture.disk.crashAfterOperations(random.nextInt(150));
            }
            try {
                for (int remaining = random.nextInt(200); remaining > 0; remaining--) {
                    if (fault == 1 && remaining == 20) {
                        fixture.disk.failNextSync();
                    }
                    checker.runOperation();
                }
                if (flipBits) {
                    checker.flipBit();
                } else if (fault == 2) {
                    fixture.node.kill();
                } else {
                    fixture.node.losePower();
                }
            } catch (StoreFixture.ProcessStoppedException e) {
                assertThat(fault).isLessThan(2);
            }
            checker.recoverStore();
        }
        checker.checkAllLogs();
        return fixture;
    }
}
