package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.PartitionState;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a broker observes about its clients makes it shed leaderships. Times are virtual. */
final class ClientLoadTest {
    private static final int BROKER_COUNT = 5;
    private static final int PARTITIONS_PER_BROKER = 12;

    @Test
    void coordinatorOfALargeGroupLeadsFewerPartitions() {
        ClusterScenario scenario = createScenario(1);
        int coordinatorId = scenario.connectClient(A).findCoordinatorId();

        for (int count = 0; count < 4_000; count++) {
            scenario.connectClient(coordinatorId).sendJoinGroup();
        }

        scenario.waitUntil(() -> countLedPartitions(scenario, coordinatorId) < PARTITIONS_PER_BROKER);
        assertThat(scenario.connectClient(A).findCoordinatorId()).isEqualTo(coordinatorId);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void fullBrokerHandsOverItsLeadershipsOnlyWithoutIdleConnections(int shardCount) {
        ClusterScenario scenario = createScenario(shardCount);
        List<KafkaTestClient> clients = IntStream.range(0, 10)
                .mapToObj(index -> {
                    KafkaTestClient client = scenario.connectClient(A);
                    // With shards, these move the connection to that of its partition.
                    for (int sequence = 0; sequence < 100; sequence++) {
                        client.produceBatch(
                                index * BROKER_COUNT, KafkaTestClient.createBatch(1_000 + index, sequence, 1));
                        scenario.runForMs(20);
                    }
                    return client;
                })
                .toList();
        assertThat(scenario.cluster.getCount("kafka_connection_moves_total") > 0)
                .isEqualTo(shardCount > 1);
        scenario.runForMs(5_000);

        acceptAtLimit(scenario, clients.size());
        assertThat(clients).allMatch(KafkaTestClient::isClosed);
        assertThat(countLedPartitions(scenario, A)).isEqualTo(PARTITIONS_PER_BROKER);

        acceptAtLimit(scenario, 10);
        assertThat(countLedPartitions(scenario, A)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 10_000})
    void oneRefusedClientWithLongBackoffStartsTheShedding(int backoffMs) {
        ClusterScenario scenario = createScenario(1);
        acceptAtLimit(scenario, 2);
        scenario.runForMs(20_000);
        assertThat(countLedPartitions(scenario, A)).isEqualTo(PARTITIONS_PER_BROKER);

        for (int elapsedMs = 0; elapsedMs < 20_000; elapsedMs += backoffMs) {
            acceptAtLimit(scenario, 1);
            scenario.runForMs(backoffMs - 1_000);
        }

        assertThat(countLedPartitions(scenario, A)).isZero();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusalsBeyondShareOfOneUserStartNoShedding() {
        long ledCount = Scenario.runSetUp(() -> {
            ClusterScenario scenario = createScenario(1);
            SimulatedBroker broker = scenario.getBroker(A);
            assertThat(countLedPartitions(scenario, A)).isEqualTo(PARTITIONS_PER_BROKER);
            for (int count = 0; count < 15; count++) {
                broker.runtime().loop().execute(() -> broker.node().evictIdleConnection(List.of("User:reports")));
                scenario.runForMs(1_000);
            }
            return countLedPartitions(scenario, A);
        });

        assertThat(ledCount).isEqualTo(PARTITIONS_PER_BROKER);
    }

    @Test
    void fullBrokerClosesTransactionalConnectionsLast() {
        ClusterScenario scenario = createScenario(1);
        KafkaTestClient transactional = scenario.connectClient(A);
        transactional.callApi(
                new InitProducerIdRequestData().setTransactionalId("billing").setTransactionTimeoutMs(60_000),
                InitProducerIdResponseData.class);
        KafkaTestClient other = scenario.connectClient(A);
        other.produceBatch(0, KafkaTestClient.createBatch(1_000, 0, 1));
        scenario.runForMs(6_000);

        acceptAtLimit(scenario, 1);
        assertThat(other.isClosed()).isTrue();
        assertThat(transactional.isClosed()).isFalse();

        acceptAtLimit(scenario, 1);
        assertThat(transactional.isClosed()).isTrue();
    }

    @Test
    void brokerWhoseResponsesWaitLeadsFewerPartitions() {
        ClusterScenario scenario = createScenario(1);
        scenario.runForMs(45_000);
        KafkaTestClient client = scenario.connectClient(A);
        client.transportBehind = _ -> true;

        client.sendProduce(0, KafkaTestClient.createBatch(1_000, 0, 1));

        scenario.waitUntil(() -> countLedPartitions(scenario, A) < PARTITIONS_PER_BROKER);
        assertThat(scenario.getImage().listSlowBrokerIds()).isEmpty();
    }

    @Test
    void slowFollowerIsMarkedWhileOnlyOneOtherBrokerLeads() {
        ClusterScenario scenario = createThreeBrokersWithFullBrokerA();

        runLoad(scenario, () -> scenario.getNode(B).stallLoops("wal", 145));

        assertThat(scenario.getImage().listSlowBrokerIds()).containsExactly(B);
    }

    @Test
    void slowLinkBetweenTheOnlyTwoLeadersMarksNeither() {
        ClusterScenario scenario = createThreeBrokersWithFullBrokerA();
        scenario.simulation.getNetwork().setLinkDelayNanos(B, C, 100_000_000);

        runLoad(scenario, () -> {});

        assertThat(scenario.cluster.getCount("controller_broker_demotions_total"))
                .isZero();
    }

    @Test
    void leaderRedirectsNoConsumerToSheddingFollower() {
        ClusterScenario scenario = createThreeBrokersWithFullBrokerA();
        int leaderId = scenario.getLeaderId();
        scenario.commitRecords(leaderId, 1);
        int otherId = leaderId == B ? C : B;

        assertThat(fetchFromRack(scenario, leaderId, otherId)).isEqualTo("replica=" + otherId);
        assertThat(fetchFromRack(scenario, leaderId, A)).isEqualTo("offsets=[0]");
        assertThat(fetchFromRack(scenario, A, A))
                .as("a consumer that is connected already")
                .isEqualTo("offsets=[0]");
    }

    private static String fetchFromRack(ClusterScenario scenario, int brokerId, int neighborId) {
        KafkaTestClient consumer = scenario.connectClient(brokerId);
        consumer.rack = NodeSettings.getRack(neighborId);
        consumer.sendSoftwareName("apache-kafka-java");
        return consumer.fetchRecords(0, -1, scenario.getState().epoch());
    }

    /** For 15 s, writes to partitions 1 and 2, which B and C lead, and runs {@code fault} every 150 ms. */
    private static void runLoad(ClusterScenario scenario, Runnable fault) {
        for (int step = 0; step < 100; step++) {
            fault.run();
            for (int brokerId : List.of(B, C)) {
                scenario.connectClient(brokerId)
                        .sendProduce(brokerId, KafkaTestClient.createBatch(2_000 + 2 * step + brokerId, 0, 1));
            }
            scenario.runForMs(150);
        }
    }

    private static ClusterScenario createThreeBrokersWithFullBrokerA() {
        ClusterScenario scenario = createScenario(1, 3, createSettings().withRacks(true));
        acceptAtLimit(scenario, 15);
        assertThat(countLedPartitions(scenario, A)).isZero();
        return scenario;
    }

    /** Does once a second what the listener does for a new connection at its limit. */
    private static void acceptAtLimit(ClusterScenario scenario, int connectionCount) {
        SimulatedBroker broker = scenario.getBroker(A);
        for (int count = 0; count < connectionCount; count++) {
            broker.runtime().loop().execute(() -> broker.node().evictIdleConnection(List.of()));
            scenario.runForMs(1_000);
        }
    }

    private static long countLedPartitions(ClusterScenario scenario, int brokerId) {
        return scenario.getImage().findTopic(Scenario.TOPIC_ID).partitions().stream()
                .map(PartitionState::leader)
                .filter(leader -> leader.brokerId() == brokerId)
                .count();
    }

    private static ClusterScenario createScenario(int shardCount) {
        return createScenario(shardCount, BROKER_COUNT, createSettings());
    }

    private static ClusterScenario createScenario(int shardCount, int brokerCount, NodeSettings settings) {
        return new ClusterScenario(
                1,
                shardCount,
                brokerCount,
                IntStream.range(0, brokerCount * PARTITIONS_PER_BROKER)
                        .mapToObj(index -> IntStream.range(index, index + 3)
                                .mapToObj(brokerIndex -> brokerIndex % brokerCount)
                                .toList())
                        .toList(),
                settings,
                Map.of());
    }

    private static NodeSettings createSettings() {
        NodeSettings fixed = NodeSettings.FIXED_LEADERS;
        return new NodeSettings(
                fixed.storage(), fixed.replication(), fixed.kafkaApi(), ControllerSettings.DEFAULTS, fixed.raft());
    }
}
