package io.epochlog.storage.segment;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.Search;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What follows the header of a segment's chunk: whole batches, or a {@link BatchReference} for each. Both forms hold
 * every batch header, which the methods address by its position in {@code bytes}.
 *
 * @param appendTimes the leader's stamps of all batches; empty in format 1, and in a chunk that is being written
 */
public record ChunkContent(ByteBuffer bytes, boolean referenced, List<AppendTime> appendTimes) {
    public int getFirstPosition() {
        return referenced ? BatchReference.HEADER_POSITION : 0;
    }

    public boolean hasBatchAt(int position) {
        return position < bytes.limit();
    }

    public int getNextPosition(int position) {
        return position + (referenced ? BatchReference.SIZE_BYTES : BatchHeader.getBatchSize(bytes, position));
    }

    public List<BatchReference> listReferences() {
        List<BatchReference> references = new ArrayList<>();
        for (int position = getFirstPosition();
                referenced && hasBatchAt(position);
                position = getNextPosition(position)) {
            references.add(BatchReference.readFrom(bytes, position));
        }
        return references;
    }

    /** Compares the leader epochs of the batches in the segment's range with {@code StoredLog.batchEpochs}, as far as those reach. */
    public void verifyEpochs(PartitionId partitionId, Segment segment, List<EpochEntry> batchEpochs)
            throws DamagedDataException {
        for (int position = getFirstPosition(); hasBatchAt(position); position = getNextPosition(position)) {
            long offset = BatchHeader.getBaseOffset(bytes, position);
            int epoch = BatchHeader.getLeaderEpoch(bytes, position);
            int count = Search.countPrefix(
                    batchEpochs.size(), index -> batchEpochs.get(index).startOffset() <= offset);
            if (count > 0
                    && offset >= segment.baseOffset()
                    && offset < segment.endOffset()
                    && epoch != batchEpochs.get(count - 1).epoch()) {
                throw new DamagedDataException("the batch at offset=" + offset + " in path="
                        + segment.getPath(partitionId) + " has epoch=" + epoch + " instead of expectedEpoch="
                        + batchEpochs.get(count - 1).epoch());
            }
        }
    }
}
