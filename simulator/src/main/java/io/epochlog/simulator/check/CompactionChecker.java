package io.epochlog.simulator.check;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.GapBatches;
import io.epochlog.storage.record.RetryEvidence;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Compares what the replicas of one compacted partition hold with the batches that its leaders appended. */
public final class CompactionChecker {
    private final PartitionId partitionId;
    private final Map<Integer, NavigableMap<Long, ByteBuffer>> originalsByEpoch = new HashMap<>();
    private final RemovableRecords removableRecords = new RemovableRecords();
    private final SparedRecords sparedRecords = new SparedRecords();
    private long highestPoint;
    private long highestHorizon;

    /** A marker has neither a key nor a value. */
    private record Entry(
            long offset,
            long timestampMs,
            boolean marker,
            @Nullable ByteBuffer key,
            @Nullable ByteBuffer value) {}

    /** The whole log of one replica, all of it stable, with no pass due. The committed log had {@code endOffset} when its read began. */
    record ReplicaContent(
            String name, long logStartOffset, long endOffset, CompactionState state, ByteBuffer batches) {}

    CompactionChecker(PartitionId partitionId) {
        this.partitionId = partitionId;
    }

    /** Returns an offset from which no replica has removed a record by compaction. */
    public long getHighestPoint() {
        return highestPoint;
    }

    long getHighestHorizon() {
        return highestHorizon;
    }

    void recordSettings(TopicConfig config) {
        sparedRecords.recordSettings(config);
    }

    void recordState(CompactionState state, long nowMs) {
        if (state.point() > highestPoint && sparedRecords.isSpared(state.point(), nowMs)) {
            throw createViolation("point=" + state.point() + " has passed records of the active segment");
        }
        highestPoint = Math.max(highestPoint, state.point());
        highestHorizon = Math.max(highestHorizon, state.horizon());
    }

    /** Notes batches that a leader has just appended. */
    void recordAppends(ByteBuffer batches, long nowMs) {
        for (ByteBuffer batch : splitBatches(batches)) {
            getOriginals(batch).putIfAbsent(BatchHeader.getBaseOffset(batch, 0), batch);
            removableRecords.addBatch(batch);
            sparedRecords.recordBatch(batch, nowMs);
        }
    }

    /** Returns the offsets of the records of {@code original}, an appended batch, that no pass may have removed. */
    List<Long> listLiveOffsets(ByteBuffer original) {
        List<Long> offsets = new ArrayList<>();
        for (Record record : MemoryRecords.readableRecords(original.duplicate()).records()) {
            if (!removableRecords.isRemovable(original, record, highestPoint, highestHorizon)) {
                offsets.add(record.offset());
            }
        }
        return offsets;
    }

    /** Returns whether a pass may have removed the record that the leader of {@code epoch} appended at {@code offset}. */
    boolean mayHaveRemoved(int epoch, long offset) {
        Map.Entry<Long, ByteBuffer> original =
                originalsByEpoch.getOrDefault(epoch, new TreeMap<>()).floorEntry(offset);
        return original != null && !listLiveOffsets(original.getValue()).contains(offset);
    }

    /**
     * Returns the leader epoch by last offset of each batch that a log with {@code history} held from {@code startOffset} up to
     * {@code endOffset} before compaction. Gap batches are excluded.
     */
    public Map<Long, Integer> findOriginalEpochs(EpochHistory history, long startOffset, long endOffset) {
        Map<Long, Integer> epochsByOffset = new TreeMap<>();
        originalsByEpoch.forEach((epoch, originals) -> originals
                .subMap(startOffset, endOffset)
                .forEach((baseOffset, batch) -> {
                    if (!GapBatches.isGapBatch(batch, 0) && history.findEpochAt(baseOffset) == epoch) {
                        epochsByOffset.put(BatchHeader.getEndOffset(batch, 0) - 1, epoch);
                    }
                }));
        return epochsByOffset;
    }

    /** Returns the batches that were appended at the offsets of {@code batches}, whose records must be among theirs. */
    ByteBuffer restoreOriginals(ByteBuffer batches, String source) {
        if (highestPoint == 0) {
            return batches;
        }
        List<ByteBuffer> result = new ArrayList<>();
        for (ByteBuffer batch : splitBatches(batches)) {
            long baseOffset = BatchHeader.getBaseOffset(batch, 0);
            long endOffset = BatchHeader.getEndOffset(batch, 0);
            ByteBuffer originals = baseOffset >= highestPoint
                    ? batch
                    : FileIo.concatenateBuffers(List.copyOf(
                            getOriginals(batch).subMap(baseOffset, endOffset).values()));
            if (!originals.hasRemaining()
                    || BatchHeader.getBaseOffset(originals, 0) != baseOffset
                    || BatchHeader.findEndOffset(originals) != endOffset
                    || !listEntries(originals).containsAll(listEntries(batch))) {
                throw createViolation(source + " has a batch from offset=" + baseOffset + " to endOffset=" + endOffset
                        + " that no leader appended");
            }
            result.add(originals);
        }
        return FileIo.concatenateBuffers(result);
    }

    /**
     * Returns false unless the replicas have the same point and horizon, and no commit came between their reads.
     *
     * @param forced whether an election was forced, which can have lost the records that superseded others
     */
    boolean verifyReplicas(List<ReplicaContent> replicas, boolean forced) {
        if (highestPoint == 0) {
            return true;
        }
        if (replicas.stream()
                        .map(replica -> List.of(
                                replica.endOffset(),
                                replica.state().point(),
                                replica.state().horizon()))
                        .distinct()
                        .count()
                > 1) {
            return false;
        }
        for (ReplicaContent replica : replicas) {
            if (!forced) {
                checkContent(replica);
            }
            checkConvergence(replica, replicas.getFirst());
        }
        return true;
    }

    /** Requires exactly the records that the state calls for. */
    private void checkContent(ReplicaContent replica) {
        List<Entry> effective = listEntries(removeAbortedBatches(restoreOriginals(replica.batches(), replica.name())));
        Map<ByteBuffer, Long> latestOffsets = new HashMap<>();
        effective.stream()
                .filter(entry -> entry.offset() < replica.state().point())
                .forEach(entry -> latestOffsets.put(entry.key(), entry.offset()));
        List<Entry> expected = effective.stream()
                .filter(entry -> entry.key() == null || entry.offset() >= latestOffsets.getOrDefault(entry.key(), 0L))
                .filter(entry -> entry.value() != null
                        || entry.offset() >= replica.state().horizon() - 1)
                .toList();
        compareEntries(
                replica.name(),
                listEntries(removeAbortedBatches(replica.batches())),
                "state=" + replica.state(),
                expected,
                replica.logStartOffset());
    }

    /** T22: equal passes give equal records. */
    private void checkConvergence(ReplicaContent replica, ReplicaContent other) {
        compareEntries(
                replica.name(),
                listEntries(replica.batches()),
                other.name(),
                listEntries(other.batches()),
                Math.max(replica.logStartOffset(), other.logStartOffset()));
    }

    private void compareEntries(
            String name, List<Entry> actual, String reference, List<Entry> expected, long startOffset) {
        List<Long> lostOffsets = listOffsetsNotIn(expected, actual, startOffset);
        List<Long> extraOffsets = listOffsetsNotIn(actual, expected, startOffset);
        if (!lostOffsets.isEmpty()) {
            throw createViolation(name + " lacks the live records at offsets=" + lostOffsets + ", by " + reference);
        }
        if (!extraOffsets.isEmpty()) {
            throw createViolation(name + " has superseded, deleted or aborted records at offsets=" + extraOffsets
                    + ", by " + reference);
        }
    }

    private static List<Long> listOffsetsNotIn(List<Entry> entries, List<Entry> others, long startOffset) {
        Set<Long> otherOffsets = others.stream().map(Entry::offset).collect(Collectors.toSet());
        return entries.stream()
                .map(Entry::offset)
                .filter(offset -> offset >= startOffset && !otherOffsets.contains(offset))
                .toList();
    }

    private static ByteBuffer removeAbortedBatches(ByteBuffer batches) {
        Map<Long, TransactionBatches.Kind> nextMarkers = new HashMap<>();
        List<ByteBuffer> kept = new ArrayList<>();
        for (ByteBuffer batch : splitBatches(batches).reversed()) {
            TransactionBatches.Kind kind = TransactionBatches.getKind(batch, 0);
            long producerId = BatchHeader.getProducerId(batch, 0);
            if (TransactionBatches.isMarker(batch, 0)) {
                nextMarkers.put(producerId, kind);
            }
            if (kind != TransactionBatches.Kind.RECORDS
                    || nextMarkers.get(producerId) != TransactionBatches.Kind.ABORT) {
                kept.add(batch);
            }
        }
        return FileIo.concatenateBuffers(kept.reversed());
    }

    private static List<Entry> listEntries(ByteBuffer batches) {
        List<Entry> entries = new ArrayList<>();
        for (RecordBatch batch : MemoryRecords.readableRecords(RetryEvidence.toPlainBatches(batches))
                .batches()) {
            boolean marker = batch.isControlBatch();
            for (Record record : batch) {
                entries.add(new Entry(
                        record.offset(),
                        record.timestamp(),
                        marker,
                        marker ? null : record.key(),
                        marker ? null : record.value()));
            }
        }
        return entries;
    }

    private static List<ByteBuffer> splitBatches(ByteBuffer batches) {
        List<ByteBuffer> result = new ArrayList<>();
        for (int position = batches.position();
                position < batches.limit();
                position += result.getLast().limit()) {
            result.add(batches.slice(position, BatchHeader.getBatchSize(batches, position)));
        }
        return result;
    }

    private NavigableMap<Long, ByteBuffer> getOriginals(ByteBuffer batch) {
        return originalsByEpoch.computeIfAbsent(BatchHeader.getLeaderEpoch(batch, 0), _ -> new TreeMap<>());
    }

    private PromiseViolation createViolation(String detail) {
        return new PromiseViolation("compaction", partitionId, detail);
    }
}
