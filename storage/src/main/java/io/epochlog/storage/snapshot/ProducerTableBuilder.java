package io.epochlog.storage.snapshot;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.producer.ProducerIdRanges;
import io.epochlog.storage.producer.ProducerTable;
import io.epochlog.storage.producer.SpilledProducers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds a {@link ProducerTable} of the most recently active producers, in memory proportional to its size. */
public final class ProducerTableBuilder {
    private static final int FILTERED_IDS_PER_RESIDENT = 2;
    private static final int MIN_FILTERED_ID_COUNT = 4_096;

    private final int maxSize;
    private final Map<Long, Resident> residents = new HashMap<>();
    private final List<ProducerIdRanges> unreadRanges = new ArrayList<>();
    private final long[] spilledIds;
    private int spilledCount;
    private ProducerIdRanges overflowRanges = ProducerIdRanges.EMPTY;

    private record Resident(long state, long lastOffset) {}

    public ProducerTableBuilder(int maxSize) {
        this.maxSize = maxSize;
        spilledIds = new long[2 * Math.max(MIN_FILTERED_ID_COUNT, FILTERED_IDS_PER_RESIDENT * maxSize)];
    }

    /** Reads only the newest runs. Call it before {@link #putState}. Blocks. */
    public void addRuns(Disk disk, PartitionId partitionId, List<ProducerRun> runs, ProducerRunPolicy policy)
            throws DamagedDataException {
        long remainingCount = runs.stream().mapToLong(ProducerRun::entryCount).sum();
        int firstIndex = 0;
        for (int index = 0; index < runs.size(); index++) {
            ProducerRun run = runs.get(index);
            if (remainingCount > spilledIds.length && policy.isLarge(run) && run.idRanges() != null) {
                firstIndex = index + 1;
            }
            remainingCount -= run.entryCount();
        }
        for (int index = 0; index < runs.size(); index++) {
            ProducerRun run = runs.get(index);
            if (index < firstIndex && run.idRanges() != null && policy.isLarge(run)) {
                unreadRanges.add(run.idRanges());
                continue;
            }
            ProducerCursor cursor = new ProducerRunCursor(disk, partitionId, run);
            for (ProducerEntry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
                if (index < firstIndex) {
                    // An unread run can have a later state.
                    spillProducer(entry.getProducerId());
                } else {
                    putState(entry.getProducerId(), entry.getState(), entry.getLastBaseOffset());
                }
            }
        }
    }

    /** The calls for one producer are in log order. */
    public void putState(long producerId, long state, long lastOffset) {
        residents.put(producerId, new Resident(state, lastOffset));
        if (residents.size() > 2 * maxSize) {
            spillIdleProducers();
        }
    }

    public ProducerTable buildTable() {
        if (residents.size() > maxSize) {
            spillIdleProducers();
        }
        unreadRanges.add(overflowRanges);
        ProducerTable table = new ProducerTable(new SpilledProducers(sortSpilledIds(spilledCount), unreadRanges));
        residents.forEach((producerId, resident) -> table.putState(producerId, resident.state()));
        return table;
    }

    private void spillIdleProducers() {
        long maxSpilledOffset = residents.values().stream()
                .mapToLong(Resident::lastOffset)
                .sorted()
                .toArray()[residents.size() - maxSize - 1];
        for (var iterator = residents.entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<Long, Resident> entry = iterator.next();
            if (entry.getValue().lastOffset() <= maxSpilledOffset) {
                spillProducer(entry.getKey());
                iterator.remove();
            }
        }
    }

    private void spillProducer(long producerId) {
        if (spilledCount == spilledIds.length) {
            spilledCount /= 2;
            overflowRanges = overflowRanges.addIds(sortSpilledIds(spilledCount));
            System.arraycopy(spilledIds, spilledCount, spilledIds, 0, spilledCount);
        }
        spilledIds[spilledCount++] = producerId;
    }

    private long[] sortSpilledIds(int count) {
        return Arrays.stream(spilledIds, 0, count).sorted().toArray();
    }
}
