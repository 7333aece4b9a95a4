package io.epochlog.raft;

import io.epochlog.testkit.mutation.Patch;
import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Map;

/** A clause of R13 that is removed from the production code, the scenario that needs it, and how that scenario fails. */
@SuppressWarnings("ImmutableEnumChecker")
enum QuorumMutation {
    NO_POSITION_CHECK(
            "caught up at index",
            Patch.overrideResult("raft.CatchUpGuard#isCandidateEligible -> hasSufficientReports", true)),
    NO_TERM_FENCE(
            "follows",
            Patch.overrideResult("raft.CatchUpGuard#recordReport -> isFenced", true),
            Patch.replaceCall("raft.LocalVoter#handleStatus -> raiseTerm", (code, _) -> code.pop2())),
    NO_TERM_IN_PRE_VOTE(
            "durable term after a pre-vote",
            Patch.replaceCall("raft.JoinedVoter#handleMessage -> raiseTerm", (code, _) -> code.pop2())),
    VOTE_IN_FENCE_TERM(
            "vote in the fence term",
            Patch.replaceCall("raft.common.RaftModels#createRestoredState -> setVotedFor", (code, _) -> code.pop())),
    ANY_THREE_REPORTS(
            "caught up at index", Patch.overrideResult("raft.CatchUpGuard#countCredibleReports -> diskFlagged", false)),
    IGNORE_OWN_EMPTY_DISK(
            "caught up at index", Patch.overrideResult("raft.CatchUpGuard#hasSufficientReports -> diskFlagged", false)),
    VOLATILE_EMPTY_FLAG("caught up at index", Patch.renameCall("raft.LocalVoter#<init> -> flagged", "damaged")),
    STORED_VOTER_SET(
            "caught up at index",
            Patch.replaceCall(
                    "raft.CatchUpGuard#hasSufficientReports -> listNamedVoterIds",
                    (code, call) -> Patch.invokeMutantCode(code.with(call).aload(2), "preferLocalVoterIds"))),
    TWO_REPORTS_OF_FOUR_VOTERS(
            "caught up at index",
            Patch.replaceCall(
                    "raft.CatchUpGuard#hasSufficientReports -> listNamedVoterIds",
                    (code, call) -> Patch.invokeMutantCode(loadReports(code.with(call)), "omitOneOfFourVoters"))),
    COMMIT_ON_TWO_OF_FOUR_VOTERS(
            "commit on two of four voters",
            Patch.redirectCall("raft.MemberView#proposeMembers -> updateGroupMembers", "commitMembers")),
    HIGHEST_REPORT(
            "timeoutMs",
            Patch.replaceCall("raft.CatchUpGuard#isCandidateEligible -> hasSufficientReports", (code, call) -> {
                loadReports(code.with(call)).aload(2);
                Patch.invokeMutantCode(code, "requireAllPositions");
            })),
    COUNT_NON_VOTER_POSITION("timeoutMs", Patch.overrideResult("raft.LocalVoter#createStatus -> isVoter", true)),
    OLD_LOG_IN_RECOVERED_TERM(
            "conflicting state",
            Patch.overrideResult("raft.CatchUpGuard#isCandidateEligible -> isOfLaterGeneration", false)),
    IGNORE_RUNS_ON_OTHER_HOSTS(
            "caught up at index",
            Patch.replaceCall("raft.RunHistory#mergeRunIds -> invalidateProof", (code, _) -> code.pop()));

    final String expectedText;
    final List<Patch> patches;

    QuorumMutation(String expectedText, Patch... patches) {
        this.expectedText = expectedText;
        this.patches = List.of(patches);
    }

    void runScenario(long seed) throws IOException {
        switch (this) {
            case NO_POSITION_CHECK -> new HazardScenario(seed, 5).emptyVoterBesideStaleCandidates();
            case NO_TERM_FENCE -> new HazardScenario(seed, 5).completeMajorityAfterRestart();
            case NO_TERM_IN_PRE_VOTE -> new BallotScenario(seed).requestPreVoteFromLaterTerm();
            case VOTE_IN_FENCE_TERM -> new BallotScenario(seed).requestVoteInFenceTerm();
            case ANY_THREE_REPORTS, IGNORE_OWN_EMPTY_DISK, VOLATILE_EMPTY_FLAG ->
                new HazardScenario(seed, 5).rollBackOneDiskAndDamageAnother();
            case STORED_VOTER_SET -> new HazardScenario(seed, 3).rollBackDiskToThreeVoters();
            case TWO_REPORTS_OF_FOUR_VOTERS -> new HazardScenario(seed, 3).emptyVoterBesideUncommittedGrowth();
            case COMMIT_ON_TWO_OF_FOUR_VOTERS -> new HazardScenario(seed, 3).reachTwoOfFourVoters();
            case HIGHEST_REPORT -> new HazardScenario(seed, 5).loseLongestLogAfterReport();
            case COUNT_NON_VOTER_POSITION -> new HazardScenario(seed, 3).leaveHighestLogOnLearner();
            case OLD_LOG_IN_RECOVERED_TERM -> new HazardScenario(seed, 5).pauseRecoveredVoter();
            case IGNORE_RUNS_ON_OTHER_HOSTS ->
                HazardScenario.createWithProofs(seed, 5).returnOldDiskToPreviousHost();
        }
    }

    private static CodeBuilder loadReports(CodeBuilder code) {
        return code.aload(0)
                .getfield(ClassDesc.of(CatchUpGuard.class.getName()), "reports", ClassDesc.of(Map.class.getName()));
    }
}
