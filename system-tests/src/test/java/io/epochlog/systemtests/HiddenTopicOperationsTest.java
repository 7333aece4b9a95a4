package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.LogRecord;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** R17: the commands that report on replicas count those of the only topic, which is deleted. */
@Tag("long")
class HiddenTopicOperationsTest {
    private static final String TOPIC = "events";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withBrokerCount(4));

    @Test
    void waitsForMovesAndRebuildsOfDeletedTopic() throws Exception {
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.createTopics(List.of(new NewTopic(TOPIC, Map.of(0, List.of(0, 1, 2)))))
                    .all()
                    .get();
        }
        List<LogRecord> records = fixture.getClients().produceRecords(TOPIC, 30_000);
        runCommand("topic", "delete", TOPIC).assertSuccess();
        runCommand("cluster", "health", "--wait").assertSuccess();

        runCommand("reassignment", "throttle", "1KiB").assertSuccess();
        runCommand("broker", "decommission", "0", "--no-wait").assertSuccess();
        assertThat(runCommand("reassignment", "status").output()).contains(TOPIC + "#", "1 partitions are moving");
        assertThat(runCommand("reassignment", "cancel").output()).contains("Cancelled 1 ");
        runCommand("reassignment", "throttle", "50MiB").assertSuccess();
        runCommand("reassignment", "status", "--wait").assertSuccess();

        fixture.getCluster().wipeDisk(1);
        assertThat(runCommand("cluster", "health").assertExitCode(3).output())
                .contains("partitions of deleted topics (1): " + TOPIC + "#");
        runCommand("broker", "await-safe-stop", "2", "--wait", "0").assertFailure(TOPIC + "#");
        fixture.getCluster().startNode(1);
        runCommand("cluster", "health", "--wait").assertSuccess();

        runCommand("broker", "decommission", "0").assertSuccess();
        assertThat(runCommand("cluster", "verify").assertSuccess().output()).contains("1 partitions, 30000 records");
        runCommand("topic", "undelete", TOPIC).assertSuccess();
        assertThat(fixture.getClients().readTopic(TOPIC)).isEqualTo(records);
    }

    private CommandResult runCommand(String... arguments) {
        return fixture.runCommandInJvm(arguments);
    }
}
