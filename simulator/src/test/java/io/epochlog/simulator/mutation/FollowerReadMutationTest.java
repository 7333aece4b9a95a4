package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Breaks the rules for reads from followers. */
final class FollowerReadMutationTest {
    private static final String SCENARIO_CLASS = "io.epochlog.simulator.scenario.FollowerReadTest";
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Arrays.stream(ReadMutation.values())
                    .collect(Collectors.toMap(Enum::name, mutation -> List.of(mutation.patch))));

    /** One broken rule each, with the method of {@code FollowerReadTest} that must detect it. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum ReadMutation {
        F1_REDIRECTS_ENDLESSLY(
                "leaderServesAConsumerThatReturnsForAGrowingPeriod",
                Patch.overrideResult("kafka.fetch.RackRouting#selectFollowerId -> tryRedirect", true)),
        F1_REDIRECTS_ANY_CLIENT(
                "leaderRedirectsNoClientThatCanStallAtAFollower",
                Patch.overrideResult("kafka.fetch.RackRouting#selectFollowerId -> hasBehavior", true)),
        F1_REDIRECTS_OUTSIDE_ISR(
                "followerOutsideTheIsrGetsNoConsumers",
                Patch.overrideResult("replication.leader.ReadLeases#findEligibleFollower -> isHealthyMember", true)),
        F1_REDIRECTS_COMPACTED_TOPIC(
                "compactedTopicStaysWithTheLeader",
                Patch.overrideResult("replication.leader.ReadLeases#allowsFollowerReads -> isCompacted", false)),
        F2_SERVES_TO_LOG_END(
                "followerWithholdsUncommittedRecords",
                Patch.renameCall("kafka.fetch.FetchCursor#getEndOffset -> getHighWatermark", "getLogEndOffset")),
        F2_IGNORES_REQUEST_EPOCH(
                "followerServesOnlyItsRackAndItsEpoch",
                Patch.replaceCall(
                        "replication.ReplicaSet#findFollower -> getEpoch",
                        (code, _) -> code.pop().iload(2))),
        F2_IGNORES_HIGH_WATERMARK_OF_LEASE(
                "followerServesEverythingThatWasCommittedBeforeTheRequest",
                Patch.replaceCall(
                        "replication.follower.FollowerReads#tryApplyLease -> advanceHighWatermark",
                        (code, _) -> code.pop2().pop())),
        F3_ACCEPTS_ANY_POSITION(
                "followerLeavesPositionsOutOfRangeToTheLeader",
                Patch.replaceCall(
                        "replication.follower.FollowerReads#holdsPosition -> getHighWatermark",
                        (code, _) -> code.pop().loadConstant(Long.MAX_VALUE))),
        F3_IGNORES_GAPS(
                "followerLeavesPositionsBeforeAGapToTheLeader",
                Patch.replaceCall(
                        "replication.leader.ReadLeases#getStartOffset -> getMinRecordOffset",
                        (code, _) -> code.pop().lconst_0())),
        F3_IGNORES_HIDDEN_RECORDS(
                "followerWithoutTheMetadataServesNoHiddenRecord",
                Patch.renameCall(
                        "replication.leader.ReadLeases#getStartOffset -> getVisibleStartOffset", "getLogStartOffset")),
        F4_LEASE_BEFORE_EPOCH_COMMIT(
                "followerOfAnUncommittedEpochReportsNoStaleHighWatermark",
                Patch.overrideResult("replication.leader.ReadLeases#allowsFollowerReads -> isEpochCommitted", true)),
        F4_LEASE_FROM_UNCONFIRMED_LEADER(
                "deposedLeaderGrantsNoLeaseAfterTheTopicsDeletion",
                Patch.redirectCall(
                        "replication.leader.ReadLeases#handleRequest -> confirmLeadership", "reportSuccess")),
        F4_LEASE_COVERS_LATER_REQUESTS(
                "leaseInFlightCoversNoLaterRequest",
                Patch.replaceCall("replication.follower.FollowerReads#requestLease -> add", (code, _) -> {
                    code.aload(0)
                            .getfield(
                                    ClassDesc.of("io.epochlog.replication.follower.FollowerReads"),
                                    "coveredWaiters",
                                    ConstantDescs.CD_List);
                    Patch.invokeMutantCode(code, "addToCoveredWaiters");
                })),
        F5_HIGH_WATERMARK_WAITS_FOR_TICK(
                "waitingRequestGetsACommitPromptly",
                Patch.replaceCall(
                        "replication.leader.ReadLeases#handleRequest -> recordLeaseRequest", (code, _) -> code.pop()));

        final String methodName;
        final Patch patch;

        ReadMutation(String methodName, Patch patch) {
            this.methodName = methodName;
            this.patch = patch;
        }
    }

    @ParameterizedTest
    @EnumSource
    void scenarioDetectsMutation(ReadMutation mutation) throws ReflectiveOperationException {
        assertThatThrownBy(ScenarioMethods.prepareMethod(MUTANTS, mutation.name(), SCENARIO_CLASS, mutation.methodName))
                .hasCauseInstanceOf(AssertionError.class);
    }
}
