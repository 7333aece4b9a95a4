package io.epochlog.metadata;

import io.epochlog.runtime.codec.Since;

/**
 * The offsets that a forced election, a possible restore or a deleted topic of the same name leaves unused, so that no offset ever names two records.
 * Many clients send no epoch, and would miss new records below their position.
 *
 * @param epoch the election's epoch, or the partition's first epoch
 * @param startOffset where the first epoch at or above {@code epoch} starts in the lineage of the last started epoch;
 *     equal to {@code endOffset} until there is one
 * @param endOffset the minimum offset of a record of {@code epoch} or a later epoch
 * @param deletedOffset an operator had deleted the records below this offset before the election, so they are not restored
 *     from quarantine
 * @param uploadsIgnored S19: the operator has preferred the elected log to the uploaded records that it lacks
 * @param restore R16: the election has removed no record, but the logs can be from a backup, whose cluster has used later offsets
 */
public record OffsetGap(
        int epoch,
        long startOffset,
        long endOffset,
        long deletedOffset,
        @Since(5) boolean uploadsIgnored,
        @Since(5) boolean restore) {
    /** More records than any epoch holds. */
    public static final long OFFSET_INCREMENT = 1_000_000_000_000L;

    public OffsetGap(int epoch, long startOffset, long endOffset, long deletedOffset) {
        this(epoch, startOffset, endOffset, deletedOffset, false, false);
    }

    /** Returns the gap with which a partition begins if deleted topics of its name used the offsets below {@code firstOffset}. */
    public static OffsetGap createInitialGap(int firstEpoch, long firstOffset) {
        return new OffsetGap(firstEpoch, 0, firstOffset, firstOffset);
    }

    /** A forced election's gap ends above every record, and so above every deleted one. */
    public boolean isInitial() {
        return deletedOffset == endOffset;
    }

    public OffsetGap withStartOffset(long newStartOffset) {
        return new OffsetGap(epoch, newStartOffset, endOffset, deletedOffset, uploadsIgnored, restore);
    }

    public OffsetGap withEpoch(int newEpoch) {
        return new OffsetGap(newEpoch, startOffset, endOffset, deletedOffset, uploadsIgnored, restore);
    }

    public OffsetGap withDeletedOffset(long newDeletedOffset) {
        return new OffsetGap(epoch, startOffset, endOffset, newDeletedOffset, uploadsIgnored, restore);
    }

    public OffsetGap markUploadsIgnored(boolean isRestore) {
        return new OffsetGap(epoch, startOffset, endOffset, deletedOffset, true, isRestore);
    }

    public OffsetGap withEndOffset(long newEndOffset) {
        return new OffsetGap(epoch, startOffset, newEndOffset, deletedOffset, uploadsIgnored, restore);
    }
}
