package io.epochlog.storage.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.transaction.TransactionRange;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cost of a replay with many concurrent transactions. */
class AbortSearchTest {
    private static final int PRODUCER_COUNT = 400;
    private static final int BATCHES_PER_PRODUCER = 10;

    private final StoreFixture fixture = StoreFixture.startStore(1);

    @BeforeEach
    void storeInterleavedTransactions() {
        fixture.getLog().startEpoch(0);
        for (int sequence = 0; sequence < BATCHES_PER_PRODUCER; sequence++) {
            for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
                appendBatch(MemoryRecords.withTransactionalRecords(
                                Compression.NONE, producerId, (short) 0, sequence, new SimpleRecord(0, new byte[1]))
                        .buffer());
            }
        }
        for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
            appendBatch(TransactionBatches.createMarker(producerId, 0, true, 0));
        }
        fixture.getLog().advanceHighWatermark(fixture.getLog().getLogEndOffset());
        fixture.evictCache();
    }

    @Test
    void secondSearchReusesOutcomesOfFirst() {
        long firstReadCount = countSearchReads(0);

        assertThat(countSearchReads(PRODUCER_COUNT)).isLessThan(firstReadCount / 2);
    }

    /** Returns the number of disk reads that find the outcomes of one batch of each producer, from {@code startOffset}. */
    private long countSearchReads(long startOffset) {
        PartitionLog log = fixture.getLog();
        ByteBuffer batches = ByteBuffer.allocate(100 * PRODUCER_COUNT);
        fixture.readLog(log).stream().skip(startOffset).limit(PRODUCER_COUNT).forEach(batches::put);
        batches.flip();
        fixture.disk.getAccessCounts().resetCounts();
        fixture.<List<TransactionRange>>awaitResult(
                callback -> fixture.loop.execute(() -> log.getTransactions().findAborts(batches, callback)));
        return fixture.disk.getAccessCounts().getReadCount();
    }

    private void appendBatch(ByteBuffer batch) {
        fixture.waitUntil(() -> !fixture.store.isBacklogged());
        BatchHeader.assignPosition(batch, 0, fixture.getLog().getLogEndOffset(), 0);
        fixture.getLog().append(batch, TestBatches.APPEND_TIME_MS);
    }
}
