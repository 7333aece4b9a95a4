package io.epochlog.storage.segment;

import io.epochlog.storage.AppendTime;
import io.epochlog.storage.BatchHeader;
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
}
