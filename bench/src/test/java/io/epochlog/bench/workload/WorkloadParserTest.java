package io.epochlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.bench.TestWorkloads;
import io.epochlog.bench.client.light.LightClientPool;
import io.epochlog.bench.common.BenchException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
    @ParameterizedTest
    @CsvSource({"0, 3, 012012012", "4, 3, 201021012", "4, 2, 100010001", "4, 1, 000000000"})
    void distributesClientsOverShards(int stride, int shardCount, String expectedShardIndexes) {
        Workload.ClientSettings clients =
                TestWorkloads.createWorkload("last_shard_stride=" + stride).clients();

        assertThat(IntStream.range(0, 9)
                        .mapToObj(index -> String.valueOf(clients.selectShardIndex(index, shardCount)))
                        .collect(Collectors.joining()))
                .isEqualTo(expectedShardIndexes);
    }

    @Test
    void countsABrokerAsAffectedUntilItsRestart() {
        Workload.Schedule schedule = TestWorkloads.createWorkload(
                        "brokers=3", "faults=1:kill:0;2:pause:1;3:restart:0;4:resume:1;5:stop:2")
                .schedule();

        assertThat(schedule.faults())
                .map(schedule::listAffectedBrokerIndexes)
                .containsExactly(Set.of(0), Set.of(0, 1), Set.of(0, 1), Set.of(1), Set.of(2));
    }

    @Test
    void defaultsToClassicGroupsWithOneTopicPerMember() {
        Workload.ClientSettings clients =
                TestWorkloads.createWorkload("topics=1").clients();

        assertThat(clients.consumerProperties()).isEqualTo(Map.of("group.protocol", "classic"));
        assertThat(clients.subscription()).isEqualTo(Workload.Subscription.ONE_TOPIC);
    }

    @ParameterizedTest
    @CsvSource({"classic, 10, 3", "classic, 20, 20", "consumer, 10, 10", "consumer, 100, 60"})
    void countsTheConsumersThatGetPartitions(String protocol, int consumerCount, int expectedCount) {
        Workload workload = TestWorkloads.createWorkload(
                "topics=20",
                "partition_count=60",
                "producer_count=20",
                "group_protocol=" + protocol,
                "consumer_count=" + consumerCount);

        assertThat(workload.countAssignableConsumers()).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"group_protocol=classic, seed=1", "group_protocol=consumer, existing_topic_prefix=events"})
    void rejectsAPatternWithClassicGroupsOrExistingTopics(String firstSetting, String secondSetting) {
        assertThatThrownBy(() -> TestWorkloads.createWorkload("subscription=pattern", firstSetting, secondSetting))
                .hasMessageContaining("subscription=pattern is invalid");
    }

    @Test
    void fleetWorkloadsDifferOnlyInTheirSubscription() {
        Workload expected = WorkloadParser.parseFile(
                Path.of("workloads/fleet.properties"), Map.of("group_protocol", "consumer", "subscription", "pattern"));

        assertThat(WorkloadParser.parseFile(Path.of("workloads/fleet-pattern.properties"), Map.of()))
                .isEqualTo(expected);
    }

    @Test
    void parsesTheMainWorkload() {
        Workload workload = WorkloadParser.parseFile(Path.of("workloads/dovecote.properties"), Map.of());
        assertThat(workload.topology()).isEqualTo(new Workload.Topology(3, 12, 1332, 150, 3, 333));
        assertThat(workload.traffic())
                .isEqualTo(new Workload.Traffic(
                        50_001, 0, false, List.of(new Workload.ValueSize(1024, 1)), 0, 2_000_000, 0.8, null, 1));
        assertThat(workload.schedule()).isEqualTo(new Workload.Schedule(45, 60, 30, null, List.of()));
        assertThat(workload.limits()).isEqualTo(new Workload.Limits(100.0, 5000.0));
    }

    @Test
    void everyShippedWorkloadRunsWithBothClientKinds() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("workloads"))) {
            assertThat(files)
                    .isNotEmpty()
                    .allSatisfy(file -> LightClientPool.checkSupported(WorkloadParser.parseFile(file, Map.of())));
        }
    }

    @Test
    void parsesOptionalForms() {
        Workload workload = TestWorkloads.createWorkload(
                "value_sizes=100:9, 4096 : 0.5",
                "burst=10:2:4",
                "replay_at_s=7.5",
                "max_p99_ms=None",
                "consumer_count=5",
                "faults=9:rollback_restart:0; 2.5:snapshot_disk:0;",
                "topic.retention.ms=60000",
                "producer.linger.ms=9",
                "group_protocol=classic");
        assertThat(workload.traffic().valueSizes())
                .containsExactly(new Workload.ValueSize(100, 9), new Workload.ValueSize(4096, 0.5));
        assertThat(workload.traffic().burst()).isEqualTo(new Workload.Burst(10, 2, 4, 0));
        assertThat(workload.schedule().faults())
                .containsExactly(
                        new Fault(2.5, Fault.Action.SNAPSHOT_DISK, 0), new Fault(9, Fault.Action.ROLLBACK_RESTART, 0));
        assertThat(workload.getTotalGroupCount()).isEqualTo(3);
        assertThat(workload.topology().consumerCount()).isEqualTo(5);
        assertThat(workload.limits().maxP99Ms()).isNull();
        assertThat(workload.topicSettings()).containsExactly(Map.entry("retention.ms", "60000"));
        assertThat(workload.clients().producerProperties()).containsEntry("linger.ms", "9");
        assertThat(workload.clients().consumerProperties()).containsEntry("group.protocol", "classic");
    }

    @Test
    void ignoresByteOrderMarkLineEndingsAndSpaces() {
        String edited = "\uFEFF" + TestWorkloads.TEXT.replace("=", " = ").replace("\n", " \t\r\n\r\n  ");
        assertThat(WorkloadParser.parseText(edited, "test")).isEqualTo(TestWorkloads.createWorkload());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            rate_per_broker=16,667        | rate_per_broker=16,667 is invalid: expected a number from 0.1
            rate_per_broker=NaN           | expected a number
            brokers=1.5                   | expected an integer from 1 to 10000
            topics=3                      | every topic needs a partition and a producer
            value_sizes=1024              | expected the form size:weight
            value_sizes=8:1               | size=8 is invalid: expected an integer from 20
            burst=5:6:2                   | length_s=6 is invalid
            faults=1:explode:0            | expected one of kill, stop, restart
            faults=1:kill:1               | broker_index=1 is invalid
            faults=31:kill:0              | at_s=31 is invalid
            faults=1:rollback_restart:0   | needs an earlier snapshot_disk
            compression=brotli            | expected one of none, gzip
            rate=5                        | unknown key 'rate'
            producer.lingerms=5           | has no property lingerms
            consumer.fetch.min.bytes=many | consumer.fetch.min.bytes=many is invalid
            """)
    void rejectsInvalidValue(String override, String expectedMessage) {
        assertThatThrownBy(() -> TestWorkloads.createWorkload(override))
                .isInstanceOf(BenchException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsMissingAndConflictingKeys() {
        assertThatThrownBy(() -> WorkloadParser.parseText(TestWorkloads.TEXT.replace("groups=2", ""), "w"))
                .hasMessage("workload w: the required key groups is missing");
        assertThatThrownBy(() -> WorkloadParser.parseText(TestWorkloads.TEXT + "groups=3", "w"))
                .hasMessage("workload w: groups is set twice, to 2 and to 3");
    }

    @Test
    void hidesSecretsFromReports() {
        assertThat(TestWorkloads.createWorkload("producer.ssl.key.password=s3cret")
                        .getPublicProperties())
                .containsEntry("producer.ssl.key.password", "(hidden)")
                .containsEntry("groups", "2");
    }

    @Test
    void lightClientsRejectPropertiesThatTheyWouldIgnore() {
        assertThatThrownBy(() -> LightClientPool.checkSupported(TestWorkloads.createWorkload("producer.acks=1")))
                .hasMessageContaining("producer.acks");
        assertThatThrownBy(() -> LightClientPool.checkSupported(TestWorkloads.createWorkload(
                        "consumer.partition.assignment.strategy=org.apache.kafka.clients.consumer.StickyAssignor")))
                .hasMessageContaining("consumer.partition.assignment.strategy");
    }
}
