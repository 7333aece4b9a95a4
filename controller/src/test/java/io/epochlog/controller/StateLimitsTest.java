package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.admin.TopicIdRetirement;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.recovery.RecoverySnapshot;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R15 for the controllers' state, and R12 for topic IDs that have no tombstone. */
class StateLimitsTest {
    private static final ControllerSettings SETTINGS =
            TestCluster.WITHOUT_BALANCING.withLimits(new ControllerSettings.StateLimits(4, 1_000, 3, 10, 10));
    private static final long RETIREMENT_MS = 5_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private TestCluster cluster = new TestCluster(1, 3, SETTINGS);

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2})
    void lineageIsPrunedFromFeatureVersionTwo(int featureVersion) {
        cluster = new TestCluster(1, 3, SETTINGS.withInitialFeatureVersion(featureVersion));
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        for (int epoch = 0; epoch < 40; epoch++) {
            cluster.getBroker(cluster.getLeaderId(partitionId))
                    .client
                    .sendProposals(List.of(new PartitionProposal.IncrementEpoch(partitionId, epoch, 0)));
            cluster.runForMs(100);
        }
        TestCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).losePower());
        TestCluster.CONTROLLER_IDS.forEach(cluster::startController);

        assertThat(cluster.sendRequest(new ControllerRequest.GetLineage(partitionId, 37)))
                .isInstanceOfSatisfying(
                        ControllerReply.Lineage.class,
                        lineage -> assertThat(lineage.entries()).isNotEmpty());
        assertThat(cluster.sendRequest(new ControllerRequest.GetLineage(partitionId, 36)))
                .isInstanceOf(
                        featureVersion == FeatureVersion.V1
                                ? ControllerReply.Lineage.class
                                : ControllerReply.PrunedLineage.class);
    }

    @Test
    void retiredIdStaysDeletedWithoutTombstone() {
        UUID deletedId = createTopic("deleted");
        UUID keptId = createTopic("kept");
        cluster.sendRequest(new ControllerRequest.DeleteTopic(deletedId, true));
        cluster.runForMs(RETIREMENT_MS);

        List<MetadataRecord> records = cluster.getImage().toRecords();
        assertThat(records).noneMatch(MetadataRecord.RemoveTopic.class::isInstance);
        assertThat(MetadataImage.EMPTY.applyRecords(1, records).isTopicDeleted(deletedId))
                .isTrue();
        for (int count = 0; count <= records.size(); count++) {
            assertThat(MetadataImage.EMPTY
                            .applyRecords(1, records.subList(0, count))
                            .isTopicDeleted(keptId))
                    .as("after recordCount=%d", count)
                    .isFalse();
        }
        assertThat(cluster.getError(createRequest(deletedId, "deleted", 1)))
                .as("a delayed copy of the creation")
                .isEqualTo(ControllerError.INVALID_REQUEST);
        assertThat(cluster.sendRequest(new ControllerRequest.DeleteTopic(deletedId)))
                .isInstanceOf(ControllerReply.Success.class);
    }

    @Test
    void refusesMoveToBrokerAtTheReplicaLimit() {
        cluster = new TestCluster(1, 6, SETTINGS.withLimits(new ControllerSettings.StateLimits(4, 60_000, 3, 10, 1)));
        cluster.createPartition(1, 2, 3);
        PartitionId partitionId = cluster.createPartition(4, 5, 6);

        assertThat(cluster.getError(new ControllerRequest.Reassign(partitionId, List.of(1, 5, 6))))
                .isEqualTo(ControllerError.INVALID_REQUEST);
    }

    @Test
    void concurrentMovesCountPendingReplicas() {
        cluster = new TestCluster(1, 7, SETTINGS.withLimits(new ControllerSettings.StateLimits(4, 60_000, 3, 10, 1)));
        PartitionId firstId = cluster.createPartition(1, 2, 3);
        PartitionId secondId = cluster.createPartition(4, 5, 6);
        List<ControllerReply> replies = new ArrayList<>();

        for (ControllerRequest request : List.of(
                new ControllerRequest.Reassign(firstId, List.of(1, 2, 7)),
                new ControllerRequest.Reassign(secondId, List.of(4, 5, 7)))) {
            cluster.getBroker(1).client.sendRequest(request, TestCluster.TIMEOUT_MS, replies::add);
        }
        cluster.waitUntil(() -> replies.size() == 2);

        assertThat(cluster.getPartition(secondId).getFinalReplicas()).containsExactly(4, 5, 6);
        cluster.waitUntil(() -> cluster.getPartition(firstId).replicas().equals(List.of(1, 2, 7)));
        assertThat(cluster.getError(new ControllerRequest.Reassign(firstId, List.of(1, 2, 3))))
                .isEqualTo(ControllerError.NONE);
        cluster.waitUntil(() -> cluster.getPartition(firstId).replicas().equals(List.of(1, 2, 3)));
        assertThat(cluster.getError(new ControllerRequest.Reassign(secondId, List.of(4, 5, 7))))
                .isEqualTo(ControllerError.NONE);
    }

    @Test
    void decommissionSkipsBrokersAtTheReplicaLimit() {
        cluster = new TestCluster(1, 7, SETTINGS.withLimits(new ControllerSettings.StateLimits(4, 60_000, 3, 10, 1)));
        PartitionId partitionId = cluster.createPartition(1, 2, 3);
        cluster.createPartition(4, 5, 6);

        assertThat(cluster.getError(new ControllerRequest.Decommission(3))).isEqualTo(ControllerError.NONE);
        assertThat(cluster.getPartition(partitionId).getFinalReplicas()).containsExactly(1, 2, 7);
        assertRefused(new ControllerRequest.Decommission(6), "replica limit");
    }

    @Test
    void idleClusterRetiresNothing() {
        createTopic("kept");
        cluster.runForMs(RETIREMENT_MS);
        long index = cluster.getImage().getIndex();

        cluster.runForMs(RETIREMENT_MS);

        assertThat(cluster.getImage().getIndex()).isEqualTo(index);
    }

    /** A topic that was created just after a backup has an ID from the backup's image, or from an earlier one. */
    @Test
    void laterActivationsAndGenerationsNeverRetireAnIdThatTheyMayHaveLost() {
        createTopic("earlier");
        UUID lostId = TopicIds.generateId(cluster.getImage(), random);
        cluster.failOverController();
        UUID laterId = createTopic("later");
        cluster.sendRequest(new ControllerRequest.DeleteTopic(laterId, true));
        cluster.runForMs(RETIREMENT_MS);

        MetadataImage recovered = ControllerState.restoreFrom(
                        RecoverySnapshot.encodeSnapshot(cluster.getImage(), 1, Set.of()))
                .getImage();
        for (MetadataImage image : List.of(cluster.getImage(), recovered)) {
            assertThat(image.isTopicDeleted(lostId)).isFalse();
            assertThat(image.isTopicDeleted(laterId)).isTrue();
        }
    }

    @Test
    void topicsAndPartitionsAreRefusedAtTheirLimitsUntilOneIsDeleted() {
        UUID largeId = cluster.createTopic("large", 8);
        assertRefused(createRequest(cluster.createTopicId(), "refused", 3), "clusterPartitionCount=11");
        assertRefused(
                new ControllerRequest.AddPartitions(largeId, 8, 11, List.of(), false), "clusterPartitionCount=11");
        createTopic("second");
        createTopic("third");
        cluster.failOverController();
        assertRefused(createRequest(cluster.createTopicId(), "refused", 1), "topicCount=4");

        cluster.sendRequest(new ControllerRequest.DeleteTopic(largeId));
        assertRefused(createRequest(cluster.createTopicId(), "refused", 1), "includes 1 deleted topics");

        cluster.sendRequest(new ControllerRequest.DeleteTopic(largeId, true));

        assertThat(cluster.sendRequest(createRequest(cluster.createTopicId(), "accepted", 8)))
                .isInstanceOf(ControllerReply.TopicCreated.class);
    }

    @Test
    void partitionsAreRefusedAtTheLimitOfOneBroker() {
        cluster = new TestCluster(1, 6, SETTINGS.withLimits(new ControllerSettings.StateLimits(4, 1_000, 10, 10, 1)));
        cluster.createPartition(1, 2, 3);

        assertRefused(
                new ControllerRequest.CreateTopic(
                        cluster.createTopicId(), "refused", -1, -1, List.of(List.of(3, 4, 5)), Map.of(), true),
                "replicaCount[brokerId=3]=2");
        assertThat(cluster.getLeaderId(cluster.createPartition(4, 5, 6))).isEqualTo(4);
    }

    /** Each day has a new activation, and 1,000 topics that each live until the next is created. */
    @Test
    void yearOfDeletionsLeavesFewRecords() {
        ControllerState state = new ControllerState();
        changeImage(state, new MetadataRecord.SetFeatureVersion(FeatureVersion.V2));
        AtomicLong clockMs = new AtomicLong();
        List<UUID> topicIds = new ArrayList<>();
        for (int day = 0; day < 365; day++) {
            changeImage(
                    state,
                    new MetadataRecord.BeginActivation(
                            random.nextLong(1, Long.MAX_VALUE), state.getImage().getIndex()));
            TopicIdRetirement retirement = new TopicIdRetirement(
                    clockMs::get, ControllerSettings.DEFAULTS.limits().topicIdLifetimeMs());
            for (int count = 0; count < 1_000; count++) {
                UUID topicId = TopicIds.generateId(state.getImage(), random);
                topicIds.add(topicId);
                assertThat(state.getImage().isTopicDeleted(topicId)).isFalse();
                changeImage(state, new MetadataRecord.PutTopic(topicId, "temporary", TopicConfig.DEFAULTS));
                retirement.recordCreation(state.getImage(), topicId);
                for (int round = 0; round < 4; round++) {
                    clockMs.addAndGet(21_600);
                    WriteBatch batch = new WriteBatch(state);
                    retirement.runRound(batch);
                    state.replayRecords(state.getImage().getIndex() + 1, batch.getRecords());
                }
                changeImage(state, new MetadataRecord.RemoveTopic(topicId));
            }
        }

        System.out.println("snapshotBytes=" + state.encodeSnapshot().remaining() + " recordCount="
                + state.getImage().toRecords().size());
        assertThat(state.encodeSnapshot().remaining()).isLessThan(40_000);
        assertThat(topicIds)
                .allMatch(ControllerState.restoreFrom(state.encodeSnapshot()).getImage()::isTopicDeleted);
    }

    private static void changeImage(ControllerState state, MetadataRecord record) {
        state.replayRecords(state.getImage().getIndex() + 1, List.of(new ControllerRecord.ChangeImage(record)));
    }

    private void assertRefused(ControllerRequest request, String expectedText) {
        assertThat(cluster.sendRequest(request))
                .isInstanceOfSatisfying(
                        ControllerReply.Failure.class,
                        failure -> assertThat(failure.message()).contains(expectedText));
    }

    private UUID createTopic(String name) {
        UUID topicId = TopicIds.generateId(cluster.getImage(), random);
        assertThat(cluster.sendRequest(createRequest(topicId, name, 1)))
                .isInstanceOf(ControllerReply.TopicCreated.class);
        return topicId;
    }

    private static ControllerRequest createRequest(UUID topicId, String name, int partitionCount) {
        return new ControllerRequest.CreateTopic(topicId, name, partitionCount, 3, List.of(), Map.of(), false);
    }
}
