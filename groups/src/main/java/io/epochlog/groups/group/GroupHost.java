package io.epochlog.groups.group;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.log.LiveRecords;
import io.epochlog.groups.log.OffsetMemory;
import io.epochlog.groups.log.OffsetsLogWriter;
import io.epochlog.groups.offsets.OffsetStore;

/** What a {@link GroupMachine} needs from its offsets partition. */
public interface GroupHost {
    /** Returns the topics that the offsets partition has reviewed, which can precede those of the {@link GroupContext}. */
    TopicCatalog getTopics();

    LiveRecords getLiveRecords();

    OffsetStore getOffsets();

    OffsetMemory getOffsetMemory();

    int getDeletionMarkerCount(String groupId);

    OffsetsLogWriter getWriter();
}
