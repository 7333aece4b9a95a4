package io.epochlog.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A forced election has removed the offsets from 10 to 19. */
final class TransactionCheckerTest {
    private final TransactionChecker checker = new TransactionChecker((_, offset) -> offset >= 10 && offset < 20);
    private final TransactionAttempt attempt = checker.createAttempt();

    @ParameterizedTest
    @CsvSource({"4, 14, 0, 1000", "0, 1000, 4, 14", "0, 10, 0, 1000"})
    void retryAfterRemovedBatchRequiresAbort(int firstIndex, long firstOffset, int secondIndex, long secondOffset) {
        checker.recordAcknowledgement(attempt, 0, firstIndex, firstOffset);
        checker.recordAcknowledgement(attempt, 0, secondIndex, secondOffset);
        attempt.recordCommitRequest();

        assertThatThrownBy(() -> attempt.recordOutcome(true, "it committed"))
                .hasMessageContaining("a forced election removed");
    }

    @ParameterizedTest
    @CsvSource({"4, 9, 0, 1000", "4, 14, 0, 15", "4, 1000, 0, 1001", "0, 9, 0, 14", "0, 5, 0, 6"})
    void detectsAnyOtherDuplicateOrReordering(int firstIndex, long firstOffset, int secondIndex, long secondOffset) {
        checker.recordAcknowledgement(attempt, 0, firstIndex, firstOffset);

        assertThatThrownBy(() -> checker.recordAcknowledgement(attempt, 0, secondIndex, secondOffset))
                .hasMessageContaining("duplicate or out of order");
    }
}
