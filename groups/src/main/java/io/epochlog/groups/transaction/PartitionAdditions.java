package io.epochlog.groups.transaction;

import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.metadata.PartitionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Logs the growth of a large transaction as a registration with only the added partitions. Protocol version 2 adds them one at a
 * time, so whole registrations would take quadratic space.
 */
public final class PartitionAdditions implements RecordTable.DeltaFormat<ProducerRegistration> {
    /** A smaller transaction takes less than 1 KB as a whole. */
    private static final int MIN_PARTITION_COUNT = 32;

    @Override
    public @Nullable ProducerRegistration computeDelta(ProducerRegistration written, ProducerRegistration current) {
        Transaction previous = written.findOngoingTransaction();
        Transaction next = current.findOngoingTransaction();
        if (previous == null
                || next == null
                || previous.number() != next.number()
                || previous.partitionIds().size() < MIN_PARTITION_COUNT) {
            return null;
        }
        List<PartitionId> previousIds = previous.partitionIds();
        List<PartitionId> addedIds = new ArrayList<>();
        int matchCount = 0;
        for (PartitionId partitionId : next.partitionIds()) {
            if (matchCount < previousIds.size() && partitionId.equals(previousIds.get(matchCount))) {
                matchCount++;
            } else {
                addedIds.add(partitionId);
            }
        }
        return matchCount == previousIds.size()
                ? current.withTransaction(next.withPartitions(addedIds), current.updateTimeMs())
                : null;
    }

    @Override
    public ProducerRegistration applyDelta(ProducerRegistration written, ProducerRegistration delta) {
        Transaction previous = Objects.requireNonNull(written.transaction());
        Transaction added = Objects.requireNonNull(delta.transaction());
        return delta.withTransaction(
                added.withPartitions(previous.mergePartitions(added.partitionIds())), delta.updateTimeMs());
    }
}
