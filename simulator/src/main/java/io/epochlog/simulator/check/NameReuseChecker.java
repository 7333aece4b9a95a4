package io.epochlog.simulator.check;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * R12: checks that a topic has no record below an offset that a deleted topic of its name committed. A consumer that has
 * reached that offset would skip the record.
 */
final class NameReuseChecker {
    private final Map<PartitionId, NamedLog> logs = new LinkedHashMap<>();
    private final List<Succession> successions = new ArrayList<>();

    /** R17: a hidden topic can commit further records, which no consumer of its name sees. */
    private final Map<CommittedLog, Long> visibleEndOffsets = new HashMap<>();

    private record NamedLog(Topic topic, CommittedLog committed) {}

    private record Succession(CommittedLog predecessor, CommittedLog successor) {}

    void addPartition(Topic topic, PartitionId partitionId, CommittedLog committed) {
        if (logs.putIfAbsent(partitionId, new NamedLog(topic, committed)) != null) {
            return;
        }
        for (NamedLog other : logs.values()) {
            if (other.topic().name().equals(topic.name()) && !other.topic().id().equals(topic.id())) {
                successions.add(
                        other.topic().firstEpoch() <= topic.firstEpoch()
                                ? new Succession(other.committed(), committed)
                                : new Succession(committed, other.committed()));
            }
        }
    }

    /** {@code topic} is from the leader's metadata. */
    void recordCommit(@Nullable Topic topic, PartitionId partitionId) {
        NamedLog log = Objects.requireNonNull(logs.get(partitionId));
        if (topic == null
                || (!topic.isHidden() && topic.name().equals(log.topic().name()))) {
            visibleEndOffsets.put(log.committed(), log.committed().getEndOffset());
        }
    }

    void checkOffsets() {
        for (Succession succession : successions) {
            long endOffset = visibleEndOffsets.getOrDefault(succession.predecessor(), 0L);
            if (succession.successor().hasRecordsBetween(0, endOffset)) {
                throw succession
                        .successor()
                        .createViolation(
                                "P3", "a record reuses an offset below a deleted topic's endOffset=" + endOffset);
            }
        }
    }
}
