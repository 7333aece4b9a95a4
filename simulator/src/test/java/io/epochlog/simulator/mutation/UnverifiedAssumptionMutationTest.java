package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lets a node assume that another copy is intact, or that it sees everything. */
final class UnverifiedAssumptionMutationTest {
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Arrays.stream(Assumption.values())
                    .collect(Collectors.toMap(Enum::name, mutation -> List.of(mutation.patch))));

    /** One broken rule each, with the scenario that must detect it. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Assumption {
        REMOVED_LOG_IS_DELETED_AT_ONCE(
                "LastCopyTest#removedReplicaRepairsARemainingOneBeforeItsDeletion",
                Patch.overrideResult("replication.ReplicaSet#deleteLogIfUnused -> requestDeletion", true)),
        MOVED_LOG_ANSWERS_NO_REPAIR(
                "LastCopyTest#movedLogRepairsTheOtherReplicasBeforeItsDeletion",
                Patch.overrideResult("replication.repair.SiblingStores#selectCopy -> hasFirstBatch", true)),
        REBUILD_PRECEDES_THE_DELETION(
                "LastCopyTest#moveNeverStoresTheRecordsTwice",
                Patch.overrideResult("replication.follower.Follower#beginFetching -> isVerifying", false)),
        STORE_BEHIND_ITS_PROOF_IS_CREDIBLE(
                "LastCopyTest#disksBehindTheirProofsAwaitAForcedElection",
                Patch.overrideResult("controller.election.Credibility#isStoreLost -> behindProof", false)),
        UNCONFIRMED_LEADER_JUDGES_A_DELETION(
                "PartialViewTest#deposedLeaderDoesNotRefuseAValidDeletionForGood", confirmAtOnce()),
        UNCONFIRMED_LEADER_LISTS_TRANSACTIONS("PartialViewTest#deposedLeaderListsNoTransactions", confirmAtOnce()),
        UNCONFIRMED_LEADER_REPORTS_TIERED_OFFSET("PartialViewTest#deposedLeaderReportsNoTieredOffset", confirmAtOnce()),
        TOPIC_DELETION_IGNORES_READS(
                "PartialViewTest#leaderThatIsCutOffServesNoRecordOfADeletedTopic",
                Patch.overrideResult("controller.admin.WriteFencing#tryComplete -> mayServeReads", false)),
        RECORD_DELETION_IGNORES_THE_PREDECESSOR(
                "PartialViewTest#leaderThatIsCutOffDuringAPlannedMoveServesNoDeletedRecord",
                Patch.overrideResult("kafka.common.EpochCommitWaiter#awaitEpochCommit -> isEpochCommitted", true)),
        STALLED_BROKER_STAYS_CONFIRMED(
                "ConsumerHazardsTest#leaderThatIsCutOffAsItFailsForAStalledDiskReportsNoEndOfTheLog",
                Patch.overrideResult("controller.BrokerSession#handleHeartbeat -> mayConfirm", true)),
        PREVIEW_IGNORES_THE_BUCKET(
                "PartialViewTest#previewCountsDroppedRecords",
                Patch.replaceCall(
                        "kafka.admin.SettingsPreview#findDueOffset -> getRemoteLog",
                        (code, _) -> code.pop().aconst_null())),
        EARLIER_EXPIRY_STAYS_UNRECORDED(
                "UnrecordedLogStartTest#topicUploadsAfterTheFinalization",
                Patch.overrideResult("replication.leader.LogStartRecorder#handleTick -> isUnrecorded", false));

        final String[] classAndMethod;
        final Patch patch;

        Assumption(String scenarioName, Patch patch) {
            classAndMethod = scenarioName.split("#", -1);
            this.patch = patch;
        }

        private static Patch confirmAtOnce() {
            return Patch.replaceCall(
                    "replication.leader.LeadershipConfirmation#start -> isServing",
                    (code, call) -> code.aload(0)
                            .iconst_1()
                            .invokevirtual(
                                    ClassDesc.of("io.epochlog.replication.leader.LeadershipConfirmation"),
                                    "completeConfirmation",
                                    MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_boolean))
                            .with(call));
        }
    }

    @ParameterizedTest
    @EnumSource
    void scenarioDetectsMutation(Assumption mutation) throws ReflectiveOperationException {
        assertThatThrownBy(ScenarioMethods.prepareMethod(
                        MUTANTS,
                        mutation.name(),
                        "io.epochlog.simulator.scenario." + mutation.classAndMethod[0],
                        mutation.classAndMethod[1]))
                .hasCauseInstanceOf(AssertionError.class);
    }
}
