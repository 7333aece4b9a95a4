package io.epochlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.controller.TestCluster;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.DeletedNames;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R12: a topic name never reuses an offset. */
class FirstOffsetsTest {
    private TestCluster cluster = new TestCluster(4);

    @Test
    void startsRecreatedTopicAboveHighestReportedEnd() {
        UUID topicId = createAndDeleteTopic();
        reportEnd(1, topicId, 0, 70);
        cluster.simulation.scheduleMs(500, () -> reportEnd(2, topicId, 1, 30));

        assertThat(createTopic("events")).containsExactly(71L, 71L);
        assertThat(createTopic("other")).containsExactly(0L, 0L);
    }

    @Test
    void keepsUpperBoundUnlessIsrMemberOfEachPartitionReports() {
        UUID topicId = createAndDeleteTopic();
        reportEnd(1, topicId, 0, 70);
        reportEnd(4, topicId, 1, 0);

        assertThat(createTopic("events")).containsOnly(OffsetGap.OFFSET_INCREMENT);
    }

    /** R17: the topic can have been written to between the two deletions. */
    @Test
    void ignoresReportsOfDeletionThatWasUndone() {
        UUID topicId = createAndDeleteTopic();
        long staleIndex = cluster.getImage().getIndex();
        assertThat(cluster.getError(new ControllerRequest.UndeleteTopic(topicId, "events", cluster.createTopicId())))
                .isEqualTo(ControllerError.NONE);
        assertThat(cluster.getError(new ControllerRequest.DeleteTopic(topicId))).isEqualTo(ControllerError.NONE);
        reportEnd(1, topicId, 0, 70, staleIndex);
        reportEnd(1, topicId, 1, 70, staleIndex);

        assertThat(createTopic("events")).containsOnly(OffsetGap.OFFSET_INCREMENT);
    }

    @Test
    void keepsUpperBoundAfterControllerFailover() {
        UUID topicId = createAndDeleteTopic();
        reportEnd(1, topicId, 0, 70);
        cluster.failOverController();
        reportEnd(1, topicId, 1, 30);

        assertThat(createTopic("events")).containsOnly(OffsetGap.OFFSET_INCREMENT);
    }

    /** The log of a partition without records ends at 0, since the first append fills the gap. */
    @Test
    void keepsFirstOffsetThroughEmptySuccessorAndAddedPartitions() {
        for (long endOffset : List.of(70L, 0L)) {
            UUID topicId = createAndDeleteTopic();
            reportEnd(1, topicId, 0, endOffset);
            reportEnd(1, topicId, 1, endOffset);
        }
        createTopic("events");
        cluster.failOverController();
        UUID topicId = cluster.getImage().findTopic("events").id();
        cluster.sendRequest(new ControllerRequest.AddPartitions(topicId, 2, 3, List.of(), false));

        assertThat(listFirstOffsets("events")).containsExactly(72L, 72L, 72L);
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2, FeatureVersion.V3})
    void refusesDeletionUntilUpgradeIsFinalized(int featureVersion) {
        cluster = new TestCluster(1, 3, TestCluster.WITHOUT_BALANCING.withInitialFeatureVersion(featureVersion));
        ControllerRequest deletion = new ControllerRequest.DeleteTopic(cluster.createTopic("events", 1));

        assertThat(cluster.sendRequest(deletion))
                .isInstanceOfSatisfying(
                        ControllerReply.Failure.class,
                        failure -> assertThat(failure.message()).contains("finalize-upgrade"));
        assertThat(cluster.getImage().findTopic("events")).isNotNull();
        assertThat(cluster.getError(new ControllerRequest.FinalizeUpgrade())).isEqualTo(ControllerError.NONE);
        assertThat(cluster.getError(deletion)).isEqualTo(ControllerError.NONE);
        assertThat(cluster.getError(new ControllerRequest.FinalizeUpgrade())).isEqualTo(ControllerError.NONE);
        assertThat(createTopic("other")).containsOnly(0L);
    }

    @ParameterizedTest
    @CsvSource({"2, 0, 0", "2, 1, 500000000000", "3, 0, 0", "3, 7, 500000000000"})
    void startsAllNamesAboveTopicsThatEarlierReleasesDeleted(int featureVersion, int firstEpoch, long expectedOffset) {
        WriteBatch batch = createBatch(featureVersion, firstEpoch);

        FeatureUpgrade.raiseVersion(batch, FeatureVersion.V4);
        FirstOffsets.retireUnrecordedNames(batch);
        assertThat(FirstOffsets.selectFirstOffset(batch, "events")).isEqualTo(expectedOffset);
        assertThat(FirstOffsets.selectFirstOffset(batch, Topic.OFFSETS_TOPIC_NAME))
                .isZero();
    }

    /** After a rollback, an earlier release could delete that topic, and its successor would start at the same offset. */
    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2, FeatureVersion.V3})
    void startsNoTopicAboveOffsetZeroWhileRollbackIsPossible(int featureVersion) {
        assertThat(FirstOffsets.selectFirstOffset(createBatch(featureVersion, 0), "events"))
                .isZero();
        assertThat(FirstOffsets.selectFirstOffset(createBatch(featureVersion, 1), Topic.OFFSETS_TOPIC_NAME))
                .isZero();
        assertThatThrownBy(() -> FirstOffsets.selectFirstOffset(createBatch(featureVersion, 1), "events"))
                .hasMessageContaining("finalize-upgrade");
    }

    /** R15. The end offsets are a permutation of 1 to the name limit. */
    @Test
    void retiresNamesAtLimitWithoutLoweringAnyFirstOffset() {
        WriteBatch batch = createBatch(FeatureVersion.V4, 1);
        List<MetadataRecord.PutDeletedName> entries = IntStream.range(0, FirstOffsets.MAX_NAME_COUNT)
                .mapToObj(index -> new MetadataRecord.PutDeletedName(
                        "topic-" + index, 1 + index * 7_919L % FirstOffsets.MAX_NAME_COUNT, index))
                .toList();
        entries.forEach(batch::changeImage);
        UUID topicId = cluster.createTopic("events", 1);

        new FirstOffsets(() -> 0).recordDeletion(batch, cluster.getImage().findTopic(topicId));

        DeletedNames names = ControllerState.restoreFrom(batch.getState().encodeSnapshot())
                .getImage()
                .getDeletedNames();
        assertThat(names.entriesByName()).hasSize(FirstOffsets.MAX_NAME_COUNT - FirstOffsets.RETIRED_NAME_COUNT + 1);
        assertThat(entries).allMatch(entry -> names.getFirstOffset(entry.topicName()) >= entry.endOffset());
        assertThat(entries.subList(entries.size() / 2, entries.size()))
                .allMatch(entry -> names.getDeletionIndex(entry.topicName()) == entry.deletionIndex());
        assertThat(names.getFirstOffset("unused")).isBetween(1_000L, 3_000L);
    }

    private static WriteBatch createBatch(int featureVersion, int firstEpoch) {
        WriteBatch batch = new WriteBatch(new ControllerState());
        FeatureUpgrade.raiseVersion(batch, featureVersion);
        batch.addRecord(new ControllerRecord.SetFirstEpoch(firstEpoch));
        return batch;
    }

    private UUID createAndDeleteTopic() {
        createTopic("events");
        UUID topicId = cluster.getImage().findTopic("events").id();
        assertThat(cluster.getError(new ControllerRequest.DeleteTopic(topicId))).isEqualTo(ControllerError.NONE);
        return topicId;
    }

    /** Creates two partitions on brokers 1 to 3, and returns their first offsets. */
    private List<Long> createTopic(String name) {
        List<List<Integer>> assignments = List.of(List.of(1, 2, 3), List.of(2, 3, 1));
        assertThat(cluster.getError(new ControllerRequest.CreateTopic(
                        cluster.createTopicId(), name, -1, -1, assignments, Map.of(), false)))
                .isEqualTo(ControllerError.NONE);
        cluster.runForMs(200);
        return listFirstOffsets(name);
    }

    private List<Long> listFirstOffsets(String name) {
        return cluster.getImage().findTopic(name).partitions().stream()
                .map(state -> state.getGaps().getFirstOffset())
                .toList();
    }

    private void reportEnd(int brokerId, UUID topicId, int partitionIndex, long endOffset) {
        reportEnd(
                brokerId, topicId, partitionIndex, endOffset, cluster.getImage().getIndex());
    }

    private void reportEnd(int brokerId, UUID topicId, int partitionIndex, long endOffset, long imageIndex) {
        cluster.getBroker(brokerId)
                .client
                .sendProposals(List.of(new PartitionProposal.ReportDeletedEnd(
                        new PartitionId(topicId, partitionIndex), endOffset, imageIndex)));
    }
}
