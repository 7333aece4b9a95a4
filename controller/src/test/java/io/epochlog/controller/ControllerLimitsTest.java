package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Faults that the nodes cannot distinguish from others. journal/leads-controller.md has the arguments. */
class ControllerLimitsTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partitionId = cluster.createPartition(1, 2, 3);

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void controllerRebootsWhileAnotherIsDead() {
        List<Integer> stoppedIds = TestCluster.CONTROLLER_IDS.subList(0, 2);
        stoppedIds.forEach(id -> cluster.simulation.getNode(id).losePower());
        cluster.startController(stoppedIds.getFirst());

        assertLeaderIsReplacedWithinFiveSeconds();
    }

    @Test
    void controllerRestartsWhileAnotherIsDead() {
        List<Integer> stoppedIds = TestCluster.CONTROLLER_IDS.subList(0, 2);
        stoppedIds.forEach(id -> cluster.simulation.getNode(id).kill());
        cluster.startController(stoppedIds.getFirst());

        assertLeaderIsReplacedWithinFiveSeconds();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void leaderIsReplacedWhileAllControllerDisksStall() {
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).stallLoops("raft", 6_000));

        assertLeaderIsReplacedWithinFiveSeconds();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void acceptsChangeWhileMostBrokersAreDown() {
        cluster.killBrokers(1, 2);

        assertThat(cluster.getError(new ControllerRequest.SetReassignmentThrottle(1)))
                .isEqualTo(ControllerError.NONE);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void brokerWithoutControllersKnowsOfAcknowledgedPartitions() {
        UUID topicId = partitionId.topicId();
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNetwork().partition(2, id));
        ControllerError error = cluster.getError(new ControllerRequest.AddPartitions(topicId, 1, 3, List.of(), false));

        assertThat(cluster.getBroker(2)
                        .client
                        .getImage()
                        .findTopic(topicId)
                        .partitions()
                        .size())
                .isEqualTo(error == ControllerError.NONE ? 3 : 1);
    }

    private void assertLeaderIsReplacedWithinFiveSeconds() {
        cluster.getBroker(1).node.kill();
        cluster.runForMs(5_000);
        assertThat(cluster.getLeaderId(partitionId)).isEqualTo(2);
    }
}
