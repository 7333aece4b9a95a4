package io.epochlog.tiering.format;

import io.epochlog.storage.common.Search;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node of a partition's index, which is an immutable tree. {@code range} holds the batches of a block, and the {@link IndexPage} of any higher node.
 *
 * @param level {@link #BLOCK_LEVEL}, {@link #OBJECT_LEVEL}, or above for a page that is an object of its own
 * @param cumulativeBytes the size of all batches with records up to {@code endOffset}, from an arbitrary origin
 * @param stampMs an upper bound of the leaders' stamps up to {@code endOffset} (R11)
 * @param aborts of a block: the aborted transactions that have records in it
 */
public record IndexEntry(
        int level,
        long startOffset,
        long endOffset,
        long cumulativeBytes,
        long stampMs,
        long maxTimestampMs,
        ObjectRange range,
        List<TransactionRange> aborts) {
    public static final int BLOCK_LEVEL = 0;

    /** A data object holds its blocks, followed by their page. */
    public static final int OBJECT_LEVEL = 1;

    /** Returns the parent of {@code children}, which are consecutive and stored at {@code range}. */
    public static IndexEntry createParent(List<IndexEntry> children, ObjectRange range) {
        IndexEntry last = children.getLast();
        return new IndexEntry(
                last.level + 1,
                children.getFirst().startOffset,
                last.endOffset,
                last.cumulativeBytes,
                last.stampMs,
                findMaxTimestampMs(children),
                range,
                List.of());
    }

    public static long findMaxTimestampMs(List<IndexEntry> entries) {
        return entries.stream().mapToLong(IndexEntry::maxTimestampMs).reduce(Long.MIN_VALUE, Math::max);
    }

    /** Returns the one of the ascending {@code entries} that contains {@code offset}, or null. */
    public static @Nullable IndexEntry findEntryAt(List<IndexEntry> entries, long offset) {
        int index = Search.countPrefix(entries.size(), candidate -> entries.get(candidate).endOffset <= offset);
        return index < entries.size() && entries.get(index).startOffset <= offset ? entries.get(index) : null;
    }

    /** Returns this entry with the size and the age of {@code original}, which it replaces. */
    public IndexEntry withRetentionOf(IndexEntry original) {
        return new IndexEntry(
                level,
                startOffset,
                endOffset,
                original.cumulativeBytes,
                original.stampMs,
                maxTimestampMs,
                range,
                aborts);
    }
}
