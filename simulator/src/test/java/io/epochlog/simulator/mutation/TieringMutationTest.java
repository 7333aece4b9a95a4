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

/** Breaks the rules of tiered storage whose faults a campaign seldom or never draws. A scenario must detect each. */
final class TieringMutationTest {
    private static final Patch NO_ADOPTION_BEFORE_START =
            Patch.overrideResult("replication.replica.RemoteRestore#isRequired -> mayHaveLostPointer", false);
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Map.ofEntries(
                    Map.entry(
                            "S19_MARKER_IS_NOT_SUPERSEDED",
                            List.of(Patch.redirectCall(
                                    "tiering.PointerAdoption#supersedeMarker -> rewriteRoot", "skipCall"))),
                    Map.entry(
                            "S7_CHECKS_TRUST_CACHED_INDEX",
                            List.of(Patch.redirectCall(
                                    "tiering.ObjectChecks#checkRoot -> readIndexObject", "reportIntact"))),
                    Map.entry(
                            "S5_COMMIT_IGNORES_EPOCH_AND_PARENT",
                            List.of(Patch.overrideResult(
                                    "controller.admin.RemoteOperations#commitPointer -> isCurrent", true))),
                    Map.entry(
                            "S6_FIRST_LEADER_IGNORES_MARKERS",
                            List.of(
                                    NO_ADOPTION_BEFORE_START,
                                    Patch.overrideResult(
                                            "replication.replica.RemoteRestore#start -> mayHaveLostPointer", false))),
                    Map.entry(
                            "S6_LEADER_IGNORES_MARKERS",
                            List.of(
                                    NO_ADOPTION_BEFORE_START,
                                    Patch.redirectCall(
                                            "tiering.LogMaintenance#adoptLostPointer -> reconcileWithMarkers",
                                            "skipAdoption"))),
                    Map.entry(
                            "S18_DELETION_IGNORES_CLAIMS",
                            List.of(Patch.redirectCall(
                                    "tiering.BucketClaims#deleteObjects -> confirmAccess", "skipAccessCheck"))),
                    Map.entry(
                            "S18_NO_WATCH",
                            List.of(Patch.replaceCall(
                                    "tiering.ClaimWatch#isSilent -> computeRemainingMs",
                                    (code, call) -> code.with(call).pop2().lconst_0()))),
                    Map.entry(
                            "S18_NO_RENEWAL",
                            // With the tests' intervals, the collector renews a claim as often as the periodic job
                            // does.
                            List.of(
                                    Patch.overrideResult(
                                            "tiering.TieredStorage#renewClaim -> isAmongLowestLiveBrokers", false),
                                    Patch.redirectCall(
                                            "tiering.LogMaintenance#collectGarbage -> requireRecentAccess",
                                            "skipAccessCheck"))),
                    Map.entry(
                            "S18_FOREIGN_CLAIMS_EXPIRE",
                            List.of(Patch.overrideResult("tiering.ClaimWatch#isAncestor -> containsImage", true))),
                    Map.entry(
                            "S18_ADOPTION_TRUSTS_EPOCH",
                            List.of(Patch.overrideResult(
                                    "tiering.LogComparison#compareBatches -> releaseAndCompare", true))),
                    Map.entry(
                            "S17_REMOVED_MARKER_IS_ABORTED",
                            List.of(
                                    Patch.overrideResult(
                                            "replication.transaction.UploadedOutcome#findFor -> containsOffset", false),
                                    Patch.overrideResult(
                                            "replication.transaction.UploadedOutcome#findFor -> isEmpty", true))),
                    Map.entry(
                            "S19_PART_OF_TRANSACTION_IS_INSTALLED",
                            List.of(Patch.overrideResult(
                                    "tiering.TransactionScan#searchBatches -> isTransactional", false))),
                    Map.entry(
                            "S7_DROP_IGNORES_LOST_OBJECT",
                            List.of(Patch.overrideResult("tiering.LocalDrops#applyCheck -> intact", true)))));

    @ParameterizedTest
    @CsvSource({
        "S5_COMMIT_IGNORES_EPOCH_AND_PARENT, TieredStorageFaultTest, delayedCommitDoesNotReplacePointer, true",
        "S5_COMMIT_IGNORES_EPOCH_AND_PARENT, TieredStorageFaultTest, delayedCommitDoesNotReplacePointer, false",
        "S6_FIRST_LEADER_IGNORES_MARKERS, TieredStorageFaultTest, pointerThatRecoveryLostIsRestoredFromItsMarker, true",
        "S6_LEADER_IGNORES_MARKERS, TieredStorageFaultTest, pointerThatRecoveryLostIsRestoredFromItsMarker, false",
        "S17_REMOVED_MARKER_IS_ABORTED, TieredStorageFaultTest, uploadedOutcomeIsKeptAfterNextTransactionHasBegun, true",
        "S18_DELETION_IGNORES_CLAIMS, SharedBucketTest, originalKeepsObjectsOfCopyUntilItClaimsTheBucket, false",
        "S18_NO_WATCH, SharedBucketTest, copyThatPurgesTopicDeletesNothingOfIdleOriginal, true",
        "S18_NO_RENEWAL, SharedBucketTest, copyThatPurgesTopicDeletesNothingOfIdleOriginal, true",
        "S18_FOREIGN_CLAIMS_EXPIRE, SharedBucketTest, copyDeletesNothingOfStoppedOriginalThatHasAdvanced, false",
        "S18_ADOPTION_TRUSTS_EPOCH, SharedBucketTest, copyDoesNotAdoptOtherRecordsOfEqualEpoch, false",
        "S19_PART_OF_TRANSACTION_IS_INSTALLED, RestoredHistoryTest, restoreCommitsNoPartOfTransaction, false",
        "S7_DROP_IGNORES_LOST_OBJECT, LostObjectTest, lostDataObjectIsReplacedBeforeDrop, false",
        "S7_CHECKS_TRUST_CACHED_INDEX, LostObjectTest, lostRootIsReplacedBeforeDrop, false",
        "S19_MARKER_IS_NOT_SUPERSEDED, RestoredHistoryTest, abandonedMarkerIsSupersededWithoutNewRecords, false"
    })
    void scenarioDetectsMutation(String mutationName, String className, String methodName, boolean argument)
            throws ReflectiveOperationException {
        MUTANTS.enableMutation(mutationName);
        Class<?> testClass = MUTANTS.loadClass("io.epochlog.simulator.scenario." + className);
        Constructor<?> constructor = testClass.getDeclaredConstructor();
        Method method = testClass.getDeclaredMethod(methodName, boolean.class);
        constructor.setAccessible(true);
        method.setAccessible(true);

        assertThatThrownBy(() -> method.invoke(constructor.newInstance(), argument))
                .hasCauseInstanceOf(AssertionError.class);
    }
}
