package io.epochlog.systemtests.history;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The result of checking one history offline. It depends on nothing but the events. */
record HistoryReport(Set<Violation> violations, Map<Event.Type, Integer> eventCounts, String text) {
    static HistoryReport checkHistory(List<Event> recordedEvents, long maxStallMs) {
        Findings findings = new Findings();
        List<Event> events = DeclaredGaps.removeGaps(recordedEvents, findings);
        if (events.isEmpty()) {
            throw new IllegalArgumentException("the history has no events");
        }
        new LogChecker(findings).checkEvents(events);
        new ProgressChecker(findings, maxStallMs).checkEvents(events);
        OffsetChecker offsetChecker = new OffsetChecker(findings);
        StallChecker stallChecker = new StallChecker(findings, maxStallMs);
        Map<Event.Type, Integer> eventCounts = new TreeMap<>();
        for (Event event : events) {
            offsetChecker.checkEvent(event);
            stallChecker.checkEvent(event);
            eventCounts.merge(event.type(), 1, Integer::sum);
        }
        String text = "events: " + eventCounts + "\n" + stallChecker.formatReport() + findings.formatReport() + "\n";
        return new HistoryReport(findings.getViolations(), eventCounts, text);
    }
}
