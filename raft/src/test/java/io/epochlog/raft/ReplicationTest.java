package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.raft.common.RaftSettings;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicationTest {
    private static final int MIB = 1024 * 1024;

    @Test
    void replicatesEntriesOfMaximumSize() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        TestVoter leader = quorum.getVoter(quorum.awaitLeaderId());
        quorum.getNode(quorum.getOtherIds(quorum.awaitLeaderId()).getFirst()).kill();
        int expectedCount = quorum.getHistory().getEntryCount() + 3;
        leader.appendEntry(0);
        leader.appendEntry(RaftSettings.MAX_ENTRY_BYTES - 8);
        leader.appendEntry(RaftSettings.MAX_ENTRY_BYTES - 8);
        quorum.getSimulation().runUntil(() -> quorum.getHistory().getEntryCount() == expectedCount, 100);
        assertThatThrownBy(() -> leader.appendEntry(RaftSettings.MAX_ENTRY_BYTES))
                .hasMessageContaining("maxEntryBytes");
    }

    @Test
    void keepsLeaderWhileLargeEntryOccupiesSlowLink() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        int activationCount = quorum.getHistory().getActivationCount();
        quorum.getSimulation().getNetwork().setBytesPerSecond(5 * MIB);
        quorum.commitEntries(2, 10 * MIB);
        assertThat(quorum.getHistory().getActivationCount()).isEqualTo(activationCount);
    }

    /** {@code -Draft.snapshotMib} selects a larger snapshot. */
    @Test
    void transfersAndReloadsLargeSnapshot() {
        int snapshotBytes = Integer.getInteger("raft.snapshotMib", 9) * MIB + 1;
        TestQuorum quorum = new TestQuorum(1, 3, RaftSettings.DEFAULTS.withSnapshotIntervalEntries(20), snapshotBytes);
        quorum.startStoppedVoters();
        quorum.commitEntries(25, 0);
        quorum.getNode(2).kill();
        quorum.getNode(2).getDisk().wipe();
        quorum.startVoter(2);
        quorum.awaitConvergence();
        quorum.getNode(2).losePower();
        quorum.startVoter(2);
        quorum.awaitConvergence();
        assertThat(quorum.getNode(2).getMetrics().getCount("raft_snapshot_installs_total"))
                .isEqualTo(1);
    }

    @Test
    void compactsLogOnceABurstHasEnded() {
        TestQuorum quorum = new TestQuorum(1, 3, RaftSettings.DEFAULTS, 8);
        quorum.startStoppedVoters();
        for (int step = 0; step < 6; step++) {
            quorum.commitEntries(1, MIB / 2);
            quorum.getSimulation().runForMs(3_000);
        }
        assertThat(quorum.getNode(1).getDisk().getUsedBytes()).isGreaterThan(3 * MIB);

        quorum.getSimulation().runForMs(8_000);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            assertThat(quorum.getNode(nodeId).getDisk().getUsedBytes()).isLessThan(1_000);
        }
    }

    @Test
    void compactsLogAfterFewLargeEntries() {
        TestQuorum quorum = new TestQuorum(1, 3, new RaftSettings(100, 4, 4096, MIB, MIB, Set.of()), 8);
        quorum.startStoppedVoters();
        quorum.commitEntries(2, MIB / 2);
        quorum.getSimulation().runForMs(500);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            assertThat(quorum.getNode(nodeId).getDisk().getUsedBytes()).isLessThan(1_000);
            assertThat(quorum.getNode(nodeId).getMetrics().readGauge("raft_commit_index"))
                    .isEqualTo(4096);
        }
    }

    @Test
    void batchesSyncsOfBurst() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        int leaderId = quorum.awaitLeaderId();
        int expectedCount = quorum.getHistory().getEntryCount() + 5_000;
        for (int index = 0; index < 5_000; index++) {
            quorum.getVoter(leaderId).appendEntry(10);
        }
        quorum.getSimulation().runUntil(() -> quorum.getHistory().getEntryCount() == expectedCount, 1_000);
        assertThat(quorum.getNode(leaderId).getMetrics().getCount("raft_sync_seconds"))
                .isLessThan(250);
    }

    @Test
    void skipsToEndOfLaggingLog() {
        TestQuorum quorum = new TestQuorum(1, 3, RaftSettings.DEFAULTS, 8);
        quorum.startStoppedVoters();
        quorum.awaitConvergence();
        quorum.getNode(2).kill();
        quorum.commitEntries(2_000, 0);
        long previousMessageCount = quorum.getSimulation().getNetwork().getDeliveredMessageCount();
        quorum.startVoter(2);
        quorum.awaitConvergence();
        assertThat(quorum.getSimulation().getNetwork().getDeliveredMessageCount() - previousMessageCount)
                .isLessThan(200);
    }

    @Test
    void boundsBytesSentToUnreachableFollower() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        int leaderId = quorum.awaitLeaderId();
        quorum.getSimulation()
                .getNetwork()
                .blockLink(leaderId, quorum.getOtherIds(leaderId).getFirst());
        quorum.commitEntries(1, 5 * MIB);
        quorum.getSimulation().runForMs(60_000);
        assertThat(quorum.getSimulation().getNetwork().getInFlightBytes()).isLessThan(16 * MIB);
    }

    @Test
    void confirmsLeadershipOnlyWithQuorum() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        int leaderId = quorum.awaitLeaderId();
        TestVoter leader = quorum.getVoter(leaderId);
        leader.confirmLeadership();
        quorum.getSimulation().runUntil(() -> leader.getConfirmationCount() == 1, 10);
        quorum.getOtherIds(leaderId)
                .forEach(id -> quorum.getSimulation().getNetwork().blockLink(leaderId, id));
        leader.confirmLeadership();
        quorum.getSimulation().runUntil(() -> !leader.isActive(), 1_000);
        quorum.getSimulation().getNetwork().unblockAllLinks();
        quorum.commitEntries(1, 0);
        assertThat(leader.getConfirmationCount()).isEqualTo(1);
    }
}
