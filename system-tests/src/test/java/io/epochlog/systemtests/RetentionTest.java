package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Retention by time and by size, and the rebuilding of a replica whose leader's log no longer starts at 0. */
class RetentionTest {
    private static final int RETENTION_BYTES = 500_000;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final StockClients clients = CLUSTER.getClients();

    @Test
    void expiresRecordsOnlyWhereConfigured() throws Exception {
        List<LogRecord> keptRecords = clients.produceRecords(clients.createTopic("kept", 1), 1_000);
        String topic = clients.createTopic("expiring", 1, Map.of("retention.ms", "1000"));
        clients.produceRecords(topic, 1_000);

        assertThat(clients.waitForLogStart(new TopicPartition(topic, 0), 1_000)).isEqualTo(1_000);

        assertThat(clients.readTopic(topic)).isEmpty();
        assertThat(clients.produceRecords(topic, 1).getFirst().offset()).isEqualTo(1_000);
        assertThat(clients.readTopic("kept")).isEqualTo(keptRecords);
    }

    @Test
    @Tag("long")
    void keepsNewestBytesAcrossRebuildOfEveryReplica() throws Exception {
        String topic = clients.createTopic("bounded", 1, Map.of("retention.bytes", Integer.toString(RETENTION_BYTES)));
        List<LogRecord> acknowledged = clients.produceRecords(topic, 20_000);
        assertThat(clients.waitForLogStart(new TopicPartition(topic, 0), 15_000))
                .isGreaterThanOrEqualTo(15_000);

        LocalCluster cluster = CLUSTER.getCluster();
        for (NodeSpec broker : cluster.getBrokers()) {
            cluster.wipeDisk(broker.id());
            cluster.startNode(broker.id());
            cluster.waitUntilHealthy();
        }

        List<LogRecord> retained = clients.readTopic(topic);
        // A record takes less than 250 bytes.
        assertThat(retained).hasSizeBetween(RETENTION_BYTES / 250, 5_000);
        assertThat(retained)
                .isEqualTo(acknowledged.subList(acknowledged.size() - retained.size(), acknowledged.size()));
    }
}
