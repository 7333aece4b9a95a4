package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Breaks the rules between a broker's shards and its link to the controllers. */
final class ShardHazardsMutationTest {
    private static final String SCENARIO_CLASS = "io.epochlog.simulator.scenario.ShardHazardsTest";
    private static final ClassDesc CHANNEL = ClassDesc.of("io.epochlog.controller.client.ShardChannel");
    private static final ClassDesc CLIENT = ClassDesc.of("io.epochlog.controller.client.ControllerClient");
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Arrays.stream(ShardMutation.values()).collect(Collectors.toMap(Enum::name, mutation -> mutation.patches)));

    /** One broken rule each, with the method of {@code ShardHazardsTest} that it concerns. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum ShardMutation {
        /** The brokers tolerate this one. */
        ELECTION_NAMES_WRONG_SHARDS("electionKeepsTheLogsOfAShard", omitShardsInElections(), skipTransitionCheck()),
        WRONG_SHARD_CREATES_AN_EMPTY_LOG(
                "electionKeepsTheLogsOfAShard",
                omitShardsInElections(),
                skipTransitionCheck(),
                Patch.overrideResult("replication.ShardGuard#isLogElsewhere -> hasOtherHolder", false)),
        MISPLACED_LOG_IS_DELETED(
                "electionKeepsTheLogsOfAShard",
                omitShardsInElections(),
                skipTransitionCheck(),
                Patch.overrideResult("replication.ShardGuard#isHeldForOtherShard -> isHolder", false)),
        EMPTY_LOG_IS_NOT_REGISTERED_AS_LOST(
                "emptyLogOfRestoredBrokerIsFlaggedAsLostAfterRecovery",
                Patch.replaceCall(
                        "replication.ShardGuard#requestLog -> requestLoss",
                        (code, _) -> code.pop2().pop().iconst_1())),
        RESTORED_LOG_IS_DELETED_BEFORE_THE_ELECTION(
                "brokerThatIsRestoredToBeforeItsMoveReportsAndKeepsItsLog",
                Patch.overrideResult("replication.ReplicaSet#deleteLogIfUnused -> requestDeletion", true)),
        RECEIVED_IMAGE_COUNTS_AS_APPLIED(
                "deletionWaitsUntilTheShardOfAMemberHasAppliedIt",
                Patch.replaceCall(
                        "controller.client.ControllerClient#countUnappliedIndexes -> orElse",
                        (code, call) -> code.with(call).pop2().lconst_0())),
        CONFIRMATION_IS_SHARED(
                "confirmationDoesNotCoverAnImageThatTheShardLacks",
                Patch.replaceCall(
                        "controller.client.ShardChannel#getLastConfirmationMs -> lastConfirmationMs",
                        (code, _) -> code.pop()
                                .aload(0)
                                .getfield(CHANNEL, "client", CLIENT)
                                .invokevirtual(
                                        CLIENT, "getLastConfirmationMs", MethodTypeDesc.of(ConstantDescs.CD_long)))),
        REPLY_OVERTAKES_ITS_IMAGE(
                "replyFollowsTheImageThatItReflects",
                Patch.replaceCall(
                        "controller.client.ShardChannel#postReply -> execute", (code, _) -> runInsteadOfCall(code))),
        ROLES_OUTLIVE_THEIR_INCARNATION(
                "registrationWaitsUntilEveryShardHasEndedItsRoles",
                Patch.replaceCall(
                        "broker.IncarnationCycle#stopShard -> endIncarnation", (code, _) -> runInsteadOfCall(code)));

        final String methodName;
        final List<Patch> patches;

        ShardMutation(String methodName, Patch... patches) {
            this.methodName = methodName;
            this.patches = List.of(patches);
        }

        /** The controller would otherwise stop at such an election. */
        private static Patch skipTransitionCheck() {
            return Patch.overrideResult("controller.state.ControllerState#checkTransition -> hasChangedShard", false);
        }

        private static Patch omitShardsInElections() {
            return Patch.replaceCall(
                    "controller.election.PartitionTransitions#beginEpoch -> shardIndexes",
                    (code, _) -> code.pop()
                            .invokestatic(ConstantDescs.CD_List, "of", MethodTypeDesc.of(ConstantDescs.CD_List), true));
        }
    }

    @ParameterizedTest
    @EnumSource(names = "ELECTION_NAMES_WRONG_SHARDS", mode = EnumSource.Mode.EXCLUDE)
    void scenarioDetectsMutation(ShardMutation mutation) throws ReflectiveOperationException {
        assertThatThrownBy(prepareScenario(mutation)).hasCauseInstanceOf(AssertionError.class);
    }

    @Test
    void brokersKeepTheirLogsIfAnElectionNamesTheWrongShards() throws ReflectiveOperationException {
        assertThatCode(prepareScenario(ShardMutation.ELECTION_NAMES_WRONG_SHARDS))
                .doesNotThrowAnyException();
    }

    /** Runs the call's only argument, and drops its receiver. */
    private static void runInsteadOfCall(CodeBuilder code) {
        code.swap().pop().invokeinterface(ClassDesc.of("java.lang.Runnable"), "run", ConstantDescs.MTD_void);
    }

    private static ThrowingCallable prepareScenario(ShardMutation mutation) throws ReflectiveOperationException {
        return ScenarioMethods.prepareMethod(MUTANTS, mutation.name(), SCENARIO_CLASS, mutation.methodName);
    }
}
