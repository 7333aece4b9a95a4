package io.epochlog.raft;

import io.epochlog.raft.common.LogPosition;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;

/** Deliberately incorrect code that patched production classes call, and the entry point of the patched copy. */
public final class MutantCode {
    private MutantCode() {}

    public static void runScenario(String mutationName, long seed) throws IOException {
        QuorumMutation.valueOf(mutationName).runScenario(seed);
    }

    public static Set<Integer> preferLocalVoterIds(Set<Integer> voterIds, CatchUpGuard.Report localReport) {
        return localReport.logEmpty() ? voterIds : Set.copyOf(localReport.voterIds());
    }

    public static Set<Integer> omitOneOfFourVoters(Set<Integer> voterIds, Map<Integer, CatchUpGuard.Report> reports) {
        if (voterIds.size() == 4
                && voterIds.stream().filter(reports::containsKey).count() == 2) {
            voterIds.retainAll(reports.keySet());
        }
        return voterIds;
    }

    public static boolean requireAllPositions(
            boolean sufficient, Map<Integer, CatchUpGuard.Report> reports, LogPosition position) {
        return sufficient && reports.values().stream().noneMatch(report -> position.isBehind(report.position()));
    }

    public static void commitMembers(
            RaftNodeImpl node, long version, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
        node.updateGroupMembers(version, members, voters);
        node.state().commitGroupMembers();
    }
}
