package io.epochlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.health.ControllerHealth;
import io.epochlog.cli.health.HealthReport;
import io.epochlog.kafka.operator.ClientName;
import io.epochlog.kafka.operator.ClientUsage;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.launcher.ClusterHealth;
import io.epochlog.launcher.ClusterMetadata;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;

class TopFrameTest {
    private static final List<Node> NODES = IntStream.range(0, 3)
            .mapToObj(id -> new Node(id, "host", 9092 + id))
            .toList();
    private static final List<Node> LIVE_NODES = NODES.subList(0, 2);
    private static final TopicPartition FIRST = new TopicPartition("events", 0);
    private static final TopicPartition SECOND = new TopicPartition("events", 1);

    @Test
    void computesRatesAndLag() {
        TopFrame frame = TopFrame.compareSamples(
                createSample(
                        0,
                        Map.of(FIRST, 100L, SECOND, 10L),
                        List.of(new TopSample.Group("billing", "Stable", Map.of(FIRST, 40L)))),
                createSample(
                        2,
                        Map.of(FIRST, 300L, SECOND, 30L),
                        List.of(new TopSample.Group("billing", "Stable", Map.of(FIRST, 140L)))));

        assertThat(frame.topics()).containsExactly(new TopFrame.TopicRow("events", 2, 2, 110L));
        assertThat(frame.groups()).containsExactly(new TopFrame.GroupRow("billing", "Stable", 1, 50L, 160L));
        assertThat(frame.brokers())
                .containsExactly(
                        new TopFrame.BrokerRow(2, null, 0, 2, 2, null, null, null),
                        new TopFrame.BrokerRow(0, "host:9092", 1, 2, 0, 100L, 5_000_000_000L, 12L),
                        new TopFrame.BrokerRow(1, "host:9093", 1, 2, 0, 10L, 7L, null));
        assertThat(frame.clients()).containsExactly(new TopFrame.ClientRow("\033[2J", "gate", "10.0.0.1", 20, 600, 80));
    }

    @Test
    void reportsUnknownLagIfEndOffsetIsUnavailable() {
        TopSample sample = createSample(
                0, Map.of(FIRST, 9L), List.of(new TopSample.Group("billing", "Empty", Map.of(FIRST, 1L, SECOND, 1L))));

        assertThat(TopFrame.compareSamples(sample, sample).groups().getFirst().lag())
                .isNull();
    }

    @Test
    void fitsLineCountAndEscapesGroupIds() {
        TopSample sample = createSample(
                0,
                Map.of(FIRST, 1_000L),
                IntStream.range(0, 100)
                        .mapToObj(
                                index -> new TopSample.Group("\033[2J\n" + index, "Empty", Map.of(FIRST, (long) index)))
                        .toList());

        List<String> lines = TopFrame.compareSamples(sample, sample).formatLines(24);

        assertThat(lines)
                .hasSize(24)
                .noneMatch(line -> line.contains("\033"))
                .anyMatch(line -> line.matches("\\\\x1b\\[2J\\\\x0a0 .* 1,000"));
        assertThat(lines.get(20)).isEqualTo("(94 more)");
    }

    @Test
    void statesThatGroupsCanBeMissing() {
        TopSample complete = createSample(0, Map.of(), List.of());
        TopSample incomplete = new TopSample(
                0, complete.health(), LIVE_NODES, complete.topics(), List.of(), false, Map.of(), Map.of());

        assertThat(TopFrame.compareSamples(complete, incomplete).formatLines(24))
                .anyMatch(line -> line.startsWith("groups can be missing"));
        assertThat(TopFrame.compareSamples(incomplete, complete).formatLines(24))
                .noneMatch(line -> line.startsWith("groups can be missing"));
    }

    private static TopSample createSample(
            long timeSeconds, Map<TopicPartition, Long> endOffsets, List<TopSample.Group> groups) {
        List<TopicDescription> topics = List.of(new TopicDescription(
                "events",
                false,
                IntStream.range(0, 2)
                        .mapToObj(index -> new TopicPartitionInfo(index, NODES.get(index), NODES, LIVE_NODES))
                        .toList()));
        HealthReport health = new HealthReport(
                ClusterHealth.evaluateHealth(
                        new ClusterMetadata(List.of(new Node(0, "host", 1), new Node(1, "host", 2)), topics),
                        List.of(),
                        Set.of()),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                new ControllerHealth(
                        1000, List.of(1000), List.of(), List.of(), Map.of(), List.of(), List.of(), null, null));
        List<ClientUsage> clients =
                List.of(new ClientUsage(new ClientName("gate", "\033[2J"), "10.0.0.1", 10, 300, 40));
        return new TopSample(
                TimeUnit.SECONDS.toNanos(timeSeconds),
                health,
                LIVE_NODES,
                topics,
                groups,
                true,
                endOffsets,
                Map.of(
                        0,
                        new OperatorResponse.Usage(5_000_000_000L, 12, clients),
                        1,
                        new OperatorResponse.Usage(7, -1, clients)));
    }
}
