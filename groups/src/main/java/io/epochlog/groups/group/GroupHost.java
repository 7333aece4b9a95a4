package io.epochlog.groups.group;

import io.epochlog.groups.log.LiveRecords;
import io.epochlog.groups.log.OffsetMemory;
import io.epochlog.groups.log.OffsetsLogWriter;
import io.epochlog.groups.offsets.OffsetStore;

/** What a {@link GroupMachine} needs from its offsets partition. */
public interface GroupHost {
    LiveRecords getLiveRecords();

    OffsetStore getOffsets();

    OffsetMemory getOffsetMemory();

    int getDeletionMarkerCount(String groupId);

    OffsetsLogWriter getWriter();
}
