package io.epochlog.groups;

import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.groups.offsets.ReleasedOffset;
import io.epochlog.groups.transaction.PendingOffset;
import io.epochlog.groups.transaction.ProducerRegistration;
import java.util.List;

/** The {@link RecordTable}s of one offsets partition. Key types -1 and -2 belong to {@link OffsetRecords}. */
record ShardTables(
        RecordTable<String, ProducerRegistration> registrations,
        RecordTable<Long, PendingOffset> pendingOffsets,
        RecordTable<ReleasedOffset.Key, ReleasedOffset> releasedOffsets) {
    static ShardTables createEmpty() {
        return new ShardTables(
                new RecordTable<>(
                        -3, String.class, ProducerRegistration.CODEC, ProducerRegistration::estimateHeapBytes),
                new RecordTable<>(-4, long.class, PendingOffset.CODEC, offset -> offset.estimateHeapBytes()),
                new RecordTable<>(
                        -5, ReleasedOffset.Key.class, ReleasedOffset.CODEC, ReleasedOffset::estimateHeapBytes));
    }

    List<RecordTable<?, ?>> listTables() {
        return List.of(registrations, pendingOffsets, releasedOffsets);
    }

    long getHeapBytes() {
        return registrations.getHeapBytes() + pendingOffsets.getHeapBytes() + releasedOffsets.getHeapBytes();
    }
}
