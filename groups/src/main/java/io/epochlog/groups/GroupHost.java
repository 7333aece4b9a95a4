package io.epochlog.groups;

import io.epochlog.groups.offsets.OffsetStore;

/** What a {@link GroupMachine} needs from its offsets partition. */
interface GroupHost {
    LiveRecords getLiveRecords();

    OffsetStore getOffsets();

    OffsetMemory getOffsetMemory();

    OffsetsLogWriter getWriter();
}
