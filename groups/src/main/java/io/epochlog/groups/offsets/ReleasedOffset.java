package io.epochlog.groups.offsets;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Codec;

/**
 * R11: the offset below which a protected group has allowed a partition's records to be deleted.
 *
 * @param metadataIndex of an image with the protection; a later image without it ends the release's effect
 */
public record ReleasedOffset(Key key, long offset, long metadataIndex) {
    public static final Codec<ReleasedOffset> CODEC = Codec.deriveFrom(ReleasedOffset.class);

    /** A group and a partition that it protects. */
    public record Key(String groupId, PartitionId partitionId) {}

    public long estimateHeapBytes() {
        return 220L + 3L * key.groupId().length();
    }
}
