package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Breaks the rules of R17 whose faults a campaign seldom or never draws. A scenario must detect each. */
final class UndeleteMutationTest {
    private static final String MUTATION_NAME = "R17_UNDELETION_OF_RECORDS_AWAITS_NO_FENCE";

    @Test
    void scenarioDetectsHiddenTopicThatKeepsItsEpoch() throws ReflectiveOperationException {
        String mutationName = "R17_HIDDEN_TOPIC_KEEPS_ITS_EPOCH";
        MutantLoader mutants = new MutantLoader(
                MutantCode.class,
                Map.of(
                        mutationName,
                        List.of(Patch.replaceCall(
                                "controller.admin.TopicDeletions#hideTopic -> addRecords", (code, _) -> code.pop2()))));

        assertThatThrownBy(ScenarioMethods.prepareMethod(
                        mutants,
                        mutationName,
                        "io.epochlog.simulator.scenario.UndeleteScenarioTest",
                        "deletionFencesLeaderThatReachesNoController"))
                .hasCauseInstanceOf(AssertionError.class);
    }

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
