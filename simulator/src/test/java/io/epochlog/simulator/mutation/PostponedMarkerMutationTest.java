package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** T23: a postponed marker keeps its outcome, and keeps the producer's next transaction out of its partition. */
final class PostponedMarkerMutationTest {
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Map.of(
                    "T23_LATEST_TRANSACTION_ANSWERS",
                    List.of(Patch.replaceCall(
                            "groups.transaction.TransactionCoordinator#resolveTransaction -> findOutcome",
                            (code, _) -> code.pop2().aconst_null())),
                    "T23_NEXT_TRANSACTION_JOINS",
                    List.of(Patch.replaceCall(
                            "groups.transaction.TransactionCoordinator#addPartitions -> checkNonePostponed",
                            (code, _) -> code.pop().pop2().pop()))));

    @ParameterizedTest
    @CsvSource({
        "T23_LATEST_TRANSACTION_ANSWERS, commitSurvivesLaterAbortOfSameIdentity, to be greater than",
        "T23_NEXT_TRANSACTION_JOINS, nextTransactionWaitsForMarkerOfUndeletedPartition, CONCURRENT_TRANSACTIONS"
    })
    void scenarioDetectsMutation(String mutationName, String methodName, String expectedMessage)
            throws ReflectiveOperationException {
        assertThatThrownBy(ScenarioMethods.prepareMethod(
                        MUTANTS, mutationName, "io.epochlog.simulator.scenario.TransactionStallsTest", methodName))
                .cause()
                .hasMessageContaining(expectedMessage);
    }
}
