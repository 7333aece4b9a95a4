package io.epochlog.storage.repair;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.file.MirroredRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of the {@code scrub} file. Losing it only repeats work. Times are on the wall clock.
 *
 * @param passStartMs when the running or the last pass began
 * @param lastPassEndMs when the last pass ended, or else when the first began
 * @param cursor null between passes
 */
public record ScrubState(
        long passStartMs,
        long lastPassEndMs,
        long passBytes,
        @Nullable Cursor cursor,
        List<DamageMarks> damage) {
    public static final MirroredRecord<ScrubState> FORMAT =
            new MirroredRecord<>(0x454C5343, 1, Codec.deriveFrom(ScrubState.class));

    /** The part of a log that the pass has yet to read. Logs are read in the order of their partition IDs. */
    public record Cursor(PartitionId partitionId, OffsetRange range) {}

    /** The unrepaired damage of one log. */
    public record DamageMarks(PartitionId partitionId, List<OffsetRange> ranges, boolean prefixDamaged) {}
}
