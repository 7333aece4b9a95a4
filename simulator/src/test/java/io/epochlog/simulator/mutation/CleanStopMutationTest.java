package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R8: breaks the rules of a recorded stop. */
final class CleanStopMutationTest {
    private static final String SCENARIO_CLASS = "io.epochlog.simulator.scenario.CleanStopTest";
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Map.of(
                    "STOP_IS_RECORDED_WHILE_SERVING",
                    List.of(Patch.replaceCall(
                            "broker.IncarnationCycle#stopServing -> awaitShards",
                            (code, _) -> code.dup_x2()
                                    .pop()
                                    .pop2()
                                    .invokeinterface(
                                            ClassDesc.of("java.lang.Runnable"), "run", ConstantDescs.MTD_void))),
                    "RECORD_COVERS_ANY_PROCESS",
                    List.of(Patch.overrideResult(
                            "controller.health.ExitEvidence#assessRegistration -> contains", true))));

    @ParameterizedTest
    @CsvSource({
        "STOP_IS_RECORDED_WHILE_SERVING, processThatRecordedItsStopAcknowledgesNothing",
        "RECORD_COVERS_ANY_PROCESS, recordOfAnEarlierProcessIsNoEvidenceForALaterOne"
    })
    void scenarioDetectsMutation(String mutationName, String methodName) throws ReflectiveOperationException {
        assertThatThrownBy(ScenarioMethods.prepareMethod(MUTANTS, mutationName, SCENARIO_CLASS, methodName))
                .hasCauseInstanceOf(AssertionError.class);
    }
}
