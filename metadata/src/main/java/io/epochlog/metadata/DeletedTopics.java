package io.epochlog.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * R12: the committed evidence that topics were deleted, which must outlast any absence of a broker. Immutable.
 *
 * <p>No topic is created with a <i>retired</i> ID. If an image lacks such a topic, it was therefore deleted or never had any
 * data, and needs no tombstone (R15). A topic that a restored or recovered image lacks was created after that image, so its ID is
 * not retired there. Nor is it retired later, because only the activation that a series names retires IDs of it.
 *
 * @param tombstones the deleted topics whose IDs are not retired
 * @param endIndexesBySeries for each series of {@link TopicIds}, the index below which its IDs are retired
 */
record DeletedTopics(PSortedSet<UUID> tombstones, PSortedMap<Long, Long> endIndexesBySeries, DeletedNames names) {
    static final DeletedTopics EMPTY = new DeletedTopics(TreePSet.empty(), TreePMap.empty(), DeletedNames.EMPTY);

    /** {@code topicId} must not be that of an existing topic. */
    boolean containsId(UUID topicId) {
        return isRetired(topicId) || tombstones.contains(topicId);
    }

    DeletedTopics addId(UUID topicId) {
        return isRetired(topicId) ? this : new DeletedTopics(tombstones.plus(topicId), endIndexesBySeries, names);
    }

    DeletedTopics addAliases(Topic topic) {
        DeletedTopics result = this;
        for (UUID aliasId : topic.getUndeleteState().aliasIds()) {
            result = result.addId(aliasId);
        }
        return result;
    }

    DeletedTopics putName(MetadataRecord.PutDeletedName entry) {
        return withNames(names.putEntry(entry));
    }

    DeletedTopics withNames(DeletedNames newNames) {
        return new DeletedTopics(tombstones, endIndexesBySeries, newNames);
    }

    DeletedTopics retireIds(MetadataRecord.RetireTopicIds range) {
        List<UUID> retiredIds = new ArrayList<>();
        for (UUID topicId = tombstones.ceiling(TopicIds.getLowestId(range.series()));
                topicId != null && TopicIds.getSeries(topicId) == range.series();
                topicId = tombstones.higher(topicId)) {
            if (TopicIds.getIndex(topicId) < range.endIndex()) {
                retiredIds.add(topicId);
            }
        }
        return new DeletedTopics(
                tombstones.minusAll(retiredIds), endIndexesBySeries.plus(range.series(), range.endIndex()), names);
    }

    List<MetadataRecord> listRetirements() {
        List<MetadataRecord> records = new ArrayList<>();
        endIndexesBySeries.forEach(
                (series, endIndex) -> records.add(new MetadataRecord.RetireTopicIds(series, endIndex)));
        return records;
    }

    private boolean isRetired(UUID topicId) {
        return TopicIds.getIndex(topicId) < endIndexesBySeries.getOrDefault(TopicIds.getSeries(topicId), 0L);
    }
}
