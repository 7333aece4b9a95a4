package io.epochlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterHealthTest {
    @ParameterizedTest
    @CsvSource({
        "0 1 2, 0, 0 1 2, HEALTHY",
        "0 1 2, 0, 0 1, DEGRADED",
        "0 1, 0, 0 1 2, DEGRADED",
        "0 1 2, 0, 0, UNAVAILABLE",
        "0 2, 0, 0 1, UNAVAILABLE",
        "1 2, 0, 0 1 2, UNAVAILABLE",
        "0 1 2, , 0 1, UNAVAILABLE"
    })
    void classifiesPartition(String liveBrokers, Integer leader, String isr, ClusterHealth.Status expectedStatus) {
        TopicPartitionInfo partition = new TopicPartitionInfo(
                0, leader == null ? null : new Node(leader, "host", 1), parseNodes("0 1 2"), parseNodes(isr));
        ClusterHealth health = evaluateHealth(liveBrokers, partition, List.of());
        assertThat(health.status()).isEqualTo(expectedStatus);
        assertThat(health.formatSummary().contains("events-0"))
                .isEqualTo(expectedStatus != ClusterHealth.Status.HEALTHY);
    }

    @ParameterizedTest
    @CsvSource({"0, 0 1 2, DEGRADED", "2, 0 1, DEGRADED", "1, 0 1, UNAVAILABLE", "1 2, 0 1 2, UNAVAILABLE"})
    void doesNotCountReplicasOnFullDisks(String diskFullBrokers, String isr, ClusterHealth.Status expectedStatus) {
        TopicPartitionInfo partition =
                new TopicPartitionInfo(0, new Node(0, "host", 1), parseNodes("0 1 2"), parseNodes(isr));

        ClusterHealth health = evaluateHealth(
                "0 1 2",
                partition,
                parseNodes(diskFullBrokers).stream().map(Node::id).toList());

        assertThat(health.status()).isEqualTo(expectedStatus);
        assertThat(health.formatSummary()).containsPattern("full disk .*: " + diskFullBrokers.replace(" ", ", "));
    }

    @Test
    void listsInternalPartitionsLast() {
        List<TopicPartitionInfo> partitions = List.of(new TopicPartitionInfo(0, null, parseNodes("0 1 2"), List.of()));
        List<TopicDescription> topics = List.of(
                new TopicDescription("__consumer_offsets", true, partitions),
                new TopicDescription("events", false, partitions));

        assertThat(ClusterHealth.evaluateHealth(new ClusterMetadata(parseNodes("0"), topics), List.of(), Set.of())
                        .offlinePartitions())
                .containsExactly("events-0", "__consumer_offsets-0");
    }

    private static ClusterHealth evaluateHealth(
            String liveBrokers, TopicPartitionInfo partition, List<Integer> diskFullBrokers) {
        return ClusterHealth.evaluateHealth(
                new ClusterMetadata(
                        parseNodes(liveBrokers), List.of(new TopicDescription("events", false, List.of(partition)))),
                diskFullBrokers,
                Set.of());
    }

    private static List<Node> parseNodes(String ids) {
        return Stream.of(ids.split(" "))
                .map(id -> new Node(Integer.parseInt(id), "host", 1))
                .toList();
    }
}
