package io.epochlog.systemtests.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Requires each group to keep receiving and committing each partition. Only seconds in which the partition acknowledged
 * a record count, so an outage of the partition, which {@link StallChecker} measures, is no violation here.
 */
final class ProgressChecker {
    /** A failover can be followed by a rebalance, which takes up to three heartbeat intervals of 5 s. */
    private static final long REBALANCE_SECONDS = 15;

    private final Findings findings;
    private final long maxStalledSeconds;
    private final Set<String> groups = new TreeSet<>();
    /** A program that commits automatically records neither commits nor queries. */
    private final Set<String> groupsWithRecordedCommits = new TreeSet<>();

    private final Map<Integer, Long> acknowledgedEndOffsets = new HashMap<>();
    private final Map<Integer, Long> lastAcknowledgementSeconds = new HashMap<>();
    private final Map<ClientPartition, Position> deliveries = new HashMap<>();
    private final Map<ClientPartition, Position> commits = new HashMap<>();

    private static final class Position {
        private long offset;
        private long stalledSeconds;

        void advanceTo(long newOffset) {
            if (newOffset > offset) {
                offset = newOffset;
                stalledSeconds = 0;
            }
        }
    }

    ProgressChecker(Findings findings, long maxStallMs) {
        this.findings = findings;
        maxStalledSeconds = Math.ceilDiv(maxStallMs, 1_000) + REBALANCE_SECONDS;
    }

    void checkEvents(List<Event> events) {
        events.stream().filter(Event::isFromGroup).forEach(event -> {
            groups.add(event.getGroup());
            if (event.type() == Event.Type.COMMIT || event.type() == Event.Type.QUERY) {
                groupsWithRecordedCommits.add(event.getGroup());
            }
        });
        for (Event event : events) {
            switch (event.type()) {
                case ACKNOWLEDGE -> checkAcknowledgement(event);
                case FETCH -> getPosition(deliveries, event.getGroup(), event).advanceTo(event.offset() + 1);
                case COMMIT_ACKNOWLEDGE ->
                    getPosition(commits, event.getGroup(), event).advanceTo(event.offset());
                default -> {}
            }
        }
    }

    private void checkAcknowledgement(Event event) {
        Long second = event.timeMs() / 1_000;
        if (!second.equals(lastAcknowledgementSeconds.put(event.partition(), second))) {
            long endOffset = acknowledgedEndOffsets.getOrDefault(event.partition(), 0L);
            for (String group : groups) {
                Position delivered = getPosition(deliveries, group, event);
                countSecond(Violation.DELIVERY_STALL, event, group, delivered, endOffset);
                if (groupsWithRecordedCommits.contains(group)) {
                    countSecond(
                            Violation.COMMIT_STALL, event, group, getPosition(commits, group, event), delivered.offset);
                }
            }
        }
        acknowledgedEndOffsets.merge(event.partition(), event.offset() + 1, Math::max);
    }

    private void countSecond(Violation violation, Event event, String group, Position position, long targetOffset) {
        if (position.offset < targetOffset && position.stalledSeconds++ == maxStalledSeconds) {
            findings.addViolation(
                    violation,
                    event,
                    "group=%s stayed at offset=%d for over %d s".formatted(group, position.offset, maxStalledSeconds));
        }
    }

    private static Position getPosition(Map<ClientPartition, Position> positions, String group, Event event) {
        return positions.computeIfAbsent(new ClientPartition(group, event.partition()), _ -> new Position());
    }
}
