package io.epochlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.client.ProducerActor;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.Simulation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 3 replaces broker 2 of a partition that broker 0 leads, under a throttle. */
class ReassignmentThrottleTest {
    private static final String SENT_BYTES = "reassignment_sent_bytes_total";
    private static final long BYTES_PER_SECOND = 2_000;

    /** The token bucket holds 20 ms of the rate, and is full when the reassignment starts. */
    private static final long INITIAL_BURST_BYTES = BYTES_PER_SECOND / 50;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, 4, NodeSettings.FIXED_LEADERS);
    private final PartitionId partitionId = new PartitionId(new UUID(1, 1), 0);
    private long startNanos;

    @BeforeEach
    void startReassignment() {
        ReplicaChecker checker = new ReplicaChecker(cluster);
        cluster.startAllNodes();
        sendRequest(new ControllerRequest.CreateTopic(
                partitionId.topicId(), "events", -1, -1, List.of(List.of(0, 1, 2)), Map.of(), false));
        ProducerActor producer = new ProducerActor(
                cluster,
                cluster.getImage().findTopic("events"),
                partitionId,
                checker.getCommittedLog(partitionId),
                0,
                new HashSet<>());
        simulation.runUntil(() -> cluster.findBroker(0).findLog(partitionId).getSizeBytes() > 100_000, 300_000);
        producer.setStopped(true);
        sendRequest(new ControllerRequest.SetReassignmentThrottle(BYTES_PER_SECOND));
        startNanos = simulation.getNowNanos();
        sendRequest(new ControllerRequest.Reassign(partitionId, List.of(0, 1, 3)));
    }

    @Test
    void copiesAtTheThrottleUntilItIsRaised() {
        // A batch is sent whole and can be several seconds of the rate, so the limit applies to the bytes before each
        // read.
        for (int step = 0; step < 20_000; step++) {
            long earlierBytes = cluster.getCount(SENT_BYTES);
            simulation.runForMs(1);
            if (cluster.getCount(SENT_BYTES) > earlierBytes) {
                assertThat(earlierBytes)
                        .isLessThanOrEqualTo(INITIAL_BURST_BYTES
                                + (simulation.getNowNanos() - startNanos) * BYTES_PER_SECOND / 1_000_000_000);
                assertThat(cluster.getCount(SENT_BYTES) - earlierBytes).isLessThan(5 * BYTES_PER_SECOND);
            }
        }
        assertThat(cluster.getCount(SENT_BYTES)).isGreaterThanOrEqualTo(18 * BYTES_PER_SECOND);

        sendRequest(new ControllerRequest.SetReassignmentThrottle(1 << 20));
        simulation.runForMs(1_000);

        assertThat(cluster.getImage().findPartition(partitionId).replicas()).containsExactly(0, 1, 3);
    }

    @Test
    void exemptsReplicaThatIsNeededToAcceptWrites() {
        simulation.getNode(1).kill();
        simulation.runForMs(2_000);
        assertThat(cluster.getImage().findPartition(partitionId).findIsrMember(3))
                .isNull();

        simulation.getNode(2).kill();
        simulation.runForMs(2_000);

        assertThat(cluster.getImage().findPartition(partitionId).findIsrMember(3))
                .isNotNull();
    }

    private void sendRequest(ControllerRequest request) {
        cluster.sendRequest(0, request, reply -> assertThat(reply).isNotInstanceOf(ControllerReply.Failure.class));
        simulation.runForMs(200);
    }
}
