package io.epochlog.metadata;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * R17: what keeps a topic's deletions reversible. Times are retention times, and 0 before the retention time has begun.
 *
 * @param deletionIndex that of the name's {@link MetadataRecord.PutDeletedName} while the topic is hidden; otherwise 0
 * @param aliasIds the ID that clients got with each new name, the current one last. With an unchanged ID, a client that still
 *     had it for the old name would write to this topic instead of that name's successor
 * @param limitLoweredTimeMs when a retention limit was last lowered, compaction was turned on, or an undeletion resumed them; or 0
 * @param undeletionBarrier the barrier of the last undeletion (R16), or 0
 */
public record UndeleteState(
        long deletionIndex, long deletionTimeMs, List<UUID> aliasIds, long limitLoweredTimeMs, long undeletionBarrier) {
    public static final UndeleteState NONE = new UndeleteState(0, 0, List.of(), 0, 0);

    public UndeleteState withDeletion(long index, long timeMs) {
        return new UndeleteState(index, timeMs, aliasIds, limitLoweredTimeMs, undeletionBarrier);
    }

    public UndeleteState withUndeletion(long barrier) {
        return new UndeleteState(0, 0, aliasIds, limitLoweredTimeMs, barrier);
    }

    public UndeleteState withAlias(UUID aliasId) {
        return new UndeleteState(
                deletionIndex,
                deletionTimeMs,
                Stream.concat(aliasIds.stream(), Stream.of(aliasId)).toList(),
                limitLoweredTimeMs,
                undeletionBarrier);
    }

    public UndeleteState withLoweredLimit(long timeMs) {
        return new UndeleteState(deletionIndex, deletionTimeMs, aliasIds, timeMs, undeletionBarrier);
    }
}
