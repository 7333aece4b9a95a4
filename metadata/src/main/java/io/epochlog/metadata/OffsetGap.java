package io.epochlog.metadata;

import io.epochlog.runtime.codec.Since;
import org.jspecify.annotations.Nullable;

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
 * @param tail of the log that a restore gap follows; null if all its records were committed and decided. Until an epoch starts, its
 *     stable offset is the lowest end of all replicas, or 0 if their last epochs differ
 */
public record OffsetGap(
        int epoch,
        long startOffset,
        long endOffset,
        long deletedOffset,
        @Since(5) boolean uploadsIgnored,
        @Since(5) boolean restore,
        @Since(5) @Nullable UnsettledTail tail) {
    /** More records than any epoch holds. */
    public static final long OFFSET_INCREMENT = 1_000_000_000_000L;

    public OffsetGap(int epoch, long startOffset, long endOffset, long deletedOffset) {
        this(epoch, startOffset, endOffset, deletedOffset, false, false);
    }

    public OffsetGap(
            int epoch, long startOffset, long endOffset, long deletedOffset, boolean uploadsIgnored, boolean restore) {
        this(epoch, startOffset, endOffset, deletedOffset, uploadsIgnored, restore, null);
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
        return new OffsetGap(epoch, newStartOffset, endOffset, deletedOffset, uploadsIgnored, restore, tail);
    }

    public OffsetGap withTail(@Nullable UnsettledTail newTail) {
        return new OffsetGap(epoch, startOffset, endOffset, deletedOffset, uploadsIgnored, restore, newTail);
    }

    public OffsetGap withEpoch(int newEpoch) {
        return new OffsetGap(newEpoch, startOffset, endOffset, deletedOffset, uploadsIgnored, restore, tail);
    }

    public OffsetGap withDeletedOffset(long newDeletedOffset) {
        return new OffsetGap(epoch, startOffset, endOffset, newDeletedOffset, uploadsIgnored, restore, tail);
    }

    public OffsetGap markUploadsIgnored(boolean isRestore) {
        return new OffsetGap(epoch, startOffset, endOffset, deletedOffset, true, isRestore, tail);
    }

    public OffsetGap withEndOffset(long newEndOffset) {
        return new OffsetGap(epoch, startOffset, newEndOffset, deletedOffset, uploadsIgnored, restore, tail);
    }
}
