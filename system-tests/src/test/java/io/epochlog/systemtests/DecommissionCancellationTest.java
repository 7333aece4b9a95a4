package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two replicas of one partition are leaving, and the operator keeps one of their brokers. */
@Tag("long")
class DecommissionCancellationTest {
    private static final String TOPIC = "events";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withBrokerCount(5));

    @Test
    void keepsReplicaOfCancelledBrokerWhileTheOtherLeaves() throws Exception {
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.createTopics(List.of(new NewTopic(TOPIC, Map.of(0, List.of(0, 1, 2)))))
                    .all()
                    .get();
            List<LogRecord> records = fixture.getClients().produceRecords(TOPIC, 30_000);
            fixture.runCommandInJvm("reassignment", "throttle", "1KiB").assertSuccess();
            fixture.runCommandInJvm("broker", "decommission", "0", "--no-wait").assertSuccess();
            fixture.runCommandInJvm("broker", "decommission", "1", "--no-wait").assertSuccess();

            fixture.runCommandInJvm("broker", "decommission", "0", "--cancel").assertSuccess();
            fixture.runCommandInJvm("reassignment", "throttle", "50MiB").assertSuccess();
            fixture.runCommandInJvm("reassignment", "status", "--wait").assertSuccess();

            fixture.refreshBrokerMetadata();
            assertThat(admin.describeTopics(List.of(TOPIC))
                            .allTopicNames()
                            .get()
                            .get(TOPIC)
                            .partitions()
                            .getFirst()
                            .replicas())
                    .extracting(Node::id)
                    .hasSize(3)
                    .contains(0, 2)
                    .doesNotContain(1);
            assertThat(fixture.getClients().readTopic(TOPIC)).isEqualTo(records);
        }
    }
}
