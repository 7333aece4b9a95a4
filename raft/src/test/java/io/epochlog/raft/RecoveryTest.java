package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.raft.store.LogFile;
import io.epochlog.raft.store.SnapshotFile;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.testkit.SimulatedNetwork;
import io.epochlog.testkit.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryTest {
    @Test
    void recoversSingleVoterAfterCrashAtEachFileOperation() {
        for (int operationCount = 0; operationCount < 200; operationCount++) {
            TestQuorum quorum = new TestQuorum(operationCount, 1);
            SimulatedNode node = quorum.getNode(1);
            node.getDisk().crashAfterOperations(operationCount);
            quorum.startVoter(1);
            while (node.isRunning()) {
                if (quorum.getVoter(1).isActive()) {
                    quorum.getVoter(1).appendEntry(700);
                }
                quorum.getSimulation().runForMs(1);
            }
            quorum.startVoter(1);
            quorum.commitEntries(2, 0);
            quorum.getVoter(1).confirmLeadership();
            quorum.getSimulation().runForMs(1);
            assertThat(quorum.getVoter(1).getConfirmationCount()).isEqualTo(1);
        }
    }

    @Test
    void refusesToStartSingleVoterWithAnyFlippedBit() {
        for (int seed = 0; seed < 200; seed++) {
            TestQuorum quorum = new TestQuorum(seed, 1);
            quorum.startVoter(1);
            quorum.commitEntries(25, 0);
            quorum.getSimulation().runForMs(50);
            quorum.getNode(1).kill();
            quorum.getNode(1).getDisk().flipRandomBit("raft/");
            quorum.startVoter(1);
            assertThatThrownBy(quorum::awaitLeaderId).hasMessageContaining("is damaged");
        }
    }

    @Test
    void repairsDamagedFilesFromPeersAndKeepsCopies() {
        for (String path : List.of(LogFile.PATH, SnapshotFile.PATH)) {
            TestQuorum quorum = TestQuorum.startThreeVoters(1);
            quorum.commitEntries(25, 0);
            quorum.getSimulation().runForMs(200);
            quorum.getNode(1).kill();
            quorum.getNode(1).getDisk().flipBit(path, 500);
            quorum.startVoter(1);
            quorum.awaitConvergence();
            assertThat(quorum.getNode(1).getDisk().exists(path + ".damaged")).isTrue();
        }
    }

    @Test
    void repairsUnreadableFilesFromPeers() {
        for (String path : List.of(LogFile.PATH, SnapshotFile.PATH)) {
            TestQuorum quorum = TestQuorum.startThreeVoters(1);
            quorum.commitEntries(25, 0);
            quorum.getSimulation().runForMs(200);
            quorum.getNode(1).kill();
            quorum.getNode(1).getDisk().getReadFaults().addUnreadableRange(path, 60, 1);
            quorum.startVoter(1);
            quorum.awaitConvergence();
            assertThat(quorum.getNode(1).isRunning()).isTrue();
            assertThat(quorum.getNode(1).getDisk().exists(path + ".damaged")).isTrue();
        }
    }

    @Test
    void emptiedVoterDoesNotElectVoterThatMissedCommit() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        SimulatedNetwork network = quorum.getSimulation().getNetwork();
        int leaderId = quorum.awaitLeaderId();
        int staleId = quorum.getOtherIds(leaderId).getFirst();
        int emptiedId = quorum.getOtherIds(leaderId).getLast();
        network.partition(leaderId, staleId);
        quorum.commitEntries(1, 0);
        quorum.getNode(emptiedId).kill();
        quorum.getNode(emptiedId).getDisk().wipe();
        quorum.startVoter(emptiedId);
        // The disk stalls after the leader has persisted the fence term and reported, so it cannot win the next
        // election.
        quorum.getSimulation().runUntil(() -> quorum.getTerm(emptiedId) > 0, 1_000);
        quorum.getNode(leaderId).stallLoops("raft", 5_000);
        quorum.getSimulation().runForMs(4_000);
        assertThat(quorum.findLeaderId()).isEqualTo(-1);
        assertThat(quorum.getNode(emptiedId).getMetrics().getCount("raft_ineligible_ballots_total"))
                .isPositive();
        network.unblockAllLinks();
        quorum.commitEntries(1, 0);
        quorum.awaitConvergence();
    }

    @Test
    void restoresTwoEmptiedVotersFromThird() {
        for (int seed = 0; seed < 50; seed++) {
            TestQuorum quorum = TestQuorum.startThreeVoters(seed);
            for (int nodeId : quorum.getOtherIds(1 + seed % 3)) {
                quorum.getNode(nodeId).kill();
                quorum.getNode(nodeId).getDisk().wipe();
            }
            quorum.startStoppedVoters();
            quorum.commitEntries(1, 0);
            quorum.awaitConvergence();
        }
    }

    @Test
    void ignoresChunkRequestForSnapshotLostInRestart() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        quorum.commitEntries(50, 0);
        quorum.awaitConvergence();
        restartEmptiedWithStalledDisk(
                quorum, quorum.getOtherIds(quorum.awaitLeaderId()).getFirst(), 3_000);
        quorum.getSimulation().runForMs(1_000);
        restartEmptiedWithStalledDisk(quorum, quorum.awaitLeaderId(), 5_000);
        quorum.awaitConvergence();
        assertThat(quorum.sumCounter("raft_snapshot_installs_total")).isEqualTo(2);
    }

    @Test
    void waitsForDeadVoterUntilItIsDeclaredLost() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        quorum.getNode(3).losePower();
        quorum.getNode(2).kill();
        quorum.startVoter(2);
        quorum.getSimulation().runForMs(20_000);
        assertThat(quorum.findLeaderId()).isEqualTo(-1);
        assertThat(quorum.getVoter(2).getLog().isCaughtUp()).isFalse();
        quorum.getNode(2).kill();
        quorum.startVoter(2, 3);
        quorum.commitEntries(1, 0);
        quorum.awaitConvergence();
    }

    @Test
    void acceptsEmptyReplacementAtNewEndpoint() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        quorum.commitEntries(50, 0);
        quorum.getNode(3).losePower();
        quorum.getNode(3).getDisk().wipe();
        quorum.moveVoter(3, new Endpoint("replacement", 9093));
        quorum.startVoter(3);
        quorum.awaitConvergence();
        quorum.getNode(1).kill();
        quorum.commitEntries(1, 0);
        assertThat(quorum.getNode(3).getMetrics().getCount("raft_snapshot_installs_total"))
                .isEqualTo(1);
    }

    @Test
    void refusesDataDirectoryOfAnotherVoter() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        quorum.getNode(2).kill();
        quorum.getNode(2).getDisk().restoreSnapshot(quorum.getNode(1).getDisk().captureSnapshot());
        quorum.startVoter(2);
        assertThatThrownBy(quorum::awaitConvergence).hasMessageContaining("belongs to nodeId=1");
    }

    @Test
    void refusesUnsupportedMembership() {
        assertThatThrownBy(() -> new TestQuorum(1, 2).startVoter(1)).hasMessageContaining("1, 3 or 5 controllers");
        assertThatThrownBy(() -> new TestQuorum(1, 3).startVoter(4)).hasMessageContaining("nodeId=4 is not in");
        assertThatThrownBy(() -> new TestQuorum(1, 3).startVoter(1, 2, 3)).hasMessageContaining("not a minority");
    }

    private static void restartEmptiedWithStalledDisk(TestQuorum quorum, int nodeId, long stallMs) {
        SimulatedNode node = quorum.getNode(nodeId);
        node.kill();
        node.getDisk().wipe();
        quorum.startVoter(nodeId);
        quorum.getSimulation().runUntil(() -> node.getDisk().exists(LogFile.PATH), 10);
        node.stallLoops("raft", stallMs);
    }
}
