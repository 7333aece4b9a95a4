package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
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

    /** Does once a second what the listener does for a new connection at its limit. */
    private static void acceptAtLimit(ClusterScenario scenario, int connectionCount) {
        SimulatedBroker broker = scenario.getBroker(A);
        for (int count = 0; count < connectionCount; count++) {
            broker.runtime().loop().execute(broker.node()::evictIdleConnection);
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
        NodeSettings fixed = NodeSettings.FIXED_LEADERS;
        return new ClusterScenario(
                1,
                shardCount,
                BROKER_COUNT,
                IntStream.range(0, BROKER_COUNT * PARTITIONS_PER_BROKER)
                        .mapToObj(index -> IntStream.range(index, index + 3)
                                .mapToObj(brokerIndex -> brokerIndex % BROKER_COUNT)
                                .toList())
                        .toList(),
                new NodeSettings(
                        fixed.storage(),
                        fixed.replication(),
                        fixed.kafkaApi(),
                        ControllerSettings.DEFAULTS,
                        fixed.raft()),
                Map.of());
    }
}
