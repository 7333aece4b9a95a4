package io.epochlog.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.SnapshotCopy;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class SnapshotExportTest {
    private static final int BATCH_COUNT = 200;
    private static final int VALUE_BYTES = 4_000;

    /** Each upload exports a snapshot at its end. The second export is measured, since the first loads classes. */
    @Test
    void copiesOnlyLastBatchesOfEachProducerFromCache() {
        StoreFixture fixture = StoreFixture.startStore(1);
        PartitionLog log = fixture.getLog();
        fixture.appendEpoch(1, 1, 10);
        for (int sequence = 0; sequence < BATCH_COUNT; sequence++) {
            TestBatches.appendBatch(log, new TestBatches.Sequence(7, 0, sequence), 1, VALUE_BYTES);
        }
        fixture.awaitDurable();
        log.advanceHighWatermark(log.getLogEndOffset());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        exportSnapshot(fixture, BATCH_COUNT - 1);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        SnapshotCopy copy = exportSnapshot(fixture, BATCH_COUNT);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(BATCH_COUNT * VALUE_BYTES / 2);
        assertThat(copy.snapshot().offset()).isEqualTo(BATCH_COUNT);
    }

    private static SnapshotCopy exportSnapshot(StoreFixture fixture, long offset) {
        return fixture.awaitResult(
                callback -> fixture.store.getRepairSource().readSnapshot(StoreFixture.PARTITION, offset, callback));
    }
}
