package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.systemtests.faults.ClusterControl;
import io.epochlog.systemtests.faults.ReplicaProbe;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The group coordinator under stock clients: failover, compaction and administration. */
class ConsumerGroupTest {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private static final int OFFSETS_PARTITION_COUNT = 50;

    private final StockClients clients = CLUSTER.getClients();
    private final LocalCluster cluster = CLUSTER.getCluster();

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void coordinatorFailoverKeepsAssignmentAndOffsets(String protocol) throws Exception {
        String groupId = "failover-" + protocol;
        String topic = clients.createTopic(groupId, 6);
        List<TopicPartition> revokedPartitions = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = createMember(groupId, protocol)) {
            consumer.subscribe(List.of(topic), new ConsumerRebalanceListener() {
                @Override
                public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
                    revokedPartitions.addAll(partitions);
                }

                @Override
                public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}
            });
            consumeAndCommit(consumer, topic);
            int generationId = consumer.groupMetadata().generationId();

            int coordinatorId = describeGroup(groupId).coordinator().id();
            cluster.killNode(coordinatorId);
            assertThat(sumCommittedOffsets(groupId)).isEqualTo(100);
            consumeAndCommit(consumer, topic);
            restoreNode(coordinatorId);
            consumeAndCommit(consumer, topic);

            assertThat(sumCommittedOffsets(groupId)).isEqualTo(300);
            assertThat(consumer.groupMetadata().generationId()).isEqualTo(generationId);
            assertThat(revokedPartitions).isEmpty();
        }
    }

    @Test
    @Tag("long")
    void kcatKeepsAssignmentThroughCoordinatorFailover() throws Exception {
        String groupId = "failover-kcat";
        String topic = clients.createTopic(groupId, 6);
        List<LogRecord> expected = new ArrayList<>(clients.produceRecords(topic, 100));
        try (TestProcess kcat = new TestProcess(
                        ExternalPrograms.requireProgram("kcat"), "-F", "/dev/null", "-b", CLUSTER.getBootstrapServers())
                .addArguments("-G", groupId, "-X", "auto.offset.reset=earliest", "-u", "-c", "200", topic)
                .start()) {
            kcat.waitForOutput(expected.getLast().value());
            int coordinatorId = describeGroup(groupId).coordinator().id();
            cluster.killNode(coordinatorId);
            expected.addAll(clients.produceRecords(topic, 100));
            CommandResult result = kcat.waitForExit().assertSuccess();
            restoreNode(coordinatorId);

            assertThat(result.getLines())
                    .containsExactlyInAnyOrderElementsOf(
                            expected.stream().map(LogRecord::value).toList());
            assertThat(result.errorOutput()).containsOnlyOnce("assigned:");
            assertThat(sumCommittedOffsets(groupId)).isEqualTo(200);
        }
    }

    @Test
    @Tag("long")
    void compactedOffsetsSurviveEmptiedCoordinatorAndRestart() throws Exception {
        String groupId = "compaction";
        String topic = clients.createTopic(groupId, 51);
        Map<TopicPartition, OffsetAndMetadata> expected = new HashMap<>();
        TopicPartition lastPartition = new TopicPartition(topic, 50);
        expected.put(
                lastPartition,
                new OffsetAndMetadata(7, Optional.of(fetchLeaderEpoch(lastPartition)), "committed once"));
        try (KafkaConsumer<String, String> consumer = createMember(groupId, "classic")) {
            consumer.commitSync(expected);
            for (int offset = 0; offset < 60; offset++) {
                Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
                for (int index = 0; index < 50; index++) {
                    offsets.put(new TopicPartition(topic, index), new OffsetAndMetadata(offset, "x".repeat(4_000)));
                }
                consumer.commitSync(offsets);
                expected.putAll(offsets);
            }
        }
        // ListOffsets states 0 as the earliest offset of this topic.
        try (ReplicaProbe coordinator = new ReplicaProbe(
                cluster.getNode(describeGroup(groupId).coordinator().id()),
                "__consumer_offsets",
                Math.floorMod(groupId.hashCode(), OFFSETS_PARTITION_COUNT))) {
            ClusterControl.waitUntil(
                    "the offsets log is compacted",
                    () -> coordinator.fetchState().logStartOffset() > 0);
        }
        for (int round = 0; round < 2; round++) {
            int coordinatorId = describeGroup(groupId).coordinator().id();
            cluster.killNode(coordinatorId);
            cluster.wipeDisk(coordinatorId);
            assertThat(fetchOffsets(groupId)).isEqualTo(expected);
            restoreNode(coordinatorId);
        }
        cluster.killCluster();
        cluster.startCluster();
        cluster.waitUntilHealthy();
        assertThat(fetchOffsets(groupId)).isEqualTo(expected);
    }

    @Test
    @Tag("long")
    void regularExpressionSubscribesToLaterTopic() throws Exception {
        List<LogRecord> firstRecords = clients.produceRecords(clients.createTopic("pattern-first", 2), 20);
        try (KafkaConsumer<String, String> consumer = createMember("pattern", "consumer")) {
            consumer.subscribe(new SubscriptionPattern("pattern-.*"));
            assertThat(StockClients.pollRecords(consumer, 20)).isEqualTo(firstRecords);
            consumer.commitSync();
            consumeAndCommit(consumer, clients.createTopic("pattern-second", 2));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void deletesGroupOnlyOnceItIsEmpty(String protocol) throws Exception {
        String groupId = "delete-" + protocol;
        String topic = clients.createTopic(groupId, 2);
        try (Admin admin = clients.createAdmin()) {
            try (KafkaConsumer<String, String> consumer = createMember(groupId, protocol)) {
                consumer.subscribe(List.of(topic));
                consumeAndCommit(consumer, topic);
                assertThat(describeGroup(groupId).members())
                        .singleElement()
                        .satisfies(member -> assertThat(member.assignment().topicPartitions())
                                .hasSize(2));
                assertThatThrownBy(() -> admin.deleteConsumerGroups(List.of(groupId))
                                .all()
                                .get())
                        .hasCauseInstanceOf(GroupNotEmptyException.class);
            }
            assertThat(admin.listGroups().all().get())
                    .extracting(GroupListing::groupId)
                    .contains(groupId);
            admin.deleteConsumerGroups(List.of(groupId)).all().get();
            assertThat(admin.listGroups().all().get())
                    .extracting(GroupListing::groupId)
                    .doesNotContain(groupId);
            assertThat(fetchOffsets(groupId)).isEmpty();
        }
    }

    private int fetchLeaderEpoch(TopicPartition partition) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            return admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                    .partitionResult(partition)
                    .get()
                    .leaderEpoch()
                    .orElseThrow();
        }
    }

    private KafkaConsumer<String, String> createMember(String groupId, String protocol) {
        return clients.createConsumer(Map.of("group.id", groupId, "group.protocol", protocol));
    }

    private void consumeAndCommit(KafkaConsumer<String, String> consumer, String topic) throws Exception {
        List<LogRecord> expected = clients.produceRecords(topic, 100);
        assertThat(StockClients.pollRecords(consumer, expected.size())).isEqualTo(expected);
        consumer.commitSync();
    }

    private void restoreNode(int nodeId) {
        cluster.startNode(nodeId);
        cluster.waitUntilHealthy();
    }

    private long sumCommittedOffsets(String groupId) throws Exception {
        return fetchOffsets(groupId).values().stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    private Map<TopicPartition, OffsetAndMetadata> fetchOffsets(String groupId) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            return admin.listConsumerGroupOffsets(groupId)
                    .partitionsToOffsetAndMetadata()
                    .get();
        }
    }

    private ConsumerGroupDescription describeGroup(String groupId) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            return admin.describeConsumerGroups(List.of(groupId)).all().get().get(groupId);
        }
    }
}
