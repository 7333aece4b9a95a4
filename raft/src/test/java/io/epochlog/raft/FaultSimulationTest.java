package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code -Draft.firstSeed} and {@code -Draft.seedCount} select other seeds. */
class FaultSimulationTest {
    private static final List<String> RARE_BRANCH_COUNTERS =
            List.of("raft_snapshot_installs_total", "raft_ineligible_ballots_total", "raft_damaged_starts_total");

    @ParameterizedTest
    @EnumSource
    void keepsCommittedEntriesAndResumesProgress(FaultScenario.Layout layout) {
        long firstSeed = Long.getLong("raft.firstSeed", 0);
        Map<Long, String> failures = new ConcurrentSkipListMap<>();
        Map<String, Long> totals = new ConcurrentSkipListMap<>();
        LongStream.range(
                        firstSeed,
                        firstSeed + Long.getLong("raft.seedCount", layout == FaultScenario.Layout.THREE ? 400 : 150))
                .parallel()
                .forEach(seed -> {
                    try {
                        TestQuorum quorum = new FaultScenario(seed, layout).runScenario();
                        RARE_BRANCH_COUNTERS.forEach(name -> totals.merge(name, quorum.sumCounter(name), Long::sum));
                        totals.merge("entries", (long) quorum.getHistory().getEntryCount(), Long::sum);
                        totals.merge("activations", (long) quorum.getHistory().getActivationCount(), Long::sum);
                    } catch (AssertionError | RuntimeException failure) {
                        failures.put(seed, failure.toString());
                    }
                });
        System.out.println(layout + ": failureCount=" + failures.size() + " " + totals);
        assertThat(failures.entrySet().stream().limit(10)).isEmpty();
        assertThat(totals.values()).allMatch(total -> total > 0);
    }

    @Test
    void reproducesRunFromSeed() {
        assertThat(computeTraceHash(7)).isEqualTo(computeTraceHash(7)).isNotEqualTo(computeTraceHash(8));
    }

    @Test
    void detectsLossWhenAllDisksAreEmptied() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            quorum.getNode(nodeId).kill();
            quorum.getNode(nodeId).getDisk().wipe();
        }
        quorum.startStoppedVoters();
        assertThatThrownBy(() -> quorum.commitEntries(1, 0)).hasMessageContaining("caught up at index=0");
    }

    @Test
    void detectsConflictingSkippedAndReorderedEntries() {
        CommitHistory history = new CommitHistory(new UUID(0, 1));
        history.recordEntry(0, 2, 11, 1, 0);
        assertThatThrownBy(() -> history.recordEntry(0, 2, 12, 2, 0)).hasMessageContaining("conflicting state");
        assertThatThrownBy(() -> history.recordEntry(0, 3, 11, 1, 1)).hasMessageContaining("expected 2");
        assertThatThrownBy(() -> history.recordEntry(2, 3, 13, 1, 2)).hasMessageContaining("sequence=2");
    }

    private static long computeTraceHash(long seed) {
        return new FaultScenario(seed, FaultScenario.Layout.GROWING)
                .runScenario()
                .getSimulation()
                .getTraceHash();
    }
}
