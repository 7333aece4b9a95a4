package io.epochlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.systemtests.fixture.LogRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Compares what a {@link ClientProgram} read and printed with the final log, which is sorted by partition and offset. */
final class ClientHistory {
    private ClientHistory() {}

    static List<LogRecord> parseRecords(String output) {
        return output.lines()
                .map(line -> line.split(" ", 4))
                .map(fields ->
                        new LogRecord(Integer.parseInt(fields[0]), Long.parseLong(fields[1]), fields[2], fields[3]))
                .toList();
    }

    /** The log holds every {@code key:value} line exactly once, and the lines of each key in their order. */
    static void checkLog(List<String> inputLines, List<LogRecord> log) {
        assertThat(groupByKey(log.stream()
                        .map(record -> record.key() + ":" + record.value())
                        .toList()))
                .as("the lines of each key in the log")
                .isEqualTo(groupByKey(inputLines));
    }

    /** A consumer may return to a committed offset when it rejoins its group, but never skips or changes a record. */
    static void checkDeliveries(List<LogRecord> deliveries, List<LogRecord> log) {
        Map<Integer, Long> nextOffsets = new HashMap<>();
        for (LogRecord record : deliveries) {
            assertThat(record.offset())
                    .as("the offset of a delivery from partition=%d", record.partition())
                    .isLessThanOrEqualTo(nextOffsets.getOrDefault(record.partition(), 0L));
            nextOffsets.put(record.partition(), record.offset() + 1);
        }
        assertThat(deliveries.stream().distinct().sorted().toList())
                .as("the distinct deliveries")
                .isEqualTo(log);
    }

    private static Map<String, List<String>> groupByKey(List<String> lines) {
        return lines.stream().collect(Collectors.groupingBy(line -> line.substring(0, line.indexOf(':'))));
    }
}
