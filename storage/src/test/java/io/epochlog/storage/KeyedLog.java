package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RetryEvidence;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** Writes, compacts and reads the keyed records of a fixture's log. A record is written as {@code key=value}, and a tombstone as {@code key}. */
public record KeyedLog(StoreFixture fixture) {
    public PartitionLog getLog() {
        return fixture.getLog();
    }

    public CompactionState getState() {
        return getLog().getCompaction().getState();
    }

    /** Commits one batch per record. */
    public void commitRecords(String... records) {
        for (String record : records) {
            commitBatch(MemoryRecords.withRecords(Compression.NONE, parseRecords(record))
                    .buffer());
        }
    }

    /** The timestamps are the offsets that the records get if they are committed next. */
    public SimpleRecord[] parseRecords(String... records) {
        return IntStream.range(0, records.length)
                .mapToObj(index -> {
                    String[] fields = records[index].split("=", 2);
                    return new SimpleRecord(
                            getLog().getLogEndOffset() + index,
                            fields[0].isEmpty() ? null : Utils.utf8(fields[0]),
                            fields.length == 1 ? null : Utils.utf8(fields[1]));
                })
                .toArray(SimpleRecord[]::new);
    }

    public void commitBatch(ByteBuffer batch) {
        PartitionLog log = getLog();
        if (log.getEndPosition().epoch() < 0) {
            log.startEpoch(1);
        }
        fixture.waitUntil(() -> !fixture.store.isBacklogged());
        BatchHeader.assignPosition(
                batch, 0, log.getLogEndOffset(), log.getEndPosition().epoch());
        log.append(batch, TestBatches.APPEND_TIME_MS);
        log.advanceHighWatermark(log.getLogEndOffset());
    }

    public void raisePoint(long point) {
        getLog().getCompaction().setState(getState().raisePoint(point));
    }

    public void compactLog() {
        raisePoint(getLog().getLogEndOffset());
        awaitPasses();
    }

    public void expireTombstones() {
        getLog().getCompaction().setState(getState().raiseHorizon(Long.MAX_VALUE));
        awaitPasses();
    }

    public void awaitPasses() {
        fixture.waitUntil(() -> !getState().isPassDue());
        fixture.awaitDurable();
    }

    /** Returns each record as {@code offset:record}, or null if a read fails. Requires contiguous, intact batches. */
    public List<String> readRecords() {
        List<String> records = new ArrayList<>();
        long nextOffset = -1;
        for (ByteBuffer bytes : fixture.readLog(getLog())) {
            RecordBatch batch = MemoryRecords.readableRecords(RetryEvidence.toPlainBatches(bytes))
                    .batches()
                    .iterator()
                    .next();
            batch.ensureValid();
            assertThat(nextOffset).isIn(-1L, batch.baseOffset());
            nextOffset = batch.nextOffset();
            for (Record record : batch) {
                if (record.offset() >= getLog().getLogStartOffset()) {
                    records.add(record.offset() + ":" + (batch.isControlBatch() ? "marker" : formatRecord(record)));
                }
            }
        }
        return nextOffset == getLog().getLogEndOffset() ? records : null;
    }

    /** Waits for repairs and passes. */
    public List<String> awaitRecords() {
        for (int attempt = 0; attempt < 300 && readRecords() == null; attempt++) {
            fixture.simulation.runForMs(100);
        }
        awaitPasses();
        return readRecords();
    }

    private static String formatRecord(Record record) {
        return (record.hasKey() ? Utils.utf8(record.key()) : "")
                + (record.hasValue() ? "=" + Utils.utf8(record.value()) : "");
    }
}
