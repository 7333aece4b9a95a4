package io.epochlog.controller.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestCluster;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProposalTest {
    private static final BrokerIncarnation A = new BrokerIncarnation(1, 1);
    private static final BrokerIncarnation B = new BrokerIncarnation(2, 1);
    private static final BrokerIncarnation C = new BrokerIncarnation(3, 1);
    private static final BrokerIncarnation UNASSIGNED = new BrokerIncarnation(4, 1);

    private final TestCluster cluster = new TestCluster(4);
    private final PartitionId partitionId = cluster.createPartition(1, 2, 3);

    @BeforeEach
    void disableIsrChanges() {
        cluster.brokers.values().forEach(broker -> broker.changesIsr = false);
    }

    @Test
    void h13RejectsMemberThatRestartedSinceItsFetch() {
        sendProposal(1, createIsrChange(A, B));
        cluster.killBrokers(3);
        cluster.getBroker(3).wipeDisk();
        cluster.startBrokers(3);
        assertRejected(1, createIsrChange(A, B, C));
        sendProposal(1, createIsrChange(A, B, new BrokerIncarnation(3, 2)));
        assertThat(cluster.listIsrIds(partitionId)).containsExactly(1, 2, 3);
    }

    @Test
    void neverAcceptsDelayedCopyOfRejectedProposal() {
        sendProposal(1, createIsrChange(A, B));
        cluster.getBroker(3).node.pause();
        cluster.waitUntil(() -> !cluster.isLive(3));
        PartitionProposal proposal = createIsrChange(A, B, C);
        assertRejected(1, proposal);
        cluster.getBroker(3).node.resume();
        cluster.waitUntil(() -> cluster.isLive(3));
        PartitionState before = getState();
        sendProposal(1, proposal);
        assertThat(getState()).isEqualTo(before);
    }

    @Test
    void rejectsIllegalIsrChanges() {
        assertRejected(1, createIsrChange(A));
        assertRejected(1, createIsrChange(A, A));
        assertRejected(1, createIsrChange(B, C));
        assertRejected(1, createIsrChange(A, B, UNASSIGNED));
        assertRejected(2, createIsrChange(A, B));
        assertRejected(
                1, new PartitionProposal.ChangeIsr(partitionId, 5, getState().version(), List.of(A, B)));
    }

    @Test
    void rejectsIllegalEpochStarts() {
        assertRejected(1, createStart(0, -1, A, B));
        sendProposal(1, createIsrChange(A, B));
        cluster.getBroker(2).startsEpochs = false;
        cluster.killBrokers(1);
        assertRejected(2, createIsrChange(A, B));
        assertRejected(2, createStart(1, 0, B, C));
        assertRejected(2, createStart(1, 0, B));
        assertRejected(2, createStart(1, 1, B, A));
        assertRejected(2, createStart(2, 0, B, A));
        sendProposal(2, createStart(1, 0, B, A));
        assertThat(getState().isEpochStarted()).isTrue();
    }

    @Test
    void handsOverOnlyInTheCurrentEpoch() {
        sendProposal(1, new PartitionProposal.HandOver(partitionId, 0, false));
        assertThat(getState().leader()).isEqualTo(B);
        sendProposal(2, new PartitionProposal.HandOver(partitionId, 0, false));
        assertThat(getState().leader()).isEqualTo(B);
        sendProposal(2, new PartitionProposal.HandOver(partitionId, 1, false));
        assertThat(getState().leader()).isEqualTo(C);
    }

    @Test
    void drainsToBrokerThatHandedOverOnlyOnceItsSuccessorCouldRemoveIt() {
        cluster.sendRequest(new ControllerRequest.SetDraining(2, true));
        cluster.sendRequest(new ControllerRequest.SetDraining(3, true));
        sendProposal(1, new PartitionProposal.HandOver(partitionId, 0, false));
        cluster.runForMs(4_000);
        assertThat(getState().leader()).isEqualTo(B);
        cluster.runForMs(2_000);
        assertThat(getState().leader()).isEqualTo(A);
    }

    @Test
    void letsAnyReplicaLeadBeforeTheFirstStart() {
        cluster.brokers.values().forEach(broker -> broker.startsEpochs = false);
        cluster.killBrokers(3);
        PartitionId unstarted = cluster.createPartition(1, 2, 3);
        assertThat(cluster.getPartition(unstarted).isr()).containsExactly(A, B);
        cluster.cutPower(1, 2);
        cluster.startBrokers(3);
        assertThat(cluster.getLeaderId(unstarted)).isEqualTo(3);
    }

    @Test
    void h24KeepsLineageOfAbandonedEpochsAcrossSnapshotsAndRestarts() {
        cluster.getBroker(2).positions.put(partitionId, new LogPosition(0, 5));
        cluster.getBroker(3).positions.put(partitionId, new LogPosition(0, 10));
        sendProposal(1, new PartitionProposal.HandOver(partitionId, 0, false));
        sendProposal(2, new PartitionProposal.HandOver(partitionId, 1, false));
        for (int index = 0; index < 40; index++) {
            assertThat(cluster.sendRequest(new ControllerRequest.AllocateProducerIds()))
                    .isEqualTo(new ControllerReply.ProducerIdBlock(index * 4_000_000L, 4_000_000));
        }
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).losePower());
        TestCluster.CONTROLLER_IDS.forEach(cluster::startController);
        LineageEntry root = new LineageEntry(0, 0, -1);
        assertThat(getLineage(1)).containsExactly(new LineageEntry(1, 5, 0), root);
        assertThat(getLineage(2)).containsExactly(new LineageEntry(2, 10, 0), root);
        assertThat(getLineage(3)).isEmpty();
        // The power loss is a possible rollback, which skips five blocks for each of the four brokers, and a random
        // number of IDs.
        long skippedCount = cluster.getImage().getHistory().getActivationId() % (((1L << 40) - 240_000_000) / 256 + 1);
        assertThat(cluster.sendRequest(new ControllerRequest.AllocateProducerIds()))
                .isEqualTo(new ControllerReply.ProducerIdBlock(240_000_000 + skippedCount, 4_000_000));
    }

    @Test
    void countsLineageBytesAcrossRestartsUntilTopicIsDeleted() {
        long initialBytes = readLineageBytes();
        sendProposal(1, new PartitionProposal.HandOver(partitionId, 0, false));
        // Three one-byte varints for each epoch.
        assertThat(readLineageBytes()).isEqualTo(initialBytes + 3);
        for (int index = 0; index < 40; index++) {
            cluster.sendRequest(new ControllerRequest.AllocateProducerIds());
        }
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).losePower());
        TestCluster.CONTROLLER_IDS.forEach(cluster::startController);
        assertThat(getLineage(1)).isNotEmpty();
        assertThat(readLineageBytes()).isEqualTo(initialBytes + 3);

        cluster.sendRequest(new ControllerRequest.DeleteTopic(partitionId.topicId(), true));
        assertThat(readLineageBytes()).isEqualTo(initialBytes - 3);
    }

    private long readLineageBytes() {
        cluster.runForMs(500);
        return cluster.simulation
                .getNode(TestCluster.CONTROLLER_IDS.getFirst())
                .getMetrics()
                .readGauge("controller_lineage_bytes");
    }

    private List<LineageEntry> getLineage(int epoch) {
        return ((ControllerReply.Lineage) cluster.sendRequest(new ControllerRequest.GetLineage(partitionId, epoch)))
                .entries();
    }

    private PartitionState getState() {
        return cluster.getPartition(partitionId);
    }

    private PartitionProposal createIsrChange(BrokerIncarnation... isr) {
        return new PartitionProposal.ChangeIsr(
                partitionId, getState().epoch(), getState().version(), List.of(isr));
    }

    private PartitionProposal createStart(int epoch, int parentEpoch, BrokerIncarnation... isr) {
        return new PartitionProposal.StartEpoch(
                partitionId, getState().version(), new LineageEntry(epoch, 0, parentEpoch), List.of(isr));
    }

    private void sendProposal(int brokerId, PartitionProposal proposal) {
        cluster.getBroker(brokerId).client.sendProposals(List.of(proposal, proposal));
        cluster.runForMs(50);
    }

    private void assertRejected(int brokerId, PartitionProposal proposal) {
        PartitionState before = getState();
        sendProposal(brokerId, proposal);
        assertThat(getState().version()).isEqualTo(before.version() + 1);
        assertThat(getState())
                .usingRecursiveComparison()
                .ignoringFields("version")
                .isEqualTo(before);
    }
}
