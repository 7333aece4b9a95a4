package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

/** What keeps clients from backing off, and commits from waiting, while leadership changes. Times are virtual. */
final class FailoverStallTest {
    private final ClusterScenario scenario = new ClusterScenario();

    @Test
    void holdsMetadataUntilTheKilledLeaderIsReplaced() {
        blockControllers(C, true);
        scenario.getNode(A).kill();
        scenario.runForMs(5);
        scenario.simulation.scheduleMs(200, () -> blockControllers(C, false));

        assertThat(scenario.connectClient(C).findLeader()).isEqualTo("leader=" + B);
    }

    @Test
    void answersMetadataAfterATimeoutIfNoElectionFollows() {
        SimulatedCluster.CONTROLLER_IDS.forEach(id -> scenario.getNode(id).kill());
        scenario.getNode(A).kill();
        scenario.runForMs(5);
        long startMs = scenario.simulation.getNowMs();

        assertThat(scenario.connectClient(C).findLeader()).isEqualTo("leader=" + A);
        assertThat(scenario.simulation.getNowMs() - startMs).isBetween(400L, 700L);
        scenario.runForMs(200);
        startMs = scenario.simulation.getNowMs();
        assertThat(scenario.connectClient(C).findLeader()).isEqualTo("leader=" + A);
        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(10);
    }

    @Test
    void failsPendingBatchesWhenAFollowerDisconnectsAndDeduplicatesTheirRetries() {
        scenario.getNode(C).pause();
        KafkaTestClient client = scenario.connectClient(A);
        MemoryRecords batch = KafkaTestClient.createBatch(7, 0, 10);
        client.sendProduce(0, batch);
        scenario.runForMs(50);

        scenario.getNode(C).kill();

        assertThat(client.receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS_AFTER_APPEND");
        assertThat(client.produceBatch(0, batch)).isEqualTo("offset=0");
        scenario.awaitLog("1:[0,10)", A, B);
    }

    @Test
    void admitsARestartedFollowerOnlyWhileItSyncsPromptly() {
        ClusterScenario twoPartitions = new ClusterScenario(3, Collections.nCopies(2, List.of(A, B, C)));
        twoPartitions.getNode(C).kill();
        twoPartitions.runForMs(500);
        twoPartitions.startBrokers(C);
        twoPartitions.runForMs(200);

        for (int sequence = 0; sequence < 10; sequence++) {
            twoPartitions.getNode(C).stallLoops("wal", 290);
            twoPartitions.connectClient(A).sendProduce(1, KafkaTestClient.createBatch(7, sequence, 1));
            twoPartitions.runForMs(300);
            assertThat(twoPartitions.listIsr()).containsExactly(A, B);
        }
        twoPartitions.runForMs(800);

        assertThat(twoPartitions.listIsr()).containsExactly(A, B, C);
    }

    @Test
    void drainsLeadershipBeforeItAnnouncesAStop() {
        AtomicBoolean ready = new AtomicBoolean();
        scenario.getBroker(A)
                .runtime()
                .loop()
                .execute(() -> scenario.getBroker(A).node().prepareStop(() -> ready.set(true)));

        scenario.waitUntil(() -> scenario.getLeaderId() != A);
        assertThat(scenario.cluster.getCount("controller_broker_stops_total")).isZero();
        scenario.waitUntil(ready::get);
        assertThat(scenario.listIsr()).containsExactly(B, C);
    }

    private void blockControllers(int brokerId, boolean blocked) {
        for (int controllerId : SimulatedCluster.CONTROLLER_IDS) {
            if (blocked) {
                scenario.simulation.getNetwork().blockLink(controllerId, brokerId);
            } else {
                scenario.simulation.getNetwork().unblockLink(controllerId, brokerId);
            }
        }
    }
}
