package io.epochlog.storage;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/** The immutable reference for a log. It keeps every batch from offset 0 and computes all answers from them. */
record ModelLog(List<ByteBuffer> batches, List<EpochEntry> history, long logStartOffset) {
    static final ModelLog EMPTY = new ModelLog(List.of(), List.of(), 0);

    long getEndOffset() {
        return batches.isEmpty() ? 0 : BatchHeader.getEndOffset(batches.getLast(), 0);
    }

    int getLastEpoch() {
        return history.isEmpty() ? -1 : history.getLast().epoch();
    }

    ModelLog addBatch(ByteBuffer batch) {
        return new ModelLog(Stream.concat(batches.stream(), Stream.of(batch)).toList(), history, logStartOffset);
    }

    ModelLog addEpoch(int epoch) {
        return new ModelLog(
                batches,
                Stream.concat(history.stream(), Stream.of(new EpochEntry(epoch, getEndOffset())))
                        .toList(),
                logStartOffset);
    }

    ModelLog withLogStart(long offset) {
        return new ModelLog(batches, history, offset);
    }

    ModelLog truncateTo(LogPosition position) {
        return new ModelLog(
                batches.stream()
                        .filter(batch -> BatchHeader.getBaseOffset(batch, 0) < position.offset())
                        .toList(),
                history.stream()
                        .filter(entry -> entry.epoch() <= position.epoch())
                        .toList(),
                logStartOffset);
    }

    List<ByteBuffer> listBatchesFrom(long offset) {
        return batches.stream()
                .filter(batch -> BatchHeader.getEndOffset(batch, 0) > offset)
                .toList();
    }

    /** Returns the positions from {@code minOffset} on, empty epochs included. */
    List<LogPosition> listPositions(long minOffset) {
        return Stream.concat(
                        history.stream().map(entry -> new LogPosition(entry.epoch(), entry.startOffset())),
                        batches.stream()
                                .map(batch -> new LogPosition(
                                        BatchHeader.getLeaderEpoch(batch, 0), BatchHeader.getEndOffset(batch, 0))))
                .filter(position -> position.offset() >= minOffset)
                .sorted()
                .toList();
    }

    /** Returns the producer's batches in its last epoch. */
    List<ByteBuffer> listProducerBatches(long producerId) {
        List<ByteBuffer> all = batches.stream()
                .filter(batch -> BatchHeader.getProducerId(batch, 0) == producerId)
                .toList();
        return all.stream()
                .filter(batch ->
                        BatchHeader.getProducerEpoch(batch, 0) == BatchHeader.getProducerEpoch(all.getLast(), 0))
                .toList();
    }

    TestBatches.Sequence getNextSequence(long producerId) {
        List<ByteBuffer> own = listProducerBatches(producerId);
        if (own.isEmpty()) {
            return new TestBatches.Sequence(producerId, 0, 0);
        }
        ByteBuffer last = own.getLast();
        return new TestBatches.Sequence(
                producerId,
                BatchHeader.getProducerEpoch(last, 0),
                BatchHeader.getFirstSequence(last, 0) + BatchHeader.getOffsetCount(last, 0));
    }

    TimestampLookup findOffsetByTimestamp(long timestampMs, long highWatermark) {
        List<TimestampLookup.Found> records = new ArrayList<>();
        for (ByteBuffer batch : listBatchesFrom(logStartOffset)) {
            for (Record record :
                    MemoryRecords.readableRecords(batch.duplicate()).records()) {
                if (record.offset() >= logStartOffset && record.offset() < highWatermark) {
                    records.add(new TimestampLookup.Found(
                            record.offset(), record.timestamp(), BatchHeader.getLeaderEpoch(batch, 0)));
                }
            }
        }
        long minTimestampMs = timestampMs == TimestampLookup.MAX_TIMESTAMP
                ? records.stream()
                        .mapToLong(TimestampLookup.Found::timestampMs)
                        .max()
                        .orElse(0)
                : timestampMs;
        return records.stream()
                .filter(found -> found.timestampMs() >= minTimestampMs)
                .<TimestampLookup>map(found -> found)
                .findFirst()
                .orElse(new TimestampLookup.NotFound());
    }
}
