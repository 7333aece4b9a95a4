package io.epochlog.storage.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.KeyedLog;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** P4 for batches that compaction has rewritten, and for transactional ones. */
final class RewrittenBatchMatchTest {
    private static final long PRODUCER_ID = 7;
    private static final long TIMESTAMP_MS = 5_000;
    private static final BatchMatch CONFLICT = new BatchMatch.Conflict(false);

    private final StoreFixture fixture = StoreFixture.startStore(1);
    private final KeyedLog log = new KeyedLog(fixture);

    @Test
    void retryOfPartlyCompactedBatchIsNotAppendedAgain() {
        commitAndRemoveFirstRecord();

        assertThat(matchBatch(createBatch(0, "a", "b"))).isEqualTo(new BatchMatch.Stored(0, 2));
    }

    @Test
    void otherRecordsUnderCompactedSequencesAreNotAcknowledged() {
        commitAndRemoveFirstRecord();

        assertThat(matchBatch(createBatch(0, "x", "y"))).isNotInstanceOf(BatchMatch.Stored.class);
    }

    @Test
    void partlyCompactedBatchLeavesDigestOfItsOriginalRecords() {
        commitAndRemoveFirstRecord();
        log.getLog().advanceLogStart(3);
        fixture.evictCache();
        fixture.forceCheckpoint();
        fixture.waitUntil(() -> fixture.listFiles(".segment").isEmpty());

        assertThat(matchBatch(createBatch(0, "a", "b"))).isEqualTo(new BatchMatch.Stored(0, 2));
    }

    @Test
    void transactionMayRepeatTheRecordsOfAnEarlierEpoch() {
        log.commitBatch(createTransactionalBatch(0, 0, "a"));
        log.commitBatch(createTransactionalBatch(0, 1, "b"));
        log.commitBatch(TransactionBatches.createMarker(PRODUCER_ID, 0, false, 0));
        log.commitBatch(createTransactionalBatch(1, 0, "a"));

        assertThat(matchBatch(createTransactionalBatch(1, 1, "b"))).isEqualTo(new BatchMatch.Absent(false));
    }

    private void commitAndRemoveFirstRecord() {
        log.commitBatch(createBatch(0, "a", "b"));
        log.commitRecords("a=2");
        log.compactLog();
    }

    private BatchMatch matchBatch(ByteBuffer batch) {
        return fixture.awaitResult(
                callback -> log.getLog().matchBatch(batch, RetryBehavior.UNKNOWN, GapEvidence.FLAGGED, callback));
    }

    private static ByteBuffer createBatch(int producerEpoch, String... keys) {
        return MemoryRecords.withIdempotentRecords(
                        Compression.NONE, PRODUCER_ID, (short) producerEpoch, 0, createRecords(keys))
                .buffer();
    }

    private static ByteBuffer createTransactionalBatch(int producerEpoch, int sequence, String key) {
        return MemoryRecords.withTransactionalRecords(
                        Compression.NONE, PRODUCER_ID, (short) producerEpoch, sequence, createRecords(key))
                .buffer();
    }

    private static SimpleRecord[] createRecords(String... keys) {
        return Arrays.stream(keys)
                .map(key -> new SimpleRecord(TIMESTAMP_MS, Utils.utf8(key), Utils.utf8("1")))
                .toArray(SimpleRecord[]::new);
    }
}
