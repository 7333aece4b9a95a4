package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.raft.common.RunIds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R13: a voter whose proof a majority confirms joins without the other reports. */
class ProofConfirmationTest {
    @ParameterizedTest(name = "voterCount={0}")
    @ValueSource(ints = {3, 5})
    void restartsMoreOftenThanRunIdsAreKeptWhileMinorityIsDead(int voterCount) {
        TestQuorum quorum = startWithDeadMinority(voterCount);
        for (int restartIndex = 0; restartIndex < 3 * RunIds.MAX_RUN_COUNT; restartIndex++) {
            quorum.getNode(1).kill();
            quorum.startVoter(1);
            quorum.commitEntries(1, 0);
            quorum.awaitConvergence();
        }
        assertThat(quorum.getVoter(1).getLog().isCaughtUp()).isTrue();
    }

    @ParameterizedTest(name = "voterCount={0}")
    @ValueSource(ints = {3, 5})
    void waitsAfterRebootWhileMinorityIsDead(int voterCount) {
        TestQuorum quorum = startWithDeadMinority(voterCount);
        quorum.getNode(1).losePower();
        assertFirstVoterWaits(quorum);
    }

    @Test
    void waitsIfDiskHasRunOnAnotherHost() {
        TestQuorum quorum = startWithDeadMinority(3);
        quorum.getNode(1).moveToOtherHost();
        assertFirstVoterWaits(quorum);
        quorum.getNode(1).moveToOtherHost();
        assertFirstVoterWaits(quorum);
    }

    @ParameterizedTest(name = "voterCount={0}")
    @ValueSource(ints = {3, 5})
    void keepsEntryWhenOldDiskReturnsToItsProofFiles(int voterCount) {
        HazardScenario.createWithProofs(1, voterCount).returnOldDiskToPreviousHost();
    }

    @Test
    void emptiedPeerConfirmsNoProof() {
        TestQuorum quorum = startWithDeadMinority(3);
        quorum.getNode(1).kill();
        quorum.getNode(2).losePower();
        quorum.getNode(2).getDisk().wipe();
        quorum.startVoter(2);
        assertFirstVoterWaits(quorum);
    }

    private static TestQuorum startWithDeadMinority(int voterCount) {
        TestQuorum quorum = TestQuorum.startVoters(new TestQuorum(1, voterCount).enableProofs());
        quorum.getSimulation().runForMs(500);
        quorum.listNodeIds().stream()
                .skip(voterCount / 2 + 1)
                .forEach(id -> quorum.getNode(id).losePower());
        quorum.commitEntries(1, 0);
        return quorum;
    }

    private static void assertFirstVoterWaits(TestQuorum quorum) {
        quorum.startVoter(1);
        quorum.getSimulation().runForMs(10_000);
        assertThat(quorum.getTerm(1)).isZero();
        assertThat(quorum.getVoter(1).getLog().findWaitReason()).contains("controller.lost.voters=");
    }
}
