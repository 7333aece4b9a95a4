package io.epochlog.metadata;

import io.epochlog.metadata.MetadataRecord.PutDeletedName;
import io.epochlog.metadata.MetadataRecord.RetireTopicNames;
import java.util.List;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * R12: the names under which topics were deleted, so that no name reuses an offset. An entry stays when its name is used again.
 * Immutable.
 *
 * @param minFirstOffset no new topic starts below this offset, which replaces the entries of retired names (R15)
 * @param lastDeletionIndex the highest {@link PutDeletedName#deletionIndex}, or 0
 */
public record DeletedNames(
        PSortedMap<String, PutDeletedName> entriesByName, long minFirstOffset, long lastDeletionIndex) {
    /**
     * The first offset of all names if topics were deleted below feature version 4, which recorded neither names nor offsets. Their
     * records followed offset 0 or a forced election's gap, so they are far from the middle between two gaps.
     */
    public static final long UNRECORDED_NAME_OFFSET = OffsetGap.OFFSET_INCREMENT / 2;

    static final DeletedNames EMPTY = new DeletedNames(TreePMap.empty(), 0, 0);

    /** Returns the offset at which a topic starts if it is now created as {@code topicName}. */
    public long getFirstOffset(String topicName) {
        PutDeletedName entry = entriesByName.get(topicName);
        return Math.max(minFirstOffset, entry == null ? 0 : entry.endOffset());
    }

    /** Returns 0 for a name without an entry. */
    public long getDeletionIndex(String topicName) {
        PutDeletedName entry = entriesByName.get(topicName);
        return entry == null ? 0 : entry.deletionIndex();
    }

    /** Returns false only if it is known that {@code topicName} has had at most one deletion above {@code index}. */
    public boolean mayHaveSeveralDeletionsAbove(String topicName, long index) {
        PutDeletedName entry = entriesByName.get(topicName);
        return entry == null || entry.earlierIndexBound() == 0 || entry.earlierIndexBound() - 1 > index;
    }

    DeletedNames putEntry(PutDeletedName entry) {
        return new DeletedNames(
                entriesByName.plus(entry.topicName(), entry),
                minFirstOffset,
                Math.max(lastDeletionIndex, entry.deletionIndex()));
    }

    DeletedNames retireNames(RetireTopicNames retirement) {
        return new DeletedNames(
                entriesByName.minusAll(retirement.topicNames()),
                Math.max(minFirstOffset, retirement.endOffset()),
                lastDeletionIndex);
    }

    void addRecords(List<MetadataRecord> records) {
        if (minFirstOffset > 0) {
            records.add(new RetireTopicNames(List.of(), minFirstOffset));
        }
        records.addAll(entriesByName.values());
    }
}
