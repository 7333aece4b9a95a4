package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testkit.ExpectedFailures;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Availability with the default timeouts, in virtual time. */
class FailoverTest {
    private static final int SEED_COUNT = Integer.getInteger("raft.seedCount", 100);

    @Test
    void replacesKilledLeaderWithoutTimeout() {
        assertThat(measureMaxOutageMs(
                        "kill", (quorum, leaderId) -> quorum.getNode(leaderId).kill()))
                .isLessThan(100);
    }

    @Test
    void replacesSilentLeader() {
        assertThat(measureMaxOutageMs(
                        "power loss",
                        (quorum, leaderId) -> quorum.getNode(leaderId).losePower()))
                .isLessThan(600);
    }

    @Test
    void resumesSoonAfterFollowerRestart() {
        long outageMs = measureMaxOutageMs("follower restart", (quorum, leaderId) -> {
            TestVoter leader = quorum.getVoter(leaderId);
            quorum.getNode(quorum.getOtherIds(leaderId).getFirst()).kill();
            quorum.getSimulation().runForMs(500);
            quorum.startStoppedVoters();
            quorum.getSimulation().runUntil(() -> !leader.isActive(), 500);
        });
        assertThat(outageMs).isLessThan(100);
    }

    @Test
    void transfersLeadershipToNamedVoter() {
        for (int seed = 0; seed < 20; seed++) {
            TestQuorum quorum = TestQuorum.startVoters(new TestQuorum(seed, seed % 2 == 0 ? 3 : 5));
            quorum.getSimulation().runForMs(500);
            int leaderId = quorum.awaitLeaderId();
            int successorId = quorum.getOtherIds(leaderId).getLast();
            quorum.getVoter(leaderId).getLog().transferLeadership(successorId);
            quorum.getSimulation().runForMs(100);
            assertThat(quorum.findLeaderId()).isEqualTo(successorId);
        }
    }

    @Test
    void keepsLeaderWhileAllDisksStall() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        int activationCount = quorum.getHistory().getActivationCount();
        List.of(1, 2, 3).forEach(id -> quorum.getNode(id).stallLoops("raft", 5_000));
        long startMs = quorum.getSimulation().getNowMs();
        quorum.commitEntries(1, 0);
        assertThat(quorum.getSimulation().getNowMs() - startMs).isBetween(5_000L, 5_100L);
        assertThat(quorum.getHistory().getActivationCount()).isEqualTo(activationCount);
    }

    @Test
    void commitsThroughFollowersWhileLeaderDiskStalls() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        quorum.getNode(quorum.awaitLeaderId()).stallLoops("raft", 60_000);
        long startMs = quorum.getSimulation().getNowMs();
        quorum.commitEntries(10, 0);
        assertThat(quorum.getSimulation().getNowMs() - startMs).isLessThan(100);
    }

    @Test
    void keepsLeaderWhenWholeMachinePauses() {
        for (int seed = 0; seed < 20; seed++) {
            TestQuorum quorum = TestQuorum.startThreeVoters(seed);
            int activationCount = quorum.getHistory().getActivationCount();
            quorum.getSimulation().runForMs(500 + 5L * seed);
            List.of(1, 2, 3).forEach(id -> quorum.getNode(id).stallLoops("", 2_000));
            quorum.getSimulation().runForMs(4_000);
            quorum.commitEntries(1, 0);
            assertThat(quorum.getHistory().getActivationCount()).isEqualTo(activationCount);
        }
    }

    @Test
    void replacesOnlyTheFirstOfSeveralLeadersThatPauseBriefly() {
        for (int seed = 0; seed < 20; seed++) {
            TestQuorum quorum = TestQuorum.startThreeVoters(seed);
            int activationCount = quorum.getHistory().getActivationCount();
            for (int pauseMs : List.of(900, 1_300, 700, 1_200, 500)) {
                quorum.getSimulation().runForMs(2_000);
                quorum.getNode(quorum.awaitLeaderId()).stallLoops("", pauseMs);
            }
            quorum.getSimulation().runForMs(2_000);
            quorum.commitEntries(1, 0);
            assertThat(quorum.getHistory().getActivationCount()).isEqualTo(activationCount + 1);
        }
    }

    @ParameterizedTest
    @CsvSource({"1500, 1000, 2200", "1500, 31000, 600", "3000, 1000, 600"})
    void extendsTimeoutOnlyAfterRecentBriefPause(long pauseMs, long delayMs, long maxOutageMs) {
        assertThat(measureMaxOutageMs("power loss after a pause", (quorum, leaderId) -> {
                    pauseFollower(quorum, leaderId, pauseMs, delayMs);
                    quorum.getNode(leaderId).losePower();
                }))
                .isLessThan(maxOutageMs);
    }

    @Test
    void replacesKilledLeaderWithoutTimeoutAfterPause() {
        assertThat(measureMaxOutageMs("kill after a pause", (quorum, leaderId) -> {
                    pauseFollower(quorum, leaderId, 1_500, 1_000);
                    quorum.getNode(leaderId).kill();
                }))
                .isLessThan(100);
    }

    /** R10: until it steps down, a deposed controller confirms brokers. */
    @Test
    void isolatedLeaderStepsDownWithoutExtensionAfterPause() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        int leaderId = quorum.awaitLeaderId();
        pauseFollower(quorum, leaderId, 1_500, 1_000);
        quorum.getOtherIds(leaderId)
                .forEach(id -> quorum.getSimulation().getNetwork().partition(leaderId, id));
        quorum.getSimulation().runForMs(600);
        assertThat(quorum.getVoter(leaderId).isActive()).isFalse();
    }

    @Test
    void electsLeaderWhenSyncsTakeUpToTwoSeconds() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestQuorum quorum = TestQuorum.startThreeVoters(seed);
            List.of(1, 2, 3).forEach(id -> quorum.getNode(id).setMaxThreadDelayNanos(2_000_000_000));
            quorum.getNode(quorum.awaitLeaderId()).kill();
            quorum.awaitLeaderId();
            int activationCount = quorum.getHistory().getActivationCount();
            quorum.commitEntries(5, 0);
            assertThat(quorum.getHistory().getActivationCount()).isEqualTo(activationCount);
        }
    }

    /** The candidate's term, the votes and the first entry take one sync each. */
    @ParameterizedTest(name = "voterCount={0}, syncMs={1}, transfersLeadership={2}")
    @CsvSource({"3, 500, true", "3, 1000, false", "3, 2500, false", "5, 1000, true", "5, 500, false"})
    void electsLeaderInOneTermWhenAllSyncsAreSlow(int voterCount, long syncMs, boolean transfersLeadership) {
        for (int seed = 0; seed < 10; seed++) {
            TestQuorum quorum = TestQuorum.startVoters(new TestQuorum(seed, voterCount));
            quorum.getSimulation().runForMs(1_000 + 7L * seed);
            quorum.listNodeIds().forEach(id -> quorum.getNode(id).setFixedThreadDelayNanos(syncMs * 1_000_000));
            quorum.commitEntries(2, 0);
            int leaderId = quorum.awaitLeaderId();
            int term = quorum.getTerm(leaderId);

            if (transfersLeadership) {
                quorum.getVoter(leaderId)
                        .getLog()
                        .transferLeadership(quorum.getOtherIds(leaderId).getFirst());
            } else {
                quorum.getNode(leaderId).stallLoops("", 900);
            }
            quorum.getSimulation().runForMs(3 * syncMs + 1_000);

            assertThat(quorum.findLeaderId()).as("leaderId with seed=%d", seed).isPositive();
            assertThat(quorum.getTerm(quorum.findLeaderId())).isEqualTo(term + 1);
        }
    }

    /** A candidate writes its term twice, so the other voters have synced that term before its requests arrive. */
    @ParameterizedTest(name = "voterCount={0}")
    @ValueSource(ints = {3, 5})
    void electsCandidateWhoseSyncsAreSlowerThanThoseOfOtherSlowVoters(int voterCount) {
        for (int seed = 0; seed < 10; seed++) {
            TestQuorum quorum = TestQuorum.startVoters(new TestQuorum(seed, voterCount));
            quorum.getSimulation().runForMs(1_000 + 7L * seed);
            int leaderId = quorum.awaitLeaderId();
            int successorId = quorum.getOtherIds(leaderId).getFirst();
            quorum.listNodeIds().forEach(id -> quorum.getNode(id).setFixedThreadDelayNanos(1_000_000_000));
            quorum.getNode(successorId).setFixedThreadDelayNanos(1_400_000_000);

            quorum.getVoter(leaderId).getLog().transferLeadership(successorId);
            quorum.getSimulation().runForMs(5_000);

            assertThat(quorum.findLeaderId()).as("leaderId with seed=%d", seed).isEqualTo(successorId);
        }
    }

    @Test
    void doesNotWaitForKilledCandidateAfterAllDisksHaveStalled() {
        for (int seed = 0; seed < 10; seed++) {
            TestQuorum quorum = TestQuorum.startVoters(new TestQuorum(seed, 5));
            quorum.getSimulation().runForMs(1_000 + 7L * seed);
            int leaderId = quorum.awaitLeaderId();
            int term = quorum.getTerm(leaderId);
            int candidateId = quorum.getOtherIds(leaderId).getFirst();
            quorum.listNodeIds().forEach(id -> quorum.getNode(id).stallLoops("raft", 3_000));
            quorum.getNode(leaderId).kill();
            quorum.getSimulation().runForMs(2_000);
            assertThat(quorum.getTerm(candidateId)).isEqualTo(term + 1);

            quorum.getNode(candidateId).kill();
            quorum.getSimulation().runForMs(1_700);

            assertThat(quorum.findLeaderId()).as("leaderId with seed=%d", seed).isPositive();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void doesNotWaitForStalledCandidateAfterAllDisksHaveStalled() {
        long outageMs = ExpectedFailures.runSetUp(() -> {
            TestQuorum quorum = TestQuorum.startVoters(new TestQuorum(0, 5));
            Simulation simulation = quorum.getSimulation();
            simulation.runForMs(1_000);
            int leaderId = quorum.awaitLeaderId();
            int term = quorum.getTerm(leaderId);
            int candidateId = quorum.getOtherIds(leaderId).getFirst();
            quorum.listNodeIds()
                    .forEach(id -> quorum.getNode(id).stallLoops("raft", id == candidateId ? 60_000 : 3_000));
            quorum.getNode(leaderId).kill();
            simulation.runForMs(3_000);
            assertThat(quorum.getTerm(candidateId)).isEqualTo(term + 1);
            long startMs = simulation.getNowMs();
            assertThat(quorum.awaitLeaderId()).isNotEqualTo(candidateId);
            return simulation.getNowMs() - startMs;
        });

        assertThat(outageMs)
                .as("ms from the end of the other voters' stall to the activation")
                .isLessThan(700);
    }

    private static void pauseFollower(TestQuorum quorum, int leaderId, long pauseMs, long delayMs) {
        quorum.getNode(quorum.getOtherIds(leaderId).getFirst()).stallLoops("", pauseMs);
        quorum.getSimulation().runForMs(pauseMs + delayMs);
        assertThat(quorum.findLeaderId()).isEqualTo(leaderId);
    }

    /** Returns the longest time from {@code fault} to the next activation. */
    private static long measureMaxOutageMs(String name, ObjIntConsumer<TestQuorum> fault) {
        long[] outagesMs = LongStream.range(0, SEED_COUNT)
                .map(seed -> {
                    TestQuorum quorum = TestQuorum.startThreeVoters(seed);
                    Simulation simulation = quorum.getSimulation();
                    simulation.runForMs(simulation.getRandom().nextLong(500, 1_000));
                    fault.accept(quorum, quorum.awaitLeaderId());
                    long startMs = simulation.getNowMs();
                    quorum.awaitLeaderId();
                    return simulation.getNowMs() - startMs;
                })
                .sorted()
                .toArray();
        System.out.printf(
                "%s: medianMs=%d p99Ms=%d maxMs=%d%n",
                name, outagesMs[SEED_COUNT / 2], outagesMs[SEED_COUNT * 99 / 100], outagesMs[SEED_COUNT - 1]);
        return outagesMs[SEED_COUNT - 1];
    }
}
