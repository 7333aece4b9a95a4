package io.epochlog.cli.operator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Recognizes records that their producer sent again. A retry either keeps its producer epoch and sequence, or was renumbered
 * in a higher producer epoch and keeps its timestamp.
 */
final class RetryIndex {
    private final Set<SequenceKey> sequenceKeys = new HashSet<>();
    private final Map<TimestampKey, NavigableSet<Long>> producerPositions = new HashMap<>();

    private record SequenceKey(UUID contentHash, long producerPosition) {}

    private record TimestampKey(UUID contentHash, long timestampMs) {}

    void addRecord(RecordIdentity record) {
        sequenceKeys.add(new SequenceKey(record.contentHash(), record.producerPosition()));
        getProducerPositions(record).add(record.producerPosition());
    }

    /** Adds a record that is older than all others, and returns whether one of those is its retry. */
    boolean addOriginal(RecordIdentity record) {
        // A renumbered record is the retry of only one original, even if several are equal.
        boolean isRetried = sequenceKeys.contains(new SequenceKey(record.contentHash(), record.producerPosition()))
                || getProducerPositions(record)
                                .tailSet(record.getNextEpochPosition(), true)
                                .pollLast()
                        != null;
        addRecord(record);
        return isRetried;
    }

    private NavigableSet<Long> getProducerPositions(RecordIdentity record) {
        return producerPositions.computeIfAbsent(
                new TimestampKey(record.contentHash(), record.timestampMs()), _ -> new TreeSet<>());
    }
}
