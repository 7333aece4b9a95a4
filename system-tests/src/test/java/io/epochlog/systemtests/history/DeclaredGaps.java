package io.epochlog.systemtests.history;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Rewrites a history as if each declared offset gap, and the records that its forced election removed, had never
 * existed. The other checks then require consecutive offsets, so they reject any gap that was not declared.
 */
final class DeclaredGaps {
    private DeclaredGaps() {}

    /** The gaps of a partition are those of its final log, so they do not overlap. */
    static List<Event> removeGaps(List<Event> events, Findings findings) {
        // Removing the highest gap first leaves the offsets of the others valid.
        List<Event> gaps = events.stream()
                .filter(event -> event.type() == Event.Type.OFFSET_GAP)
                .sorted((first, second) -> Long.compare(second.offset(), first.offset()))
                .toList();
        List<Event> remaining = events.stream()
                .filter(event -> event.type() != Event.Type.OFFSET_GAP)
                .toList();
        for (Event gap : gaps) {
            remaining = removeGap(remaining, gap.partition(), gap.offset(), gap.recordId(), findings);
        }
        return remaining;
    }

    private static List<Event> removeGap(
            List<Event> events, int partition, long startOffset, long endOffset, Findings findings) {
        if (startOffset < 0 || endOffset <= startOffset) {
            throw new IllegalArgumentException(
                    "OFFSET_GAP has startOffset=" + startOffset + " and endOffset=" + endOffset);
        }
        List<Event> remaining = new ArrayList<>();
        Set<Long> removedRecordIds = new HashSet<>();
        for (Event event : events) {
            if (event.partition() != partition || event.offset() < startOffset) {
                remaining.add(event);
            } else if (event.offset() >= endOffset) {
                remaining.add(event.withOffset(event.offset() - endOffset + startOffset));
            } else {
                switch (event.type()) {
                    case ACKNOWLEDGE -> removedRecordIds.add(event.recordId());
                    case FETCH -> {}
                    case FINAL_READ ->
                        findings.addViolation(Violation.RECORD_IN_GAP, event, "gapStartOffset=" + startOffset);
                    default -> remaining.add(event.withOffset(startOffset));
                }
            }
        }
        remaining.removeIf(event -> event.type() == Event.Type.SEND && removedRecordIds.contains(event.recordId()));
        return remaining;
    }
}
