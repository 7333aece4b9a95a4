package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Breaks the rules for retries of deleted batches, which only one seed in thousands reaches. */
final class DeletedBatchMutationTest {
    private static final String SCENARIO_CLASS = "io.epochlog.simulator.scenario.DeletedBatchRetryTest";
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Arrays.stream(RetryMutation.values())
                    .collect(Collectors.toMap(Enum::name, mutation -> List.of(mutation.patch))));

    /** One broken rule each, with the method of {@code DeletedBatchRetryTest} that must detect it. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum RetryMutation {
        SNAPSHOT_LACKS_OPEN_TRANSACTIONS(
                "retryInTransactionWithoutRetainedBatchIsAcknowledged",
                Patch.replaceCall(
                        "storage.log.LogState#installSnapshot -> openTransactions",
                        (code, _) -> code.pop().aconst_null())),
        SNAPSHOT_LACKS_UNTRACKED_END(
                "batchStaysUntrackedInReplicaThatIsRebuiltFromSuchLeader",
                Patch.replaceCall(
                        "storage.transaction.OpenTransactions#selectAt -> untrackedEndOffset",
                        (code, _) -> code.pop().lconst_0())),
        UNTRACKED_IS_APPENDED(
                "untrackedBatchIsRefusedUntilItsProducerAborts",
                Patch.overrideResult("replication.leader.SequencePolicy#mayRepeatUntrackedBatch -> isTracked", true)),
        UNTRACKED_IS_ACKNOWLEDGED(
                "untrackedBatchIsRefusedUntilItsProducerAborts",
                Patch.overrideResult("replication.leader.SequencePolicy#decideBatch -> hasEpochPerTransaction", true)),
        MARKER_IS_NO_EVIDENCE(
                "untrackedBatchIsRefusedUntilItsProducerAborts",
                Patch.replaceCall(
                        "replication.leader.SequencePolicy#recordMarker -> setMarkerOffset",
                        (code, _) -> code.pop2().pop())),
        EVERY_CLIENT_RETRIES_IN_ORDER(
                "laterBatchesProveNoAnswerToUnknownClient",
                Patch.overrideResult("kafka.client.ClientProfile#getRetryBehavior -> hasBehavior", true));

        final String methodName;
        final Patch patch;

        RetryMutation(String methodName, Patch patch) {
            this.methodName = methodName;
            this.patch = patch;
        }
    }

    @ParameterizedTest
    @EnumSource
    void scenarioDetectsMutation(RetryMutation mutation) throws ReflectiveOperationException {
        assertThatThrownBy(ScenarioMethods.prepareMethod(MUTANTS, mutation.name(), SCENARIO_CLASS, mutation.methodName))
                .hasCauseInstanceOf(AssertionError.class);
    }
}
