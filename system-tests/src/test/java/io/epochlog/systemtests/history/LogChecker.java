package io.epochlog.systemtests.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks sends, acknowledgements and fetches against the final log (P1 to P4). */
final class LogChecker {
    private final Findings findings;
    private final Map<Long, Event> sends = new HashMap<>();
    private final Map<Long, Event> finalRecords = new HashMap<>();
    private final Map<Integer, List<Event>> finalLogs = new HashMap<>();
    private final Map<ClientPartition, Long> lastRecordIds = new HashMap<>();
    private final Map<String, Map<Integer, Long>> fetchedEndOffsets = new TreeMap<>();

    LogChecker(Findings findings) {
        this.findings = findings;
    }

    void checkEvents(List<Event> events) {
        for (Event event : events) {
            switch (event.type()) {
                case SEND -> sends.put(event.recordId(), event);
                case FINAL_READ -> checkFinalRecord(event);
                default -> {}
            }
        }
        Set<Long> unacknowledgedIds = new HashSet<>(sends.keySet());
        for (Event event : events) {
            switch (event.type()) {
                case ACKNOWLEDGE -> {
                    Event send = sends.get(event.recordId());
                    if (!unacknowledgedIds.remove(event.recordId())
                            || send.partition() != event.partition()
                            || send.checksum() != event.checksum()) {
                        findings.addViolation(Violation.UNEXPECTED_ACKNOWLEDGEMENT, event, "send=" + send);
                    }
                    checkAcknowledgement(event);
                }
                case ASSIGN -> fetchedEndOffsets.computeIfAbsent(event.getGroup(), _ -> new HashMap<>());
                case FETCH -> checkFetch(event);
                case END_OFFSET -> checkEndOffset(event);
                case CLIENT_ERROR -> findings.addViolation(Violation.CLIENT_ERROR, event, "the cause is on stderr");
                default -> {}
            }
        }
        Event lastEvent = events.getLast();
        if (lastEvent.type() != Event.Type.END || sends.isEmpty() || !unacknowledgedIds.isEmpty()) {
            findings.addViolation(
                    Violation.INCOMPLETE_HISTORY,
                    lastEvent,
                    "sendCount=" + sends.size() + " unacknowledgedCount=" + unacknowledgedIds.size());
        }
        fetchedEndOffsets.forEach((group, endOffsets) -> finalLogs.forEach((partition, log) -> {
            if (endOffsets.getOrDefault(partition, 0L) < log.size()) {
                findings.addViolation(Violation.UNDELIVERED_RECORD, log.getLast(), "group=" + group);
            }
        }));
    }

    private void checkFinalRecord(Event record) {
        List<Event> log = finalLogs.computeIfAbsent(record.partition(), _ -> new ArrayList<>());
        if (record.offset() != log.size()) {
            findings.addViolation(Violation.OFFSET_DISCONTINUITY, record, "expectedOffset=" + log.size());
        }
        if (!log.isEmpty() && record.leaderEpoch() < log.getLast().leaderEpoch()) {
            findings.addViolation(Violation.EPOCH_REGRESSION, record, "previous=" + log.getLast());
        }
        log.add(record);
        Event firstCopy = finalRecords.putIfAbsent(record.recordId(), record);
        Event send = sends.get(record.recordId());
        if (firstCopy != null) {
            findings.addViolation(Violation.DUPLICATE_RECORD, record, "firstCopy=" + firstCopy);
        } else if (send == null || send.partition() != record.partition() || send.checksum() != record.checksum()) {
            findings.addViolation(Violation.CHANGED_RECORD, record, "send=" + send);
        } else {
            Long previousId = lastRecordIds.put(ClientPartition.fromClient(send), record.recordId());
            if (previousId != null && previousId > record.recordId()) {
                findings.addViolation(Violation.REORDERED_RECORD, record, "previousRecordId=" + previousId);
            }
        }
    }

    private void checkAcknowledgement(Event acknowledgement) {
        Event record = finalRecords.get(acknowledgement.recordId());
        if (record == null) {
            findings.addViolation(Violation.LOST_RECORD, acknowledgement, "is not in the final log");
        } else if (acknowledgement.offset() >= 0 && acknowledgement.offset() != record.offset()) {
            findings.addViolation(Violation.MOVED_RECORD, acknowledgement, "finalOffset=" + record.offset());
        }
    }

    private void checkFetch(Event fetch) {
        fetchedEndOffsets
                .computeIfAbsent(fetch.getGroup(), _ -> new HashMap<>())
                .merge(fetch.partition(), fetch.offset() + 1, Math::max);
        List<Event> log = finalLogs.getOrDefault(fetch.partition(), List.of());
        Event expected = fetch.offset() < log.size() ? log.get((int) fetch.offset()) : null;
        if (expected == null
                || expected.recordId() != fetch.recordId()
                || expected.checksum() != fetch.checksum()
                || expected.leaderEpoch() != fetch.leaderEpoch()) {
            findings.addViolation(Violation.DIVERGENT_FETCH, fetch, "expected=" + expected);
        }
    }

    private void checkEndOffset(Event endOffset) {
        int finalEndOffset =
                finalLogs.getOrDefault(endOffset.partition(), List.of()).size();
        if (endOffset.offset() > finalEndOffset) {
            findings.addViolation(Violation.UNCOMMITTED_END_OFFSET, endOffset, "finalEndOffset=" + finalEndOffset);
        }
    }
}
