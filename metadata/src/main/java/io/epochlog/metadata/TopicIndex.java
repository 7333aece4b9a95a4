package io.epochlog.metadata;

import java.util.UUID;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** The indexes of an image's topics. A hidden topic has no entry in {@code idsByName}. Immutable. */
record TopicIndex(PSortedMap<String, UUID> idsByName, PSortedMap<UUID, UUID> idsByAlias, PSortedSet<UUID> hiddenIds) {
    static final TopicIndex EMPTY = new TopicIndex(TreePMap.empty(), TreePMap.empty(), TreePSet.empty());

    TopicIndex addTopic(Topic topic) {
        PSortedMap<UUID, UUID> newAliases = idsByAlias;
        for (UUID aliasId : topic.getUndeleteState().aliasIds()) {
            newAliases = newAliases.plus(aliasId, topic.id());
        }
        return topic.isHidden()
                ? new TopicIndex(idsByName, newAliases, hiddenIds.plus(topic.id()))
                : new TopicIndex(idsByName.plus(topic.name(), topic.id()), newAliases, hiddenIds);
    }

    TopicIndex removeTopic(Topic topic) {
        return new TopicIndex(
                topic.isHidden() ? idsByName : idsByName.minus(topic.name()),
                idsByAlias.minusAll(topic.getUndeleteState().aliasIds()),
                hiddenIds.minus(topic.id()));
    }
}
