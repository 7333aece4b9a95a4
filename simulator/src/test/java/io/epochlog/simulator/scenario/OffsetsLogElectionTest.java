package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.storage.api.PartitionLog;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A forced leader of the offsets log holds a group's commit, which the other replicas have since compacted into a later copy. */
final class OffsetsLogElectionTest {
    private final ClusterScenario scenario = new ClusterScenario();
    private PartitionId partitionId;
    private int forcedId;
    private List<Integer> memberIds;

    @BeforeEach
    void forceReplicaThatMissedACompaction() {
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);
        partitionId = new PartitionId(
                scenario.getImage().getTopics().stream()
                        .filter(Topic::isInternal)
                        .findFirst()
                        .orElseThrow()
                        .id(),
                0);
        memberIds = getState().replicas().subList(0, 2);
        forcedId = getState().replicas().getLast();
        KafkaTestClient client = scenario.connectClient(getState().leader().brokerId());
        assertThat(client.commitGroupOffset(7)).isEqualTo("committed");
        long endOffset = getLog(forcedId).getLogEndOffset();

        scenario.getNode(forcedId).kill();
        while (memberIds.stream().anyMatch(brokerId -> getLog(brokerId).getLogStartOffset() <= endOffset)) {
            assertThat(client.commitGroupOffset(7)).isEqualTo("committed");
        }
        memberIds.forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.startBrokers(forcedId);
        scenario.waitUntil(() -> getState().leader() == null);
        assertThat(scenario.callController(forcedId, new ControllerRequest.ForceElection(partitionId, forcedId)))
                .isInstanceOf(ControllerReply.Success.class);
        scenario.waitUntil(() -> getState().isEpochStarted());
    }

    @Test
    void followersThatEmptiedTheirLogsAreNotElected() {
        // Batches of the offsets log are larger than the messages that make a follower truncate.
        scenario.simulation.getNetwork().setMaxMessageBytes(forcedId, 100);
        memberIds.forEach(scenario::startBrokers);
        scenario.waitUntil(() -> memberIds.stream()
                .allMatch(brokerId -> getLog(brokerId).getDurablePosition().offset() == 0));
        scenario.getNode(forcedId).kill();
        scenario.simulation.getNetwork().setMaxMessageBytes(forcedId, Integer.MAX_VALUE);
        scenario.runForMs(10_000);

        scenario.recoverBrokers(forcedId);
        assertCommitIsKept();
    }

    @Test
    void memberThatIsElectedBeforeItTruncatedKeepsItsCopy() {
        scenario.getNode(forcedId).kill();
        scenario.getNode(forcedId).getDisk().wipe();
        scenario.recoverBrokers(A, B, C);
        assertCommitIsKept();
    }

    private void assertCommitIsKept() {
        scenario.runForMs(1_000);
        assertThat(scenario.connectClient(getState().leader().brokerId()).fetchGroupOffset())
                .isEqualTo("offset=7");
    }

    private PartitionState getState() {
        return scenario.getImage().findPartition(partitionId);
    }

    private PartitionLog getLog(int brokerId) {
        return scenario.getBroker(brokerId).findLog(partitionId);
    }
}
