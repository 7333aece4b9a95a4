package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Breaks the rule of R17 whose fault no campaign draws: a majority of brokers has a change, and no ISR member does. */
final class UndeleteMutationTest {
    private static final String MUTATION_NAME = "R17_UNDELETION_OF_RECORDS_AWAITS_NO_FENCE";

    @Test
    void scenarioDetectsReplyWithoutFence() throws ReflectiveOperationException {
        MutantLoader mutants = new MutantLoader(
                MutantCode.class,
                Map.of(
                        MUTATION_NAME,
                        List.of(Patch.overrideResult(
                                "controller.admin.WriteFencing#undeleteRecords -> isEmpty", true))));

        assertThatThrownBy(ScenarioMethods.prepareMethod(
                        mutants,
                        MUTATION_NAME,
                        "io.epochlog.simulator.scenario.UndeleteScenarioTest",
                        "undeletionOfRecordsDoesNotSucceedWhileNoIsrMemberHasIt"))
                .hasCauseInstanceOf(AssertionError.class);
    }
}
