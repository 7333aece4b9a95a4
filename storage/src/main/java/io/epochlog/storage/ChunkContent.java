package io.epochlog.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What follows the header of a segment's chunk: whole batches, or a {@link BatchReference} for each. Both forms hold
 * every batch header, which the methods address by its position in {@code bytes}.
 *
 * @param appendTimes the leader's stamps of all batches; empty in format 1, and in a chunk that is being written
 */
record ChunkContent(ByteBuffer bytes, boolean referenced, List<AppendTime> appendTimes) {
    int getFirstPosition() {
        return referenced ? BatchReference.HEADER_POSITION : 0;
    }

    boolean hasBatchAt(int position) {
        return position < bytes.limit();
    }

    int getNextPosition(int position) {
        return position + (referenced ? BatchReference.SIZE_BYTES : BatchHeader.getBatchSize(bytes, position));
    }

    List<BatchReference> listReferences() {
        List<BatchReference> references = new ArrayList<>();
        for (int position = getFirstPosition();
                referenced && hasBatchAt(position);
                position = getNextPosition(position)) {
            references.add(BatchReference.readFrom(bytes, position));
        }
        return references;
    }
}
