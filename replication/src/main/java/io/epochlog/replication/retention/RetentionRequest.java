package io.epochlog.replication.retention;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import java.util.Map;

/** A request between a group's coordinator and a partition's leader. Each can be repeated. */
public sealed interface RetentionRequest {
    /**
     * R11: asks to raise a protected group's released offsets to {@code offsets}. Answered with the released offsets.
     *
     * @param partial whether an offset above the group's committed one releases up to that, instead of nothing
     * @param metadataIndex of an image in which the group protects these topics
     * @param validatesOnly whether to answer what would be released, without a change
     */
    @WireTag(1)
    record Release(
            String groupId,
            Map<PartitionId, Long> offsets,
            boolean partial,
            long metadataIndex,
            @Since(5) boolean validatesOnly)
            implements RetentionRequest {}

    /** Answered with the nonzero bounds of the partitions that the broker leads. */
    @WireTag(2)
    record ListBounds(int brokerId, Bound bound) implements RetentionRequest {}

    /** Ordinals are sent: append only. */
    enum Bound {
        LOG_START,
        HIGH_WATERMARK
    }
}
