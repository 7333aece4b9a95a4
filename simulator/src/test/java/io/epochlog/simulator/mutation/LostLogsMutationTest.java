package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R16: widens the exception under which a changed directory does not flag its logs as lost. */
final class LostLogsMutationTest {
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Map.of(
                    "ANY_BROKER_IS_NEW",
                    List.of(Patch.overrideResult("controller.client.ControllerClient#runTick -> isNewBroker", true))));

    @ParameterizedTest
    @CsvSource({"ANY_BROKER_IS_NEW, NewReplicaRecoveryTest, emptiedBrokerIsNotNewToRecoveredControllers"})
    void scenarioDetectsMutation(String mutationName, String className, String methodName)
            throws ReflectiveOperationException {
        assertThatThrownBy(ScenarioMethods.prepareMethod(
                        MUTANTS, mutationName, "io.epochlog.simulator.scenario." + className, methodName))
                .hasCauseInstanceOf(AssertionError.class);
    }
}
