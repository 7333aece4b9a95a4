package io.epochlog.storage.recovery;

import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.Digests;
import io.epochlog.storage.segment.ChunkContent;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** Computes the digest of a {@link io.epochlog.storage.RangeDigest}. One thread at a time may use it. */
final class HeaderDigest {
    private final MessageDigest digest = Digests.createSha256();

    /** Adds the headers of the batches that end after {@code offset}, and returns their count. */
    int addHeaders(ChunkContent content, long offset) {
        int batchCount = 0;
        for (int position = content.getFirstPosition();
                content.hasBatchAt(position);
                position = content.getNextPosition(position)) {
            if (BatchHeader.getEndOffset(content.bytes(), position) > offset) {
                digest.update(content.bytes().slice(position, BatchHeader.SIZE_BYTES));
                batchCount++;
            }
        }
        return batchCount;
    }

    /** Returns the digest of the headers since the last call. */
    ByteBuffer takeDigest() {
        return ByteBuffer.wrap(digest.digest());
    }
}
