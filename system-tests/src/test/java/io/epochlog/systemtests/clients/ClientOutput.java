package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.history.ProgramHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Converts the input and output of a {@link ClientProgram} to a history. */
final class ClientOutput {
    private ClientOutput() {}

    static List<LogRecord> parseRecords(String output) {
        return output.lines()
                .map(line -> line.split(" ", 4))
                .map(fields ->
                        new LogRecord(Integer.parseInt(fields[0]), Long.parseLong(fields[1]), fields[2], fields[3]))
                .toList();
    }

    /** {@code inputLines} are the producer's {@code key:value} lines, and {@code log} is the final log. */
    static void checkHistory(
            List<String> inputLines,
            List<LogRecord> acknowledgements,
            List<LogRecord> deliveries,
            List<LogRecord> log) {
        ProgramHistory history = new ProgramHistory();
        // The client's partitioner is unknown, but it sends all records of a key to one partition.
        Map<String, Integer> partitionsByKey = new HashMap<>();
        log.forEach(record -> partitionsByKey.putIfAbsent(record.key(), record.partition()));
        for (String line : inputLines) {
            String[] fields = line.split(":", 2);
            history.addSend(
                    fields[0], new LogRecord(partitionsByKey.getOrDefault(fields[0], -1), -1, fields[0], fields[1]));
        }
        assertThat(acknowledgements).as("acknowledgements with an offset").allMatch(record -> record.offset() >= 0);
        acknowledgements.forEach(history::addAcknowledgement);
        // The programs do not print assignments, after which a consumer returns to its committed offset.
        Map<Integer, Long> lastOffsets = new HashMap<>();
        for (LogRecord record : deliveries) {
            Long lastOffset = lastOffsets.put(record.partition(), record.offset());
            if (lastOffset != null && record.offset() <= lastOffset) {
                history.addAssignment(record.partition());
            }
            history.addDelivery(record);
        }
        history.assertNoViolation(log);
    }
}
