package io.epochlog.storage.cache;

import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.Prefetch;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.common.Search;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The location and header fields of a log's most recent batches, in a ring of primitives. Confined to the state thread; a {@link #shareFrom shared} range can be read by any thread until
 * {@link #removeEvicted} passes it, because nothing else overwrites an element.
 *
 * <p>Invariants: the batches are consecutive and end at the log end, and include all that are not yet in segments.
 * {@link #getBaseOffset} and {@link #getCumulativeBytes} also accept the index after the last batch.
 */
public final class CachedBatches {
    private static final int BASE_OFFSET = 0;
    private static final int CUMULATIVE_BYTES = 1;
    private static final int ADDRESS = 2;
    private static final int PRODUCER_ID = 3;
    private static final int PRODUCER_SEQUENCE = 4;
    private static final int APPEND_TIME = 5;
    private static final int MAX_TIMESTAMP = 6;
    private static final int FIELD_COUNT = 7;
    private static final int MIN_CAPACITY = 4;

    private long[] fields = new long[0];
    private int capacity;
    private int start;
    private int count;
    private long endOffset;
    private long endBytes;
    private long lastAppendTimeMs;

    public CachedBatches(RetentionMark end) {
        setEnd(end);
    }

    public int getCount() {
        return count;
    }

    public boolean isAtCapacity() {
        return count == capacity;
    }

    public long getEndOffset() {
        return endOffset;
    }

    /** Returns an arbitrary value, for {@link Prefetch}. */
    public long readNextSlot() {
        return capacity == 0 ? 0 : readSlot(count);
    }

    /** Returns an arbitrary value, for {@link Prefetch}. */
    public long readLastSlot() {
        return count == 0 ? 0 : readSlot(count - 1);
    }

    public long getBaseOffset(int index) {
        return index == count ? endOffset : getField(index, BASE_OFFSET);
    }

    public long getCumulativeBytes(int index) {
        return index == count ? endBytes : getField(index, CUMULATIVE_BYTES);
    }

    public int getSizeBytes(int index) {
        return (int) (getCumulativeBytes(index + 1) - getCumulativeBytes(index));
    }

    public long getAddress(int index) {
        return getField(index, ADDRESS);
    }

    public long getProducerId(int index) {
        return getField(index, PRODUCER_ID);
    }

    /** Includes the records that compaction has removed from the batch. */
    public long getMaxTimestampMs(int index) {
        return getField(index, MAX_TIMESTAMP);
    }

    public long getAppendTimeMs(int index) {
        return getField(index, APPEND_TIME);
    }

    /** Returns the producer's packed epoch and last sequence after the batch. */
    public long getProducerState(int index) {
        long packed = getField(index, PRODUCER_SEQUENCE);
        return ProducerEntry.packState(
                (short) (packed >>> 32), ProducerEntry.addToSequence((int) packed, getRecordCount(index) - 1));
    }

    /** Returns the runs of equal stamps, from the batch that contains {@code offset} to {@code limitOffset}. */
    public List<AppendTime> listAppendTimes(long offset, long limitOffset) {
        List<AppendTime> runs = new ArrayList<>();
        int endIndex = findIndex(limitOffset);
        for (int index = findIndex(offset); index < endIndex; ) {
            long timeMs = getAppendTimeMs(index);
            index = findRunEnd(index, endIndex);
            runs.add(new AppendTime(getBaseOffset(index), timeMs));
        }
        return runs;
    }

    /** Returns the index after the batches that have the stamp of {@code firstIndex}, at most {@code limitIndex}. */
    public int findRunEnd(int firstIndex, int limitIndex) {
        return findEndIndex(firstIndex, getBaseOffset(limitIndex), Integer.MAX_VALUE, getAppendTimeMs(firstIndex));
    }

    public ProducerBatch getProducerBatch(int index) {
        long packed = getField(index, PRODUCER_SEQUENCE);
        return new ProducerBatch((short) (packed >>> 32), (int) packed, getRecordCount(index), getBaseOffset(index));
    }

    /** Returns the boundary after the batch. */
    public RetentionMark getEndMark(int index) {
        return new RetentionMark(getBaseOffset(index + 1), getCumulativeBytes(index + 1), getField(index, APPEND_TIME));
    }

    /** Returns the index of the batch that contains {@code offset}: 0 if it is earlier, the count if it is later. */
    public int findIndex(long offset) {
        // Nearly all searches end near the log end, so an exponential search from there reads the fewest cache lines.
        int highIndex = count;
        int lowIndex = count;
        for (int step = 1; lowIndex > 0 && getBaseOffset(lowIndex) > offset; step *= 2) {
            highIndex = lowIndex - 1;
            lowIndex = Math.max(0, lowIndex - step);
        }
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex + 1) >>> 1;
            if (getBaseOffset(middleIndex) <= offset) {
                lowIndex = middleIndex;
            } else {
                highIndex = middleIndex - 1;
            }
        }
        return lowIndex;
    }

    /** Adds the batch whose header is at {@code position} of {@code source}. Append times never decrease. */
    public void addBatch(ByteBuffer source, int position, long address, long appendTimeMs) {
        if (isAtCapacity()) {
            reallocateFields();
        }
        lastAppendTimeMs = Math.max(lastAppendTimeMs, appendTimeMs);
        int base = getSlot(count++) * FIELD_COUNT;
        fields[base + BASE_OFFSET] = endOffset;
        fields[base + CUMULATIVE_BYTES] = endBytes;
        fields[base + ADDRESS] = address;
        // A marker has no sequence, so it is no part of the producer state.
        fields[base + PRODUCER_ID] = TransactionBatches.isMarker(source, position)
                ? BatchHeader.NO_PRODUCER_ID
                : BatchHeader.getProducerId(source, position);
        fields[base + PRODUCER_SEQUENCE] = ProducerEntry.packState(
                BatchHeader.getProducerEpoch(source, position), BatchHeader.getFirstSequence(source, position));
        fields[base + APPEND_TIME] = lastAppendTimeMs;
        fields[base + MAX_TIMESTAMP] = BatchHeader.getOriginalMaxTimestampMs(source, position);
        endOffset += BatchHeader.getOffsetCount(source, position);
        endBytes += BatchHeader.getBatchSize(source, position);
    }

    /** Adds the producer's batches from {@code offset} on to {@code entry}. */
    public void addProducerBatches(ProducerEntry entry, long offset) {
        for (int index = findIndex(offset); index < count; index++) {
            if (getProducerId(index) == entry.getProducerId()) {
                addToEntry(index, entry);
            }
        }
    }

    public void addToEntry(int index, ProducerEntry entry) {
        long packed = getField(index, PRODUCER_SEQUENCE);
        entry.addBatch((short) (packed >>> 32), (int) packed, getRecordCount(index), getBaseOffset(index));
    }

    /** Copies the batches from {@code firstIndex} to before {@code endIndex} into {@code target}, from its index 0. */
    public void copyBatches(CacheView view, int firstIndex, int endIndex, ByteBuffer target) {
        int position = 0;

        for (int index = firstIndex; index < endIndex; index++) {
            int sizeBytes = getSizeBytes(index);
            view.readBytes(getAddress(index), target, position, sizeBytes);
            position += sizeBytes;
        }
    }

    /** Implements {@code PartitionLog.measureCached}. */
    public int measureBatches(CacheView view, long offset, long limitOffset, int maxBytes) {
        int firstIndex = findIndex(offset);
        if (!isInView(view, firstIndex, offset)) {
            return -1;
        }
        return (int)
                (getCumulativeBytes(findEndIndex(firstIndex, limitOffset, maxBytes)) - getCumulativeBytes(firstIndex));
    }

    /** Implements {@code PartitionLog.copyCached}. */
    public long transferBatches(CacheView view, long offset, int totalBytes, ByteBuffer target) {
        int index = findIndex(offset);
        int endPosition = target.position() + totalBytes;
        for (int position = target.position(); position < endPosition; index++) {
            int sizeBytes = getSizeBytes(index);
            view.readBytes(getAddress(index), target, position, sizeBytes);
            position += sizeBytes;
        }
        target.position(endPosition);
        return getBaseOffset(index);
    }

    /** Implements {@code PartitionLog.findCachedRun}. */
    public boolean findRun(CacheView view, long offset, long limitOffset, int maxBytes, CachedRun run) {
        int firstIndex = findIndex(offset);
        if (!isInView(view, firstIndex, offset)) {
            return false;
        }
        run.setRange(this, firstIndex, findEndIndex(firstIndex, limitOffset, maxBytes, getAppendTimeMs(firstIndex)));
        return true;
    }

    /** Returns the index after the batches from {@code firstIndex} that fit the limits, at least one. */
    public int findEndIndex(int firstIndex, long limitOffset, int maxBytes) {
        return findEndIndex(firstIndex, limitOffset, maxBytes, Long.MAX_VALUE);
    }

    private int findEndIndex(int firstIndex, long limitOffset, int maxBytes, long maxAppendTimeMs) {
        long limitBytes = getCumulativeBytes(firstIndex) + maxBytes;
        int endIndex = firstIndex + 1;
        while (endIndex < count
                && getBaseOffset(endIndex) < limitOffset
                && getAppendTimeMs(endIndex) <= maxAppendTimeMs
                && getCumulativeBytes(endIndex + 1) <= limitBytes) {
            endIndex++;
        }
        return endIndex;
    }

    /** Returns a read-only snapshot of the batches from {@code offset} on, without copying them. */
    public CachedBatches shareFrom(long offset) {
        int firstIndex = findIndex(offset);
        CachedBatches shared = new CachedBatches(new RetentionMark(endOffset, endBytes, lastAppendTimeMs));
        shared.fields = fields;
        shared.capacity = capacity;
        shared.start = getSlot(firstIndex);
        shared.count = count - firstIndex;
        return shared;
    }

    /** Like {@link #shareFrom}, but stays valid. */
    public CachedBatches copyFrom(long offset) {
        CachedBatches copy = shareFrom(offset);
        copy.reallocateFields();
        return copy;
    }

    public void truncateTo(RetentionMark end) {
        count = findIndex(end.offset());
        setEnd(end);
        reallocateFields();
    }

    /** Forgets all batches, and continues at {@code end}. Shared ranges stay valid. */
    public void resetTo(RetentionMark end) {
        count = 0;
        setEnd(end);
        reallocateFields();
    }

    /** Forgets the batches that start below {@code address}. */
    public void removeEvicted(long address) {
        removeFirst(Search.countPrefix(count, index -> getAddress(index) < address));
    }

    /** Forgets the batches that start below {@code offset}, which must be in segments. */
    public void removeBelow(long offset) {
        removeFirst(Search.countPrefix(count, index -> getBaseOffset(index) < offset));
    }

    private void removeFirst(int removedCount) {
        start = getSlot(removedCount);
        count -= removedCount;
    }

    public void releaseUnusedCapacity() {
        if (count * 3L + MIN_CAPACITY < capacity) {
            reallocateFields();
        }
    }

    private boolean isInView(CacheView view, int index, long offset) {
        return offset >= getBaseOffset(index) && getAddress(index) >= view.getStartAddress();
    }

    private void setEnd(RetentionMark end) {
        endOffset = end.offset();
        endBytes = end.cumulativeBytes();
        lastAppendTimeMs = end.appendTimeMs();
    }

    private void reallocateFields() {
        int newCapacity = count + count / 2 + MIN_CAPACITY;
        long[] newFields = new long[newCapacity * FIELD_COUNT];
        int unwrappedCount = Math.min(count, capacity - start);
        System.arraycopy(fields, start * FIELD_COUNT, newFields, 0, unwrappedCount * FIELD_COUNT);
        System.arraycopy(fields, 0, newFields, unwrappedCount * FIELD_COUNT, (count - unwrappedCount) * FIELD_COUNT);
        fields = newFields;
        capacity = newCapacity;
        start = 0;
    }

    private int getSlot(int index) {
        int slot = start + index;
        return slot < capacity ? slot : slot - capacity;
    }

    private long readSlot(int index) {
        int base = getSlot(index) * FIELD_COUNT;
        return fields[base] + fields[base + FIELD_COUNT - 1];
    }

    private int getRecordCount(int index) {
        return (int) (getBaseOffset(index + 1) - getBaseOffset(index));
    }

    private long getField(int index, int field) {
        return fields[getSlot(index) * FIELD_COUNT + field];
    }
}
