package io.epochlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.systemtests.fixture.LogRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Passes the output of an external producer and consumer to the offline checker. Each record has a unique key and value,
 * and is added as a send first. The output has no times, so the caller checks stalls.
 */
public final class ProgramHistory {
    private static final String CONSUMER = "group/member";

    private final List<Event> events = new ArrayList<>();
    private final Map<Content, Long> recordIds = new HashMap<>();

    private record Content(@Nullable String key, @Nullable String value) {}

    /** The log must keep the order of the sends with one {@code orderingKey}. The record's offset is ignored. */
    public void addSend(String orderingKey, LogRecord record) {
        addRecord(Event.Type.SEND, orderingKey, record);
    }

    public void addAcknowledgement(LogRecord record) {
        addRecord(Event.Type.ACKNOWLEDGE, "producer", record);
    }

    /** Allows the next delivery of {@code partition} to return to an earlier offset. */
    public void addAssignment(int partition) {
        events.add(new Event(0, Event.Type.ASSIGN, CONSUMER, partition, -1, -1, -1, -1));
    }

    public void addDelivery(LogRecord record) {
        addRecord(Event.Type.FETCH, CONSUMER, record);
    }

    /** Call once, with the final log. */
    public void assertNoViolation(List<LogRecord> log) {
        // Makes the consumer known even if it received nothing.
        addAssignment(0);
        log.forEach(record -> addRecord(Event.Type.FINAL_READ, "final", record));
        events.add(new Event(0, Event.Type.END, "recorder", -1, -1, -1, -1, -1));
        HistoryReport report = HistoryReport.checkHistory(events, 0);
        assertThat(report.violations()).as(report.text()).isEmpty();
    }

    /** A changed record has an ID that was never sent, so the ID is also its checksum. */
    private void addRecord(Event.Type type, String client, LogRecord record) {
        long recordId =
                recordIds.computeIfAbsent(new Content(record.key(), record.value()), _ -> (long) recordIds.size());
        events.add(new Event(0, type, client, record.partition(), record.offset(), -1, recordId, recordId));
    }
}
