package io.epochlog.metadata.disk;

import io.epochlog.metadata.PartitionId;
import java.util.List;
import java.util.stream.Stream;

/**
 * R17: what a purge would free on the shards that are low on space.
 *
 * @param tieredIds the tiered partitions of which they hold hidden records
 * @param sufficientDeletionIndex the hidden topics with a lower deletion index are together too small to end any of the shortages
 */
public record HiddenDataReport(List<PartitionId> tieredIds, long sufficientDeletionIndex) {
    /** That of a shard with enough space. */
    public static final HiddenDataReport NONE = new HiddenDataReport(List.of(), Long.MAX_VALUE);

    public HiddenDataReport mergeWith(HiddenDataReport other) {
        return new HiddenDataReport(
                Stream.concat(tieredIds.stream(), other.tieredIds.stream()).toList(),
                Math.min(sufficientDeletionIndex, other.sufficientDeletionIndex));
    }
}
