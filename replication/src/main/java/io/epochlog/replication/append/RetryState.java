package io.epochlog.replication.append;

import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.storage.producer.ProducerBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one leader remembers of its errors to one producer. The log alone decides what is stored, so losing this state
 * costs the producer a retry or a failed batch. Confined to the state thread.
 */
public final class RetryState {
    private static final int MAX_ENTRY_COUNT = 16;

    private record Refusal(ProducerBatch batch, long connectionId) {}

    /** Retriable refusals that no lower batch has followed, ascending. */
    private final List<Refusal> refusals = new ArrayList<>();

    /** The end of the appended batches whose last answer was an error, or -1. */
    private long undecidedEndOffset = -1;

    /** The connection of the last append that needed a comparison. */
    private long connectionId = PartitionLeader.NO_CONNECTION_ID;

    /** The offset of the first such append on that connection. */
    private long connectionStartOffset;

    /** The last transaction marker that this leader has appended for the producer since the first error, or -1. */
    private long markerOffset = -1;

    private boolean sequenceReused;
    private @Nullable ProducerBatch oversizedBatch;
    private int sizeRefusalCount;

    /**
     * Returns whether the batch was refused on this connection, and no lower batch has arrived since. Clients retry their
     * oldest undecided batch first, so no earlier one will follow. A delayed copy is never repeated: its client has left
     * that connection.
     */
    public boolean isRepeated(ProducerBatch batch, long batchConnectionId) {
        return refusals.stream()
                .anyMatch(refusal -> refusal.connectionId() == batchConnectionId
                        && refusal.batch().compareStart(batch) == 0);
    }

    public void removeRefusalsFrom(ProducerBatch batch) {
        refusals.removeIf(refusal -> refusal.batch().compareStart(batch) >= 0);
    }

    public void clearRefusals() {
        refusals.clear();
    }

    /** Follows {@link #removeRefusalsFrom}. The lowest batches are kept, because the client retries those first. */
    public void addRefusal(ProducerBatch batch, long batchConnectionId) {
        refusals.removeIf(refusal ->
                refusal.connectionId() != batchConnectionId || refusal.batch().epoch() != batch.epoch());
        if (refusals.size() == MAX_ENTRY_COUNT) {
            refusals.removeLast();
        }
        refusals.add(new Refusal(batch, batchConnectionId));
    }

    public boolean hasUndecidedBatch() {
        return undecidedEndOffset >= 0;
    }

    public void markUndecided(long endOffset) {
        undecidedEndOffset = Math.max(undecidedEndOffset, endOffset);
    }

    public void markDecided(long endOffset) {
        if (endOffset >= undecidedEndOffset) {
            undecidedEndOffset = -1;
        }
    }

    public long getMarkerOffset() {
        return markerOffset;
    }

    public void setMarkerOffset(long offset) {
        markerOffset = offset;
    }

    public boolean hasReusedSequence() {
        return sequenceReused;
    }

    public void markSequenceReused() {
        sequenceReused = true;
    }

    public boolean isCurrentConnection(long batchConnectionId) {
        return connectionId == batchConnectionId;
    }

    public boolean wasAppendedOnConnection(long offset, long batchConnectionId) {
        return isCurrentConnection(batchConnectionId) && offset >= connectionStartOffset;
    }

    /** After an append from {@code batchConnectionId}, whatever arrives on an earlier connection can be a delayed copy. */
    public void leaveOtherConnection(long batchConnectionId) {
        if (!isCurrentConnection(batchConnectionId)) {
            connectionId = PartitionLeader.NO_CONNECTION_ID;
        }
    }

    public void setConnection(long batchConnectionId, long logEndOffset) {
        if (!isCurrentConnection(batchConnectionId)) {
            connectionId = batchConnectionId;
            connectionStartOffset = logEndOffset;
        }
    }

    /** Returns how often in a row a batch with these sequences was too large. */
    public int addSizeRefusal(ProducerBatch batch) {
        sizeRefusalCount = batch.equals(oversizedBatch) ? sizeRefusalCount + 1 : 1;
        oversizedBatch = batch;
        return sizeRefusalCount;
    }
}
