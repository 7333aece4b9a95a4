package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.OperatorException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Voter 3 has the disk of another cluster, whose log is longer and of a later term. Its processes were all short-lived. */
class ClusterIdGuardTest {
    private final TestQuorum quorum = TestQuorum.startThreeVoters(1);

    @BeforeEach
    void installForeignDisk() {
        TestQuorum foreignQuorum = TestQuorum.startThreeVoters(2);
        for (int round = 0; round < 5; round++) {
            foreignQuorum.getNode(foreignQuorum.awaitLeaderId()).kill();
            foreignQuorum.startStoppedVoters();
            foreignQuorum.commitEntries(20, 0);
            foreignQuorum.awaitConvergence();
        }
        foreignQuorum.getNode(3).kill();
        quorum.getNode(3).kill();
        quorum.getNode(3)
                .getDisk()
                .restoreSnapshot(foreignQuorum.getNode(3).getDisk().captureSnapshot());
    }

    @Test
    void stopsForeignVoterAndKeepsCommitting() {
        quorum.startVoter(3);

        assertThatThrownBy(() -> quorum.getSimulation().runForMs(5_000))
                .hasRootCauseInstanceOf(OperatorException.class)
                .hasMessageContaining("nodeId=3 belongs to clusterId=");
        quorum.getNode(3).kill();
        quorum.commitEntries(5, 0);
    }

    @Test
    void electsNoForeignLogWhileAnotherDiskIsEmpty() {
        quorum.getNode(2).kill();
        quorum.getNode(2).getDisk().wipe();
        quorum.startStoppedVoters();
        quorum.getSimulation().runForMs(10_000);

        assertThat(quorum.getVoter(3).getAppliedIndex()).isZero();
        assertThat(quorum.getVoter(3).getLog().isCaughtUp()).isFalse();

        quorum.getNode(3).kill();
        quorum.getNode(3).getDisk().wipe();
        quorum.startVoter(3);
        quorum.commitEntries(5, 0);
        quorum.awaitConvergence();
    }
}
