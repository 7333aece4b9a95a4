package io.epochlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that each check can fail, by one edit of a valid history. */
class HistoryCheckerTest {
    private static final long MAX_STALL_MS = 5_000;

    /** Fields: timeMs, type, client, partition, offset, leaderEpoch, recordId, checksum. */
    private static final String VALID_HISTORY = """
            0 SEND producer 0 -1 -1 10 110
            1 SEND producer 0 -1 -1 11 111
            2 ACKNOWLEDGE producer 0 0 -1 10 110
            3 ACKNOWLEDGE producer 0 1 -1 11 111
            4 FETCH tail 0 0 1 10 110
            5 FETCH tail 0 1 2 11 111
            6 ASSIGN group/first 0 -1 -1 -1 -1
            7 FETCH group/first 0 0 1 10 110
            8 COMMIT group/first 0 1 -1 -1 -1
            9 COMMIT_ACKNOWLEDGE group/first 0 1 -1 -1 -1
            10 QUERY group/observer -1 -1 -1 -1 -1
            11 COMMITTED_OFFSET group/observer 0 1 -1 -1 -1
            12 ASSIGN group/second 0 -1 -1 -1 -1
            13 FETCH group/second 0 1 2 11 111
            14 QUERY observer -1 -1 -1 -1 -1
            15 END_OFFSET observer 0 2 -1 -1 -1
            16 FINAL_READ final 0 0 1 10 110
            17 FINAL_READ final 0 1 2 11 111
            18 END recorder -1 -1 -1 -1 -1
            """;

    record Edit(Violation expected, String pattern, String replacement) {}

    static Stream<Edit> listEdits() {
        return Stream.of(
                new Edit(Violation.LOST_RECORD, "17 FINAL_READ.*", ""),
                new Edit(Violation.MOVED_RECORD, "ACKNOWLEDGE producer 0 1", "ACKNOWLEDGE producer 0 2"),
                new Edit(Violation.CHANGED_RECORD, "final 0 1 2 11 111", "final 0 1 2 11 999"),
                new Edit(Violation.CHANGED_RECORD, "1 SEND producer 0", "1 SEND producer 1"),
                new Edit(Violation.CHANGED_RECORD, "18 END", "17 FINAL_READ final 0 2 2 12 112\n$0"),
                new Edit(Violation.DIVERGENT_FETCH, "tail 0 1 2 11 111", "tail 0 1 2 11 999"),
                new Edit(Violation.DIVERGENT_FETCH, "tail 0 1 2", "tail 0 1 1"),
                new Edit(Violation.DIVERGENT_FETCH, "6 ASSIGN", "5 FETCH tail 0 2 2 12 112\n$0"),
                new Edit(Violation.UNCOMMITTED_END_OFFSET, "observer 0 2", "observer 0 3"),
                new Edit(Violation.STALE_END_OFFSET, "observer 0 2", "observer 0 1"),
                new Edit(Violation.OFFSET_DISCONTINUITY, "4 FETCH tail.*", ""),
                new Edit(Violation.OFFSET_DISCONTINUITY, "5 FETCH tail.*", "$0\n$0"),
                new Edit(Violation.OFFSET_DISCONTINUITY, "7 FETCH group/first.*", ""),
                new Edit(Violation.OFFSET_DISCONTINUITY, "final 0 1", "final 0 2"),
                new Edit(Violation.EPOCH_REGRESSION, " 0 1 2 11", " 0 1 0 11"),
                new Edit(Violation.DUPLICATE_RECORD, "18 END", "17 FINAL_READ final 0 2 2 11 111\n$0"),
                new Edit(Violation.REORDERED_RECORD, " 11 111", " 9 111"),
                new Edit(Violation.LOST_COMMIT, "group/observer 0 1", "group/observer 0 0"),
                new Edit(Violation.LOST_COMMIT, "13 FETCH", "12 FETCH group/second 0 0 1 10 110\n$0"),
                new Edit(Violation.UNKNOWN_COMMIT, "group/observer 0 1", "group/observer 0 2"),
                new Edit(Violation.UNDELIVERED_RECORD, "13 FETCH.*", ""),
                new Edit(Violation.STALL, "3 ACKNOWLEDGE", "5003 ACKNOWLEDGE"),
                new Edit(Violation.STALL, "5 FETCH", "5005 FETCH"),
                new Edit(Violation.UNDELIVERED_RECORD, "6 ASSIGN", "6 ASSIGN idle/first 0 -1 -1 -1 -1\n$0"),
                new Edit(Violation.UNEXPECTED_ACKNOWLEDGEMENT, "3 ACKNOWLEDGE.*", "$0\n$0"),
                new Edit(Violation.UNEXPECTED_ACKNOWLEDGEMENT, "3 ACKNOWLEDGE producer 0", "3 ACKNOWLEDGE producer 1"),
                new Edit(Violation.RECORD_IN_GAP, "18 END", "17 OFFSET_GAP operator 0 1 -1 1000 -1\n$0"),
                new Edit(Violation.DELIVERY_STALL, "18 END", createBacklog(22, 1, false) + "$0"),
                new Edit(Violation.COMMIT_STALL, "18 END", createBacklog(22, 1, true) + "$0"),
                new Edit(Violation.CLIENT_ERROR, "18 END", "17 CLIENT_ERROR tail 0 -1 -1 -1 -1\n$0"),
                new Edit(Violation.INCOMPLETE_HISTORY, "18 END.*", ""),
                new Edit(Violation.INCOMPLETE_HISTORY, "3 ACKNOWLEDGE.*", ""));
    }

    @Test
    void acceptsValidHistory() {
        assertThat(findViolations(VALID_HISTORY)).isEmpty();
    }

    @Test
    void acceptsAcknowledgementWithoutOffset() {
        assertThat(findViolations(VALID_HISTORY.replace("ACKNOWLEDGE producer 0 1", "ACKNOWLEDGE producer 0 -1")))
                .isEmpty();
    }

    @Test
    void acceptsGroupPauseAtTheLimitAndDuringOutages() {
        for (String backlog :
                List.of(createBacklog(21, 1, false), createBacklog(21, 1, true), createBacklog(3, 600, false))) {
            assertThat(findViolations(VALID_HISTORY.replace("18 END", backlog + "18 END")))
                    .isEmpty();
        }
    }

    @Test
    void acceptsOnlyTheDeclaredOffsetGap() {
        String history = VALID_HISTORY.replace("17 FINAL_READ final 0 1 2 11 111", """
                17 SEND producer 0 -1 -1 12 112
                17 ACKNOWLEDGE producer 0 1000000000000 -1 12 112
                17 FETCH tail 0 1000000000000 3 12 112
                17 FETCH group/second 0 1000000000000 3 12 112
                17 FINAL_READ final 0 1000000000000 3 12 112""");
        String gap = "19 OFFSET_GAP operator %d %d -1 1000000000000 -1";

        assertThat(findViolations(history + gap.formatted(0, 1))).isEmpty();
        for (String declaration : List.of("", gap.formatted(1, 1), gap.formatted(0, 2))) {
            assertThat(findViolations(history + declaration))
                    .contains(Violation.LOST_RECORD, Violation.OFFSET_DISCONTINUITY);
        }
        assertThat(findViolations(history.replaceAll("17 FETCH tail.*", "") + gap.formatted(0, 1)))
                .containsExactly(Violation.UNDELIVERED_RECORD);
    }

    @ParameterizedTest
    @MethodSource("listEdits")
    void detectsViolation(Edit edit) {
        assertThat(findViolations(VALID_HISTORY.replaceAll(edit.pattern(), edit.replacement())))
                .contains(edit.expected());
    }

    @Test
    void coversEveryViolation() {
        assertThat(listEdits().map(Edit::expected)).containsAll(EnumSet.allOf(Violation.class));
    }

    @Test
    void readsOnlyFilesWithHeader(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("history.log");
        Files.writeString(file, ("epochlog-history 1\n\n" + VALID_HISTORY).replace("\n", " \r\n"));
        assertThat(HistoryFile.readEvents(file)).isEqualTo(parseEvents(VALID_HISTORY));

        Files.writeString(file, VALID_HISTORY);
        assertThatThrownBy(() -> HistoryFile.readEvents(file)).hasMessageContaining("does not start with");
    }

    /** Returns records of partition 1 that the group never commits, and receives either at once or at the end. */
    private static String createBacklog(int recordCount, int intervalSeconds, boolean isDeliveredAtOnce) {
        StringBuilder load = new StringBuilder();
        StringBuilder end = new StringBuilder();
        for (int offset = 0; offset < recordCount; offset++) {
            String line = offset * intervalSeconds * 1_000 + " %s 1 " + offset + " 1 " + (100 + offset) + " 0\n";
            load.append(line.formatted("SEND producer"))
                    .append(line.formatted("ACKNOWLEDGE producer"))
                    .append(line.formatted("FETCH tail"));
            (isDeliveredAtOnce ? load : end).append(line.formatted("FETCH group/second"));
            end.append(line.formatted("FINAL_READ final"));
        }
        return load.append(end).toString();
    }

    private static Set<Violation> findViolations(String history) {
        return HistoryReport.checkHistory(parseEvents(history), MAX_STALL_MS).violations();
    }

    private static List<Event> parseEvents(String history) {
        return history.lines()
                .filter(line -> !line.isBlank())
                .map(Event::parseLine)
                .toList();
    }
}
