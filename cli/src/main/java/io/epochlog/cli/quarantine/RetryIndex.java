package io.epochlog.cli.quarantine;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Recognizes records that their producer sent again. A retry either keeps its producer epoch and sequence, or was renumbered
 * in a higher producer epoch and keeps its timestamp.
 */
final class RetryIndex {
    private final Map<SequenceKey, RecordCopies> copiesBySequence = new HashMap<>();
    private final Map<TimestampKey, NavigableMap<Long, RecordCopies>> producerPositions = new HashMap<>();

    private record SequenceKey(long producerId, UUID contentHash, long producerPosition) {
        SequenceKey(RecordIdentity record) {
            this(record.producerId(), record.contentHash(), record.producerPosition());
        }
    }

    private record TimestampKey(long producerId, UUID contentHash, long timestampMs) {}

    /** Adds a record of the log. */
    void addRecord(RecordIdentity record) {
        RecordCopies copies = new RecordCopies();
        copies.stored = true;
        addCopy(record, copies);
    }

    /** Adds a record that is older than all others, and returns its copies, which include any retry among those. */
    RecordCopies addOriginal(RecordIdentity record) {
        RecordCopies copies = copiesBySequence.get(new SequenceKey(record));
        if (copies == null && record.transactional()) {
            // A transactional producer never renumbers: an equal record in a later epoch is another one.
            copies = new RecordCopies();
        } else if (copies == null) {
            // A renumbered record is the retry of only one original, even if several are equal.
            Map.Entry<Long, RecordCopies> renumbered = getProducerPositions(record)
                    .tailMap(record.getNextEpochPosition(), true)
                    .pollLastEntry();
            copies = renumbered == null ? new RecordCopies() : renumbered.getValue();
        }
        copies.attemptCount++;
        addCopy(record, copies);
        return copies;
    }

    private void addCopy(RecordIdentity record, RecordCopies copies) {
        if (record.producerId() >= 0) {
            copiesBySequence.put(new SequenceKey(record), copies);
            getProducerPositions(record).put(record.producerPosition(), copies);
        }
    }

    private NavigableMap<Long, RecordCopies> getProducerPositions(RecordIdentity record) {
        return producerPositions.computeIfAbsent(
                new TimestampKey(record.producerId(), record.contentHash(), record.timestampMs()),
                _ -> new TreeMap<>());
    }
}
