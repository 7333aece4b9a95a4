package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** R17: the commands undo the deletions of a stock admin client. */
@Tag("long")
class UndeleteCommandTest {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final StockClients clients = CLUSTER.getClients();

    @Test
    void restoresTopicRecordsAndGroupOffsets() throws Exception {
        String topic = clients.createTopic("charges", 1);
        String restored = topic + "-restored";
        String groupId = topic + "-billing";
        List<LogRecord> records = clients.produceRecords(topic, 20);
        try (Admin admin = clients.createAdmin()) {
            TopicPartition partition = new TopicPartition(topic, 0);
            admin.alterConsumerGroupOffsets(groupId, Map.of(partition, new OffsetAndMetadata(15)))
                    .all()
                    .get();
            admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(10)))
                    .all()
                    .get();
            admin.deleteConsumerGroups(List.of(groupId)).all().get();
            admin.deleteTopics(List.of(topic)).all().get();
        }

        assertThat(CLUSTER.runCommandInJvm("group", "undelete", groupId, "--dry-run", "--topic", topic)
                        .assertSuccess()
                        .errorOutput())
                .contains("offsets of the group in deleted topics are omitted", topic);
        CLUSTER.runCommandInJvm("topic", "undelete", topic).assertSuccess();
        assertThat(clients.readTopic(topic)).isEqualTo(records.subList(10, 20));
        CLUSTER.runCommandInJvm("topic", "undelete-records", topic).assertSuccess();
        assertThat(CLUSTER.runCommandInJvm("group", "undelete", groupId)
                        .assertSuccess()
                        .errorOutput())
                .doesNotContain("warning");
        CLUSTER.runCommandInJvm("topic", "delete", topic).assertSuccess();
        clients.createTopic(topic, 1);
        CLUSTER.runCommandInJvm("topic", "undelete", topic).assertFailure("--as");
        CLUSTER.runCommandInJvm("topic", "delete", topic, "--purge")
                .assertFailure("names both a topic and a deleted one");
        CLUSTER.runCommandInJvm("topic", "undelete", topic, "--as", restored).assertSuccess();

        assertThat(clients.readTopic(restored)).isEqualTo(records);
        assertThat(clients.fetchCommittedOffsets(groupId)).containsEntry(new TopicPartition(restored, 0), 15L);
        CLUSTER.runCommandInJvm("topic", "delete", restored, "--purge").assertSuccess();
        CLUSTER.runCommandInJvm("topic", "undelete", restored).assertFailure("no deleted topic");
    }
}
