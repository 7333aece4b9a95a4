package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.Topic;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Kafka's unclean ElectLeaders, which has no flag that accepts a loss. */
final class UncleanElectionTest {
    @Test
    void partitionThatAwaitsOnlyOneDeclarationIsNotForced() {
        ClusterScenario scenario = new ClusterScenario();
        scenario.commitRecords(A, 3);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.runForMs(2_000);
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).reboot());
        scenario.startBrokers(A, B);
        scenario.runForMs(5_000);
        assertThat(scenario.getLeaderId()).isEqualTo(-1);

        assertThat(electUncleanly(scenario, A, Scenario.TOPIC_NAME)).isEqualTo(Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE);

        scenario.declareLost(A, C);
        scenario.waitUntil(() -> scenario.getLeaderId() >= 0);
        assertThat(scenario.getState().lastForcedEpoch()).isEqualTo(-1);
    }

    @Test
    void offsetsPartitionIsForcedOnlyIfItIsNamed() {
        TransactionScenario producer = new TransactionScenario(2, NodeSettings.FIXED_LEADERS, List.of(3, 4, C));
        ClusterScenario scenario = producer.scenario;
        scenario.partitionNode(C, List.of(3, 4));
        producer.initProducer();
        scenario.runForMs(3_000);
        List.of(3, 4).forEach(brokerId -> scenario.getNode(brokerId).kill());
        scenario.waitUntil(() -> producer.getCoordinatorId() == -1);
        scenario.runForMs(2_000);

        assertThat(electUncleanly(scenario, C, null)).isEqualTo(Errors.POLICY_VIOLATION);
        assertThat(producer.getCoordinatorId()).isEqualTo(-1);

        assertThat(electUncleanly(scenario, C, Topic.OFFSETS_TOPIC_NAME)).isEqualTo(Errors.NONE);
        scenario.waitUntil(() -> producer.getCoordinatorId() == C);
    }

    /** Requests partition 0 of {@code topicName}, or with null all partitions, and returns the first result. */
    private static Errors electUncleanly(ClusterScenario scenario, int brokerId, @Nullable String topicName) {
        ElectLeadersRequestData request = new ElectLeadersRequestData().setElectionType(ElectionType.UNCLEAN.value);
        if (topicName == null) {
            request.setTopicPartitions(null);
        } else {
            request.topicPartitions()
                    .add(new ElectLeadersRequestData.TopicPartitions()
                            .setTopic(topicName)
                            .setPartitions(List.of(0)));
        }
        var response =
                (ElectLeadersResponseData) scenario.connectClient(brokerId).callApi(request, 2);
        return Errors.forCode(response.replicaElectionResults()
                .getFirst()
                .partitionResult()
                .getFirst()
                .errorCode());
    }
}
