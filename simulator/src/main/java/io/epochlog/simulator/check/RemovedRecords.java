package io.epochlog.simulator.check;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.quarantine.QuarantineReader;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RetryEvidence;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** The committed records of one partition that forced elections removed. Their offsets stay unused, and a copy survives (R9). */
public final class RemovedRecords {
    private final PartitionId partitionId;
    private final CompactionChecker compaction;
    private final NavigableMap<Long, RemovedBatch> batchesByOffset = new TreeMap<>();

    /** The highest log start of any log, by the last epoch of that log. */
    private final NavigableMap<Integer, Long> logStartsByEpoch = new TreeMap<>();

    RemovedRecords(PartitionId partitionId, CompactionChecker compaction) {
        this.compaction = compaction;
        this.partitionId = partitionId;
    }

    /** Requires each removed batch in the quarantine of one of {@code disks}, unless it expired or was deleted first. */
    public void checkQuarantines(List<SimulatedDisk> disks) {
        if (batchesByOffset.isEmpty()) {
            return;
        }
        Set<ByteBuffer> quarantinedBatches = new HashSet<>();
        disks.forEach(disk -> readQuarantine(disk, quarantinedBatches));
        batchesByOffset.forEach((offset, batch) -> {
            boolean expired = logStartsByEpoch.headMap(batch.forcedEpoch()).values().stream()
                    .anyMatch(logStart -> logStart >= batch.getEndOffset());
            if (!expired
                    && !quarantinedBatches.contains(batch.bytes())
                    && !hasCompactedCopy(batch.bytes(), quarantinedBatches)) {
                throw new PromiseViolation(
                        "quarantine",
                        partitionId,
                        "no disk has the committed batch at offset=" + offset + " that forcedEpoch="
                                + batch.forcedEpoch() + " removed");
            }
        });
    }

    /** Returns whether {@code original} is below the compaction point, and {@code copies} hold each of its live records. */
    private boolean hasCompactedCopy(ByteBuffer original, Set<ByteBuffer> copies) {
        long baseOffset = BatchHeader.getBaseOffset(original, 0);
        Set<Long> copiedOffsets = new HashSet<>();
        for (ByteBuffer copy : copies) {
            if (BatchHeader.getBaseOffset(copy, 0) == baseOffset
                    && BatchHeader.getLeaderEpoch(copy, 0) == BatchHeader.getLeaderEpoch(original, 0)) {
                MemoryRecords.readableRecords(RetryEvidence.toPlainBatches(copy))
                        .records()
                        .forEach(record -> copiedOffsets.add(record.offset()));
            }
        }
        return baseOffset < compaction.getHighestPoint()
                && copiedOffsets.containsAll(compaction.listLiveOffsets(original));
    }

    void addBatch(ByteBuffer batch, int forcedEpoch) {
        batchesByOffset.put(BatchHeader.getBaseOffset(batch, 0), new RemovedBatch(batch, forcedEpoch));
    }

    /** A recovery of the metadata can forget an election that never committed. Its records then stay in the log, unchanged. */
    void forgetBatchesIn(EpochHistory committedHistory) {
        batchesByOffset
                .entrySet()
                .removeIf(entry -> committedHistory.findEpochAt(entry.getKey())
                        == BatchHeader.getLeaderEpoch(entry.getValue().bytes(), 0));
    }

    void recordLogStart(PartitionLog log) {
        long offset = log.getLogStartOffset();
        if (offset > 0) {
            logStartsByEpoch.merge(log.getEpochHistory().getLastEpoch(), offset, Math::max);
        }
    }

    void checkNoOffsetIsReused(ByteBuffer batch, String source) {
        Map.Entry<Long, RemovedBatch> removed = batchesByOffset.lowerEntry(BatchHeader.getEndOffset(batch, 0));
        if (removed != null && removed.getValue().getEndOffset() > BatchHeader.getBaseOffset(batch, 0)) {
            throw new PromiseViolation(
                    "P3",
                    partitionId,
                    source + " reuses offset=" + removed.getKey() + ", whose record forcedEpoch="
                            + removed.getValue().forcedEpoch() + " removed");
        }
    }

    private void readQuarantine(SimulatedDisk disk, Set<ByteBuffer> batches) {
        for (String path : disk.listFiles("quarantine/")) {
            try {
                if (partitionId.equals(QuarantineReader.findPartitionId(path))) {
                    batches.addAll(QuarantineReader.readAllBatches(disk, path));
                }
            } catch (IOException _) {
                // An injected fault has damaged this file, so another disk must have its batches.
            }
        }
    }

    private record RemovedBatch(ByteBuffer bytes, int forcedEpoch) {
        long getEndOffset() {
            return BatchHeader.getEndOffset(bytes, 0);
        }
    }
}
