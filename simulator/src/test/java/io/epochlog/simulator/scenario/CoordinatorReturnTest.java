package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A failure moves a large group's coordinator once. */
final class CoordinatorReturnTest {
    private final ClusterScenario scenario = new ClusterScenario(
            3,
            List.of(List.of(0, 1, 2)),
            new NodeSettings(
                    NodeSettings.FIXED_LEADERS.storage(),
                    NodeSettings.FIXED_LEADERS.replication(),
                    NodeSettings.FIXED_LEADERS.kafkaApi(),
                    ControllerSettings.DEFAULTS,
                    NodeSettings.FIXED_LEADERS.raft()),
            Map.of());

    @ParameterizedTest
    @CsvSource({"1, true", "12, false"})
    void onlyIdleCoordinatorReturnsToRestartedBroker(int memberCount, boolean expectedToReturn) {
        int coordinatorId = scenario.connectClient(A).findCoordinatorId();
        List<KafkaTestClient> members = Stream.generate(() -> scenario.connectClient(coordinatorId))
                .limit(memberCount)
                .toList();
        for (int step = 0; step < 3_000; step++) {
            members.forEach(KafkaTestClient::sendHeartbeat);
            scenario.runForMs(10);
        }

        scenario.getNode(coordinatorId).kill();
        scenario.runForMs(3_000);
        int successorId = getOffsetsPartition().leader().brokerId();
        scenario.startBrokers(coordinatorId);
        scenario.runForMs(30_000);

        assertThat(successorId).isNotEqualTo(coordinatorId);
        assertThat(getOffsetsPartition().isr()).hasSize(3);
        assertThat(getOffsetsPartition().leader().brokerId()).isEqualTo(expectedToReturn ? coordinatorId : successorId);
    }

    private PartitionState getOffsetsPartition() {
        return scenario.getImage()
                .findTopic(Topic.OFFSETS_TOPIC_NAME)
                .partitions()
                .getFirst();
    }
}
