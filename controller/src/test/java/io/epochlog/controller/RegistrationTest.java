package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.controller.client.RegistrationException;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.testkit.AliasedNetwork;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RegistrationTest {
    private final TestCluster cluster = new TestCluster(3);
    private final TestBroker broker = cluster.getBroker(1);

    @Test
    void registersAtOnceAfterKillAndWipe() {
        broker.node.kill();
        assertThat(measureRegistrationMs()).isLessThan(50);

        cluster.runForMs(50);
        broker.node.kill();
        broker.wipeDisk();
        assertThat(measureRegistrationMs()).isLessThan(50);
        assertThat(cluster.getControllerCount("controller_disk_losses_total")).isEqualTo(1);
    }

    /** A power loss sends no FIN, so it cannot be distinguished from a running process whose address has moved. */
    @Test
    void registersAfterPowerLossOnceTheLastConfirmationHasExpired() {
        broker.node.kill();
        measureRegistrationMs();
        broker.node.losePower();
        assertThat(measureRegistrationMs()).isBetween(ControllerChannel.RECENT_CONFIRMATION_MS, 1_050L);

        broker.node.losePower();
        broker.wipeDisk();
        cluster.runForMs(ControllerChannel.RECENT_CONFIRMATION_MS + 100);
        assertThat(measureRegistrationMs()).isLessThan(50);
        assertThat(cluster.getControllerCount("controller_disk_losses_total")).isEqualTo(1);
    }

    @Test
    void refusesSecondProcessWithoutDeposingTheFirst() {
        TestBroker duplicate = cluster.getBroker(1 + AliasedNetwork.DUPLICATE_OFFSET);
        duplicate.directoryId = broker.directoryId;
        duplicate.startProcess();
        assertFatalError("brokerId=1 is in use by the running process at localhost:1");
        duplicate.node.kill();
        cluster.runForMs(3_000);
        assertThat(cluster.getImage().isLive(new BrokerIncarnation(1, 1))).isTrue();
        assertThat(cluster.getControllerCount("controller_broker_failures_total"))
                .isZero();
    }

    @Test
    void refusesDirectoryOfAnotherCluster() {
        TestBroker foreign = cluster.getBroker(4);
        foreign.clusterId = new UUID(7, 7);
        foreign.metadataIndex = 1_000_000;
        foreign.startProcess();
        assertFatalError("belongs to clusterId=" + foreign.clusterId);
        assertThat(cluster.getImage().findBroker(4)).isNull();
    }

    @Test
    void stopsPausedProcessThatWasReplaced() {
        broker.node.pause();
        cluster.startBrokers(1 + AliasedNetwork.DUPLICATE_OFFSET);
        broker.node.resume();
        assertFatalError("broker 1#1 was superseded by 1#2");
    }

    @Test
    void ignoresRequestsOfAReplacedProcess() {
        broker.node.pause();
        cluster.startBrokers(1 + AliasedNetwork.DUPLICATE_OFFSET);

        broker.client.sendRequest(new ControllerRequest.SetDraining(1, true), 1_000, _ -> {});
        cluster.runForMs(1_000);

        assertThat(cluster.getImage().findBroker(1).draining()).isFalse();
    }

    @Test
    void createsOneIncarnationWhenTheReplyIsLost() {
        int activeId = cluster.getActiveId();
        TestBroker added = cluster.getBroker(4);
        added.startProcess();
        cluster.waitUntil(() -> cluster.getImage().findBroker(4) != null);
        cluster.simulation.getNetwork().blackholeConnections(activeId, 4);
        cluster.failOverController();
        cluster.waitUntil(() -> added.getIdentity() != null);
        cluster.runForMs(2_000);
        assertThat(cluster.getImage().findBroker(4).identity()).isEqualTo(new BrokerIncarnation(4, 1));
    }

    @Test
    void stopsBrokerThatWasRemovedBeforeItLearnedOfItsRegistration() {
        TestBroker added = cluster.getBroker(0);
        added.startProcess();
        cluster.waitUntil(() -> cluster.getImage().findBroker(0) != null);
        for (int controllerId : TestCluster.CONTROLLER_IDS) {
            cluster.simulation.getNetwork().blackholeConnections(controllerId, 0);
            cluster.simulation.getNetwork().partition(controllerId, 0);
        }
        cluster.sendRequest(new ControllerRequest.Decommission(0));
        cluster.waitUntil(() -> cluster.getImage().findBroker(0) == null);

        cluster.simulation.getNetwork().unblockAllLinks();

        assertThatThrownBy(() -> cluster.runForMs(5_000))
                .rootCause()
                .isInstanceOf(RegistrationException.class)
                .hasMessage("broker 0#1 was decommissioned");
    }

    @Test
    void registersAgainAfterRunTimeDamage() {
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        broker.damagedPartitions = List.of(partitionId);
        broker.registerIncarnation();
        assertThat(broker.getIdentity()).isNull();
        cluster.waitUntil(() -> broker.getIdentity() != null);
        assertThat(broker.getIdentity()).isEqualTo(new BrokerIncarnation(1, 2));
        assertThat(broker.client.getImage().findPartition(partitionId).leader().brokerId())
                .isEqualTo(2);
    }

    @Test
    void waitsWhileControllersAreBehindThePersistedIndex() {
        broker.node.kill();
        broker.metadataIndex = 1_000_000;
        broker.startProcess();
        cluster.runForMs(5_000);
        assertThat(broker.getIdentity()).isNull();
        assertThat(broker.updates).isEmpty();
        assertThat(cluster.getImage().findBroker(1).identity().incarnation()).isEqualTo(1);
    }

    private long measureRegistrationMs() {
        long incarnation = cluster.getImage().findBroker(1).identity().incarnation();
        broker.startProcess();
        long elapsedMs = cluster.waitUntil(() -> broker.getIdentity() != null);
        assertThat(broker.getIdentity().incarnation()).isEqualTo(incarnation + 1);
        return elapsedMs;
    }

    private void assertFatalError(String expectedMessage) {
        assertThatThrownBy(() -> cluster.runForMs(1_000))
                .rootCause()
                .isInstanceOf(RegistrationException.class)
                .hasMessageContaining(expectedMessage);
    }
}
