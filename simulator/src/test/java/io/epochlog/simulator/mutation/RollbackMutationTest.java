package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Breaks the rules whose faults lose acknowledged records or need an operator, and so are scenarios instead of parts of a campaign. */
final class RollbackMutationTest {
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Arrays.stream(RollbackMutation.values())
                    .collect(Collectors.toMap(Enum::name, mutation -> List.of(mutation.patch))));

    /** One broken rule each, with the method of {@code MetadataRollbackTest} that must detect it. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum RollbackMutation {
        ABANDONED_DISK_HALTS_CONTROLLERS(
                "brokerThatWasDeclaredLostAfterARollbackDoesNotReturnWithLostEpochs",
                Patch.overrideResult("controller.common.AbandonedDisks#isAbandoned -> anyMatch", false)),
        RECOVERY_ADOPTS_ABANDONED_IMAGE(
                "abandonedDiskTakesNoPartInARecovery",
                Patch.overrideResult(
                        "controller.protocol.RecoveryMessage$StoredImage#showsAsAbandoned -> anyMatch", false)),
        RECOVERY_FORGETS_ACCEPTANCES(
                "abandonedDiskIsRefusedAfterTwoRecoveries",
                Patch.overrideResult("controller.recovery.RecoverySnapshot#encodeSnapshot -> isEmpty", true)),
        ACTIVATIONS_ARE_COMPARED_BY_NUMBER(
                "abandonedDiskIsRefusedOnAConnectionThatPrecedesTheActivation",
                Patch.overrideResult("metadata.ActivationStamp#lacksActivation -> equals", true)),
        OMITTED_ANCESTORS_ARE_NOT_RESTORED(
                "abandonedDiskIsRefusedOnAConnectionThatPrecedesTheActivation",
                Patch.overrideResult("controller.protocol.MetadataReport#restoreAncestors -> hasActivationOf", false)),
        ACTIVATION_IN_WAL_IS_IGNORED(
                "awaitedBrokerWithoutItsImageRevealsTheRollbackAtAnyIndex",
                Patch.replaceCall(
                        "controller.client.MetadataReplica#recordDiskReport -> activation",
                        (code, _) -> code.pop().aconst_null())),
        PROOF_VERSIONS_ARE_IGNORED(
                "oldControllerDisksOnHostsThatWereLeftInTurnDoNotReviveAMember",
                Patch.replaceCall("raft.LocalVoter#handleStatus -> mergeProofVersions", (code, _) -> code.pop2())),
        PRODUCER_IDS_SKIP_ONLY_THE_MARGIN(
                "producerIdsDifferBetweenRestoresOfOneSnapshot",
                Patch.overrideResult(
                        "controller.election.RollbackGuard#selectNextProducerId -> isAwaitingBrokers", false)),
        ELECTION_IGNORES_MOVED_MEMBERS(
                "isrThatRestartsOnOtherHostsAtTheSameAddressesWaitsForADeclaration",
                Patch.replaceCall(
                        "controller.membership.BrokerMembership#registerBroker -> findMovedIncarnation",
                        (code, _) -> code.pop2().pop2().lconst_0()));

        final String methodName;
        final Patch patch;

        RollbackMutation(String methodName, Patch patch) {
            this.methodName = methodName;
            this.patch = patch;
        }
    }

    @ParameterizedTest
    @EnumSource(RollbackMutation.class)
    void scenarioDetectsMutation(RollbackMutation mutation) throws ReflectiveOperationException {
        MUTANTS.enableMutation(mutation.name());
        Constructor<?> constructor = MUTANTS.loadClass("io.epochlog.simulator.scenario.MetadataRollbackTest")
                .getDeclaredConstructor();
        constructor.setAccessible(true);
        Object test = constructor.newInstance();
        invokeMethod(test, "commitFirstRecords");

        assertThatThrownBy(() -> invokeMethod(test, mutation.methodName)).hasCauseInstanceOf(AssertionError.class);
    }

    private static void invokeMethod(Object test, String methodName) throws ReflectiveOperationException {
        Method method = test.getClass().getDeclaredMethod(methodName);
        method.setAccessible(true);
        method.invoke(test);
    }
}
