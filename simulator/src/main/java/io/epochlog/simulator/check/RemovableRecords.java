package io.epochlog.simulator.check;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/** Decides from the batches that one partition's leaders appended which records a pass on any replica can have removed. */
final class RemovableRecords {
    /** Most partitions are not compacted, and need no index. */
    private final List<ByteBuffer> unindexedBatches = new ArrayList<>();

    private final Map<ByteBuffer, NavigableSet<Long>> offsetsByKey = new HashMap<>();
    private final Map<Long, NavigableMap<LogPosition, TransactionBatches.Kind>> markersByProducerId = new HashMap<>();

    void addBatch(ByteBuffer batch) {
        unindexedBatches.add(batch);
    }

    /** Returns whether {@code record} of the appended {@code batch} is superseded or aborted below {@code point}, or has expired. */
    boolean isRemovable(ByteBuffer batch, Record record, long point, long horizon) {
        if (record.offset() >= point) {
            return false;
        }
        unindexedBatches.forEach(this::indexBatch);
        unindexedBatches.clear();
        if (TransactionBatches.isMarker(batch, 0)) {
            return record.offset() < horizon;
        }
        Long nextOffset =
                offsetsByKey.getOrDefault(record.key(), new TreeSet<>()).higher(record.offset());
        return (nextOffset != null && nextOffset < point)
                || (!record.hasValue() && record.offset() < horizon)
                || (TransactionBatches.isTransactional(batch, 0) && mayBeAborted(batch));
    }

    /** An election can remove a marker, so the first one after {@code batch} in each leader epoch counts. */
    private boolean mayBeAborted(ByteBuffer batch) {
        Map<Integer, TransactionBatches.Kind> kindsByEpoch = new HashMap<>();
        getMarkers(batch).tailMap(getPosition(batch)).forEach((position, kind) -> {
            if (position.offset() > BatchHeader.getBaseOffset(batch, 0)) {
                kindsByEpoch.putIfAbsent(position.epoch(), kind);
            }
        });
        return kindsByEpoch.containsValue(TransactionBatches.Kind.ABORT);
    }

    private void indexBatch(ByteBuffer batch) {
        if (TransactionBatches.isMarker(batch, 0)) {
            getMarkers(batch).put(getPosition(batch), TransactionBatches.getKind(batch, 0));
            return;
        }
        for (Record record : MemoryRecords.readableRecords(batch.duplicate()).records()) {
            if (record.hasKey()) {
                offsetsByKey.computeIfAbsent(record.key(), _ -> new TreeSet<>()).add(record.offset());
            }
        }
    }

    private NavigableMap<LogPosition, TransactionBatches.Kind> getMarkers(ByteBuffer batch) {
        return markersByProducerId.computeIfAbsent(BatchHeader.getProducerId(batch, 0), _ -> new TreeMap<>());
    }

    private static LogPosition getPosition(ByteBuffer batch) {
        return new LogPosition(BatchHeader.getLeaderEpoch(batch, 0), BatchHeader.getBaseOffset(batch, 0));
    }
}
