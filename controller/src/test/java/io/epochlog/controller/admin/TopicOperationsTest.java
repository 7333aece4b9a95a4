package io.epochlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestCluster;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TopicOperationsTest {
    private final TestCluster cluster = new TestCluster(3);

    @Test
    void refusesInvalidTopicsAndNamesTheCause() {
        for (String name : List.of("", ".", "..", "a b", "a/b", "é", "x".repeat(250))) {
            assertRefused(createRequest(name, 1, 3, Map.of()), ControllerError.INVALID_TOPIC, "topic name");
        }
        assertRefused(createRequest("t", 0, 3, Map.of()), ControllerError.INVALID_PARTITIONS, "partitionCount=0");
        assertRefused(createRequest("t", Integer.MAX_VALUE, 3, Map.of()), ControllerError.INVALID_PARTITIONS, "10000");
        assertRefused(
                createRequest("t", 1, 0, Map.of()), ControllerError.INVALID_REPLICATION_FACTOR, "replicationFactor=0");
        assertRefused(
                createRequest("t", 1, 4, Map.of()), ControllerError.INVALID_REPLICATION_FACTOR, "3 are available");
        assertSettingRefused("min.insync.replicas", "0", "from 1");
        assertSettingRefused("unclean.leader.election.enable", "true", "can lose acknowledged records");
        assertSettingRefused("min.insync.replicas", "4", "exceeds replicationFactor=3");
        assertSettingRefused("retention.sm", "1", "did you mean retention.ms?");
        assertSettingRefused("retention.ms", "soon", "retention.ms='soon'");
        assertSettingRefused("cleanup.policy", "compact,", "expected delete or compact or compact,delete");
        assertSettingRefused("min.cleanable.dirty.ratio", "1.5", "a number from 0 to 1");
        assertSettingRefused("min.cleanable.dirty.ratio", "NaN", "a number from 0 to 1");
        for (List<Integer> replicas : List.of(List.of(1, 2, 2), List.of(1, 2, 9))) {
            assertRefused(
                    new ControllerRequest.CreateTopic(
                            cluster.createTopicId(), "t", -1, -1, List.of(replicas), Map.of(), false),
                    ControllerError.INVALID_REPLICA_ASSIGNMENT,
                    "brokerId=" + replicas.getLast());
        }
        assertThat(cluster.getImage().getTopics()).isEmpty();
    }

    @Test
    void createsTopicOnceAndOnlyAfterValidation() {
        assertThat(cluster.getError(new ControllerRequest.CreateTopic(
                        cluster.createTopicId(), "t", 2, 3, List.of(), Map.of(), true)))
                .isEqualTo(ControllerError.NONE);
        assertThat(cluster.getImage().getTopics()).isEmpty();
        ControllerRequest.CreateTopic request =
                createRequest("t", 2, -1, Map.of("cleanup.policy", " Delete ", "retention.ms", "+60\r"));
        ControllerReply expected = new ControllerReply.TopicCreated(request.topicId(), 2, 3);
        assertThat(cluster.sendRequest(request)).isEqualTo(expected);
        assertThat(cluster.getBroker(3)
                        .client
                        .getImage()
                        .findTopic("t")
                        .config()
                        .overrides())
                .isEqualTo(Map.of("cleanup.policy", "delete", "retention.ms", "60"));
        assertThat(cluster.sendRequest(request)).isEqualTo(expected);
        assertRefused(createRequest("t", 2, 3, Map.of()), ControllerError.TOPIC_ALREADY_EXISTS, "'t'");
    }

    @Test
    void r12StartsRecreatedTopicAboveDeletedEpochs() {
        ControllerRequest.CreateTopic original = createRequest("t", 3, 3, Map.of());
        cluster.sendRequest(original);
        cluster.killBrokers(1);
        int highestEpoch = cluster.getImage().findTopic("t").partitions().stream()
                .mapToInt(PartitionState::epoch)
                .max()
                .orElseThrow();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(cluster.getError(new ControllerRequest.DeleteTopic(original.topicId(), true)))
                    .isEqualTo(ControllerError.NONE);
        }
        assertRefused(original, ControllerError.INVALID_REQUEST, "used before");
        cluster.failOverController();
        cluster.createTopic("t", 3);
        assertThat(cluster.getImage().findTopic("t").partitions())
                .hasSize(3)
                .allMatch(state ->
                        state.epoch() == highestEpoch + 1 && state.isr().size() == 2);
        cluster.startBrokers(1);
        assertThat(cluster.getBroker(1).client.getImage().isTopicDeleted(original.topicId()))
                .isTrue();
    }

    @Test
    void addsPartitionsAndAltersSettings() {
        UUID topicId = cluster.createTopic("t", 2);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(cluster.getError(new ControllerRequest.AddPartitions(topicId, 2, 5, List.of(), false)))
                    .isEqualTo(ControllerError.NONE);
        }
        assertRefused(
                new ControllerRequest.AddPartitions(topicId, 5, 5, List.of(), false),
                ControllerError.INVALID_PARTITIONS,
                "current 5");
        cluster.sendRequest(new ControllerRequest.AlterTopicSettings(
                topicId, Map.of("retention.ms", "5", "retention.bytes", "9"), List.of(), false));
        cluster.sendRequest(
                new ControllerRequest.AlterTopicSettings(topicId, Map.of(), List.of("retention.ms"), false));
        assertThat(cluster.getImage().findTopic("t").partitions()).hasSize(5);
        assertThat(cluster.getImage().findTopic("t").config().overrides()).isEqualTo(Map.of("retention.bytes", "9"));
    }

    @Test
    void protectsCommittedOffsets() {
        UUID topicId = cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 2);
        assertRefused(new ControllerRequest.DeleteTopic(topicId), ControllerError.INVALID_REQUEST, "cannot be deleted");
        assertRefused(
                new ControllerRequest.AddPartitions(topicId, 2, 3, List.of(), false),
                ControllerError.INVALID_REQUEST,
                "offsets");
        assertRefused(
                new ControllerRequest.AlterTopicSettings(topicId, Map.of("retention.ms", "5"), List.of(), false),
                ControllerError.INVALID_CONFIG,
                "committed offsets");
        assertRefused(
                new ControllerRequest.AlterTopicSettings(
                        topicId, Map.of("min.compaction.lag.ms", "5"), List.of(), false),
                ControllerError.INVALID_CONFIG,
                "no effect on an internal topic");
    }

    /** With a record for each topic, the log entry of a large cluster would exceed its limit and end the controller. */
    @Test
    void changesDefaultsOfAllTopicsWithoutARecordForEach() {
        List<UUID> topicIds = List.of(
                cluster.createTopic("a", 1),
                cluster.createTopic("b", 1),
                cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 1));
        cluster.runForMs(1_000);
        List<MetadataRecord> records = new ArrayList<>();
        cluster.getBroker(1).client.addMetadataListener(update -> records.addAll(update.records()));

        cluster.sendRequest(
                new ControllerRequest.AlterClusterSettings(Map.of("log.retention.ms", "5"), List.of(), false));

        assertThat(topicIds)
                .map(topicId -> cluster.getImage().findTopic(topicId).config().getRetentionMs())
                .containsExactly(5L, 5L, -1L);
        assertThat(records)
                .hasAtLeastOneElementOfType(MetadataRecord.SetClusterSettings.class)
                .doesNotHaveAnyElementsOfTypes(MetadataRecord.PutTopic.class);
    }

    @Test
    void refusedDefaultNamesConflictingTopic() {
        cluster.sendRequest(createRequest("events", 1, 3, Map.of("max.compaction.lag.ms", "2")));

        assertThat(cluster.sendRequest(new ControllerRequest.AlterClusterSettings(
                                Map.of("log.cleaner.min.compaction.lag.ms", "60000"), List.of(), false))
                        .toString())
                .contains("topic=events", "exceeds max.compaction.lag.ms=2");
    }

    private ControllerRequest.CreateTopic createRequest(
            String name, int partitionCount, int replicationFactor, Map<String, String> settings) {
        return new ControllerRequest.CreateTopic(
                cluster.createTopicId(), name, partitionCount, replicationFactor, List.of(), settings, false);
    }

    private void assertSettingRefused(String key, String value, String expectedMessage) {
        assertRefused(createRequest("t", 1, 3, Map.of(key, value)), ControllerError.INVALID_CONFIG, expectedMessage);
    }

    private void assertRefused(ControllerRequest request, ControllerError expectedError, String expectedMessage) {
        assertThat(cluster.sendRequest(request)).isInstanceOfSatisfying(ControllerReply.Failure.class, failure -> {
            assertThat(failure.error()).isEqualTo(expectedError);
            assertThat(failure.message()).contains(expectedMessage);
        });
    }

    @Test
    void createsOffsetsTopicAtTheLimits() {
        TestCluster fullCluster = new TestCluster(
                1, 3, TestCluster.WITHOUT_BALANCING.withLimits(new ControllerSettings.StateLimits(4, 1_000, 1, 1, 1)));
        fullCluster.createTopic("events", 1);

        assertThat(fullCluster.getError(new ControllerRequest.CreateTopic(
                        fullCluster.createTopicId(), Topic.OFFSETS_TOPIC_NAME, 2, 3, List.of(), Map.of(), false)))
                .isEqualTo(ControllerError.NONE);
    }
}
