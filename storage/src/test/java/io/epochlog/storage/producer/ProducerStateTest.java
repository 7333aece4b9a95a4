package io.epochlog.storage.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.TestBatches.Sequence;
import io.epochlog.storage.api.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Deduplication (P4) through truncation, restart, retention and spilling. */
class ProducerStateTest {
    private static final long PRODUCER_ID = 42;

    private final StoreFixture fixture = StoreFixture.startStore(1);

    /** A leader checks and appends all its waiting batches inside the callback, and an append can evict cached batches. */
    @Test
    void recognizesRetryAfterTheOverlayOfALoadedEntryIsEvicted() {
        PartitionLog log = fixture.getLog();
        fixture.appendEpoch(1, 1, 10);
        fixture.forceCheckpoint();
        TestBatches.appendBatch(log, new Sequence(1, 0, 1), 1, 10);
        TestBatches.appendBatch(log, new Sequence(2, 0, 0), 1, 10);
        long checkpointCount = fixture.getCount("checkpoints");
        fixture.store.getOrCreateLog(StoreFixture.createPartitionId(1));
        fixture.store.deleteLog(StoreFixture.createPartitionId(1));

        List<SequenceCheck> results = new ArrayList<>();
        while (fixture.getCount("checkpoints") == checkpointCount) {
            log.loadProducer(1, () -> {
                if (results.isEmpty() && fixture.getCount("checkpoints") > checkpointCount) {
                    for (int sequence = 1; sequence < 200; sequence++) {
                        TestBatches.appendBatch(log, new Sequence(2, 0, sequence), 1, 1_000);
                    }
                    results.add(log.checkSequence(1, (short) 0, 1, 1));
                }
            });
            long nextLoadNanos = fixture.simulation.getNowNanos() + 20_000;
            fixture.simulation.scheduleNanos(20_000, () -> {});
            fixture.waitUntil(() -> fixture.simulation.getNowNanos() >= nextLoadNanos);
        }
        fixture.waitUntil(() -> !results.isEmpty());

        assertThat(results.getFirst()).isIn(new SequenceCheck.NotLoaded(), new SequenceCheck.Duplicate(1));
        assertThat(fixture.checkSequence(log, 1, 0, 1, 1)).isEqualTo(new SequenceCheck.Duplicate(1));
    }

    @Test
    void h18RetryFindsItsOffsetAfterRestartAndIsAppendedAfterTruncation() {
        fixture.appendEpoch(1, 10, 10);
        appendBatch(0, 5);
        assertThat(checkSequence(0, 5)).isEqualTo(new SequenceCheck.Duplicate(10));
        fixture.awaitDurable();
        fixture.restartAfterPowerLoss();
        assertThat(checkSequence(0, 5)).isEqualTo(new SequenceCheck.Duplicate(10));

        fixture.getLog().advanceHighWatermark(15);
        fixture.forceCheckpoint();
        fixture.getLog().startEpoch(2);
        fixture.evictCache();
        assertThat(fixture.listFiles(".producers")).hasSize(1);
        assertThat(checkSequence(0, 5)).isEqualTo(new SequenceCheck.Duplicate(10));

        fixture.awaitCompletion(done -> fixture.getLog().truncate(new LogPosition(1, 10), false, done));
        assertThat(checkSequence(0, 5)).isEqualTo(new SequenceCheck.Next());
        fixture.evictCache();
        assertThat(checkSequence(0, 5)).isEqualTo(new SequenceCheck.Next());
    }

    @Test
    void h19LaterBatchOfUnknownProducerIsGap() {
        fixture.appendEpoch(1, 10, 10);
        assertThat(checkSequence(5, 5)).isEqualTo(new SequenceCheck.Gap());
    }

    @Test
    void h21RetryBehindSixBatchesIsOldDuplicate() {
        fixture.appendEpoch(1, 10, 10);
        for (int sequence = 0; sequence < 35; sequence += 5) {
            appendBatch(sequence, 5);
        }
        assertThat(checkSequence(0, 5)).isEqualTo(new SequenceCheck.OldDuplicate(20));
        fixture.evictCache();
        assertThat(checkSequence(0, 5)).isEqualTo(new SequenceCheck.OldDuplicate(20));
        assertThat(checkSequence(10, 5)).isEqualTo(new SequenceCheck.Duplicate(20));
        assertThat(checkSequence(12, 2)).isEqualTo(new SequenceCheck.OldDuplicate(25));
        assertThat(checkSequence(33, 5)).isEqualTo(new SequenceCheck.Gap());
    }

    @Test
    void h22StateOutlivesOldTimestampsAndRetention() {
        fixture.appendEpoch(1, 10, 10);
        appendBatch(0, 1);
        PartitionLog log = fixture.getLog();
        log.advanceHighWatermark(11);
        long dayMs = TimeUnit.DAYS.toMillis(1);
        assertThat(log.findRetentionOffset(fixture.node.getWallClockMs(), dayMs, -1))
                .as("record timestamps are 0")
                .isZero();
        fixture.node.shiftWallClock(400 * dayMs);
        assertThat(log.findRetentionOffset(fixture.node.getWallClockMs(), dayMs, -1))
                .isEqualTo(11);
        log.advanceLogStart(11);
        fixture.forceCheckpoint();
        assertThat(fixture.listFiles(".segment")).isEmpty();
        fixture.restartAfterPowerLoss();
        fixture.waitUntil(() -> fixture.listFiles(".segment").isEmpty());
        assertThat(checkSequence(0, 1)).isEqualTo(new SequenceCheck.Duplicate(10));
    }

    @Test
    void sequenceWrapsAround() {
        fixture.getLog().startEpoch(1);
        appendBatch(Integer.MAX_VALUE - 3, 2);
        appendBatch(Integer.MAX_VALUE - 1, 4);
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            assertThat(checkSequence(2, 1)).isEqualTo(new SequenceCheck.Next());
            assertThat(checkSequence(3, 1)).isEqualTo(new SequenceCheck.Gap());
            assertThat(checkSequence(Integer.MAX_VALUE - 1, 4)).isEqualTo(new SequenceCheck.Duplicate(2));
            assertThat(checkSequence(Integer.MAX_VALUE - 9, 1)).isEqualTo(new SequenceCheck.OldDuplicate(0));
            fixture.evictCache();
        }
    }

    @Test
    void sequenceThatWasNeverReachedIsNoDuplicate() {
        fixture.getLog().startEpoch(1);
        appendBatch(0, 2);
        assertThat(checkSequence(Integer.MAX_VALUE - 3, 1)).isEqualTo(new SequenceCheck.Gap());
        assertThat(checkSequence(Integer.MAX_VALUE, 2)).isEqualTo(new SequenceCheck.Gap());
    }

    @Test
    void idleProducersSpillAndNewProducersNeedNoRead() {
        int producerCount = 3_000;
        PartitionLog log = fixture.getLog();
        log.startEpoch(1);
        int newProducerLoadCount = 0;
        for (int index = 0; index < producerCount; index++) {
            // IDs arrive out of order, as from several brokers' blocks.
            long producerId = index * 7L % producerCount;
            newProducerLoadCount +=
                    log.checkSequence(producerId, (short) 0, 0, 1) instanceof SequenceCheck.Next ? 0 : 1;
            TestBatches.appendBatch(log, new Sequence(producerId, 0, 0), 1, 10);
            log.advanceHighWatermark(log.getLogEndOffset());
            if (index % 20 == 0) {
                fixture.awaitDurable();
            }
        }
        assertThat(newProducerLoadCount).isLessThan(producerCount / 100);
        assertThat(log.checkSequence(7, (short) 0, 1, 1)).isEqualTo(new SequenceCheck.NotLoaded());
        for (int index = 0; index < producerCount; index += 13) {
            assertThat(fixture.checkSequence(log, index * 7L % producerCount, 0, 0, 1))
                    .isEqualTo(new SequenceCheck.Duplicate(index));
        }
    }

    private void appendBatch(int firstSequence, int recordCount) {
        TestBatches.appendBatch(fixture.getLog(), new Sequence(PRODUCER_ID, 0, firstSequence), recordCount, 10);
    }

    private SequenceCheck checkSequence(int firstSequence, int recordCount) {
        return fixture.checkSequence(fixture.getLog(), PRODUCER_ID, 0, firstSequence, recordCount);
    }
}
