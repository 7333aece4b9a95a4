package io.epochlog.cli.operator;

import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.OffsetGap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Decides which removed records of one partition the log needs, and appends those. Quarantined files also hold records that
 * were never acknowledged, and that their producer has therefore sent again.
 */
final class RestorePlan {
    private final PartitionQuarantine quarantine;
    private final RestoreTarget target;

    /** The indexes of the records to append, for each batch that has any, in append order. */
    private final NavigableMap<RemovedBatch, BitSet> missingRecords =
            new TreeMap<>(Comparator.comparing(RemovedBatch::position));

    private final Map<Status, Long> recordCounts = new EnumMap<>(Status.class);
    private final Set<Long> restoredProducerIds = new HashSet<>();
    private final Set<Long> plannedProducerIds = new HashSet<>();
    private final RetryIndex retries = new RetryIndex();

    enum Status {
        /** To be appended. */
        MISSING,
        /** Appended by an earlier run. */
        RESTORED,
        /** Its producer sent it again, and that copy is in the log or is restored instead. */
        RETRIED,
        /** An operator had deleted it before the election. */
        DELETED,
        /** Its transaction was aborted, or no file holds its commit marker. */
        UNCOMMITTED,
        /** No forced election removed it, or the part of the log that would hold a second copy has been deleted. */
        UNCERTAIN
    }

    /** Reads the log from the first divergence to its end. */
    RestorePlan(PartitionQuarantine quarantine, RestoreTarget target, boolean includesUncertain) {
        this.quarantine = quarantine;
        this.target = target;
        List<RemovedBatch> batches = quarantine.listBatches();
        scanLog(batches);
        // Newest first, so that a retry is known before its original.
        batches.reversed().forEach(batch -> classifyRecords(batch, includesUncertain));
    }

    long countRecords(Status status) {
        return recordCounts.getOrDefault(status, 0L);
    }

    /** Appends in the original order. Each run of batches from one file takes one pass over that file. */
    void appendMissingRecords() throws IOException {
        Deque<RemovedBatch> remainingBatches = new ArrayDeque<>(missingRecords.keySet());
        while (!remainingBatches.isEmpty()) {
            RemovedBatch first = remainingBatches.getFirst();
            first.file().visitBatches(bytes -> {
                RemovedBatch next = remainingBatches.peekFirst();
                if (next != null
                        && next.position().equals(RemovedBatch.readPosition(bytes))
                        && next.restoreProducerId() == RecordIdentity.deriveRestoreProducerId(bytes)) {
                    target.appendBatch(rebuildBatch(next, RemovedBatch.decodeBatch(bytes)));
                    remainingBatches.removeFirst();
                }
            });
            if (first.equals(remainingBatches.peekFirst())) {
                throw new IOException(first.file().getLocation() + " no longer holds the batch at " + first.position());
            }
        }
    }

    private void scanLog(List<RemovedBatch> batches) {
        Set<Long> producerIds =
                batches.stream().map(RemovedBatch::restoreProducerId).collect(Collectors.toSet());
        Set<Long> originalProducerIds =
                batches.stream().map(RemovedBatch::producerId).collect(Collectors.toSet());
        Set<UUID> contentHashes = batches.stream()
                .flatMap(batch -> batch.identities().stream())
                .map(RecordIdentity::contentHash)
                .collect(Collectors.toSet());
        ReplicaState log = quarantine.getLeaderLog();
        long offset = Math.max(
                log.logStartOffset(),
                batches.stream().mapToLong(RemovedBatch::divergenceOffset).reduce(log.logEndOffset(), Math::min));
        while (quarantine.getGaps().skipForward(offset) < log.logEndOffset()) {
            for (RecordBatch batch : target.fetchBatches(offset).batches()) {
                if (producerIds.contains(batch.producerId())) {
                    restoredProducerIds.add(batch.producerId());
                }
                if (originalProducerIds.contains(batch.producerId())) {
                    RecordIdentity.listIdentities(batch).stream()
                            .filter(identity -> contentHashes.contains(identity.contentHash()))
                            .forEach(retries::addRecord);
                }
                offset = batch.nextOffset();
            }
        }
    }

    private void classifyRecords(RemovedBatch batch, boolean includesUncertain) {
        if (batch.outcome() != RemovedBatch.Outcome.COMMITTED) {
            recordCounts.merge(Status.UNCOMMITTED, (long) batch.recordCount(), Long::sum);
            return;
        }
        OffsetGap gap = quarantine.findGap(batch.position());
        boolean isUncertain = gap == null
                || quarantine.getLeaderLog().logStartOffset()
                        > quarantine.getGaps().skipForward(batch.divergenceOffset());
        boolean hasLaterCopy = !plannedProducerIds.add(batch.restoreProducerId());
        for (int index = batch.recordCount() - 1; index >= 0; index--) {
            boolean isRetried = !batch.identities().isEmpty()
                    && retries.addOriginal(batch.identities().get(index));
            Status status;
            if (gap != null && batch.position().offset() + index < gap.deletedOffset()) {
                status = Status.DELETED;
            } else if (isRetried || hasLaterCopy) {
                status = Status.RETRIED;
            } else if (restoredProducerIds.contains(batch.restoreProducerId())) {
                status = Status.RESTORED;
            } else if (isUncertain && !includesUncertain) {
                status = Status.UNCERTAIN;
            } else {
                status = Status.MISSING;
                missingRecords.computeIfAbsent(batch, _ -> new BitSet()).set(index);
            }
            recordCounts.merge(status, 1L, Long::sum);
        }
    }

    private MemoryRecords rebuildBatch(RemovedBatch removed, RecordBatch batch) {
        BitSet indexes = Objects.requireNonNull(missingRecords.get(removed));
        List<SimpleRecord> records = new ArrayList<>();
        for (Record record : batch) {
            if (indexes.get((int) (record.offset() - batch.baseOffset()))) {
                records.add(new SimpleRecord(record));
            }
        }
        return MemoryRecords.withIdempotentRecords(
                Compression.of(batch.compressionType()).build(),
                removed.restoreProducerId(),
                (short) 0,
                0,
                records.toArray(SimpleRecord[]::new));
    }
}
