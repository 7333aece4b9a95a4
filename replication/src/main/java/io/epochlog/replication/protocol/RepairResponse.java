package io.epochlog.replication.protocol;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.Since;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.SnapshotCopy;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link RepairRequest}, or {@link #EMPTY} if the replica cannot answer now.
 *
 * @param verifiedEndOffset every committed record of the requested range below this offset is intact, or deleted
 */
public record RepairResponse(
        @Nullable RangeCopy range,
        @Nullable SnapshotCopy snapshot,
        @Nullable ByteBuffer producerBlocks,
        @Since(5) long verifiedEndOffset) {
    public static final Codec<RepairResponse> CODEC = Codec.deriveFrom(RepairResponse.class);
    public static final RepairResponse EMPTY = new RepairResponse(null, null, null, 0);

    /** A response is sent in parts, because it can exceed the size limit of a message. An empty part is a heartbeat.
     * {@code featureVersion} is that of the responder's store. */
    public record Part(
            ByteBuffer bytes, boolean last, @Since(4) int featureVersion) {
        public static final Codec<Part> CODEC = Codec.deriveFrom(Part.class);
    }
}
