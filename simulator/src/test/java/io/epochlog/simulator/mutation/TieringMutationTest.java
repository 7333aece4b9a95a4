package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Breaks the rules of tiered storage whose faults a campaign seldom or never draws. A method of {@code TieredStorageFaultTest} must detect each. */
final class TieringMutationTest {
    private static final Patch NO_ADOPTION_BEFORE_START =
            Patch.overrideResult("replication.replica.RemoteRestore#isRequired -> mayHaveLostPointer", false);
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Map.of(
                    "S6_FIRST_LEADER_IGNORES_MARKERS",
                    List.of(
                            NO_ADOPTION_BEFORE_START,
                            Patch.overrideResult(
                                    "replication.replica.RemoteRestore#start -> mayHaveLostPointer", false)),
                    "S6_LEADER_IGNORES_MARKERS",
                    List.of(
                            NO_ADOPTION_BEFORE_START,
                            Patch.redirectCall(
                                    "tiering.LogMaintenance#adoptLostPointer -> adoptLostPointer", "skipAdoption")),
                    "S17_REMOVED_MARKER_IS_ABORTED",
                    List.of(Patch.overrideResult(
                            "replication.transaction.Participant#hasUploadedOutcome -> containsOffset", false))));

    @ParameterizedTest
    @CsvSource({
        "S6_FIRST_LEADER_IGNORES_MARKERS, pointerThatRecoveryLostIsRestoredFromItsMarker, true",
        "S6_LEADER_IGNORES_MARKERS, pointerThatRecoveryLostIsRestoredFromItsMarker, false",
        "S17_REMOVED_MARKER_IS_ABORTED, transactionWhoseMarkerWasRemovedKeepsItsUploadedOutcome, true"
    })
    void scenarioDetectsMutation(String mutationName, String methodName, boolean argument)
            throws ReflectiveOperationException {
        MUTANTS.enableMutation(mutationName);
        Class<?> testClass = MUTANTS.loadClass("io.epochlog.simulator.scenario.TieredStorageFaultTest");
        Constructor<?> constructor = testClass.getDeclaredConstructor();
        Method method = testClass.getDeclaredMethod(methodName, boolean.class);
        constructor.setAccessible(true);
        method.setAccessible(true);

        assertThatThrownBy(() -> method.invoke(constructor.newInstance(), argument))
                .hasCauseInstanceOf(AssertionError.class);
    }
}
