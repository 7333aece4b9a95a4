package io.epochlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the checker fails, by editing a valid history: transactions 0 and 2 commit, and transaction 1 aborts. */
class TransactionCheckerTest {
    private static final String HISTORY = "STABLE_OFFSET p 0 -1;COMMIT_REQUESTED p 0;COMMITTED p 0;STABLE_OFFSET p 1 0;"
            + "STABLE_OFFSET p 2 0;COMMIT_REQUESTED p 2;" + formatReads(0) + formatReads(2);

    @Test
    void acceptsValidHistory() {
        assertThat(findViolations(HISTORY)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "READ p 2 3 a;, '', atomicity",
        "READ p 2 \\d+ b;, '', atomicity",
        "COMMIT_REQUESTED p 2;, '', aborted read",
        "COMMIT_REQUESTED p 2;, FENCED p 2;$0, fencing",
        "STABLE_OFFSET p 1 0;, $0COMMIT_REQUESTED p 1;COMMITTED p 1;, lost commit",
        "STABLE_OFFSET p 2 0;, STABLE_OFFSET p 2 1;, group offset",
        "STABLE_OFFSET p 1 0;, STABLE_OFFSET p 1 -1;, group offset",
        "READ p 0 3 a;, $0$0, duplicate",
        "(READ p 0 0 a;)(.*), $2$1, duplicate or reordering"
    })
    void reportsEditedHistory(String pattern, String replacement, String expectedViolation) {
        assertThat(findViolations(HISTORY.replaceAll(pattern, replacement)))
                .singleElement()
                .asString()
                .startsWith(expectedViolation);
    }

    private static List<String> findViolations(String history) {
        return TransactionChecker.findViolations(
                history.replace(';', '\n')
                        .lines()
                        .map(TransactionEvent::parseLine)
                        .toList(),
                Set.of("a", "b"));
    }

    private static String formatReads(int number) {
        return IntStream.range(0, TransactionEvent.RECORD_COUNT)
                .mapToObj(index -> "READ p %1$d %2$d a;READ p %1$d %2$d b;".formatted(number, index))
                .collect(Collectors.joining());
    }
}
