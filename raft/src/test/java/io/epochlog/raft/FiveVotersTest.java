package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.testkit.SimulatedDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FiveVotersTest {
    private static final Endpoint ENDPOINT = new Endpoint("unused", 9093);

    @Test
    void waitsForTwoDeadVotersUntilTheyAreDeclaredLostOrReplaced() {
        TestQuorum quorum = TestQuorum.startVoters(new TestQuorum(1, 5));
        List.of(3, 4, 5).forEach(id -> quorum.getNode(id).kill());
        quorum.startVoter(3);
        quorum.getSimulation().runForMs(10_000);
        assertThat(quorum.getVoter(3).getLog().findWaitReason())
                .contains("controller 4 at", "controller.lost.voters=4,5");

        quorum.getNode(3).kill();
        quorum.startVoter(3, 4, 5);
        quorum.commitEntries(1, 0);
        assertThat(quorum.getVoter(3).getLog().findWaitReason()).isNull();

        quorum.getNode(4).getDisk().wipe();
        quorum.moveVoter(4, new Endpoint("replacement", 9093));
        quorum.startVoter(4);
        quorum.awaitConvergence();
    }

    @Test
    void losesEntryBeyondFaultLimitOfOneOldDisk() {
        assertThatThrownBy(restartWithTwoOldDisks()::awaitConvergence).hasMessageContaining("caught up at index");
    }

    private static TestQuorum restartWithTwoOldDisks() {
        TestQuorum quorum = TestQuorum.startVoters(new TestQuorum(1, 5));
        quorum.getSimulation().runForMs(500);
        List.of(4, 5).forEach(id -> quorum.getNode(id).kill());
        Map<Integer, SimulatedDisk.Snapshot> backups = Map.of(
                2,
                quorum.getNode(2).getDisk().captureSnapshot(),
                3,
                quorum.getNode(3).getDisk().captureSnapshot());
        quorum.commitEntries(10, 0);
        List.of(1, 2, 3).forEach(id -> quorum.getNode(id).kill());
        backups.forEach((id, backup) -> quorum.getNode(id).getDisk().restoreSnapshot(backup));
        quorum.getOtherIds(1).forEach(quorum::startVoter);
        return quorum;
    }

    @Test
    void keepsThreeVotersUntilBothAddedControllersRun() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        quorum.getVoter(quorum.awaitLeaderId()).getLog().addVoters(Map.of(4, ENDPOINT, 9, ENDPOINT));
        quorum.prepareGrowth();
        quorum.startVoter(4);
        quorum.commitEntries(50, 0);
        quorum.awaitConvergence();
        quorum.getSimulation().runForMs(1_000);
        assertThat(quorum.getVoter(4).getLog().listVoterIds()).containsExactly(1, 2, 3);

        quorum.startVoter(5);
        quorum.completeGrowth();
        assertThat(quorum.getVoter(1).getLog().listVoterIds()).containsExactly(1, 2, 3, 4, 5);
        assertThat(quorum.getVoter(1).getLog().getControllerEndpoints()).doesNotContainValue(ENDPOINT);
    }

    @Test
    void refusesInvalidGrowth() {
        assertRefusal(1, Map.of(4, ENDPOINT, 5, ENDPOINT), "only a quorum of 3");
        assertRefusal(5, Map.of(6, ENDPOINT, 7, ENDPOINT), "only a quorum of 3");
        assertRefusal(3, Map.of(4, ENDPOINT), "expected 2 new controllers");
        assertRefusal(3, Map.of(3, ENDPOINT, 4, ENDPOINT), "overlaps voterIds");
    }

    @Test
    void createsNoClusterFromDifferentConfigurations() {
        TestQuorum quorum = new TestQuorum(1, 3);
        quorum.prepareGrowth();
        quorum.listAllInConfiguration(3);
        quorum.startStoppedVoters();
        quorum.getSimulation().runForMs(10_000);
        assertThat(quorum.getHistory().getActivationCount()).isZero();
    }

    @Test
    void ignoresEarlierReleaseAfterGrowth() {
        TestQuorum quorum = TestQuorum.startThreeVoters(1);
        quorum.prepareGrowth();
        quorum.startStoppedVoters();
        quorum.completeGrowth();
        quorum.getNode(1).kill();
        quorum.getNode(1).getDisk().wipe();
        quorum.getNode(1).setMaxProtocolVersion(FeatureVersion.V1);
        quorum.startVoter(1);
        quorum.getSimulation().runForMs(5_000);
        quorum.commitEntries(1, 0);
        assertThat(quorum.getTerm(1)).isZero();
    }

    private static void assertRefusal(int voterCount, Map<Integer, Endpoint> addedVoters, String expectedText) {
        TestQuorum quorum = TestQuorum.startVoters(new TestQuorum(1, voterCount));
        MetadataLog log = quorum.getVoter(quorum.awaitLeaderId()).getLog();
        assertThatThrownBy(() -> log.addVoters(addedVoters))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining(expectedText);
    }
}
