package io.epochlog.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.TestBatches.Sequence;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.StorageSettings;
import org.junit.jupiter.api.Test;

class CheckpointOverloadTest {
    private static final long CACHE_BYTES = 1 << 20;
    private static final long INTERVAL_BYTES = CACHE_BYTES / 4 * 3;
    private static final int VALUE_BYTES = 20_000;

    private final StoreFixture fixture =
            new StoreFixture(1, StorageSettings.TINY.copyWith(CACHE_BYTES, INTERVAL_BYTES, AdoptionSettings.DEFAULTS));
    private int appendedValueBytes = VALUE_BYTES;

    @Test
    void writersContinueWhileTheStateThreadIsBusy() {
        fixture.openStore();
        for (int index = 0; index < 64; index++) {
            PartitionLog log = fixture.observeLog(StoreFixture.createPartitionId(index));
            log.startEpoch(1);
            TestBatches.appendBatch(log, Sequence.NONE, 1, VALUE_BYTES);
        }
        fixture.waitUntil(() -> !fixture.disk.listFiles("logs").isEmpty());
        fixture.node.stallLoops("state", 1_000);
        fixture.simulation.runForMs(500);
        assertThat(fixture.disk.listFiles("logs"))
                .filteredOn(path -> path.endsWith(".segment"))
                .hasSize(CheckpointPacer.MAX_PENDING_SLICES_PER_WRITER * fixture.settings.writerThreadCount());
    }

    @Test
    void checkpointStartsAtHalfTheCacheOnlyAfterOneThatDelayedAppends() {
        fixture.openStore();
        fixture.getLog().startEpoch(1);
        assertThat(measureIntervalBytes()).isGreaterThanOrEqualTo(INTERVAL_BYTES);

        fixture.node.stallLoops("segment-writer", 1_000);
        while (!fixture.store.isBacklogged()) {
            appendBatch();
        }
        fixture.waitUntil(() -> fixture.getCount("checkpoints") == 2);

        assertThat(measureIntervalBytes()).isBetween(CACHE_BYTES / 2, CACHE_BYTES / 2 + 2 * VALUE_BYTES);
        assertThat(measureIntervalBytes()).isGreaterThanOrEqualTo(INTERVAL_BYTES);
    }

    @Test
    void checkpointStartsBelowHalfTheCacheOnlyWhileCpuTimeIsShort() {
        fixture.openStore();
        fixture.getLog().startEpoch(1);

        fixture.cpuSaturation.recordSample(1_000_000_000, 900_000_000);
        assertThat(measureIntervalBytes()).isBetween(CACHE_BYTES * 2 / 5, CACHE_BYTES / 2);

        fixture.cpuSaturation.recordSample(1_000_000_000, 800_000_000);
        assertThat(measureIntervalBytes()).isGreaterThanOrEqualTo(INTERVAL_BYTES);
    }

    /** Appends slowly until a checkpoint has completed, and returns the uncheckpointed bytes at its start. */
    private long measureIntervalBytes() {
        long checkpointCount = fixture.getCount("checkpoints");
        long uncheckpointedBytes = 0;
        while (fixture.getCount("checkpoints") == checkpointCount) {
            appendBatch();
            uncheckpointedBytes = fixture.node.getMetrics().readGauge("storage_uncheckpointed_bytes");
            fixture.simulation.runForMs(100);
        }
        return uncheckpointedBytes;
    }

    private void appendBatch() {
        TestBatches.appendBatch(fixture.getLog(), Sequence.NONE, 1, appendedValueBytes);
        fixture.awaitDurable();
    }
}
