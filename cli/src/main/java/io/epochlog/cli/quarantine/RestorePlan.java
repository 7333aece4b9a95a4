package io.epochlog.cli.quarantine;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.operator.RestoreTarget;
import io.epochlog.cli.quarantine.RemovedBatch.Outcome;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.OffsetGap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Decides which removed records of one partition the log needs, and appends those. Quarantined files also hold records that
 * were never acknowledged, and that their producer has therefore sent again.
 */
final class RestorePlan {
    /** Each attempt takes a round trip, so this bounds the wait for a pause in the producers' writes to a few seconds. */
    private static final int MAX_APPEND_ATTEMPT_COUNT = 1_000;

    private final PartitionQuarantine quarantine;
    private final RestoreTarget target;

    /** The indexes of the records to append, for each batch that has any, in append order. */
    private final NavigableMap<RemovedBatch, BitSet> missingRecords =
            new TreeMap<>(Comparator.comparing(RemovedBatch::position));

    private final Map<Status, Long> recordCounts = new EnumMap<>(Status.class);
    private final Map<Long, List<RecordIdentity>> restoredRecordsByProducerId = new HashMap<>();
    /** The contents that an earlier run restored from a file that is not available now. */
    private final Set<UUID> unattributedContentHashes = new HashSet<>();

    private final Map<LogPosition, List<RecordCopies>> copiesByPosition = new HashMap<>();
    private final RetryIndex retries = new RetryIndex();

    /** Null if records may supersede newer ones, because the topic is not compacted or the operator has consented. */
    private final @Nullable NewerKeys newerKeys;

    /** The offset up to which {@link #newerKeys} knows the log. */
    private long scannedEndOffset;

    private final List<String> problems = new ArrayList<>();

    /** The offset from which the scan has found every record. Compaction may have removed a retry below it. */
    private long compactedEndOffset;

    enum Status {
        /** To be appended. */
        MISSING,
        /** Appended by an earlier run. */
        RESTORED,
        /** Its producer sent it again, and that copy is in the log or is restored instead. */
        RETRIED,
        /** An operator had deleted it before the election. */
        DELETED,
        /** Its transaction was aborted, or has no marker in a file or in the log. */
        UNCOMMITTED,
        /**
         * No forced election removed it, only the log has a commit marker for it, a second copy may have been deleted or compacted, it would supersede a newer record of its
         * key, an equal record was restored from a file that is not available, or an earlier run restored only other records of its batch.
         */
        UNCERTAIN
    }

    /** Reads the log from the first divergence to its end. */
    RestorePlan(PartitionQuarantine quarantine, RestoreTarget target, boolean compacted, boolean includesUncertain) {
        this.quarantine = quarantine;
        this.target = target;
        // An aborted batch is no copy of an equal committed one, so it is not compared.
        List<RemovedBatch> batches = new ArrayList<>();
        for (RemovedBatch batch : resolveOutcomes(quarantine.listBatches())) {
            if (batch.outcome() == Outcome.COMMITTED || batch.outcome() == Outcome.PROBABLY_COMMITTED) {
                batches.add(batch);
            } else {
                recordCounts.merge(Status.UNCOMMITTED, (long) batch.recordCount(), Long::sum);
            }
        }
        newerKeys = compacted && !includesUncertain ? new NewerKeys(batches) : null;
        scanLog(batches);
        // Producers' batches newest first, so that a retry is known before its original. Batches that a further
        // election
        // removed after their restore come last, because their positions do not show the original order.
        List<RemovedBatch> orderedBatches = Stream.concat(
                        batches.reversed().stream().filter(batch -> !batch.isRestoredCopy()),
                        batches.stream().filter(RemovedBatch::isRestoredCopy))
                .toList();
        findCopies(orderedBatches);
        orderedBatches.stream()
                .sorted(Comparator.comparing(batch -> isUncertain(batch) || isRestoredInPart(batch)))
                .forEachOrdered(batch -> classifyRecords(batch, includesUncertain));
    }

    long countRecords(Status status) {
        return recordCounts.getOrDefault(status, 0L);
    }

    /** Returns why records may be missing although the plan does not count them as such. */
    List<String> getProblems() {
        return problems;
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
                    appendBatch(next, bytes);
                    remainingBatches.removeFirst();
                }
            });
            if (first.equals(remainingBatches.peekFirst())) {
                throw new IOException(first.file().getLocation() + " no longer holds the batch at " + first.position());
            }
        }
    }

    /** A producer can write one of the batch's keys at any time, so the leader appends it only directly after the scanned records. */
    private void appendBatch(RemovedBatch batch, ByteBuffer bytes) {
        BitSet indexes = Objects.requireNonNull(missingRecords.get(batch));
        int firstSequence = restoredRecordsByProducerId
                .getOrDefault(batch.restoreProducerId(), List.of())
                .size();
        for (int attempt = 0; attempt < MAX_APPEND_ATTEMPT_COUNT; attempt++) {
            omitSupersededRecords(batch, indexes);
            if (indexes.isEmpty()) {
                return;
            }
            MemoryRecords records =
                    RestoredBatches.createBatch(bytes, indexes, batch.restoreProducerId(), firstSequence);
            OptionalLong baseOffset =
                    target.appendBatch(records, newerKeys == null ? RestoreTarget.ANY_OFFSET : scannedEndOffset);
            if (baseOffset.isPresent()) {
                // Another offset is that of an earlier copy, and the next attempt then finds the records after the
                // scanned ones.
                if (baseOffset.getAsLong() == scannedEndOffset) {
                    scannedEndOffset += indexes.cardinality();
                }
                return;
            }
            for (RecordBatch logBatch : target.fetchBatches(scannedEndOffset).batches()) {
                Objects.requireNonNull(newerKeys).addLogBatch(logBatch);
                scannedEndOffset = logBatch.nextOffset();
            }
        }
        throw new CommandException(
                "producers wrote to this compacted partition during each of attemptCount=" + MAX_APPEND_ATTEMPT_COUNT
                        + " appends, so a restored record could supersede a newer one; pause them, and run the command again");
    }

    private void omitSupersededRecords(RemovedBatch batch, BitSet indexes) {
        for (int index : indexes.stream().toArray()) {
            if (newerKeys != null && newerKeys.hasNewerRecord(batch, index)) {
                indexes.clear(index);
                recordCounts.merge(Status.MISSING, -1L, Long::sum);
                recordCounts.merge(Status.UNCERTAIN, 1L, Long::sum);
            }
        }
    }

    private List<RemovedBatch> resolveOutcomes(List<RemovedBatch> batches) {
        List<RemovedBatch> batchesWithoutMarker = batches.stream()
                .filter(batch -> batch.outcome() == Outcome.UNKNOWN)
                .toList();
        LaterMarkers markers = new LaterMarkers(batchesWithoutMarker, quarantine::findEarlierMarker);
        visitLog(batchesWithoutMarker, (batch, _) -> markers.addLogBatch(batch));
        batchesWithoutMarker.stream()
                .filter(batch -> markers.getOutcome(batch.position()) == Outcome.UNKNOWN)
                .map(RemovedBatch::producerId)
                .distinct()
                .forEach(producerId -> problems.add("removed records of producerId=" + producerId
                        + " have no marker: their transaction has not ended yet, or its marker is lost"));
        return batches.stream()
                .map(batch -> batch.outcome() == Outcome.UNKNOWN
                        ? batch.withDivergenceAndOutcome(batch.divergenceOffset(), markers.getOutcome(batch.position()))
                        : batch)
                .toList();
    }

    /** Passes each batch of the log from the first divergence of {@code batches}, with the end offset of the previous one. */
    private void visitLog(List<RemovedBatch> batches, ObjLongConsumer<RecordBatch> visitor) {
        ReplicaState log = quarantine.getLeaderLog();
        long offset = Math.max(
                log.logStartOffset(),
                batches.stream().mapToLong(RemovedBatch::divergenceOffset).reduce(log.logEndOffset(), Math::min));
        while (quarantine.getGaps().skipForward(offset) < log.logEndOffset()) {
            for (RecordBatch batch : target.fetchBatches(offset).batches()) {
                visitor.accept(batch, offset);
                offset = batch.nextOffset();
            }
        }
        scannedEndOffset = quarantine.getGaps().skipForward(offset);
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
        visitLog(batches, (batch, offset) -> {
            if (producerIds.contains(batch.producerId())) {
                restoredRecordsByProducerId
                        .computeIfAbsent(batch.producerId(), _ -> new ArrayList<>())
                        .addAll(RecordIdentity.listIdentities(batch));
            } else if (RecordIdentity.isRestoreProducerId(batch.producerId())) {
                RecordIdentity.listIdentities(batch).stream()
                        .map(RecordIdentity::contentHash)
                        .filter(contentHashes::contains)
                        .forEach(unattributedContentHashes::add);
            } else if (batch.hasProducerId() && originalProducerIds.contains(batch.producerId())) {
                RecordIdentity.listIdentities(batch).stream()
                        .filter(identity -> contentHashes.contains(identity.contentHash()))
                        .forEach(retries::addRecord);
            }
            if (newerKeys != null) {
                newerKeys.addLogBatch(batch);
            }
            recordCompactedOffsets(offset, batch);
        });
    }

    /** {@code batch} is the first that the log returned from {@code offset} on. */
    private void recordCompactedOffsets(long offset, RecordBatch batch) {
        if (batch.countOrNull() < batch.nextOffset() - batch.baseOffset()) {
            compactedEndOffset = batch.nextOffset();
        } else if (quarantine.getGaps().skipForward(offset) < batch.baseOffset()) {
            compactedEndOffset = batch.baseOffset();
        }
    }

    private void findCopies(List<RemovedBatch> orderedBatches) {
        Map<Long, RemovedBatch> sourcesByProducerId = new HashMap<>();
        for (RemovedBatch batch : orderedBatches) {
            RemovedBatch source = sourcesByProducerId.putIfAbsent(batch.restoreProducerId(), batch);
            List<RecordCopies> copies = source != null && batch.isRestoredCopy()
                    ? matchRestoredRecords(source, batch.identities())
                    : batch.identities().reversed().stream()
                            .map(retries::addOriginal)
                            .toList()
                            .reversed();
            copiesByPosition.put(batch.position(), copies);
            for (int index = 0; index < copies.size(); index++) {
                copies.get(index).deleted |= isDeleted(batch, index);
            }
        }
        restoredRecordsByProducerId.forEach((producerId, records) -> matchRestoredRecords(
                        Objects.requireNonNull(sourcesByProducerId.get(producerId)), records)
                .forEach(copies -> copies.restored = true));
    }

    /** A run omits only records that have another copy or were deleted, so of several equal records the others match first. */
    private List<RecordCopies> matchRestoredRecords(RemovedBatch source, List<RecordIdentity> restoredRecords) {
        Map<Content, Deque<RecordCopies>> candidates = new HashMap<>();
        for (int index = 0; index < source.recordCount(); index++) {
            RecordCopies copies = getCopies(source, index);
            Deque<RecordCopies> equalRecords =
                    candidates.computeIfAbsent(new Content(source.identities().get(index)), _ -> new ArrayDeque<>());
            if (copies.attemptCount > 1 || copies.stored || copies.deleted) {
                equalRecords.addLast(copies);
            } else {
                equalRecords.addFirst(copies);
            }
        }
        return restoredRecords.stream()
                .map(record -> candidates.getOrDefault(new Content(record), new ArrayDeque<>()))
                .map(equalRecords -> equalRecords.isEmpty() ? new RecordCopies() : equalRecords.removeFirst())
                .toList();
    }

    private RecordCopies getCopies(RemovedBatch batch, int index) {
        return Objects.requireNonNull(copiesByPosition.get(batch.position())).get(index);
    }

    private boolean isDeleted(RemovedBatch batch, int index) {
        OffsetGap gap = quarantine.findGap(batch.position());
        return gap != null && batch.identities().get(index).offset() < gap.deletedOffset();
    }

    private boolean isUncertain(RemovedBatch batch) {
        return quarantine.findGap(batch.position()) == null
                || batch.outcome() == Outcome.PROBABLY_COMMITTED
                || Math.max(quarantine.getLeaderLog().logStartOffset(), compactedEndOffset)
                        > quarantine.getGaps().skipForward(batch.divergenceOffset());
    }

    /** The log does not show whether the earlier run omitted the other records as retried, deleted (R17) or uncertain. */
    private boolean isRestoredInPart(RemovedBatch batch) {
        return restoredRecordsByProducerId.containsKey(batch.restoreProducerId());
    }

    private void classifyRecords(RemovedBatch batch, boolean includesUncertain) {
        boolean isBatchUncertain = isUncertain(batch) || isRestoredInPart(batch);
        for (int index = 0; index < batch.recordCount(); index++) {
            if (quarantine.isRetained(batch, batch.identities().get(index).offset())) {
                break;
            }
            RecordCopies copies = getCopies(batch, index);
            boolean mayBeRestored = batch.producerId() >= 0
                    && unattributedContentHashes.contains(
                            batch.identities().get(index).contentHash());
            boolean maySupersedeNewerRecord = newerKeys != null && newerKeys.hasNewerRecord(batch, index);
            Status status;
            if (isDeleted(batch, index)) {
                status = Status.DELETED;
            } else if (copies.stored || copies.deleted || copies.planned) {
                status = Status.RETRIED;
            } else if (copies.restored) {
                status = Status.RESTORED;
            } else if ((isBatchUncertain || mayBeRestored || maySupersedeNewerRecord) && !includesUncertain) {
                status = Status.UNCERTAIN;
            } else {
                status = Status.MISSING;
                missingRecords.computeIfAbsent(batch, _ -> new BitSet()).set(index);
            }
            copies.planned |= status != Status.RETRIED;
            recordCounts.merge(status, 1L, Long::sum);
        }
    }

    private record Content(UUID hash, long timestampMs) {
        Content(RecordIdentity record) {
            this(record.contentHash(), record.timestampMs());
        }
    }
}
