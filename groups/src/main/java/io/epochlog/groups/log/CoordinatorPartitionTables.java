package io.epochlog.groups.log;

import io.epochlog.groups.offsets.DeletionMarker;
import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.groups.offsets.ReleasedOffset;
import io.epochlog.groups.offsets.SavedOffsets;
import io.epochlog.groups.transaction.PartitionAdditions;
import io.epochlog.groups.transaction.PendingOffset;
import io.epochlog.groups.transaction.PostponedMarker;
import io.epochlog.groups.transaction.ProducerRegistration;
import io.epochlog.runtime.codec.Codec;
import java.util.List;

/** The {@link RecordTable}s of one offsets partition. Key types -1 and -2 belong to {@link OffsetRecords}, and -502 to {@link ClassicMemberChange}. */
public record CoordinatorPartitionTables(
        RecordTable<String, ProducerRegistration> registrations,
        RecordTable<Long, PendingOffset> pendingOffsets,
        RecordTable<ReleasedOffset.Key, ReleasedOffset> releasedOffsets,
        RecordTable<DeletionMarker, DeletionMarker> deletionMarkers,
        RecordTable<Long, Long> deletionIndex,
        RecordTable<SavedOffsets.Key, SavedOffsets> hiddenOffsets,
        RecordTable<SavedOffsets.Key, SavedOffsets> deletedOffsets,
        RecordTable<PostponedMarker.Key, PostponedMarker> postponedMarkers) {
    public static CoordinatorPartitionTables createEmpty() {
        return new CoordinatorPartitionTables(
                new RecordTable<>(-3, String.class, ProducerRegistration.CODEC, ProducerRegistration::estimateHeapBytes)
                        .useDeltas(-511, new PartitionAdditions()),
                new RecordTable<>(-4, long.class, PendingOffset.CODEC, offset -> offset.estimateHeapBytes()),
                new RecordTable<>(
                        -5, ReleasedOffset.Key.class, ReleasedOffset.CODEC, ReleasedOffset::estimateHeapBytes),
                new RecordTable<>(-500, DeletionMarker.class, DeletionMarker.CODEC, _ -> DeletionMarker.HEAP_BYTES)
                        .shareKeysWith(marker -> marker),
                new RecordTable<>(-501, long.class, Codec.deriveFrom(long.class), _ -> 100),
                new RecordTable<>(
                                -503, SavedOffsets.Key.class, SavedOffsets.CODEC, SavedOffsets::estimateHiddenHeapBytes)
                        .shareKeysWith(SavedOffsets::key),
                new RecordTable<>(-504, SavedOffsets.Key.class, SavedOffsets.CODEC, SavedOffsets::estimateHeapBytes),
                new RecordTable<>(
                        -510, PostponedMarker.Key.class, PostponedMarker.CODEC, PostponedMarker::estimateHeapBytes));
    }

    public List<RecordTable<?, ?>> listTables() {
        return List.of(
                registrations,
                pendingOffsets,
                releasedOffsets,
                deletionMarkers,
                deletionIndex,
                hiddenOffsets,
                deletedOffsets,
                postponedMarkers);
    }

    long getHeapBytes() {
        return registrations.getHeapBytes()
                + pendingOffsets.getHeapBytes()
                + releasedOffsets.getHeapBytes()
                + deletionMarkers.getHeapBytes()
                + deletionIndex.getHeapBytes()
                + hiddenOffsets.getHeapBytes()
                + deletedOffsets.getHeapBytes()
                + postponedMarkers.getHeapBytes();
    }
}
